# Entry points. CMake does the work; see README.md.

BUILD_DIRECTORY ?= build
# One compiler process needs up to 1.5 GB.
JOBS ?= $(shell scripts/count_build_jobs.sh)
CMAKE_OPTIONS ?=
BASE ?= HEAD

RUN_PHASES = scripts/run_phases.sh $(BUILD_DIRECTORY)/logs
LINT_PHASES = lint-cpp 'scripts/lint_cpp.sh $(BUILD_DIRECTORY)' lint-python scripts/lint_python.sh

.PHONY: all demo test check build-tests python-environment fault-check broken-builds lint sanitize \
  model-check study-check thread-check package wheel clean

all:
	scripts/install_dependencies.sh build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja $(CMAKE_OPTIONS)
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target keylease keyleased keylease_api

demo: all
	scripts/demo.sh

build-tests:
	scripts/install_dependencies.sh test
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DKEYLEASE_BUILD_TESTS=ON $(CMAKE_OPTIONS)
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

# After build-tests, ccache has nearly all of the wheel's objects.
python-environment: build-tests
	scripts/build_python_environment.sh
	scripts/extract_promtool.sh $(BUILD_DIRECTORY)

test: build-tests python-environment
	KEYLEASE_BUILD_DIRECTORY=$(abspath $(BUILD_DIRECTORY)) $(RUN_PHASES) \
	  ctest 'ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(shell nproc)' \
	  pytest scripts/test_python.sh \
	  installations 'scripts/test_python.sh --cox && scripts/test_python.sh --git'

# The linters, and the unit suites that the differences from BASE affect.
check: build-tests python-environment
	$(RUN_PHASES) unit-tests 'scripts/check_changes.sh $(BUILD_DIRECTORY) $(BASE)' $(LINT_PHASES)

# See docs/guarantees.md.
fault-check: build-tests
	PYTHONPATH=tests/faults python3 -m fault_check run --programs $(BUILD_DIRECTORY)/bin

broken-builds: build-tests
	PYTHONPATH=tests/faults python3 -m fault_check break

# See docs/studies.md.
study-check: export KEYLEASE_STUDY_HOME_COUNT = 40
study-check: build-tests python-environment
	$(BUILD_DIRECTORY)/tests/bin/cluster_test --gtest_filter='StudyRecoveryTest.*'
	scripts/test_python.sh --numprocesses 0 --capture no -k test_study_network

# With the examples that bootstrap.
model-check: build-tests python-environment
	KEYLEASE_RUN_LARGE_MODELS=1 scripts/test_python.sh -k test_model_runs_within_its_bound

lint: build-tests python-environment
	$(RUN_PHASES) $(LINT_PHASES)

# See docs/development.md.
sanitize:
	scripts/install_dependencies.sh test
	JOBS=$(JOBS) scripts/sanitize.sh address $(BUILD_DIRECTORY)-address
	JOBS=$(JOBS) scripts/sanitize.sh thread $(BUILD_DIRECTORY)-thread

# The runtime, and a job's path through every role with a takeover.
thread-check:
	scripts/install_dependencies.sh test
	JOBS=$(JOBS) TARGETS="keyleased runtime_test cluster_test" scripts/sanitize.sh thread \
	  $(BUILD_DIRECTORY)-thread -R '^runtime\.|^cluster\..*(AnAcceptedJobFinishesUnder|AnOldBatchIsRefusedAnd)'

package: all
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist

wheel:
	scripts/install_dependencies.sh wheel
	scripts/build_wheel.sh dist

clean:
	rm -rf $(BUILD_DIRECTORY) $(BUILD_DIRECTORY)-address $(BUILD_DIRECTORY)-thread dist
