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
its p99 of 3.8 to 4.3 s says little. The second, at 20,000, is in results-0.3.0/many-machines.md: no job failed, but the
pool has too little spare capacity at that rate to recover within the limit.

## Soak

A store's directory grew from 2.76 to 3.43 GB over 25 minutes and 1.1 million deleted jobs. Near the end,
the index was 0.8 GB of it. We had expected about 100 bytes per job for its two tombstones; it is about
600, presumably with the change log and uncompacted levels. Reclaiming them needs a horizon below which
job identifiers are refused, so that whole ranges can merge, and that is not built. The rising descriptor
counts may only be connection lanes, which open on demand and are bounded, but we did not confirm it.
[tombstone-merging.md](tombstone-merging.md) has the causes, the fixes and the repeated run.

## Attempt 4: a cheaper loop

A profile showed 11% of the loop in `memcmp` for ordered maps of (tenant, job) pairs, and 13% in loading each
admission's plan and manifest through two locked caches. On one saturated 8-vCPU machine at 41,000 jobs a minute,
in three alternating rounds, each row adding to the last:

| Change | Loop busy | Metadata core-ms per job |
|---|---|---|
| Release 0.1.0 | 0.30, 0.28, 0.42 | 1.25, 1.21, 1.18 |
| Hash maps, a cache of definitions on the loop, moves instead of copies | 0.21, 0.26, 0.31 | 1.29, 1.31, 1.17 |
| etcd transactions up to 20 ms apart under load | 0.28, 0.29, 0.25 | 1.06, 1.06, 0.99 |
| etcd on two threads | 0.23, 0.24, 0.33 | 0.94, 1.02, 1.08 |
| Loop batches at least 1 ms apart under load | 0.21, 0.23, 0.28 | 0.92, 0.96, 1.02 |

The spacing costs latency: the median was 67 to 107 ms before it and 100 to 129 ms with it. A change that nobody
waits for was meant to start no transaction from then on, but the coordinator always passed a callback, as a review
found, so these rows lack that.

On separate machines we changed the batch interval every 3 s within one run, which was overloaded. The mean busy
share was 0.38, 0.37, 0.35 and 0.33 for 0, 0.5, 1 and 2 ms. We took 1 ms, because a job passes the loop five times.

That run's profile had 28% of the loop in reading archived records: once clients lag by more than the archival
delay, each deletion and admission goes to a store, which adds to the lag. Those calls and their parsing now run on
another thread, and the delay is 4 s instead of 2. jemalloc also uses huge pages. We did not measure these alone.

Despite all that, the loop was still 49 to 53% busy at 200,000. Its `schedstat` in `severn` showed why: it ran for 38% of the
time and waited for a core for another 13%, on a machine with a third of its CPU time idle. With a nice value of
-10 it was 49% and 45% busy. By CPU time the loop costs about 115 microseconds per job.

## The driver collapsed again

With one driver for 400 tenants, several runs at 100,000 and 200,000 had medians of 2 to 22 s, and thousands of
failed jobs, while every server was mostly idle. We first suspected the servers. There were four causes:

- OpenSSL 3.0 spends about 8 ms per new gRPC channel on decoding keys, under global locks. A new provider had loaded
  the default one twice, which made that 14 ms. `cluster status` on 70 nodes: 0.59 to 0.66 core-s before, 0.93 to
  1.06 with the mistake, 0.68 to 0.74 after the fix.
- A client that waited 0.4 s opened a connection to probe its gateway. The handshakes delayed the other 399 clients
  of the process, which then did the same. A client now probes on the open connection first.
- The driver now opens its connections before the clock starts.
- The driver's machine lost 20 to 30% of its CPU time to its host. The first three changes did not end the
  collapses, and three drivers did.

Two sharded runs then lost their first shard, whose first status sample of 1,015 nodes overran the start time. The
other two shards, 133,000 jobs a minute together, had p99 0.22 to 0.25 s over 65 s both times.

## The metadata path

The two complete runs at 200,000 had p99 1.9 and 1.8 s. Tasks took about 0.06 s, of which 0.05 s was storing the
result, and acceptance to outcome took 0.56 and 0.37 s: the rest is the wait for a commit. Of the coordinator's
transactions, 890 took 64 to 128 ms and 386 took 128 to 256 ms, which together is about the length of the runs.

A job is three puts and a delete, so this rate needs 13,300 mutations a second. A transaction holds at most 2,048
or 1 MiB and one is in flight, so it must average under about 150 ms. The members' disks synchronized 1 MB in 1 to
2 ms, and the members used 0.4 cores each, so neither is the limit.

We did not find the cause. What we know:

- The same metadata machines carried 200,000 for 65 s with p99 0.53 s (`long-tail`), and 300,000 for 20 s, with the
  spacing and two threads but before the loop's priority and the unawaited commits. Those etcd processes had already
  run under load; the slow ones were new.
- Their resident memory was 1.8 to 2.0 GB after the second run. etcd keeps 5,000 to 10,000 log entries in memory, so
  slower transactions are larger and grow the heap more. Our best guess is page faults on that growth.
- In the first run, three idle clusters shared the machines. In the second they were stopped.
- Release 0.1.0 never ran at this rate for more than 40 s, so it may have the same limit. A regression is not excluded.

Next to try: the metadata path alone under this load; a second transaction in flight; smaller records, since the
plan and manifest references repeat in each; no put for a deletion that archival follows. Cells would give one
transaction in flight per cell. They are still not built. [metadata-log.md](metadata-log.md) has what we did next.

## `severn`

`bounded-hash` again passed a higher rate than `schedule`, 165,000 against 135,000, with the workers under 10% busy. A
repeat of `schedule` at 165,000 had p99 0.66 s, while another benchmark's set-up used the same machines. One driver
carried the load, and we did not find which resource sets the tail. Both rates are about half of those of release
0.1.0, which were 20 s runs on other machines.

## A thousand workers attach

`cluster up --workers 1000` on one machine, at a load of about 90 on 32 cores, did not finish: 71 workers attached in
2 minutes. A worker whose handshake took over 1.2 s probed the other coordinator every 1.2 s and abandoned each probe
after 0.8 s. That is several hundred handshakes a second for each coordinator, which kept all of them slow.

A probe that times out now delays the next one to that coordinator by 1 to 2 s, doubling up to 20 s. One that gets any
response does not, so a failover between two responsive coordinators is as fast as before. All 1,000 workers then
attached within 37 s of the election, in one run on the same loaded machine. An idle worker has 6 threads and 3.5 MB of
private memory. Handshakes that exceed the 5 s timeout presumably account for the 37 s; a longer timeout would delay the
recovery from a partition, and was not tried.
