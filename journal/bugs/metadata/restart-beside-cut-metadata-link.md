# A metadata node cannot restart while its peers are cut off from each other

**Found by** an independent test of the core (promise G7).

**How it shows.** Two metadata nodes are cut off from each other, and the third restarts. It reaches both, but no job runs until the link is repaired, 65 s later
in the test. Nothing is lost.

**Cause,** from reading. The two see no leader and miss a peer, so they [never stop](healthy-metadata-member-stops.md). The restarted node waits for their stop
tokens, and their own restart needs the states of both peers.

**Open.** No fix was tried. The restarted node would have to relay each peer's state to the other, which changes the protocol that protects against old disks.

**Test.** `test_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other` expects the failure.
