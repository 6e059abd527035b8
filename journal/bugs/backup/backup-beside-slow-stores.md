# Two slow stores failed a backup under load

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** Two stores of a group kept pausing for 1.5 s while four clients ran jobs. All 53 jobs succeeded, but
`cluster backup` failed with "no coordinator is active". With shorter pauses of 0.8 s it succeeded.

**Cause.** A backup first has the coordinators flush their jobs, audit events and records, which takes about ten writes
in sequence. That had to fit into one call of 4 s, and of 5 s between shards. Each repetition started again, with the
changes that had arrived meanwhile.

**Fix.** A flush has a random identifier and outlasts its call. A repetition waits for the flush that is running. A new
leader, or a shard that has restarted for a move, starts another, which covers at least as much. The command repeats for
60 s, and its error names the stores.

Longer calls were rejected: a paused leader would delay the backup by the whole timeout, and a call holds the lock that
tenant moves need.

**Cost.** Without a leader or a store quorum, a backup fails after about 60 s instead of 30 s.

**Tests.** `FlushTest.OutlastsTheTimeoutOfItsCall` and `ClusterClientTest.OnlyTheRepetitionsOfAFlushShareItsIdentifier`.
