#!/usr/bin/env bash
# Prints how many compiler processes fit this machine's cores and available memory.
# Usage: count_build_jobs.sh [--all], which ignores the caller's affinity and OMP_NUM_THREADS.
set -euo pipefail

awk -v core_count="$(nproc "$@")" '/^MemAvailable:/ {
  job_count = int($2 / 1500000)
  print (job_count < 1 ? 1 : job_count < core_count ? job_count : core_count)
}' /proc/meminfo
