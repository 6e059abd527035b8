# No coordinator took over while etcd's leader was partly cut off

**Found by** an independent test of the core (promise G7).

**How it showed.** etcd's leader was cut off from one follower and from the standby coordinator, which is one broken link
between two hosts. The coordinator leader then died. No job ran until the repair, and the standby reported `serving`.

**Cause.** etcd's leader kept its quorum through the third member, so the follower had no leader and served no reads. The
standby reached one member that did, but a takeover [reads two](../../decisions/metadata-checksums.md). Only failed polls reached its status.

**Fix.** The third member requests etcd's leadership if, for 2 s, the other follower lacks a quorum, is more than 100 ms from
the leader, and is twice as near to this member. A failed call counts as 1.5 s. All three members then serve reads. A failed
read of two members counts as a failed poll until it succeeds or the leader record changes. A new leader clears that status.

The rules do not alternate. The rule for slow links needs two followers that are near to each other, and these are cut off from
each other. A member with a damaged database does not request the leadership. Against intermittent faults, a member
sends at most one such request in 20 s.

**Rejected.** Accepting one copy with a valid checksum, or a second one that is not linearizable. A damaged member stays at a
consistent but old state, on which the compare-and-swap succeeds too, so confirmed writes could be lost.

**Regression.** At first every such cut moved the leadership. An independent test limited the third member to 300 kbit/s, and jobs then stopped for 25 to over
40 s, instead of 1.2 s. The member now also requires that a shard's leader record has not changed for 3 s, so a working cluster is left alone.
`test_etcd_keeps_its_partly_cut_off_leader_while_the_coordinator_leads` fails without that.

**Cuts that spare small calls** (K30). The round trips are those of small calls between the supervisors. So the same test saw no takeover if only etcd's peer port is filtered, or only packets
above 1,000 bytes are dropped. A follower now also publishes that it lacks a quorum and its commit index stands still, which counts as a cut if its disk is sound.
`test_standby_takes_over_while_only_the_peer_port_of_etcd_is_blocked` was an expected failure.

A member with a slow disk now requests the leadership for a takeover too, and keeps it for 20 s (`test_standby_takes_over_through_a_metadata_node_with_a_slow_disk`). One with a damaged database still does not: only one intact member would be readable.

**Cost.** One transfer of etcd's leadership per cut link. A takeover waits for it, so jobs resumed 11 to 18 s after a simultaneous cut and crash. The check of the leader record adds about 3 s.

**Tests.** `test_standby_takes_over_while_the_etcd_leader_is_partly_cut_off`,
`test_standby_that_reaches_one_metadata_node_reports_its_failed_takeover`, and `LeaderLinkTest`.
