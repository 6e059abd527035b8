#!/usr/bin/env bash
# Shows that the simulated tests can fail. Applies each patch below to a copy of the tree, and
# expects its test to pass before and to fail after.
# Usage: check_broken_builds.sh WORK_DIRECTORY [PATCH_PATTERN]
set -uo pipefail
source_directory=$(realpath "$(dirname "$0")/../..")
work_directory=$(realpath -m "${1:?usage: check_broken_builds.sh WORK_DIRECTORY [PATCH_PATTERN]}")
histories='simulation */ClusterHistoryTest.*/0'

# Each line has a patch of tests/simulation, tests/faults or tests/worker, a test program and a filter.
list_checks() {
  cat <<END
move-without-a-freeze $histories
input-range-per-shard $histories
any-restore-epoch-matches $histories
batch-checkpoint-omits-jobs coordinator JobBatchTest.*
provisional-commit-without-admission coordinator ProvisionalJobTest.TheCommitRefuses*
provisional-orphans-are-not-swept coordinator ProvisionalJobTest.TheNextLeader*
provisional-stale-completion coordinator ProvisionalJobTest.ALaterAdmission*
spare-store-without-a-copy store FaultHistoryTest.*Membership
two-copies-without-an-exclusion store FaultHistoryTest.*LostStore
catch-up-from-an-excluded-peer store FaultHistoryTest.*LostStore
inclusion-without-a-copy store FaultHistoryTest.*LostStore
spare-metadata-without-a-vacancy simulation RosterHistoryTest.*
g3-checkpoint-keeps-removed-records $histories
g4-drain-ends-after-two-minutes coordinator RecoveryTest.*
g7-full-store-reports-serving store SimulatedGroupTest.*
g7-leader-never-gives-way coordinator LeadershipTest.*
g7-server-stops-accepting $histories
g7-worker-never-verifies-plans worker CorruptionTest.*
g8-published-outputs-are-not-reserved coordinator AdmissionTest.*
g8-result-bytes-are-not-committed $histories
g8-takeover-forgets-input-bytes coordinator TenantMoveTest.*
p1-check-omits-the-mask-comparison worker *CheckedTaskCorruptionTest.DetectsAFlipInAMask*
p1-check-omits-the-product-relation worker *LinearCheckTest.*
p1-check-trusts-the-keys-of-its-build worker CorruptionTest.*
p1-gateway-skips-upload-token-signatures $histories
p1-store-client-skips-digests simulation CorruptPayloadTest.*
p1-worker-never-scrubs-keys worker CorruptionTest.*
p1-worker-skips-key-digests worker *KeyIdentityTest.*
p2-checkpoint-drops-job-records $histories
p2-merging-deletes-kept-results $histories
p2-merging-ignores-unarchived-jobs coordinator CollectionTest.Merging*
p2-metadata-checksums-are-ignored $histories
p2-one-store-counts-twice net ChannelTest.*
p2-takeover-ignores-log-segments $histories
p2-write-returns-at-one-replica $histories
p4-acknowledgment-skips-the-drain $histories
p4-mixed-inputs-are-accepted $histories
p5-expansions-are-not-charged worker BudgetTest.*
p5-worker-ignores-its-budget $histories
END
}

build_test() { ninja -C build -j "${JOBS:-$(nproc)}" "$1_test" >build.log || { tail build.log; exit 2; }; }
run_test() {
  "build/tests/bin/$1_test" --gtest_filter="$2" --gtest_break_on_failure >"$3" 2>&1
}

mkdir -p "$work_directory" && cd "$work_directory" || exit
tar -C "$source_directory" --exclude='./build*' --exclude='./.*' -c . | tar -x
cmake -B build -G Ninja -DKEYLEASE_BUILD_TESTS=ON >build.log || exit
ulimit -c 0
mapfile -t checks < <(list_checks | grep -E "${2:-.}")

while read -r program filter; do
  build_test "$program"
  run_test "$program" "$filter" unpatched.log || { echo "$filter fails without a patch"; exit 2; }
done < <(printf '%s\n' "${checks[@]}" | cut -d' ' -f2- | sort -u)

undetected_count=0
for check in "${checks[@]}"; do
  read -r name program filter <<<"$check"
  patch_command=(patch --silent --fuzz=1 --no-backup-if-mismatch --strip=1
    --input "$(find tests -name "$name.patch")")
  "${patch_command[@]}" --forward || exit
  build_test "$program"
  if run_test "$program" "$filter" "$name.log" 2>/dev/null; then
    echo "$name: UNDETECTED"
    undetected_count=$((undetected_count + 1))
  else
    echo "$name: detected"
  fi
  "${patch_command[@]}" --reverse
done
((undetected_count == 0))
