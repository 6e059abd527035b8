# A healthy metadata member stopped its etcd, and a leader on a slow link kept the lead

**Found by** an independent test of the core.

**How it showed.** With 0.4 s of latency each way on the node that led etcd, no job ran, and after 12 s the two healthy
members stopped their etcd. A follower that was cut off from the leader for 20 s did the same. If the faulty machine was
then lost, the cluster stayed down and advised the override, although neither healthy node had crashed.

**Cause.** A supervisor took 12 s of failed reads for a stalled etcd, and a stopped member needs both peers to start again.
Only a slow disk moved the leadership. Latency causes no election, because Raft's heartbeats are pipelined.

**Fix.** A member never stops while a peer is unreachable and it sees no leader to rejoin. One that has had a quorum also
keeps running while its reads only time out, it applies its log, and it is a member of a cluster that has a leader.

The supervisors publish their shortest round trip to each peer, of the last six. If both followers are more than 100 ms
from the leader, and eight times nearer to each other, one of them asks for the leadership. The follower decides, since on
the leader's link even the peers' states may time out. A follower with a slow disk does not ask, so the two rules do not
alternate.

**Rejected.** Resuming an etcd that its own supervisor stopped. Its peers may have planned a restart without it meanwhile,
so that needs a new protocol, whereas not stopping needs none.

**Limits.** Members that have no leader for 12 s while all three supervisors reach each other still stop and restart together.

**Cost.** Four small calls a second per metadata node, and a new field of `MemberState`.

**Tests.** `SlowLinkTest` and `LeaderLinkTest`.
