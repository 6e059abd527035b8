# Four of five metadata nodes did not restart after two interrupted joins

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it. It broke the promise that five nodes restart while one is down. Nothing was lost.

**How it showed.** One node was lost while it joined. The power failed while another rejoined. The four remaining nodes waited for the fifth; 0.5.0 restarts.

**Cause.** Since the fix of F52, a node may rejoin beside an empty slot, which leaves three voters until its promotion. A write is then on two disks, so `PlanRestartWithAbsentMember` needed every node.

**Fix.** It needs only every voter. If each voter of the most recent log has a log among the four, the absent node is none of them. Any later write or promotion would be on two of those three disks, and so on one that is not old.
As before, only members with the most recent log start. No sole voter starts in that state, since another supervisor could resume the other two beside it.

| Rejected | Why |
|---|---|
| Restart any two of three voters | Spin refutes it as `RESTART_OF_THREE_VOTERS`. The first analysis took that for a proof about all three |
| Forbid the second rejoin | That is F52: every restart beside such a slot costs a node for good |
| Add the new member before removing the old one | It needs a second address, which 0.5.0 refuses |

`metadata_vacancy.pml` holds with the new rule (750,831 states), and `NO_RESTART_OF_THREE_VOTERS` shows that it applies.

**Limit.** If the absent node is one of the three voters, the four still wait. The two that were joining have no log, so the other two cannot exclude an old disk.

**Tests.** `test_four_of_five_metadata_nodes_restart_after_two_interrupted_joins`, which fails with the earlier program, and three cases of `RestartPlanTest`.
One of those had demanded the wait for three voters that are all present.
