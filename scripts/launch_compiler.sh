#!/usr/bin/env bash
# CMake's compiler launcher. All checkouts share ccache's objects, and only a miss takes a job slot.
# Usage: launch_compiler.sh COMPILER [ARGUMENT...]
script_directory=${0%/*}
export CCACHE_BASEDIR=${script_directory%/*} CCACHE_NOHASHDIR=1 CCACHE_INODECACHE=1
# The preprocessor cannot read the precompiled header, so the key comes from the dependency file.
export CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros
# ccache splits the prefix at spaces, so it cannot contain the checkout's path.
PATH=$script_directory:$PATH CCACHE_PREFIX=run_in_job_slot.sh exec ccache "$@"
