# Leader choice as a pure function

## Problem

A leader that still commits may be cut off from gateways, workers or stores, or have a slow link. [Two](leader-handover.md) [designs](slow-links.md) and a dozen fixes let a standby
take over from it. Peers connected to a standby only while they missed the leader, so a standby had to lead to learn what it reached, and then had to remember
its failures. `HandoverPolicy` had grown to 18 state variables and four kinds of hold-down, and `reachability.cc` had tripled in 15 commits. Each trial interrupted the running jobs twice.
Two known issues remained, both refusals of large jobs: a slow standby never took over for a large worker, and a standby could ignore a repaired link for 10 minutes.

## Options

| Option | Outcome |
|---|---|
| More rules | Each of the last fixes had added a variable, and had caused another bug |
| Relay through any coordinator, and lead by lease alone | No handover would be needed for a cut, but every link would have a second route, and a slow leader would stay. Not built |
| One tuple of coarse buckets per coordinator | Fixed buckets let a value at a boundary alternate the lead. Not built |
| **The same measurements everywhere, compared by ratios in a fixed order** | Built. FoundationDB's cluster controller also compares reported health |

Every peer sends a heartbeat to every coordinator each 400 ms. The leader already has its stream, so it gets one only every 2 s or after a change. `FindAdvantage` has no state, and a
seeded test checks on 20,000 pairs that it never favors both sides. Ratios are not transitive, so three coordinators could still form a cycle; one backoff limits that.

One memory remains, because it is a measurement that only a leader can take: the rate at which its link was saturated. A token bucket makes an idle link look fast.

## What changed in the scenarios

All 60 scenarios stay. In simulation:

| Scenario | Handovers before | Now |
|---|---|---|
| A standby with a faster link, but without gateways or workers, for 5 minutes | Up to 2, and up to 6 minutes until it used a repair | 0, and at most 30 s |
| One coordinator without gateways and one without workers, for 10 minutes | Up to 34 | At most 1 |
| A job that fits no worker, while each coordinator lacks one | Up to 2 | 0 |
| The leader is cut from the only large worker | 1, at the first large job | 1, within 4 s |
| The same, with a standby at 2 Mbit/s | 0, and large jobs were refused | 1 |

These are the tests' limits. The fourth row is a trade-off. Waiting for a large job needed the scheduler's refusals, a standby's reports of detached workers and a period of `UNAVAILABLE`. Now a
standby with one large worker replaces a leader with many small ones even if no job needs it, but only while both are partly cut off. A job that cannot run is worse than slower jobs.

## Failures on the way

- The advantage first had to last 1.3 s, beyond a heartbeat's lifetime of 1 s. A cut then delayed a job by up to 3.2 s, against the limit of 3 s in `FailoverTimeTest`. It cannot be shorter than the
  lifetime: the leader sees a killed worker's stream close at once, while the standby still counts it. They are now 1 and 0.8 s.
- Heartbeats that reconnect after each timeout raised a node's connections to two busy coordinators to 67 in 100 s, against a limit of 40. A backoff gave 41, and hid a repair for too long. Now a node that is not attached sends
  none after a timeout, until its search for the leader has connected to that coordinator.
- **Wrong guess:** that this would remove 700 lines. It removed 270, because the measurements stay and the heartbeats are new.

The heartbeats' cost with 1,000 workers is not measured. It is 2,500 calls a second on a standby, and 500 and a second connection per worker on the leader.
The rules that defer a takeover from a leader with late commits are unchanged. The last commit with the old policy is 9b712b51.

## Rules in 0.5.0

One coordinator is the leader, and a standby takes over after 1.5 s without progress. An outage of etcd counts only if the leader is silent too. It also requests the lead if it would do better.
Gateways, workers and the other shards send heartbeats to every coordinator, and all coordinators take the same measurements. The leader
publishes its own, and the first row in which a standby differs for 1 s decides.

| Order | The better coordinator has |
|---|---|
| 1 | A gateway; then the scheduler, or a worker that is not drained |
| 2 | More store groups; then a gateway and a worker that reach every group |
| 3 | The leaders of more shards; then a writable generation log |
| 4 | A worker with 1.1 times the memory of the other's largest |
| 5 | More than twice the workers. A standby whose link to the stores is congested stops before this row |
| 6 | A faster link to the stores, the gateways or the workers, and a slower one to none |

Each coordinator times 64 KiB to three nodes of each role every few seconds. A link counts as faster if the leader's delay is at least 150 ms, and the
standby's link is four times better in both delay and rate. A standby's repeated requests back off from 4 s to 10 minutes, or to 1 minute for
the first three rows. After a handover, the former leader takes over only after 10 s without progress. That holds for 5 s, or for 3 minutes after two short terms.

A link to the stores is **congested** from a delay of 500 ms. Its coordinator measures its links less often, and keeps its transactions small.

A takeover reads the leader record from two metadata nodes, and a standby whose attempt fails says so in its status. If one of three
is cut off from etcd's leader, and a shard's leader record stalls for 3 s, the third takes etcd's leadership.
