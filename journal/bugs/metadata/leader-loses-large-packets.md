# A leader that loses only its large packets is not replaced (F59, F60)

**Found by** a tester of recorded histories, with a path MTU black hole in one direction (promise G7). Every affected node reports health. If all packets are lost, jobs resume within 8 s.

| ID | How it shows | Cause | Proposed rule |
|---|---|---|---|
| F59 | etcd's leader loses packets of 1,200 bytes or more to its peers. No job runs | `ShouldRequestLeadership` and the health status use small messages. Presumably Raft's heartbeats pass while its entries stall | Judge a member by the commit of a write of realistic size |
| F60 | A shard's leader loses packets above 1,500 bytes to the scheduler. Its jobs are accepted, and none runs | `CompareLinks` does not measure that link, and every new attachment clears `lacks_scheduler` | Measure it with large messages, and count a link that closes repeatedly as down |

**Open.** No fix was tried.

**Tests.** The first two of `test_known_link_issues.py` expect the failures. That of F60 needs jumbo frames: with an MTU of 1,500 it passed, presumably because TCP retransmits single segments.
