# The main job on separate machines

The goal is 130,000 verified jobs a minute in `full-size` at `auto`, on 20 workers of 4 cores.
[docs/performance.md](../../docs/performance.md) describes the machines. All runs used one set of machines and seed 1,
and none had a wrong result. They ran in the order below, not alternately, and the hosts' other load varied.

## Runs

| Code | Offered | Measured s | Completed | p50, s | p99, s | Worker, gateway, store core-ms | Note |
|---|---|---|---|---|---|---|---|
| 0.3.0 at `full` | 30,000 | 40 | 23,400 | 0.57 | 31 | 135, 7.5, 11.9 | Workers 95% busy |
| | 26,000 | 40 | 25,500 | 0.34 | 1.8 | 134, 8.7, 9.6 | |
| c78a731: `auto`, slots only | 90,000 | | About 60,000 | | Failed | 34.0 | Workers 55% busy. 598 kB in, 242 out |
| Near 8dbcc55: coefficient plans, compact results | 110,000 | 30 | 65,800 | 3.2 | Failed | 32.9, 6.6, 5.9 | 537 kB in, 115 out. One shard, whose loop was 72% busy |
| bfef244: repeated inputs, 4 shards | 100,000 | 40 | 100,200 | 0.20 | 1.2 | 30.4, 3.9, 4.0 | 417 kB in, 110 out |
| | 132,000 | 65 | 99,400 | 1.9 | Failed | 30.0, 5.1, 5.0 | 150,513 calls were `OVERLOADED`. The driver cancelled 11,726 jobs |
| | 120,000 | 65 | 108,700 | 0.42 | 10.8 | 28.8, 4.0, 4.6 | 8,212 `OVERLOADED` |
| | 110,000 | 65 | 100,800 | 2.8 | 51 | 29.4, 4.9, 5.1 | 144,577 `OVERLOADED`. Storing a result took 165 ms |
| | 110,000 | 65 | 106,800 | 0.27 | 3.1 | 29.9, 4.0, 4.7 | None `OVERLOADED`. Storing a result took 39 ms |
| bfef244 and later fixes, passing over congested groups | 120,000 | | | | | | Void: one driver missed the start time |
| | 130,000 | 65 | 128,000 | 0.43 | 6.8 | 28.5, 3.8, 4.0 | None `OVERLOADED`. One coordinator's machine was lost at about this time |
| | 120,000 | 65 | 121,000 | 0.24 | 0.90 | 27.7, 3.5, 3.7 | None `OVERLOADED` |
| | 130,000 | | | | | | Void: two drivers did not start. Their concurrent operator calls kept returning to the lost coordinator, through one shared index. That is fixed, without a regression test |
| | 50,000 at `full` | 65 | 49,500 | 0.44 | 8.0 | 70, 7.1, 9.3 | The deep network's own p99 was 33 s |
| | 130,000 | 65 | 130,200 | 0.28 | 1.2 | 27.8, 3.7, 3.8 | |
| | 130,000 | 65 | 130,200 | 0.30 | 1.8 | 27.9, 3.6, 3.7 | |

## The limits, in the order in which they appeared

1. **The workers**, in 0.3.0. [Fitted plans](fitted-plans.md) removed that limit.
2. **Bytes through the gateways and stores.** At 90,000 the workers were half idle. [Layouts](layouts.md) cut the mean job
   from 840 to 535 kB.
3. **A slow store group.** Objects went to groups by a hash, so a group on a busy host kept its quarter of the writes. They
   accumulated in each gateway's [transfer queue](gateway-queue.md) until it refused everyone. The two runs at 110,000 show it: the
   same programs and arrivals, with p99 of 51 and 3.1 s. The queue's state was read only in the run at 90,000.
4. **The workers and the gateways' links together**, now.

The first guess for the run at 132,000 was the gateways' links alone, since each sent 230 to 290 MB/s. The later runs at 130,000
passed over the same links, so that guess was at most part of the cause.

## Passing over a congested group

| Option | Verdict |
|---|---|
| A larger transfer queue | Only delays the refusals, and lengthens every tenant's wait. Not measured |
| A queue per group | Isolates the healthy groups, but a quarter of the jobs still wait. Not built |
| Always the group with the fewest unfinished writes | Equal counts are the usual case and still need the hash. Not built |
| **The hash, unless its group has more than twice the least count plus 3** | Chosen. It needs no timer or report from a store, and an idle cluster behaves as before |

Each gateway and worker counts its own writes. Keys keep their group, because a repeated upload has the same name and would be
stored twice. In simulation, a group whose disks take 300 ms gets fewer than 40 of 200 results instead of about half. On the
cluster, the gain is confounded with fresh stores and with the hosts' load, since the two builds did not alternate. Results that
are already on a slow group are still read from it.

## Roofline

| Resource | Per job | Capacity | Jobs a minute |
|---|---|---|---|
| Workers' cores | 28.5 core-ms | 80 cores | 168,000, if the tunnel cost nothing. With it they were 89 to 97% busy at 132,000 offered |
| Gateways' links | 0.96 MB sent: the input twice and the result once | 8 × 290 MB/s, the most seen | 145,000 |
| Stores' cores | 4.0 core-ms | 36 cores | 540,000 without the tunnel. With it they were 66 to 78% busy |

The deep network is a tenth of the jobs, 53% of the input bytes and 57% of the compute time. It sends 2.25 MB even for one record.
Forwarding an input from one store to the next would nearly halve the gateways' bytes, and was not tried.

## Alternating with 0.3.0 on one machine

8b333ca and 322e0ba ran in turn three times on an otherwise idle AMD EPYC machine of 32 cores.

`full-size` with 10 tenants, 4 workers of 4 cores and one store group, at 4,000 jobs a minute for 25 s after 10 s from empty caches. That
overloads 0.3.0, and the CPU times include loading keys and the idle cost of every role.

| | 0.3.0 at `full` | `auto` |
|---|---|---|
| Worker core-ms per job | 287, 250, 249 | 59, 63, 61 |
| Gateway | 10.5, 10.6, 10.1 | 4.1, 4.3, 4.3 |
| Store | 26.9, 19.5, 18.5 | 6.4, 7.1, 7.3 |
| Coordinator | 4.9, 5.9, 5.4 | 2.5, 2.7, 2.6 |
| Metadata | 11.7, 14.6, 14.2 | 10.5, 11.1, 11.4 |
| p99, s | 27, 18, 22 | 0.43, 0.49, 0.45 |

The workers' ratios are 4.9, 4.0 and 4.1. This is a gain of parameters, plans and kernels, not of placement.

`noisy-tenant` with 10 tenants and 4 workers, at 9,000 jobs a minute for 16 s:

| | 0.3.0 | Now |
|---|---|---|
| The other tenants' p99, s | 0.24, 0.21, 0.26 | 0.20, 0.17, 0.17 |
| Jobs a minute | 22,100, 22,700, 22,700 | 25,800, 26,200, 26,300 |
| Refused or cancelled | 1,208, 1,131, 825 | 0 |

The new build completed all that was offered, so this does not test its queue in overload. At 20,000 on a busy machine the other
tenants' p99 was [worse than in 0.3.0](gateway-queue.md#measured).

The first attempt at this comparison found that plain `make` failed on a clean machine, because only `make test` installed the
sanitizer headers that the memory pool includes.

## Not measured

The final code on these machines: the runs precede the guard records of coefficient plans. Also `crowded`, `thousand`, `overload`, `failure` and a cold start on separate machines, and a second seed.
[results-0.3.0](results-0.3.0) has the last figures for those that existed then.

## With shards of their own, streams and the audit log

A second set of machines had the same layout, with coordinators of 8 cores, metadata nodes of 3, and four machines of 4 cores for the other shards. Each row is one run, in this order.
None had a wrong result. The cost is that of a worker, a gateway and a store.

| Code | Scenario | Offered | Completed | p50, s | p99, s | Core-ms | Note |
|---|---|---|---|---|---|---|---|
| 90209eb | `thousand` | 400,000 | | | | | Void. Three of six drivers spent all their cores in gRPC's connection handling, and two never ended |
| | `full-size`, empty caches, 20 s | 2,000 | 2,200 | 0.09 | 1.84 | 121, 11, 52 | The drivers' own p99 ranged from 1.6 to 2.3 s |
| | `crowded` | 50,000 | 41,900 | 0.33 | 19 | 46, 5.9, 12 | 2.6 MB of keys per job. Stores 92% busy, the coordinator's loop 79% |
| | `crowded` | 30,000 | 28,200 | 0.32 | 5.0 | 51, 5.7, 16 | 5.1 MB of keys per job |
| ceb794b | `full-size`, seed 3, one shard, empty caches | 130,000 | 45,000 | Failed | Failed | 32, 9.7, 7.2 | 1,099,379 `OVERLOADED`. The drivers fell 15 s behind |
| | The same, 25 s | 110,000 | 90,200 | 0.78 | 9.9 | 28, 3.8, 4.6 | The loop was 80% busy and a worker 53% |
| | Five shards, warm keys | 130,000 | 130,600 | 0.23 | 0.67 | 27.1, 3.4, 3.8 | The median machine was 93% busy, the busiest stores 97%, the scheduler's loop 34%. The drivers' p99 lag was 3 ms |
| | The same with six crashes, 130 s | 91,000 | 91,300 | 0.16 | 2.3 | | No job failed. Connections were not closed, but the disks kept their unsynchronized writes |
| | `thousand`, 30 s | 400,000 | 354,000 | 0.61 | 19 | 2.5, 1.1, 2.1 | Stores 93 to 96% busy, the scheduler's loop 60% |
| | `thousand`, five of six drivers | 234,000 | All | 0.10 | 0.18 to 0.20 | | The sixth missed the start of a run at 280,000, so these are each driver's own figures |

Four more attempts were void because the drivers' set-up took longer than expected, and one because it had been interrupted.

**One shard.** I first forgot that `shard_count` no longer has an effect. The loop's profile is flat: `memcmp` 7%, `memmove` 6%, the allocator 13%, the kernel 13% and protobuf 7%.
Beyond its capacity the cluster completed less than half of it, so the goal for overload is missed where the coordinator is the limit.

**The drivers.** Each process has 400 clients with 8 gateways each. The likely cause of the void run is that the gateways had closed the idle connections, and that every
stalled call then opened another. Probes are now bounded per process, and the driver keeps its connections open. It did not recur in two runs.

**`crowded`** misses its goal of 50,000. The stores sent 2.0 to 2.4 GB/s in both runs, against the 4 GB/s that [the simulation](miss-batching.md) assumes. A round of all the tenants that are not resident moves up to 36 GB,
which takes 16 s at that bandwidth, about the p99 at 50,000. More store groups, or the workers' [disk cache](key-disk-cache.md), should shorten it; neither was tried.

**`thousand`** misses its goal of 1,000,000.

| Resource | Per job | Capacity | Jobs a minute |
|---|---|---|---|
| Stores' cores | 2.1 core-ms, and about as much for the tunnel | 36 cores | About 400,000, as measured. The goal's six groups of 8-core machines would have four times the cores |
| The scheduler's loop | About 100 µs at 60% busy | 1 core | 590,000, if its batches did not grow |
| Workers' cores | 2.5 core-ms | 80 cores | 1,900,000 without the tunnel |

So larger stores would move the limit to the scheduler, short of the goal.

**A gateway's first plans.** Each gateway compiles a tenant's circuits again after a restart, although the plans are stored. The drivers' set-up of 160 tenants took about two minutes for that reason among others.
An index from circuit and keys to the stored plan would save it, and is not built.
