# Five metadata nodes do not restart with one joining, one empty and one read-only (rest of F50, open)

**Found by** a tester of [the fix for faulty disks](faulty-disk-blocks-restart.md) (promise G7). Nothing is lost. It was not run with 0.5.0.

**How it shows.** The power fails during a join. Another disk comes back empty, and a third read-only. Four disks take writes, but the cluster stays down until the third does too.

**Cause.** Three of four voters have a log, and a quorum of four needs all three. `PlanRestartOfAll` permits a sole voter only among three voters, and `PlanRestartWithoutPartner` only among three nodes.

**Not tried.** A sole voter among five is safe only if no four others can resume beside it, which needs a confirmation of omissions for five nodes and a model of it.

**Test.** `test_five_metadata_nodes_restart_with_one_joining_one_empty_and_one_read_only` in `python/tests/test_known_metadata_issues.py`, an expected failure. It passes with a writable disk.
