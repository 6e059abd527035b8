# A spare did not replace a metadata node that only the spare reached

**Found by** an independent test of the servers (promise G7).

**How it showed.** One member was cut off from the other two, but not from the spare. It was not replaced, and the restart of another
member then stopped the cluster.

**Cause.** The spare required that exactly two members respond to it.

**Fix.** It considers only the members that have a quorum. Both must still name the third as unresponsive.
`tests/models/spare_member.pml` already lets a spare claim the slot of a running member. In the tester's script, a result is now read
1 s after the restart.

**Cost.** None known.

**Test.** `test_spare_replaces_a_metadata_node_that_only_it_reaches`.
