# What each placement switch gains

## On a live cluster

One virtual machine with 8 AMD EPYC cores and AVX-512 per group of rows: 5 pinned workers, 13 tenants,
`model-4096`, 6 s of warm-up and 42 s with two shifts, seeds 21 to 23, interleaved. The rate is 90% of
what a short search on that machine found. A first series at about half of that rate separated nothing
but key bytes. The policy was that of "Prefetch later stages only into spare memory": before the limit
on copies under overload, and still cutting deep plans in `scarce`.

| `starved` | Rate | p99, s | Key MB per job |
|---|---|---|---|
| Default | 13,068 | 0.84, 1.82, 2.53 | 1.84, 1.84, 2.50 |
| `stage_splitting=off` | | 0.67, 4.55, 2.39 | 2.51, 3.16, 3.25 |
| `eviction_cost=off` | | 0.72, 2.02, 3.93 | 2.13, 2.27, 2.62 |
| `worker.key_storage=seeded` | | 0.39, 0.36, 0.44 | 0.09, 0.10, 0.08 |
| Default | 11,880 | 1.02, 1.00, 3.11 | 1.93, 1.87, 2.23 |
| `eviction=lru` | | 0.95, 0.81, 1.96 | 1.81, 1.67, 1.98 |
| `eviction=reuse` | | 1.11, 0.88, 2.89 | 1.91, 1.79, 2.30 |
| `constant_cost=off` | | 1.17, 0.81, 2.62 | 1.90, 1.48, 2.20 |
| Default | 13,068 | 0.55, 0.58, 1.54 | 1.65, 1.69, 2.12 |
| `prefetch=off` | | 0.57, 0.53, 0.65 | 1.68, 1.60, 2.00 |
| `fetch_overlap=off` | | 0.63, 0.59, 1.06 | 1.78, 1.69, 1.84 |
| `key_source=store` | | 0.59, 0.60, 3.87 | 1.74, 1.68, 2.18 |
| Default | 10,890 | 0.57, 0.65, 0.66 | 1.78, 1.76, 1.91 |
| `batching=off` | | 0.52, 0.63, 0.49 | 1.85, 1.76, 1.97 |
| `short_tasks_first=off` | | 0.50, 0.58, 1.28 | 1.77, 1.89, 1.88 |
| `key_source=peer` | | 0.56, 0.57, 1.45 | 1.82, 1.62, 2.12 |

The same default gave 0.58 and 1.82 s on one seed on two machines, so differences below a factor of
two in p99 mean little. LRU and no batching were slightly better in all three runs. The scheduler names
the victims anyway, so the worker's own order rarely decides; I left both defaults, because the
simulator shows no difference at 16 workers.

| Other scenarios, seeds 1 to 3 unless stated | Default | Changed |
|---|---|---|
| `scarce` at 19,800, seeds 21 to 23, p99: `replication=off` | 1.37, 0.75, 0.75 s | 3.52, 2.60, 9.38 s |
| The same: `late_binding=off` | | 0.63, 1.15, 2.32 s |
| `cold-start` at 5,000, p99 over 15 s: `prefetch=off` | 4.56, 2.02, 3.18 s | 3.20, 3.83, 2.12 s |
| The same: `key_source=store` | | 3.08, 3.98, 3.67 s |
| The same: `bounded-hash-slices` | | 5.77, 5.02, 3.87 s |
| A paused worker at 6,000, p99 of the next 10 s: `hedging=off` (an earlier commit) | 0.69, 0.94, 0.61 s | 1.02, 0.79, 1.27 s |
| Two sigmoid branches at `full` on an idle pool, median: `parallel_stages=off` (the same) | 127, 118, 107 ms | 118, 125, 123 ms |
| 2 tenants with room for all keys, `model-2048`, two runs, p99: `spare_copy_threshold=1000` (final policy) | 93, 74 ms | 88, 84 ms |

Parallel branches save about 50 ms of compute and spend it on moving ciphertexts.

## Simulated, final policy

16 workers, `--compute-factor 3 --key-cost 2`, seeds 51 to 53, highest rate in thousands.

| `starved` | Rate | Key kB per job |
|---|---|---|
| Default | 57.7, 54.4, 57.7 | 833 |
| `replication=off` | 36.3, 22.0, 24.0 | 687 |
| `stage_splitting=off` | 49.8, 49.8, 51.2 | 1,117 |
| `eviction_cost=off` | 52.8, 54.4, 54.4 | 1,091 |
| `eviction=lru` | 57.7, 56.0, 59.4 | 835 |
| `worker.key_storage=seeded` | 73.1, 75.3, 75.3 | 83 |
| `bounded-hash-slices` | 25.5, 26.2, 26.2 | 2,675 |
| `bounded-hash-slices`, seeded | 33.2, 35.2, 35.2 | 1,293 |

In `scarce`, `schedule` and the ceiling both gave 78.0, 80.3 and 78.0.

## Simulated, version 0.1.0

Each row turns one switch off. Simulated highest rate in thousands of jobs a minute, three seeds,
compute factor 3, resolution 3%; median key bytes per job at that rate.

| Variant | `scarce` | `starved` | `starved`, kB per job |
|---|---|---|---|
| Default | 71.8, 74.0, 74.0 | 48.0, 49.4, 49.4 | 886 |
| `replication=off` | 16.1, 21.6, 24.8 | 23.3, 28.6, 29.4 | 694 |
| `late_binding=off` | 15.6, 21.6, 24.8 | 22.7, 26.2, 28.6 | 672 |
| `stage_splitting=off` | 71.8, 74.0, 74.0 | 46.6, 46.6, 46.6 | 1,082 |
| `eviction_cost=off` | 71.8, 74.0, 74.0 | 44.9, 48.0, 48.0 | 1,162 |
| `eviction=lru` | 71.8, 74.0, 74.0 | 48.0, 48.0, 49.4 | 914 |
| `eviction=reuse` | 71.8, 74.0, 74.0 | 46.6, 48.0, 49.4 | 912 |
| `constant_cost=off` | 71.8, 74.0, 74.0 | 48.0, 49.4, 49.4 | 895 |
| `prefetch=off` | 70.5, 71.8, 74.0 | 49.4, 50.4, 52.3 | 837 |
| `fetch_overlap=off` | 71.8, 71.8, 74.0 | 45.7, 49.4, 51.3 | 923 |
| `batching=off` | 71.8, 74.0, 74.0 | 48.0, 48.0, 49.4 | 926 |
| `fair_queueing=off` | 74.0, 76.2, 76.2 | 48.0, 49.4, 51.3 | 907 |
| `short_tasks_first=off` | 71.8, 74.0, 74.0 | 49.4, 49.4, 49.4 | 932 |
| `key_source=peer` | 71.8, 74.0, 74.0 | 45.7, 46.6, 48.0 | 893 |
| `key_source=store` | 71.8, 74.0, 74.0 | 48.0, 49.4, 50.4 | 908 |

- Nearly all of the gain is replication. Without late binding no queue forms in the scheduler, so no
  copy is ever added: that row measures both.
- Stage splitting and the eviction cost save 18% and 24% of the key bytes, and 3 to 6% of the rate.
- Eviction by reuse, trimming, the constant cost and overlap are within the noise here.
- Prefetching gained nothing and cost up to 5% in `starved`. In `regenerate` p99 was 0.26 to 0.27 s
  with it and 0.24 to 0.26 s without, but the simulator admits a generation at once and so gives it
  no lead. It stays on for real key sizes, where a transfer takes seconds; that is unmeasured.
- Short tasks first lowers the median from 41 to 33 ms in `starved`.
- Splitting an oversized job gives 64.6 to 68.0, and streaming it 14.5 to 15.4.
- Peers cost a worker's core and the simulated stores are nearly free, so only idle peers are used
  until 16 loads read from the stores.
- Hedging does not change p99 over all of `failure` (0.23 s). In its test it cuts the worst latency
  after a pause from over 2 s to under 0.6 s.
- The simulator does not model the shared key pass that batching enables.

## What was deleted

Commit 8b333ca is the last release with these mechanisms. Their tuning names are still accepted and ignored, because
a cluster's configuration files may contain them.

| Deleted | Evidence above |
|---|---|
| Eviction by reuse, and trimming of tails | LRU was no worse, live or simulated. The scheduler names the victims anyway |
| `constant_cost`, and with it the workers' reports of encoded constants | Within the noise |
| `parallel_stages` | It spent the saved compute time on moving ciphertexts |
| Spare copies, and the prefetch of a job's later stages | p99 was no better with them |
| `fetch_overlap=off`, `key_source=peer`, `worker.batch_scheduling` | Off by default, and no workload asked for them |

**`batching` was deleted too, and restored.** The live runs above had shown nothing, but all of them were below
capacity. `CopiesDoNotEvictEachOtherUnderOverload` failed without it. On six seeds of that test, with 8b333ca:

| Switch | Transfer time over compute time | p99, s |
|---|---|---|
| Default | 0.36 to 0.40 | 20.4 to 22.8 |
| `eviction=lru` | 0.38 to 0.40 | 21.0 to 22.4 |
| `spare_copy_threshold=1000` | As the default | As the default |
| `batching=off` | 0.41 to 0.56 | 22.4 to 25.8 |

Simulated `starved` with packed keys at 115,000 jobs a minute, seeds 51 to 53, had a p99 of 2.12, 0.56 and 0.35 s by
default, 0.79, 0.62 and 0.37 s with LRU, and 3.78, 1.32 and 0.32 s without batching. So its gain is not the shared
pass over the keys, which the simulator does not model: a copy serves more tasks before it is evicted. The batch size
of 4 therefore stays, although a worker shares a pass among 2 chunks. The stall detector had used the 4 as the number
of tasks that finish together, and now takes that number from the worker's hello.

## The tail in `severn`

On separate machines at 165,000 jobs a minute, `schedule` had p99 0.66 s and `bounded-hash` 0.54 s. I suspected
that copies come too late after a shift or in a burst. The simulator does not support that. Its p99 in ms, for
seeds 1 to 3 with automatic key storage:

| `bench simulate --scenario severn --rate 165000` | `schedule` | `bounded-hash:key_source=store` |
|---|---|---|
| `--round-trip 0.001` | 66, 67, 65 | 342, 326, 347 |
| `--round-trip 0.004 --compute-factor 4 --key-cost 5` | 138, 138, 138 | 379, 379, 375 |

The policy was not changed. The simulator omits the load on the driver, the gateways, the stores and etcd, and
the first use of memory, so the live tail's cause remains unknown.

## Summary for release 0.3.0

Each row changes one switch on a live cluster, in three interleaved runs on different seeds. Every
result was verified. The cluster is a scale model on one virtual machine with 8 AMD EPYC cores and
AVX-512: 5 pinned workers, 13 tenants, `model-4096` (limit 1.2 s) and `packed` keys, unless the row says otherwise.
The machines were shared and differ in speed, so compare within a row only.

```
keylease bench run --scenario starved --workers 5 --tenants 13 --gateways 1 --parameters model-4096 \
    --rate 13068 --warmup 6 --duration 42 --seed 21 --repeat 3 \
    --policy schedule:worker.key_storage=packed,schedule:worker.key_storage=packed:stage_splitting=off
```

| Switch | Scenario | Measure | Default | With the switch |
|---|---|---|---|---|
| `replication=off` | `scarce`, 90% of the highest rate | p99, s | 1.37, 0.75, 0.75 | 3.52, 2.60, 9.38 |
| `late_binding=off` | The same | p99, s | 1.37, 0.75, 0.75 | 0.63, 1.15, 2.32 |
| `stage_splitting=off` | `starved`, 90% of the highest rate | Key MB per job | 1.84, 1.84, 2.50 | 2.51, 3.16, 3.25 |
| `eviction_cost=off` | The same | Key MB per job | 1.84, 1.84, 2.50 | 2.13, 2.27, 2.62 |
| `worker.key_storage=seeded` | The same, with the same budget in bytes | Key MB per job | 1.84, 1.84, 2.50 | 0.09, 0.10, 0.08 |
| `fair_queueing=off` | `noisy-tenant`, 3 workers, 8 tenants | The others' p99, s | 0.26, 0.40, 0.30 | 13.6, 17.3, 13.1 |
| `hedging=off` | A worker is paused | Worst latency, s | 1.6, 2.1, 1.9 | 2.9, 3.3, 2.9 |
| `oversized=stream` | `oversized`, 1 tenant | p99, s | 0.15, 0.13, 0.13 | 0.88, 0.42, 0.39 |
| `prefetch=off` | A new generation; 4 workers, 1 tenant's deep jobs at `full`, `auto` keys; not interleaved | p99 of the next 10 s | 2.1, 2.8, 1.6 | 4.8, 4.5, 3.6 |

With `auto` keys, `starved` on 4 workers and 10 tenants at 16,000 jobs a minute moves 3 to 23 kB of keys per
job instead of 740 to 1,090, and p99 is 0.18 to 0.24 s instead of 0.33 to 1.17. In `scarce`, runs of 15 to 30 s
take 0 to 9% more worker time per job than with `packed` keys.
[The journal](automatic-key-storage.md) has the runs.

`batching` matters only under overload, where it saves a fifth of the transfer time in the simulator. `key_source`
and `short_tasks_first` make no difference beyond the noise at this size.
