# HANG-10: seed 337097 did not finish a tenant's deletion

**Found by** a [long search](../../decisions/simulated-histories.md#long-searches) of the simulator.

**How it showed.** "The load did not finish within 120 s without faults", while the history kept moving a deleted tenant
between shards. Real processes never showed it.

**Cause.** The test was wrong, and the servers were right. The erasure had finished, and the test had seen its end. It
then asked for the cell's record, to count the remaining objects. The simulated operator sent each attempt to one random
coordinator of six, up to 2 s apart, and drew a wrong one 87 times in two counts, 80 of them in a row. The leader served all 18 moves that reached
it meanwhile. The real command tries every coordinator of the main shard in each attempt.

**Evidence.** At 2e55e21, the same history passes if the operator calls the coordinators in turn from the end of the
erasure onward. The first guess, that each move restarts the erasure, played no part.

**Fix.** `SimulatedCluster::CallOperator` starts at a random coordinator and continues with the others. No limit, fault
or check changed. Operator calls now succeed sooner, so every seed has a new history; seeds 0 to 999 and 337097 pass.

**Cost.** None outside the tests.

**Test.** `OperatorCallTest.EachCallReachesTheLeaderOfAHealthyCluster`, which fails without the fix. `ReportedSeedTest` keeps
seed 337097 in CI, but **its history is no longer the one that failed**. This fix and others changed the random draws, so
the seed is an ordinary one now, and only the first test guards against this fault.

**An independent check.** At 2e55e21 the seed still fails. Logging the attempts, which left the trace's digest unchanged,
showed that every failed one was "this coordinator does not lead the main shard", after the erasure had been seen to end.
With an immediate new draw after each miss in that one call, and unchanged servers, the history passes. The replacement
is as strict: the deadline, the faults and the checks are the same, and it repeats only the errors that its callers
already repeated. A cluster without a leader still misses the deadline. It differs from the real command in also trying
other shards' coordinators, which only costs it time.
