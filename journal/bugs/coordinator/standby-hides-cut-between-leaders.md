# A standby that could not lead hid a cut between two shards' leaders

**Found by** an independent test of the servers (promise G7).

**How it showed.** Shard 1's leader was cut off from shard 0's leader, and its standby from etcd or the gateways. An
accepted job was still queued after 90 s, although shard 0's standby reached every node.

**Cause.** Shard 0's leader counted a shard as attached if any of its coordinators was, and standbys attach too.

**Fix.** Each coordinator tells the scheduler whether it leads. While no leader of a shard is attached, a coordinator that
has been detached for 8 s is published as such, and shard 0's standby takes over if that one connects to it. The delay lets
the shard's own standby act first. In the tester's script, the job now succeeds after 7 s.

**Cost.** One field in the first message of a link, and at each change of leader.

**Test.** The two `ShardPartitionTest.AStandbyWithout...` tests.
