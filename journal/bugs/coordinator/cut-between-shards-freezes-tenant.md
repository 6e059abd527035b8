# A cut between two shards' leaders leaves a moving tenant without service

**Found by** an independent test of the core (promise G7).

**How it shows.** With the link between the leaders of shards 1 and 2 cut, `tenant move` between them failed after 30 s.
For the next 75 s the tenant could not read a stored result, while all six coordinators reported `serving`. The result
was readable 2 s after the source's leader was killed.

**Cause.** Calls between shards had only the direct route, and the freeze preceded any contact with the target.

**Fix.** A call first probes for the other shard's leader: directly, and after 250 ms through every other coordinator. It
then goes along the one route that responded first, because a request such as `create_tenant` must not arrive twice. That
also carries the operator's calls that stubs forward. A move starts only once the target's leader has responded, and a
leader whose export fails reports `degraded`. The protocol of a move is unchanged: an import was already safe against
delayed and repeated copies, so a tenant still has one owner.

**Rejected.** Undoing a freeze needs the target's promise never to import, which the cut prevents. A handover helps only
if the standby reaches the target, and restarts every tenant's jobs.

**Cost.** One more round trip per operator's call between shards, and 250 ms across a cut. A tenant still waits if the
whole target shard fails between the freeze and the import. That is outside the assumptions, like the loss of every
coordinator of the tenant's own shard, and the source reports `degraded`.

**Test.** `ShardPartitionTest`, and `test_tenant_is_served_after_a_move_across_a_cut_link`.
`AMoveWaitsForItsTargetAndSurvivesItsSourcesLeader` now crashes the target after the freeze instead of before it.
