#!/usr/bin/env bash
# Builds the libFuzzer targets with clang, AddressSanitizer and UndefinedBehaviorSanitizer, and runs
# them side by side. Usage: fuzz.sh [SECONDS [BUILD_DIRECTORY]]
set -euo pipefail
cd "$(dirname "$0")/.."
duration_s=${1:-300}
build_directory=${2:-build/fuzz}
parsers=(analysis backup ciphertext circuit frame job key study table)

# Tracing comparisons would slow the arithmetic loops more than it guides the search.
cmake -S . -B "$build_directory" -G Ninja \
  -DCMAKE_CXX_FLAGS=-fno-sanitize-coverage=trace-cmp \
  -DKEYLEASE_BUILD_TESTS=ON -DKEYLEASE_SANITIZER=address,undefined,fuzzer-no-link
cmake --build "$build_directory" --parallel "${JOBS:-$(scripts/count_build_jobs.sh)}" \
  --target measure_compiler "${parsers[@]/%/_fuzzer}"
mkdir -p "${parsers[@]/#/$build_directory/corpus/}"
"$build_directory/tests/bin/measure_compiler" print-circuits --count 300 |
  split --lines=1 - "$build_directory/corpus/circuit/seed-"

declare -A pids
for parser in "${parsers[@]}"; do
  # Each line is a seed, with the escape sequences of printf.
  if [[ -f tests/fuzz/$parser.seeds ]]; then
    while read -r seed; do
      printf %b "$seed" >"$build_directory/corpus/$parser/seed-$(cksum <<<"$seed" | cut -d' ' -f1)"
    done <"tests/fuzz/$parser.seeds"
  fi
  options=(-max_total_time="$duration_s" -timeout=120 -artifact_prefix="$build_directory/$parser-")
  # A slow target would otherwise keep its inputs too short for an edit of a nested field.
  options+=(-len_control=0)
  if [[ -f tests/fuzz/$parser.dict ]]; then
    options+=(-dict="tests/fuzz/$parser.dict")
  fi
  "$build_directory/bin/${parser}_fuzzer" "${options[@]}" "$build_directory/corpus/$parser" \
    2>"$build_directory/$parser.log" &
  pids[$parser]=$!
done

exit_code=0
for parser in "${parsers[@]}"; do
  wait "${pids[$parser]}" || exit_code=1
  echo "$parser: $(tail -n 1 "$build_directory/$parser.log")"
done
exit "$exit_code"
