# No timeout multiplies work

**The problem.** Four bugs were of one kind: [stores](../bugs/store/stores-never-recover-from-reconnections.md), [takeovers](../bugs/coordinator/takeover-stalls-with-many-workers.md),
[processes with many clients](../bugs/client/many-clients-never-reconnect.md) and [uploads](../bugs/client/concurrent-uploads-never-finish.md). A timeout or a limit abandoned work that was
already paid for, and started the same work again. Past some number of peers, the repetitions alone kept the timeouts coming.

**The rule.** Work for a peer waits in a bounded queue before it costs anything, what has started finishes first, and nothing is done for a peer that has left.

| Where | What holds |
|---|---|
| Every node's handshakes (`HandshakePool`) | They run on one to four threads of their own. Started ones continue first, then the newest starts. A closed socket is skipped before each step |
| A server's accepted sockets | Up to 64 are accepted per iteration of the loop, and at most 4,096 are unauthenticated |
| gRPC's handshakes (`GrpcHandshakeQueue`) | At most 16 wait for gRPC's threads. The newest open socket follows |
| `Channel` | After a timeout, no connection is made for 0.25 s, doubling to 4 s until a response |
| `CoordinatorLink` | Each standby has an idle connection. It holds a searching node's heartbeat until its term starts, and the stream then starts on that connection |
| `StoreMonitor` | An idle worker reads once per 50 ms times the number of workers, between 1 s and 30 s, from two random replicas |
| A client process (`AdmitConnection`) | At most 16 connection attempts per gateway address are in progress or have failed in the last second |
| A client's uploads, and `ConnectionLimiter` | About 96 MiB may be unsent. A gateway at its limit spares the oldest uploads |

`python/tests/test_many_workers.py` is the check: 200 worker processes under load, a paused leader, two paused stores and a third of the workers paused. It bounds idle requests, connections, handshakes
and tasks, and waits for the backlog to end while jobs keep arriving. It took 48 s at a load average of 50, and 61 s at 180, where it also passed with 500 workers.

Its bounds were then widened for slow machines, which let a read every 2 s and one new connection per worker pass. A stall only adds to a count, so now every attempt must meet the wider bound, and a phase is repeated until
one meets the first. At a load average above 200, three runs had 80 to 97 idle requests a second and takeovers without a connection. One repeated takeover made 168 in 2.6 s, so the first bound alone would fail now and then.
0.5.0 fails the wider bounds, with 439 requests a second and 406 connections. It does not count handshakes, so their bound says nothing about it.

## Options

None of the rejected ones was built, so they have reasons and no numbers. The changes were measured only together.

- **Oldest first, skipping closed sockets.** In an overload the head of such a queue is always about to time out, so the first step is paid for and the second never comes. Newest first has no such state.
- **Keeping a connection whose call has timed out**, or lengthening the handshake's timeout, would need no handshake after a pause. But a connection that was cut recovers only at TCP's next retransmission, after up to twice the cut.
- **A standby that parks streams** until it leads. Workers of 0.5.0 would wait on it, and a standby of 0.5.0 closes them, so both paths would be needed. The idle connection needs nothing new from the server,
  which already waited for a first frame without a timeout.
- **Turning the heartbeats' connection into the stream** saves a connection, but then every worker needs a new one for heartbeats, just after the takeover.
- **Recognizing a leader of 0.5.0** by its reported loop lag. I had assumed that it is positive; it is zero below 10 ms. Such a coordinator is probed by streams as before, and a successful one is now kept.
- **No probes from idle workers.** Their `/health` would never report lost stores, and the scheduler would have no evidence that another worker can replace a cut-off one.
  **Rare probes that stay valid** would make busy workers look cut off in an outage of a group, and move their tasks. So an old response counts as neither reachable nor unreachable.
- **Refusing gRPC's attempts in the socket's callback** bounds handshakes, but not the cost that the profile showed: see the client's bug.

Certificates are signed by the authority itself, so `SSL_MODE_NO_AUTO_CHAIN` also removes one verification and one parsed certificate from each handshake.

## Measurements

**Questions for other machines.** The development machine had a load average of 50 to 80 on 32 cores, so it could count connections but not time them.

1. On 12 quiet cores, with 1,000 workers: is the gap of a takeover from a silent leader at most 3 s, and do two paused stores, and a process with 300 clients, recover under load?
2. On separate machines, with 1,000 workers under load: do cuts of 12 s of the leader, its successor and a third of the workers fail no job, and is p99 back within 1 s after 30 s? What does 0.5.0 do on the same machines?

Each figure is one run on virtual AMD EPYC cores, at `model-512`, with every result verified.

| One machine, 12 cores | 0.5.0 | Now |
|---|---|---|
| 1,000 workers, the leader paused: first and last attachment; gap | 5.0 and 14.9 s; 15.1 s | 1.7 and 1.8 s; **1.9 s** |
| 1,000 workers, three stores on one CPU, two paused for 12 s | The stores stopped responding while the workers started | Results 2.3 s after the pause; no failed job |
| 300 clients on one CPU, both gateways down for 12 s | 409 failed jobs, no recovery | Caught up in 5 s; none failed |
| 1,200 clients in six processes, gateways killed, or paused | Not run | Caught up in 5 s; none failed |
| 64 uploads of 61 MB over 1 Gbit/s | Not run again; 1 accepted in 120 s | 64 in 35 s, each sent once |

With 200 workers, stores and coordinators of one release served workers and gateways of the other through the same pauses, and no job failed. Takeovers then left gaps of 3.0 to 3.6 s with the old servers,
and 3.8 to 5.0 s with the old workers.

**Separate machines:** 27, with 100 cores and a user-space tunnel. They ran `thousand` with 100 tenants, one shard, two store groups, three gateways and one driver, always of the new release.

| Jobs a minute | Release | Gap at each leader's cut | p99 is below 1 s again | Failed |
|---|---|---|---|---|
| 80,000 | 0.5.0 | 11.0 s; 6.0 s | 27 s and 22 s after those cuts | 0 of 232,331 |
| 80,000 | Now | 2.8 s; the other cut hit the standby | 8 s after it. With a third of the workers cut off, p99 was at most 0.6 s | 0 of 232,331 |
| 120,000 | Now | **3.1 s; 3.0 s** | 11 s and 36 s after those cuts; after the workers' cut it **stayed above 1 s** from 11 s to the run's end | 0 of 350,244 |

At 120,000, all workers attached within a second, but the term started only 2.6 to 2.7 s after the cut, instead of 1.6 s when idle. By reading, it loads the recent jobs meanwhile. The late p99 was the driver's: its one dispatcher submitted
jobs up to 3.7 s late, and the service then took about 0.2 s. So the target of 3 s is missed by 0.1 s at that rate, and the highest rate of this cluster is unknown. 0.5.0 failed no job here, so this smaller cluster did not repeat its collapse.

Without faults at 80,000, the stores took 1.7 instead of 2.7 core-ms per job, and the workers 6.6 instead of 8.1. The driver took 1.3 instead of 1.1, and in the runs with cuts the same driver took 1.5 and 1.7, so that is within the noise.

## Costs

- A standby has two connections per worker and gateway instead of one. A shard's only coordinator now gets heartbeats too, every 2 s.
- After an outage of over 20 s, a node may connect up to 4 s later than before.
- In a pool of over 20 workers, an idle one reports lost stores after up to 33 s instead of 4 s, and may get a task meanwhile, which then waits for about 4 s.
- Each node has at least one more thread.
- `Heartbeat` and `HeartbeatResponse` have three new fields, which 0.5.0 ignores.
