#!/usr/bin/env bash
# Builds the wheel, installs it in build/python-venv, and runs the Python tests and examples outside
# the checkout. Then installs from the git URL of the checkout's HEAD and runs the main job again.
# Usage: test_python.sh [PYTEST_ARGUMENT...]. With arguments, the git URL is skipped.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
environment=$root/build/python-venv
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export CMAKE_BUILD_PARALLEL_LEVEL=${CMAKE_BUILD_PARALLEL_LEVEL:-$(scripts/count_build_jobs.sh)}

scripts/build_wheel.sh "$scratch"
pip=("$environment/bin/pip" --quiet)
"${pip[@]}" install --group development
"${pip[@]}" install --force-reinstall --no-deps "$scratch"/keylease-*.whl

cd "$scratch"
# Each test process runs a cluster, so it gets the cores and memory of four compiler processes.
process_count=$((($("$root/scripts/count_build_jobs.sh") + 3) / 4))
# Otherwise the numerical libraries of each process start one thread per core.
OMP_NUM_THREADS=1 "$environment/bin/pytest" --numprocesses "$process_count" --dist worksteal \
  --rootdir "$root" "$root/python/tests" "$@"

if (($# == 0)) && git -C "$root" rev-parse --verify --quiet HEAD >/dev/null; then
  python3 -m venv git-environment
  git-environment/bin/pip --quiet --disable-pip-version-check install "git+file://$root"
  git-environment/bin/python "$root/examples/python/numpy_circuit.py"
fi
