#!/usr/bin/env bash
# Runs ruff on all Python code, mypy on the source, and clang-tidy on the module.
# Usage: lint_python.sh, after `scripts/build_python_environment.sh`.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=build/python-venv/bin

list_files() { git ls-files -z --cached --others --exclude-standard "$@" ':!journal'; }

list_files '*.py' '*.pyi' | xargs -0 "$tools/ruff" format --check
list_files '*.py' '*.pyi' | xargs -0 "$tools/ruff" check
"$tools/mypy"
list_files 'python/*.cc' | xargs -0 scripts/run_clang_tidy.py build-wheel
