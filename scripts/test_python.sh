#!/usr/bin/env bash
# Runs the Python tests and examples against the installed wheel, outside the checkout.
# Usage, after `make python-environment`:
#   test_python.sh [PYTEST_ARGUMENT...]  all but those that need lifelines
#   test_python.sh --cox                 those, in build/survival-venv
#   test_python.sh --git                 the main job, installed from the git URL of HEAD
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
environment=$root/build/python-venv
survival_tests=("$root"/python/tests/test_{cox_models,study_lifelines}.py)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
job_count=$(scripts/count_build_jobs.sh)
# Otherwise the numerical libraries of each process start one thread per core.
export OMP_NUM_THREADS=1
cd "$scratch"

case ${1:-} in
  --cox)
    survival_environment=$root/build/survival-venv
    [[ -x $survival_environment/bin/python ]] || python3 -m venv --without-pip "$survival_environment"
    pip=("$environment/bin/pip" --quiet --python "$survival_environment/bin/python")
    "${pip[@]}" install --group "$root/pyproject.toml:survival"
    "${pip[@]}" install --force-reinstall --no-deps "$root"/build/wheel/keylease-*.whl
    "$survival_environment/bin/pytest" --rootdir "$root" "${survival_tests[@]}"
    ;;
  --git)
    if git -C "$root" rev-parse --verify --quiet HEAD >/dev/null; then
      python3 -m venv git-environment
      CMAKE_BUILD_PARALLEL_LEVEL=$job_count git-environment/bin/pip --quiet \
        --disable-pip-version-check install "git+file://$root"
      git-environment/bin/python "$root/examples/python/numpy_circuit.py"
    fi
    ;;
  *)
    # Each test process runs a cluster, so it gets the cores and memory of four compiler processes.
    "$environment/bin/pytest" --numprocesses $(((job_count + 3) / 4)) --dist worksteal \
      --durations 10 --rootdir "$root" "$root/python/tests" "${survival_tests[@]/#/--ignore=}" "$@"
    ;;
esac
