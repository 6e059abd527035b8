#!/usr/bin/env bash
# Runs the comparisons of journal/decisions/data-path.md and journal/decisions/store-layout.md, alternating the variants.
# Usage: compare.sh BUILD_DIRECTORY [ROUND_COUNT]. Data goes to $TMPDIR, about 1 GB at a time.
set -euo pipefail
program=$1/bin/store_benchmark

run_variants() {
  local options=$1 variant
  shift
  for variant in "$@"; do
    # shellcheck disable=SC2086 # Both hold several arguments.
    echo "$variant $options: $("$program" $variant $options)"
  done
}

for ((round = 0; round < ${2:-3}; round++)); do
  run_variants "--size 1024 --seconds 1" frames grpc "grpc --deadlock-detection"
  run_variants "--size 131072 --seconds 1" frames grpc
  run_variants "--size 2097152 --seconds 1" frames grpc "frames --default-malloc" "grpc --default-malloc" \
    "frames --openssl-gcm" "grpc --openssl-gcm"
  run_variants "--size 131072 --rate 2000 --seconds 4" segments files rocksdb rocksdb-blobs
  run_variants "--size 4194304 --concurrency 4 --seconds 2" keys verified-keys "keys --openssl-gcm"
  run_variants "--concurrency 512 --seconds 4" "jobs --size 70000 --rate 100" \
    "jobs --size 70000 --rate 1000" "jobs --size 1000000 --rate 100"
done
