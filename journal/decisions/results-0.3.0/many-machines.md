# Release 0.3.0 on many machines

Each cluster was deployed from a topology file and measured with
`keylease bench run --scenario NAME --cluster DIR --rate RATE`, [split among drivers](../../../docs/benchmark.md)
where stated. Every result was verified, and none was wrong. Each row is one run, and measures 65 s unless
it says otherwise.

The machines are AMD EPYC virtual machines with AVX-512 and 4 GiB per core, on shared hosts that took up to
30% of some machines' CPU time. Their network is a user-space tunnel that runs on the machines' own cores.
Except under whole-key policies, all but two tenants uploaded only the slices that their plans read.

## `full-size`

40 tenants at `full` on 20 workers of 4 cores and 16 GB, with four gateways and four store groups of 4
cores per node, and five drivers. The p99 limit is 10 s. No job failed. The programs were those of commit
8e6ee7e.

| Run | Jobs a minute | p50 | p99 |
|---|---|---|---|
| Warm | 2,000 | 0.18 s | 0.96 s |
| Warm | 20,000 | 0.32 s | 5.0 s |
| Warm, 45 s | 30,000 offered; 28,300 counting the time to finish | 0.46 s | 5.7 s |
| Cold start, with 10 jobs per tenant at once | 2,000 | 0.22 s | 9.4 s |
| New generation for the hottest tenant, with 360 deep jobs in flight, 100 s | 2,000 | 0.19 s | 9.6 s |
| A worker, a store and the coordinator killed, 16 s apart | 20,000 | 0.31 s | 3.8 s |

- Over the 10 s after the kills, p99 was 5.0 s (worker), 2.0 s (store) and 4.7 s (coordinator).
- Over the 10 s after the new generation it was 10.3 s, which is the time that the 360 jobs took.
- The slowest job of the cold start took 15.9 s.
- Peak key bytes were 77% of a budget. [The data path](../data-path.md#the-figures-of-030) has the CPU time by role.

## `thousand` and `long-tail`

400 tenants at `model-512`, one cell and three drivers. The workers shared 10 machines of 8 cores. There
were four gateways and two store groups of 4 cores per node, 8 cores for the coordinator and 2 for each
metadata node. No job failed in these runs.

| Workers | Jobs a minute | Commit | p50 | p99 | Event loop busy |
|---|---|---|---|---|---|
| 1,000 | 200,000, two runs | 3cf3432 | 1.03 and 0.59 s | 1.9 and 1.8 s | 49% and 45% |
| 1,000 | 300,000, 20 s, with a growing backlog | 4da537c | 0.48 s | 0.91 s | 85% |
| 100 | 200,000 | 4da537c | 0.22 s | 0.53 s | 49% |

**The goal is missed.** It is 200,000 jobs a minute on 1,000 workers with p99 within 1 s and the event loop at
most half busy. The rate and the busy share are met, but jobs waited for etcd: a full transaction took 64 to
256 ms. These runs precede [log segments](../metadata-log.md), which about halve the metadata
nodes' CPU time under load, and **have not been repeated on separate machines**.

On one machine of 32 cores, commit b8708c0 ran the same tenants on 200 workers, four gateways and one store group:

| Jobs a minute | p50 | p99 | Event loop busy | Metadata nodes together |
|---|---|---|---|---|
| 100,000 | 0.08 s | 0.22 s | 28% | 0.6 cores |
| 200,000 | 0.38 s | 4.1 s | 48% | 0.5 cores |

At 200,000 a risk score took 0.16 s on average from acceptance to outcome, of which 0.09 s was storing the result.
The cause of the tail was not found. More workers do not fit under a limit of 32,768 threads: a busy worker has
about 20, and one at each end of every store or peer connection.

The event loop saturates a little above 300,000 jobs a minute. A topology has one cell.

When the leader was killed at 140,000 jobs a minute, the standby led after 2.2 s and all 1,000 workers had
attached after 2.5 s. p99 over the next 10 s was 4.8 s.

## `severn`

40 tenants at `model-1024` on 200 one-core workers, with the servers of `thousand` and one driver, at commit
8e6ee7e. The p99 limit is 0.6 s. The runs at 2,000 jobs a minute had 15 s of warm-up from empty caches.

| Policy | p99 at 2,000 | Key bytes per job at 2,000 | Highest rate | p99 at that rate |
|---|---|---|---|---|
| `schedule` | 0.55 s | 0.27 MB | 135,000 | 0.47 s |
| `bounded-hash:key_source=store` | 0.91 s | 1.6 MB | 165,000 | 0.54 s |
| `least-loaded` | 3.8 s | 73 MB | Not searched | |

`bounded-hash` had the higher rate. At 165,000, `schedule` had the lower median, 0.16 against 0.21 s, and a
p99 of 0.66 s. This pool holds every keyset several times and its workers were under 10% busy, so once caches
are warm, placement does not set the limit. One machine with 8 workers was lost during the run of `schedule` at
2,000, and replaced during its search.

## `soak`

`scarce` for 30 minutes at 60,000 jobs a minute, which is 70% of the highest rate on that cluster
(85,700 for 65 s). It had 13 machines: 4 cores for each gateway, each store and the leading coordinator,
2 for each metadata node, 1 for the standby, and 8 for the driver and each of two worker hosts. The
programs were those of commit 694dd33.

All 1,812,562 jobs were verified and deleted, with p99 0.35 s. After each of the 15 regenerations p99 was
0.33 to 0.97 s, and above the 0.6 s limit in five cases. Each host ran `bench/sample_resources.py`, which samples once a
minute. The table has the range over a role's nodes and samples.

| | Minutes 5 to 10 | 15 to 20 | 25 to 30 |
|---|---|---|---|
| A store's disk, GB | 2.88 to 2.97 | 2.90 to 3.00 | 2.90 to 2.98 |
| Its index, MB | 61 to 107 | 62 to 102 | 63 to 108 |
| Store memory, MB | 263 to 364 | 282 to 435 | 297 to 459 |
| Store descriptors | 90 to 129 | 91 to 132 | 90 to 136 |
| Gateway memory, MB | 189 to 350 | 196 to 350 | 197 to 350 |
| Gateway descriptors | 65 to 107 | 76 to 108 | 58 to 118 |
| Coordinator: memory in MB, descriptors | 99, 36 | 99, 36 | 99, 36 |
| etcd: database in MB, descriptors | 90, 29 to 30 | 90, 28 to 31 | 90, 29 to 32 |
| etcd's memory, MB | 614 to 656 | 566 to 752 | 613 to 832 |
| Worker memory, MB, with 1,000 MB of budgets | 272 to 915 | 618 to 924 | 825 to 941 |
| Worker descriptors | 29 to 65 | 33 to 77 | 35 to 79 |

Disk use, etcd's database and the coordinator are flat. The descriptors of gateways and stores follow the
load: three minutes after the run a gateway had 17. These figures are not flat:

- **Disk use under the default submission window.** The scenario sets 2 minutes. With the default, a
  store grows by [about 50 bytes per deleted job](../../../docs/architecture.md#deleted-jobs) for 7 days before it levels off.
- **Workers' memory** rises as their caches fill, and stays within their budgets. The mean of their resident
  keys went from 609 to 725 MB of 749 MB.
- **Workers' descriptors** rise as they first fetch from each peer. A worker keeps connections to at most
  32 peers that it fetches from, and accepts those of its peers.
- **Stores' memory** rises in steps and does not fall. One store went from 282 to 459 MB between minutes
  17 and 24, and stayed there. That is within its 256 MiB cache of unread payloads, but the cause was not
  confirmed.
