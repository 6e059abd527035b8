# A thousand workers under faults

## The questions for separate machines

One machine of 32 cores can start 1,000 workers, but cannot load them, cut them off or lose their unsynchronized writes. [The last run on separate machines](bounded-handshakes.md#measurements) had one shard,
100 tenants and one driver, which limited its rate. So these are open:

1. What is the highest rate of `thousand`, with 400 tenants and four shards, and what limits it?
2. At 80% of that rate, shard 0's leader is cut off for 12 s, its successor 30 s later, and a third of the workers another 30 s later. Does no job fail, is no gap longer than 3 s, and is p99 back within 1 s after 30 s?
3. At that size and load, what happens if a store or etcd's leader is cut off, the gateways restart, the offered rate exceeds the capacity, or the power fails?

## Method

The programs were those of 8e036685, with seed 11. They ran on 56 virtual machines with AMD EPYC cores and AVX-512 IFMA, whose network was a user-space tunnel on their own cores.
Other guests took a median of 1 to 9% of a role's time, and up to 35% of one machine's. No earlier release ran beside them, so no figure here is a ratio to one.

| Role | Machines | Cores each | Processes |
|---|---|---|---|
| Workers | 20 | 4 | 50 each, with one thread and 187 MB for keys |
| Gateways | 10 | 4 | |
| Stores | 12 | 4 | Four groups |
| Metadata | 3 | 2 | |
| Shard 0 | 2 | 4 | It finished no job, so it only scheduled |
| Shards 1 to 3 | 2 | 8 | One coordinator of each shard on each |
| Drivers | 7 | 8 | |

Every result was decrypted, and none was wrong. Each row is one run. A gap is a time without a result at any driver.

## The highest rate

| Offered a minute | Measured, after 10 s | p50 | p99, limit 1 s | Failed |
|---|---|---|---|---|
| 400,000 | 25 s | 0.08 s | 0.14 s | 0 of 232,209 |
| **720,000** | 30 s | 0.30 s | 0.63 s | 0 of 479,140 |
| 800,000 | 25 s | 0.55 s | 2.4 s | 0 of 465,877 |
| 1,800,000 | 30 s | 18 s | 67 s | 0 of 1,198,527; 920,000 completed a minute |

The highest rate lies between 720,000 and 800,000, and the faults ran at 80% of the former.

### Where the time goes at 720,000

The workers took 2.8 core-ms per job. Their 80 cores, less the tunnel's sixth, allow **1,400,000** a minute at that cost, so the run took 2.0 times the least time.
The scheduler's loop was 80% busy, which allows 900,000, and the overload confirms that.

| Phase, ms | Typical | Slowest 1% |
|---|---|---|
| The driver, the admission and the dispatch | 1 | 2 |
| Waiting in the worker | 6 | 17 |
| Fetching keys and inputs | 9 | 21 |
| Computing | 3 | 7 |
| Storing the result | 31 | 35 |
| The rest: links between the client, gateway, shard and scheduler, and the commit | **249** | **610** |

| Role, median % of its cores | The program | Tunnel and other processes | Idle | Disk | Other guests | Busiest thread | Core-ms per job |
|---|---|---|---|---|---|---|---|
| Worker | 45 | 16 | 38 | 0 | 1 | 15 | 2.8 |
| Gateway | 19 | 19 | 61 | 0 | 1 | 51 | 0.66 |
| Store | 23 | 27 | 45 | 4 | 1 | 34 | 0.95 |
| Shard 0's leader | 35 | About 30 | 22 | 0 | Up to 13 | **82** | 0.26 for all coordinators |
| Shards 1 to 3 | 10 | 8 | 81 | 0 | 1 | 44 | |
| Metadata | 23 | 21 | 50 | 5 | 1 | | 0.10 |

Half of the workers' machines, 90% and the last all had their last result 30.2 s after the measurement began, so there was no long tail. The slowest jobs waited for others: no machine ran over 9% of them,
and the hottest tenant had 37% of them. The rest was 56 ms at 400,000. No trace divides it, but the scheduler's loop is the only thread near its limit.

## The three cuts, at 576,000 a minute

One run of 400 s had three rounds, 120 s apart. Each cut lasted 12 s. **None of its 3,840,425 jobs failed, and p99 was back within 1 s after at most 16 s. Two of the six leaders' cuts miss the gap of 3 s.**

| Cut off, in rounds 1, 2 and 3 | Gap, s | p99 of each second's arrivals is below 1 s again after, s | Slowest job, s |
|---|---|---|---|
| Shard 0's leader | 2.24, **3.30**, 2.32 | 11, 15, 9 | 6.0, 10.9, 6.8 |
| Its successor | 2.70, **3.04**, 2.46 | 9, 12, 10 | 5.7, 6.5, 6.0 |
| 350 workers | Below 0.4 | 15, 16, 15 | 10.9, 11.0, 11.1 |

In an earlier round a driver missed its start, which left 494,000 a minute. No job failed. The first cut left gaps of 2.33 and 1.07 s in direct succession, and the second 2.46 s.

- **A takeover.** The term started 1.6 to 1.9 s after the cut, of which 1.5 s is the timeout, and the workers attached at once. The first result came **another 0.7 to 1.7 s** later, and that part decides the miss.
  By reading, each shard first sends all its open jobs with their plans (`RemoteSchedulerLink::HandleAttach`), about 18,000 in all, to the loop that also takes 1,000 hellos. That loop logged `overload_started` each time. It was not profiled.
- **The workers' cut.** `PeerSet` detaches nobody for 10 s if over four peers are late, and the stall detector avoids at most an eighth of the pool. So the scheduler kept giving tasks to the silent workers, and p99 was 6 to 7 s meanwhile.
  The gateways took that for a cut of their own, logged `worker_unreachable`, and stored all inputs for 30 s, after the cut had ended.

## Other faults, at 576,000 a minute

| Fault | Gap | Highest p99 of 5 s of arrivals | Failed |
|---|---|---|---|
| A store is cut off for 15 s | Below 0.4 s | 0.46 s | 0 |
| A store is killed, and started after 3 s; it catches up in 8 s | Below 0.4 s | 0.17 s | 0 |
| etcd's leader is cut off for 15 s | 0.8 s | 1.1 s | 0 |
| The leaders of two other shards are cut off for 12 s | Below 0.4 s | 6.2 s | 0 |
| Shard 0's leader and a third of the metadata nodes, stores, gateways and workers are cut off for 20 s | 1.3 s | 9.4 s | 0 |
| All gateways are killed, and started after 5 s | 4.6 s | 17 s | 0 |
| All stores are killed, and started after 3 s | **36 s** | Failed | **69,083** of 2,110,184 |
| All stores and metadata nodes lose power, and 60 s later every server | **27 s**, and little until the second loss; 9 s | Failed | **147,143** of 1,533,766, and 289,717 were open 60 s after the last arrival |

The failures were "the service was unavailable for 30 s". Before the last two rows, `tenant usage` counted exactly the 9,418,180 jobs that the drivers had verified. The last run kept its results: `job list` had 1,112,562 succeeded jobs,
exactly the increase in usage, of which the drivers had received 1,096,906. That compares counts, and those results were not read again.

### Restarted stores starve their own catch-up

The stores served 29 to 85 s after their start. Meanwhile each committed 38,000 to 67,000 changes a second instead of 7,500, in at most 1 MB/s, and was committing for 96% of the time or more.

1. A store that is catching up commits clients' writes (`Replica::Write`), although its response does not count.
2. `QuorumCall::RetryUntilTimeout` sends such a write again within 250 ms of each response. By their size, most were the shards' batches of archivals and deletions.
3. The catch-up commits its tombstones, copies and cursor page by page, each time at the end of the same queue (`AsyncStore::Commit`). After the power loss that queue was at its limit of 512 MiB, or 65,000 changes.

| All stores are killed, and started after 3 s | Offered a minute | Gap | The stores serve after | Failed |
|---|---|---|---|---|
| Unchanged | 576,000 | 36 s | 29 to 85 s | 69,083 |
| Unchanged, at a tenth of the load | 58,000 | 5.1 s | Up to 14 s | 0 |
| A store refuses writes until it has caught up | 576,000 | 11 s | 5 to 36 s | 0 |
| The same twice, while a driver was missing | 494,000 | 13 s; 13 s | 7 to 29 s; 9 to 137 s | 0 |

The refusal was one line in a trial build. It confirms the cause, but is half of a fix: a group's third store could still need until the load had ended.
With one group on one core and 60,000 jobs a minute, the stores served after 7 and 10 s and over 200,000 changes, and within a second if the driver was paused. The refusal saved little there: 5 and 11 s, with 79,000 and 145,000 changes.

### Not explained

After the second power loss, two shards gave way to their standbys (`usable_gateway`) without a fault, as the backlog of the outage finished. The new terms took 8 s to start, and shard 0 then changed its leader too.

## Other limits, on one machine

These ran on four cores of a machine whose load average was 30 to 200, so their times are upper bounds. All results and totals were right.

| Limit | Result |
|---|---|
| 250,000 recent jobs, built while a tenant's home group was paused | Refusals began at the limit. The leader had 0.8 GB and etcd 250 MB, and a new leader peaked at 1.2 GB. **Another tenant had no result for 8.2 and 9.2 s** after a kill of the leader in two runs, and for 6.0 and 8.6 s after a pause of 3 s. With 20,000 jobs it was 2.0 and 2.2 s. Each fault caused one term |
| 1,024 studies, all opened | The next is refused in 1.3 s, and a deletion makes room. New holders can take over. `create` grows from 0.05 to 1.3 s, and **a `sync` of all studies with nothing to do from 0.05 to 11 s**, which `--watch` repeats after 2 s |
| 512 members, with 7 holders and 4 or 10,000 totals | The holders take 20 s in all, and the result 1 s. A study of 513 is refused in 0.2 s |
| Three keys of 156 MB, while each store's disk is replaced in turn, at 50 Mbit/s | 79 to 80 s each, against 75 s for the bytes, which were sent once. The slowest small job meanwhile took 3.1 s. Five keys of 51 MB at 100 Mbit/s took 22 to 23 s |
| One past the limit of a length, file size, node count, element count, weight count, split count, depth, degree, knot count, name, magnitude, idempotency key, job timeout, topology, circuit count and catalog size | Each refusal names its limit, within 3 s |
| 17 ReLU layers; 1,000 chained `tanh`; a kernel of 20,000 weights | `circuit compile` refuses them in 6, 39 and 3 s. `circuit register` accepts them, in 12 to 70 s when they replace a version. With the first, `keys generate` then gives the refusal |
| At the limits of circuits | All compile, except 4,096 knots of a parabola and 16 ReLU layers of width 4, which exceed the limit on work after 40 and 22 s |

Not tried: 4,096 keys, a request of 128 MiB, an object of 512 MiB, a job of 2,049 parts, a contribution of 64 MB, a delivery of 1 GiB, and 4,000 running nodes.
