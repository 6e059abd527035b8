#!/usr/bin/env bash
# Runs clang-format on all C++ code, and clang-tidy on all but the Python module.
# Usage: lint_cpp.sh BUILD_DIRECTORY, after `make build-tests`.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() { git ls-files -z --cached --others --exclude-standard "$@" ':!journal'; }

scripts/check_runtime_use.sh
if git grep --line-number --extended-regexp 'directory_iterator\([^)]' -- src apps python/bindings; then
  echo "These iterators throw if a read fails; use src/base/directory_listing.h." >&2
  exit 1
fi
scripts/check_alert_rules.sh "$1"
list_files '*.cc' '*.h' | xargs -0 -n 50 -P "$(nproc)" clang-format-19 --dry-run --Werror
# The adapters for SEAL and OpenFHE parse only where those libraries are installed.
list_files '*.cc' ':!python' ':!bench/engine/peers/*_library.cc' |
  xargs -0 scripts/run_clang_tidy.py "$1"
