# Clients' repeated writes starved the catch-up of a restarted group (K35)

**Found by** a tester of the system's limits, in 2 of 2 runs on 57 machines (promise G7). Nothing was lost.

**How it showed.** All 12 stores were killed and started 3 s later, at 576,000 jobs a minute. They served 29 to 85 s after their start, where one store alone takes 8 s, and 69,083 jobs failed with `UNAVAILABLE`.
Meanwhile each committed 40,000 to 65,000 changes a second, against 7,500 in normal operation.

**Cause.** A store that was catching up committed clients' writes, although its response could not count. Without a quorum, clients repeat each write every 250 ms. The catch-up's own commits waited behind up to 512 MB of those.

**Fix.** Such a store refuses writes unless both peers serve. To a client that is the same as a lost request. Beside serving peers it still takes them, because each then arrives once and saves a copy.

**Test.** `SimulatedGroupTest.AStoreThatCatchesUpWithoutServingPeersCommitsNoWrite`.

**Measurements.** The tester ran a simpler form, which refused writes until the store had caught up. At 576,000 jobs a minute, results paused for 11 s instead of 36 s, and no job failed.
But in two runs at 494,000, each group's third store needed 70 to 140 s, until the load ended. That is why a store takes writes again once both peers serve, which was not run at that scale.
With three stores on one shared core and 60,000 jobs a minute, one run each committed 155,000 changes with the fix and 324,000 without it. Both served after 9.4 s.

**Still open.** The tester's local limit of 10 s of normal changes is still exceeded. A catch-up has no priority over clients' writes, and waits for one commit per page.
`SimulatedGroupTest.KnownIssueClientWritesStarveACatchUp` shows that mechanism in the simulator, on one store whose disk operations take 500 ms. It serves after 4 s without load, and after 14 s
under writes at three times its commit rate. The test does not reproduce the 70 to 140 s of the large runs.

**The rest of K35.** The two catch-ups that [timed out in the fault check](catch-up-restarts-after-timeout.md) had serving peers, so this is not their cause. A refill still ends only if it outruns the group's growth.
