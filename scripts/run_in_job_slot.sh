#!/usr/bin/env bash
# Runs a compiler or a linter at a low priority, once one of this user's job slots is free. All
# checkouts on the machine share the slots. Usage: run_in_job_slot.sh COMMAND [ARGUMENT...]
set -euo pipefail

slot_directory=${XDG_CACHE_HOME:-$HOME/.cache}/keylease/job-slots
# A caller that counted fewer slots would keep the head of the queue while the others are free.
slot_count=$("${0%/*}/count_build_jobs.sh" --all)
mkdir -p "$slot_directory"

# Only the process at the head of the queue polls the slots.
exec {queue}>"$slot_directory/queue"
flock "$queue"
for ((index = RANDOM % slot_count, attempt = 1; ; index = (index + 1) % slot_count, ++attempt)); do
  exec {slot}>"$slot_directory/$index"
  flock --nonblock "$slot" && break
  exec {slot}>&-
  ((attempt % slot_count)) || sleep 0.05
done
exec {queue}>&-

# With huge pages, Clang takes about 5% less time. The command inherits the slot's lock.
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 exec nice -n 15 "$@"
