#!/usr/bin/env bash
# Runs clang-format, clang-tidy and ruff on all code, and mypy on the Python source.
# Usage: lint.sh BUILD_DIRECTORY, after `make test`, which creates the Python environment.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$1

scripts/check_runtime_use.sh
scripts/check_alert_rules.sh "$build_directory"
git ls-files -z '*.cc' '*.h' ':!journal' | xargs -0 clang-format-19 --dry-run --Werror
run_clang_tidy() {
  xargs -0 -n 1 -P "$(scripts/count_build_jobs.sh)" clang-tidy-19 -p "$1" --quiet \
    --extra-arg=-fno-caret-diagnostics
}
# The adapters for SEAL and OpenFHE parse only where those libraries are installed.
git ls-files -z '*.cc' ':!journal' ':!python' ':!bench/engine/peers/*_library.cc' |
  run_clang_tidy "$build_directory"
git ls-files -z 'python/*.cc' | run_clang_tidy build-wheel

tools=build/python-venv/bin
git ls-files -z '*.py' '*.pyi' ':!journal' | xargs -0 "$tools/ruff" format --check
git ls-files -z '*.py' '*.pyi' ':!journal' | xargs -0 "$tools/ruff" check
"$tools/mypy"
