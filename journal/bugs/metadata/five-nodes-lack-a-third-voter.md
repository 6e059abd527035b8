# Five metadata nodes do not restart with one joining, one empty and one read-only (rest of F50, open)

**Found by** a tester of [the fix for faulty disks](faulty-disk-blocks-restart.md) (promise G7). Nothing is lost. It was not run with 0.5.0.

**How it shows.** The power fails during a join. Another disk comes back empty, and a third read-only. Four disks take writes, but the cluster stays down until the third does too.

**Cause.** Three of four voters have a log, and a quorum of four needs all three. `PlanRestartOfAll` permits a sole voter only among three voters, and `PlanRestartWithoutPartner` only among three nodes.

**A sole voter, refuted on paper.** Let b and d have writable logs. b starts alone, the empty node a joins it, and they confirm a write. The power fails before d has rejoined, a stays down, and b's disk is old.
b, c and d then have logs of the four earlier voters, and four of five nodes restart without the write. That is one old disk, so the design would trade a confirmed write for this restart.

**Left to try.** d must be the sole voter's first partner, so that at most two earlier logs remain. That rule has to survive the sole voter's restarts, must not apply after the override, and is unknown to nodes of 0.5.0. It has no model yet.

**Test.** `test_five_metadata_nodes_restart_with_one_joining_one_empty_and_one_read_only` in `python/tests/test_known_metadata_issues.py`, an expected failure. It passes with a writable disk.
