# A metadata node cannot restart while its peers are cut off from each other

**Found by** an independent test of the core (promise G7).

**How it shows.** Two metadata nodes are cut off from each other, and the third restarts. It reaches both, but no job runs until the link is repaired, 65 s later
in the test. Nothing is lost.

**Cause,** from reading. The two see no leader and miss a peer, so they [never stop](healthy-metadata-member-stops.md). The restarted node waits for their stop
tokens, and their own restart needs the states of both peers.

**Fix** (K29). While there is no quorum and only one of two peers responds, that one relays the other's state. It fetches the state during the call, so two reads prove what they did before, and the protocol against
old disks is unchanged. The two members then stall and stop. Each counts that as three failed starts, so the third node copies their logs, and the plan omits one of them.

**Rejected** on paper: the restarted node copies both running members' logs, and votes again under its identity. That needs no stop, but a leader can count an acknowledgment from before the crash for an entry that it has not yet written itself.

**Cost.** The recovery waits for the stall timeout of 12 s. The omitted member rejoins only once it reaches etcd's leader. Without a quorum, a lost peer costs each poll a second call.

**Test.** `test_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other` was an expected failure.
