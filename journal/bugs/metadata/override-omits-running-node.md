# LOSS-12: the override discarded writes that running nodes held

**Found by** an independent test of the items that the journal left open.

**How it showed.** With the supervisor of the most recent log paused, `recover-metadata` chose an old log without naming
the omitted node, and an accepted job was lost. With all three etcd processes paused, it also proceeded.

**Cause.** The command treated a node that did not respond as stopped, and a failed read as a lost quorum.

**Fix.** It refuses if a node accepts a TCP connection but does not respond, and if etcd runs on a majority of the most
recent log's voters, unless those keep failing to start. Its output names each node whose log it did not consider, with
the reason. A host that is cut off still looks like one that is down, so the manual keeps that warning.

**Rejected.** A longer probe only needs a longer pause.

**Cost.** The operator must stop a hung node before the override. The JSON output has `omitted_nodes`.

**Tests.** `SupervisorTest.TheOverrideRefusesWhileARunningNodeDoesNotRespond` and
`TheOverrideRefusesWhileAQuorumIsOnlyPaused`.
