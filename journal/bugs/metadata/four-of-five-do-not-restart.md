# Four of five metadata nodes do not restart after two interrupted joins (open)

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it. It breaks the promise that five nodes restart while one is down. Nothing is lost.

**How it shows.** One node is lost while it joins. The power fails while another rejoins. The four remaining nodes wait for the fifth; 0.5.0 restarts. A fifth node with an empty disk ends the wait.

**Cause.** Since the fix of F52, a node may rejoin beside an empty slot, which leaves three voters until its promotion. A write is then on two disks, so `PlanRestartWithAbsentMember` needs every node.

**Options.** None was built.

- Restart three voters without the absent node. Spin refutes it as `RESTART_OF_THREE_VOTERS`.
- Forbid the second rejoin. That is F52: every restart beside such a slot then costs a node for good, whereas this needs a power loss within one join.
- Add the new member before removing the old one. It needs a second address, which 0.5.0 refuses.

**Test.** `test_four_of_five_metadata_nodes_restart_after_two_interrupted_joins` in `python/tests/test_known_metadata_issues.py`, an expected failure. It passes without the second join.
