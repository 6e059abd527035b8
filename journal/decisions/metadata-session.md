# Election and the write stream without leases or watches

## Problem

single-writer.md chose one ordered stream of transactions per cell. It needs 20,000 records a second
and a failover under 3 s. Our earlier experiments showed that etcd 3.4 revokes renewed leases after
a pause, extends a 2 s lease to almost 5 s across an election, and blocks a request for 6 s when it
was forwarded to a paused leader.

## Design

One key holds epoch, sequence number, node name and a random session identifier. Every transaction
compares its **value** with the previous record and puts the next. If the comparison fails, the same
transaction returns the current record: finding the next record means that an earlier attempt was
applied, and anything else means another leader. So an attempt can be abandoned after 400 ms and
repeated on another member. Comparing revisions was rejected on paper: after a timeout the writer
does not know the revision that its own attempt produced.

The same transaction, empty, is the heartbeat. A standby counts only time between successful reads,
at most 200 ms per read, so neither an etcd election nor its own pause deposes a healthy leader.

## Measurements

`build/bin/metadata_benchmark`, three members with mutual TLS on one shared 32-core machine with a
load average of 7 to 18. A commit is one put of 256 bytes and one delete. Three alternating runs:

| Commits outstanding | Mutations/s | p50 ms | p99 ms |
|---|---|---|---|
| 1, which is no batching | 337 to 417 | 4.6 to 5.5 | 9 to 13 |
| 64 | 9,100 to 11,400 | 11 to 14 | 19 to 27 |
| 4,096 | 49,900 to 58,800 | 142 to 158 | 189 to 221 |

At a steady 20,000 mutations a second, nine periods of 10 s gave p50 12 to 16 ms and p99 28 to
102 ms. With compaction every 10 s the database file reached 129 MB after 30 s and 136 MB after 90 s.

| Event | Time until writes resume |
|---|---|
| Silent coordinator, 5 runs | 1.59 to 1.62 s |
| Takeover of 50,000 records, in addition, 3 runs | 0.55 to 0.69 s |
| etcd leader killed, 5 runs | 1.07 to 1.10 s |
| etcd leader paused, 5 runs | 1.06 s four times, 1.97 s once |

1.06 s is two attempts (400 and 600 ms) and 1.97 s is three: a follower forwards the attempt to the
dead leader, where it waits out its timeout. The timeout grows so that a slow etcd is not flooded.

A lone commit takes twice the 2.4 ms of our earlier measurement. The cause was not isolated; the
machine was busier this time.

## Peers of the leader

Gateways and workers hold one stream to the leader. The leader detaches a peer after 2 s without a message, or 10 s
if many stop at once. A detached worker cancels its tasks, keeps its cache and reports it to the next leader.
