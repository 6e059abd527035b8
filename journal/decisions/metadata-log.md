# One log segment per etcd transaction

## Problem

On separate machines, 200,000 jobs a minute had p99 1.8 to 1.9 s, and the time was spent waiting for etcd
([coordinator-scale.md](coordinator-scale.md#the-metadata-path)). A job was three puts and a delete of a
record that exists for about 5 s.

We drove one session alone with that pattern: 400 tenants, values of 800, 650 and 450 bytes, and three members
confined to two cores each, on one 32-core AMD EPYC virtual machine. That did not reproduce the latency, but it
showed what the members spend. Each took 0.47 to 0.60 cores, touched 240,000 new pages and grew to 1.15 GB within
a minute. On a virtual machine whose host backs memory on first use, those page faults are slow. That fits the
observation that new etcd processes were slow and used ones were not. It remains a guess: we did not measure the
faults on those machines.

## Floor

The coordinator is the only writer, and nothing reads a record until a failover. So etcd need only replicate
bytes: 6.3 MB/s at this rate, in 50 transactions a second. Indexing 13,300 keys a second, writing them to its
B-tree and compacting them 10 s later is all waste.

## Options

| Option | Gain | Decision |
|---|---|---|
| A second transaction in flight | Hides latency, but the members' work stays. The sequence comparison would need pipelining | Not built |
| No put for a deletion; plan and manifest by index | A quarter of the operations, and perhaps a third of the bytes | Not built |
| Several cells | Cells share etcd, so its work stays | Not built |
| One compressed segment per transaction, and checkpoints of what outlives 6 s | Below | **Chosen** |

A session keeps the last value of each logged key. When a segment is 6 s old, the keys that no later segment
mentions are written as ordinary records, and the segment is deleted in the same transaction or a later one. At
every transaction boundary the records with the segments applied give the cell's state, which a seeded test
checks. The coordinator did not change. With a retention of zero, a transaction writes its records directly, as before.

The costs: a record that lives longer than 6 s is written twice, and a new leader decompresses 6 s of segments.
An older coordinator would miss the segments, so the leader record has version 2, which it refuses.

## Measurements

The same driver, one run each. A quarter of each value is random in the runs with segments. Commit latency is the
range over periods of 10 s, and the other columns are ranges over the members.

| Jobs a minute | Storage | p50, ms | p99, ms | Cores | Page faults | Memory, MB |
|---|---|---|---|---|---|---|
| 200,000 for 60 s | Keys | 22 to 24 | 47 to 67 | 0.47 to 0.60 | 235,000 to 246,000 | 1,140 to 1,180 |
| | Segments | 16 to 17 | 27 to 36 | 0.18 to 0.28 | 70,000 to 74,000 | 340 to 350 |
| 480,000 for 30 s | Keys | 27 to 38 | 64, 159, 329 | 0.73 to 0.95 | 315,000 to 348,000 | 1,390 to 1,520 |
| | Segments | 20 to 22 | 34, 59, 36 | 0.23 to 0.31 | 71,000 to 77,000 | 390 to 420 |

Compression and the segments were not measured separately.

## Whole clusters

We had no separate machines for this change, and tried `thousand` on the one machine instead.

| Workers | Outcome |
|---|---|
| 1,000 | The machine's 32,768 thread identifiers ran out. Two stores and a gateway ended in `std::terminate`, which is fixed: they refuse the connection now |
| 1,000, with transfer threads on demand | Stopped near the limit, at 60,000 jobs a minute |
| 1,000 and 600, also without the workers' metrics endpoints | The same, soon after a cold start at 200,000. Most of the added threads served connections between peers and to stores |
| 200, after 75 s at 100,000 | 200,000 jobs a minute, all 252,865 verified. p50 0.38 s, **p99 4.1 s**, the loop 48% busy |

In that last run p99 was 0.24 to 0.72 s in the seconds that we printed, except from second 18 to 44, when it was 1.4 to
4.8 s with a median near 0.5 s. Acceptance to outcome, which includes one commit, averaged 0.16 s for a risk score, and
storing the result was 0.09 s of that. The metadata nodes took 0.16 core-ms per job. So etcd does not seem to be the
limit there. The one store group is a candidate, and so is a hot tenant's queue in the gateway's new
[limiter](noisy-tenant.md). We did not separate them.

Release 0.2.0 and b8708c0 also ran alternately on an otherwise idle machine of 32 cores without AVX-512: `thousand` with
400 workers and 100 tenants, 140,000 jobs a minute offered for 45 s. Each cell has 0.2.0 first.

| Seed | Jobs a minute | p99, s | Metadata core-ms per job |
|---|---|---|---|
| 601 | 62,675, 81,671 | Overloaded, both | 0.48, 0.21 |
| 602 | 89,336, 86,841 | Overloaded, both | 0.39, 0.21 |
| 603 | 138,602, 138,633 | 0.33, 0.29 | 0.42, 0.21 |

The metadata nodes' CPU time halved. No gain in throughput shows. On seed 603 both versions took half the worker time
per job, presumably because the host had become faster.

The goal at 1,000 workers therefore stays unconfirmed, and with it the question whether several cells are needed.
A thread per connection is the next limit for many workers on one host; an event-driven transport was not tried.

## Copying a backlog forward

Replaying a real run's records through four sessions at 1,000,000 jobs a minute, commits took 18 ms (p99 65) while
records lived for 4.4 s. At 8 s, as when archival lags by 2 s, every record became an etcd key and commits took
1,068 ms (p99 5,195) and kept rising. A prototype that copied a due segment's live job records into the next segment
brought that to 22 ms (p99 113), with a database of 248 MB instead of 674.

The built form copies any segment with at least 64 live records, so the log needs no knowledge of jobs and a quiet cell
behaves as before. It stops after ten copies, since a backlog of hours would otherwise be rewritten every 6 s. The replay
was not repeated on it.
