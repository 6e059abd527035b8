# A leader that loses only its large packets was not replaced (F59, F60)

**Found by** a tester of recorded histories, with a path MTU black hole in one direction (promise G7). Every affected node reports health. If all packets are lost, jobs resume within 8 s.

| ID | How it shows | Cause | The tester's rule |
|---|---|---|---|
| F59 | etcd's leader loses packets of 1,200 bytes or more to its peers. No job runs | `ShouldRequestLeadership` and the health status use small messages. Presumably Raft's heartbeats pass while its entries stall | Judge a member by the commit of a write of realistic size |
| F60 | A shard's leader loses packets above 1,500 bytes to the scheduler. Its jobs are accepted, and none runs | `CompareLinks` does not measure that link, and every new attachment clears `lacks_scheduler` | Measure it with large messages, and count a link that closes repeatedly as down |

**Fix of F59.** If a leader's commit index stands still for a second, its supervisor sends a write that changes nothing. That queues behind the entry that is stuck, so it need not be large.
If nothing commits for 3 s more, the node reports it, and pauses its etcd for 2 s, in which the others elect a leader. It does not pause if they could not.

| Option | Outcome |
|---|---|
| Transfer the leadership | etcd waits until the follower has every entry, which is what fails |
| Stop etcd | The member loses its vote, and must rejoin over the faulty link |
| Pause etcd | Built. A pause is a fault that the cluster tolerates anyway. The tester's five rounds of jobs end after 6.1 s |

The 3 s double with each pause within 5 minutes. Otherwise an entry that is slow on every link would never commit.

**Fix of F60.** After its link to the scheduler has ended, a coordinator has the scheduler echo 12 KiB, until that succeeds. After a failure it publishes `lacks_scheduler` and reports the problem, even while it is attached.
The standby then requests the lead by the existing rule: 9.6 s in the tester's script. A continuous echo was not needed, since a link that loses large packets ends by itself.

**Limit.** If one of three metadata nodes is down as well, no other leader can be elected. The node then reports the stall.

**Cost.** An etcd without coordinators gets an empty write every 2 s. A shard's coordinator makes one more connection after each detachment. No format changes.

**Tests.** The two in `test_metadata_faults.py` were expected failures, and the fault check has `drop_large_metadata_packets`. That of F60 needs jumbo frames: with an MTU of 1,500 it passed, presumably because TCP retransmits single segments.
