#!/usr/bin/env bash
# Builds the wheel in build/wheel, and installs it with the development tools in build/python-venv.
set -euo pipefail
cd "$(dirname "$0")/.."

rm -rf build/wheel
mkdir -p build/wheel
scripts/build_wheel.sh build/wheel
pip=(build/python-venv/bin/pip --quiet)
"${pip[@]}" install --group development
"${pip[@]}" install --force-reinstall --no-deps build/wheel/keylease-*.whl
