# One coordinator for 1,000 workers

## Problem

The design target is 200,000 jobs a minute on 1,000 workers, with p99 within 1 s and the coordinator
at most half busy. The question was whether one event loop can do that, or several cells are needed.

All runs below used the `thousand` scenario with 15 measured seconds on 41 virtual machines of 4 to 8
cores: 40 workers on each of 25, four gateways and two store groups. Their network is a user-space
tunnel with round trips of at least 3 ms, which uses the machines' own cores. These are single runs,
not interleaved ones, unless stated.

## Attempt 1: collapse

| Offered | p50 | p99 | Failed |
|---|---|---|---|
| 60,000 | 0.19 s | 0.54 s | 0 |
| 200,000 | 29 s | 48 s | 18 of 102,088 |

The loop was only 62% busy, so we first blamed the stores. The log showed the cause: each worker had
detached and reattached about five times. Heartbeats were sent by the event loop, and both ends gave
up after 2 s of silence. One stall made hundreds of workers cancel their tasks and reattach, and
placing those tasks again caused the next stall. The 18 jobs failed with `ATTEMPTS_EXHAUSTED`, because
four of their workers had detached before any came back to show that it had not crashed.

Changes:

- A worker or gateway leaves a silent coordinator only when another one answers as leader, or after
  10 s. It starts asking after 1.6 s, so a real failover is no slower.
- The coordinator waits 10 s instead of 2 when more than four peers are late at once.
- Heartbeats, and all writes to streams, run on their own thread. An incoming heartbeat no longer
  wakes the loop. They were 5,000 wake-ups and writes a second on an idle cluster.

We did not measure these three separately. Longer timeouts alone were rejected: they add directly to
the failover time.

## Attempt 2: stable, but slow

With those changes and jemalloc (below), no worker detached without cause:

| Offered | p50 | p99 | Failed | Loop busy |
|---|---|---|---|---|
| 100,000 | 0.26 s | 1.43 s | 0 | |
| 200,000 | 0.87 s | 1.77 s | 0 | 64% |

The first of these runs had an unplanned failover: the standby saw no progress for 1.5 s and took over.
All 1,000 workers reattached within 0.55 s of the new term's start, and the slowest job took 2.1 s.

Of the 0.40 s from acceptance to outcome, tasks took 0.05 s. The rest was the wait for etcd, whose
members used a third of a core each. So we suspected bytes, not operations: each job was written three
times at about 1 kB, through the same tunnel as 1,000 workers' streams. Finished and deleted records
now drop the references and digests that nothing reads any more.

## The loop's time

On one shared machine, at 100,000 one-millisecond jobs a minute:

| Change | Effect by itself |
|---|---|
| Archival's store calls on their own thread | They were about half of the loop's samples, and are 0 now |
| jemalloc | Busy 0.73, 0.78, 0.74 with glibc; 0.49, 0.45, 0.41 with jemalloc, interleaved. Process CPU time unchanged |
| `glibc.malloc.mxfast=0` | Worse: 0.83 and 0.98, against 0.66 and 0.77 |
| `glibc.malloc.tcache_count=4096` | No change: 0.65 and 0.81 |
| Key coverage checked once per plan and manifest; fewer copies | Not measured separately |

`malloc` and `free` were half of the loop's samples, spread over protobuf strings that one thread
allocates and another frees. Linking jemalloc into `keyleased` would put workers on it too, and its
retention of freed pages does not follow their budgets. So only the coordinator restarts itself with
it preloaded. Protobuf arenas would remove the allocations instead, but records outlive their messages,
and we did not try them.

## Attempt 3: the rate and latency are met, the busy share is not

With the smaller records, and with gateways of 4 cores:

| Offered | p50 | p99 | Acceptance to outcome | Loop busy |
|---|---|---|---|---|
| 200,000, two runs of 40 s | 0.16 s | 0.36 and 0.43 s | 0.07 to 0.10 s | 55% and 57% |
| The same with log lines written and handled messages freed off the loop, three runs of 22 s | 0.15 to 0.16 s | 0.33 to 0.35 s | | 51%, 53% and 52% |

These were other machines than in attempt 2, so the smaller records cannot claim the whole gain.

The loop spends about 155 microseconds per job, where half busy allows 150. The floor is far lower: the
scheduler's `Advance` and reports are about a fifth of the samples, and most of the rest is copying and
freeing protobuf strings. The figure includes the benchmark's snapshot of the pool once a second. The
share grows more slowly than the rate (33% at 100,000, 81% at 312,000), because batches grow.

Several cells would halve it, and the gateway already routes by tenant. We did not build the assignment
of tenants or the movement of workers between cells.

## `full-size`: the driver was the bottleneck

With one driver, 10,000 jobs a minute gave p99 of 33 s and about 6,900 finished, while workers were mostly
under 20% busy and acceptance to outcome stayed near 1 s for the deep network. The driver's link was
full. Five drivers reached 20,000 with p99 under 7 s.

The first attempt at faults, at 14,000, killed the coordinator in the last seconds of the arrivals, so
its p99 of 3.8 to 4.3 s says little. The second, at 20,000, is in docs/scale.md: no job failed, but the
pool has too little spare capacity at that rate to recover within the limit.

## Soak

A store's directory grew from 2.76 to 3.43 GB over 25 minutes and 1.1 million deleted jobs. Near the end,
the index was 0.8 GB of it. We had expected about 100 bytes per job for its two tombstones; it is about
600, presumably with the change log and uncompacted levels. Reclaiming them needs a horizon below which
job identifiers are refused, so that whole ranges can merge, and that is not built. The rising descriptor
counts may only be connection lanes, which open on demand and are bounded, but we did not confirm it.
[tombstone-merging.md](tombstone-merging.md) has the causes, the fixes and the repeated run.
