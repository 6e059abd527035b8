#!/usr/bin/env bash
# Runs the unit suites that are affected by the differences from a commit.
# Usage: check_changes.sh BUILD_DIRECTORY COMMIT, after `make build-tests`.
set -euo pipefail
cd "$(dirname "$0")/.."

suites=$(scripts/list_affected_suites.py "$1" "$2" | paste --serial --delimiters='|')
echo "Affected suites: ${suites:-none}"
if [[ -n $suites ]]; then
  ctest --test-dir "$1" --output-on-failure --parallel "$(nproc)" --label-regex '^unit$' \
    --tests-regex "^($suites)\\." --no-tests=ignore
fi
