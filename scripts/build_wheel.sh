#!/usr/bin/env bash
# Builds a wheel that contains every library but the C and C++ runtimes, with the tools of a Python
# environment that it creates in build/python-venv. Usage: build_wheel.sh OUTPUT_DIRECTORY
set -euo pipefail
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
environment=$PWD/build/python-venv
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export CMAKE_BUILD_PARALLEL_LEVEL=${CMAKE_BUILD_PARALLEL_LEVEL:-$(scripts/count_build_jobs.sh)}

[[ -x $environment/bin/pip ]] || python3 -m venv "$environment"
export PATH=$environment/bin:$PATH
pip --quiet install 'pip>=25.1'
pip --quiet install --group wheel
# Without isolation the paths of nanobind stay valid, for incremental builds and for clang-tidy.
pip --quiet wheel --no-build-isolation --no-deps --wheel-dir "$scratch" .
auditwheel repair --zip-compression-level 1 --wheel-dir "$output_directory" "$scratch"/keylease-*.whl
