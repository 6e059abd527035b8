#!/usr/bin/env bash
# Runs clang-format, clang-tidy and ruff on all code, and mypy on the Python source.
# Usage: lint.sh BUILD_DIRECTORY, after `make test`, which creates the Python environment.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$1

git ls-files -z '*.cc' '*.h' | xargs -0 clang-format --dry-run --Werror
git ls-files -z '*.cc' |
  xargs -0 -n 1 -P "$(scripts/count_build_jobs.sh)" clang-tidy -p "$build_directory" --quiet \
    --extra-arg=-fno-caret-diagnostics
