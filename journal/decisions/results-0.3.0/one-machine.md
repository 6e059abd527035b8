# Release 0.3.0 on one machine

How the policies compare in the scenarios of [benchmark.md](../../../docs/benchmark.md). Every result was decrypted and
compared with its cleartext reference, and none was wrong. Every run has its scenario's full length, with
at least three hot-set shifts. A figure is the median of the runs, each on a seed that was not used for
tuning, with the range in parentheses. [many-machines.md](many-machines.md) has the results on many machines.

`schedule` holds keys seeded, and the baselines hold them packed, which takes twice the memory. A baseline
with `:worker.key_storage=auto` holds them as `schedule` does, and the verdicts are against that stronger setting.

| Goal | Result | Verdict |
|---|---|---|
| `scarce`: 5 times `bounded-hash` | 1.3 to 1.7 times with `auto` keys, and 3.0 to 4.3 times with packed ones. In `scarce-seeded`, 3.5 and 5.2 times | Missed |
| `scarce`: 85% of the ceiling | 86 to 105% | Met |
| `scarce`: a tenth of `bounded-hash`'s key bytes | 1/15 or less with `auto` keys, and under 1/500 with packed ones, each at its highest rate. At equal load from empty caches, with faults, 1/48 to 1/53 with packed ones | Met; equal load was not run with `auto` keys |
| `starved`: 2 times `bounded-hash-slices` | 1.5 to 1.7 times with `auto` keys, and 2.2 to 2.9 times with packed ones. In `starved-seeded`, 1.4 and 1.6 times | Missed |
| `failure`: no failed job, and p99 at most 3 s above the usual (5 s for a leader) | None failed. 4.8 s above after one paused store; otherwise at most 2.3 s (3.0 s) | Missed in 1 of 30 faults |
| `regenerate`: 300 jobs in flight all succeed | 360 at the request; none failed | Met |
| `noisy-tenant`: the other tenants' p99 is within 0.6 s | 0.25, 0.30 and 0.61 s; the last on a contended host | Met in two of three runs |
| No scenario is worse than a baseline | `schedule` has the highest rate in every search, and the lowest median p99 at each common rate. Single runs differ, and in [`severn`](many-machines.md#severn) `bounded-hash` had the higher rate | Met on one machine, by the medians |

## Machines

Both are AMD EPYC virtual machines with 32 cores on shared hosts, whose speed varies by up to two times.
So the policies ran in turn for each seed, and each ratio is taken within a seed. The parameters are
`model-2048`, the p99 limit is 0.6 s, each worker has a core of its own, and the other half of the cores runs
the gateways, stores, etcd, coordinators and the driver.

| Runs | AVX-512 | Other load | Commits |
|---|---|---|---|
| Searches at a quarter of the size | Yes | Up to three other runs on their own 8 cores and the same disk; at times builds and tests | `7e21688` to `b8708c0`, one per seed and scenario |
| Given rates at a quarter of the size | No | Three other runs, likewise | `b8708c0` |
| Full size | No | None | `57641f7` for `scarce`, `c111247` for `scarce-seeded` |

All these commits have automatic key storage. `first-end-to-end` is `schedule` at that tag, measured by its own
driver. Under slice policies, all but two tenants upload only the slices that their plans read.
[The journal](../policy-results-0.3.0.md) has each run's commit, and
[the baselines' tuning](../baseline-tuning.md).

## Every policy in every scenario

A quarter of the size: 8 cores, 4 workers and 10 tenants, or 1 tenant in `oversized`. Where the table has
ratios, jobs a minute is the highest rate that meets the limit. `failure` runs at 70% and `noisy-tenant` at
50% of what a short search found for `schedule`, and the other rows at one rate for all policies. Core-ms
counts all servers.

| Scenario | Policy | Runs | Jobs a minute | `schedule` over it | p99, s | Key MB per job | Core-ms per job | Failed or refused |
|---|---|---|---|---|---|---|---|---|
| `scarce` | `schedule` | 3 | 38,900 (37,000 to 47,300) |  | 0.47 (0.40 to 0.48) | 0.0025 | 10.1 | 0 |
|  | `ceiling` | 3 | 45,000 (37,000 to 45,000) | 1.00 (0.86 to 1.05) | 0.57 (0.44 to 0.60) | 0.0022 | 8.9 | 0 |
|  | `first-end-to-end` | 3 | 26,400 (22,900 to 26,700) | 1.46 (1.40 to 2.07) | 0.35 (0.34 to 0.59) | 0.0018 | 13.6 | 0 |
|  | `bounded-hash` | 3 | 12,200 (9,070 to 13,400) | 3.53 (3.05 to 4.29) | 0.51 (0.50 to 0.54) | 4.03 | 27.7 | 0 |
|  | `bounded-hash:worker.key_storage=auto` | 3 | 28,100 (23,200 to 29,500) | 1.60 (1.32 to 1.68) | 0.48 (0.32 to 0.50) | 0.21 | 12.3 | 0 |
|  | `bounded-hash-slices` | 3 | 30,900 (26,700 to 34,000) | 1.26 (1.09 to 1.77) | 0.42 (0.36 to 0.44) | 0.0069 | 11.3 | 0 |
|  | `pinned` | 3 | 12,100 (12,100 to 13,300) | 3.21 (2.78 to 3.91) | 0.46 (0.40 to 0.50) | 0.51 | 20.6 | 0 |
|  | `least-loaded` | 3 | 186 (96 to 363) | 254 (107 to 386) | 0.51 (0.36 to 0.56) | 90 | 367.7 | 0 |
| `starved` | `schedule` | 3 | 28,000 (23,900 to 29,000) |  | 0.50 (0.38 to 0.52) | 0.0061 | 13.3 | 0 |
|  | `first-end-to-end` | 3 | 7,590 (6,290 to 9,010) | 3.82 (2.65 to 4.45) | 0.52 (0.49 to 0.56) | 1.55 | 38.5 | 0 |
|  | `bounded-hash` | 3 | 4,180 (3,140 to 5,570) | 6.70 (4.29 to 9.24) | 0.45 (0.45 to 0.59) | 8.69 | 54.2 | 0 |
|  | `bounded-hash-slices` | 3 | 9,980 (9,980 to 11,000) | 2.81 (2.17 to 2.91) | 0.49 (0.37 to 0.59) | 2.45 | 31.0 | 0 |
|  | `bounded-hash-slices:worker.key_storage=auto` | 3 | 16,500 (15,500 to 18,100) | 1.60 (1.54 to 1.70) | 0.53 (0.45 to 0.54) | 0.85 | 19.7 | 0 |
|  | `bounded-hash-slices:worker.key_storage=seeded` | 1 | 17,300 | 1.38 | 0.49 | 0.92 | 19.9 | 0 |
|  | `pinned` | 3 | 3,630 (3,000 to 5,320) | 7.71 (4.49 to 9.68) | 0.57 (0.54 to 0.58) | 4.99 | 47.3 | 0 |
|  | `least-loaded` | 3 | 8,800 (7,270 to 8,800) | 3.18 (2.71 to 3.99) | 0.48 (0.47 to 0.54) | 4.63 | 39.3 | 0 |
| `starved-seeded` | `schedule` | 3 | 20,700 (16,200 to 21,700) |  | 0.49 (0.29 to 0.55) | 1.01 | 17.0 | 0 |
|  | `bounded-hash-slices` | 2 | 14,100 (13,400 to 14,700) | 1.51 (1.40 to 1.62) | 0.46 (0.43 to 0.48) | 2.18 | 23.0 | 0 |
| `oversized` | `schedule` | 3 | 21,800 (11,700 to 26,400) |  | 0.48 (0.24 to 0.49) | 0.0061 | 16.2 | 0 |
|  | `ceiling` | 3 | 43,600 (39,600 to 47,900) | 0.55 (0.27 to 0.55) | 0.43 (0.41 to 0.45) | 2.7e-05 | 8.9 | 0 |
|  | `first-end-to-end` | 3 | 7,870 (7,360 to 8,090) | 2.77 (1.59 to 3.26) | 0.53 (0.53 to 0.60) | 1.58 | 38.3 | 0 |
|  | `bounded-hash` | 3 | 6,480 (4,030 to 6,480) | 3.36 (2.91 to 4.07) | 0.55 (0.47 to 0.57) | 6.93 | 45.3 | 0 |
|  | `bounded-hash-slices` | 3 | 5,500 | 3.97 (2.13 to 4.80) | 0.58 (0.53 to 0.59) | 6.62 | 47.4 | 0 |
|  | `pinned` | 3 | 4,830 (3,000 to 7,070) | 3.73 (2.42 to 7.27) | 0.46 (0.41 to 0.51) | 6.85 | 53.8 | 0 |
|  | `least-loaded` | 3 | 6,660 (4,540 to 7,320) | 3.28 (1.60 to 5.81) | 0.51 (0.44 to 0.55) | 6.51 | 46.9 | 0 |
| `cold-start` | `schedule` | 3 | 500 |  | 0.78 (0.50 to 0.84) | 1.35 | 61.2 | 0 |
|  | `bounded-hash` | 3 | 500 |  | 1.61 (1.27 to 1.98) | 6.56 | 89.1 | 0 |
|  | `bounded-hash-slices` | 3 | 500 |  | 0.92 (0.68 to 1.08) | 1.27 | 65.2 | 0 |
|  | `pinned` | 3 | 500 |  | 1.11 (0.97 to 1.54) | 2.68 | 66.9 | 0 |
|  | `least-loaded` | 3 | 500 |  | 14 (14 to 15) | 94 | 404.3 | 0 |
| `regenerate` | `schedule` | 3 | 500 |  | 6.18 (5.79 to 6.43) | 0.83 | 67.4 | 0 |
|  | `bounded-hash` | 3 | 500 |  | 7.12 (7.12 to 9.83) | 4.06 | 83.8 | 0 |
|  | `bounded-hash-slices` | 3 | 500 |  | 7.21 (6.93 to 7.30) | 0.65 | 69.8 | 0 |
|  | `pinned` | 3 | 500 |  | 14 (14 to 15) | 1.24 | 64.5 | 0 |
|  | `least-loaded` | 3 | 500 |  | 8.54 (8.10 to 8.85) | 50 | 261.7 | 0 |
| `failure` | `schedule` | 3 | 9,540 (8,200 to 13,500) |  | 1.91 (1.88 to 2.57) | 0.035 | 26.6 | 0 |
| `failure-equal-load` | `schedule` | 3 | 4,000 |  | 1.38 (1.38 to 1.47) | 0.096 | 34.8 | 0 |
|  | `bounded-hash` | 3 | 4,000 |  | 1.74 (1.48 to 1.88) | 5.04 | 46.8 | 0 |
|  | `bounded-hash-slices` | 3 | 4,000 |  | 1.47 (1.45 to 1.63) | 0.057 | 34.0 | 0 |
|  | `pinned` | 3 | 4,000 |  | 1.94 (1.79 to 3.72) | 1.40 | 34.8 | 0 |
|  | `least-loaded` | 3 | 4,000 |  | ∞ | 47 | 223.0 | 23,842 |
| `noisy-tenant` | `schedule` | 3 | 6,820 (5,850 to 9,660) |  | 0.30 (0.25 to 0.61) | 0.002 | 17.3 | 28,772 |
| `noisy-tenant-equal-load` | `schedule` | 3 | 4,000 |  | 0.24 (0.23 to 0.28) | 0.015 | 20.4 | 0 |
|  | `bounded-hash` | 3 | 4,000 |  | 1.21 (0.56 to 2.04) | 1.20 | 22.2 | 1,118 |
|  | `bounded-hash-slices` | 3 | 4,000 |  | 0.28 (0.22 to 0.53) | 0.014 | 18.8 | 0 |
|  | `pinned` | 3 | 4,000 |  | 0.42 (0.25 to 0.43) | 0.25 | 25.6 | 27,987 |
|  | `least-loaded` | 3 | 4,000 |  | ∞ | 96 | 419.3 | 60,199 |

![Highest rate or p99 of each policy in each scenario](policies.png)

- Highest rates are bracketed to 5%. The step is 10% for `pinned` and `least-loaded`, for `bounded-hash` in
  `starved`, and in `oversized`. One stall of the shared disk fails a probe, so the lowest figure of a range
  can understate a policy.
- The tag's search never rises above a failed short probe.
- The baselines fetch keys from peers and stores. At full size, the stores alone were 16% better for
  `bounded-hash-slices` in `starved`; short runs at this size showed no clear difference.
- In `starved` and `oversized` a whole keyset fits no worker, so `least-loaded` falls back to slices.
  `starved` has the ceiling of `scarce`.
- In `noisy-tenant`, p99 is that of the other tenants. The failed or refused jobs are the noisy tenant's
  excess. `least-loaded` cannot sustain the common rate of the two `equal-load` steps, and the driver cancelled its
  backlog, as it did that of the noisy tenant under `pinned`.
- On seed 401 the host withheld CPU time during `failure`, `noisy-tenant`, their short search and some `equal-load` runs.
- The third search for the baseline of `starved-seeded` is omitted, because another benchmark overloaded the machine.

## Full size

16 workers and 40 tenants. Both third searches of `scarce-seeded` timed out before any rate had passed:
`schedule` had failed at 65,300 and `bounded-hash` at 17,600.

| Scenario | Policy | Runs | Jobs a minute | `schedule` over it | p99, s | Key MB per job | Core-ms per job | Failed or refused |
|---|---|---|---|---|---|---|---|---|
| `scarce` | `schedule` | 3 | 76,200 (72,600 to 76,200) |  | 0.41 (0.38 to 0.41) | 0.0075 | 17.2 | 0 |
|  | `bounded-hash:key_source=store` | 3 | 24,300 (22,000 to 25,500) | 2.98 (2.98 to 3.46) | 0.58 (0.57 to 0.58) | 5.39 | 40.4 | 0 |
| `scarce-seeded` | `schedule` | 2 | 68,900 (62,200 to 75,600) |  | 0.43 (0.34 to 0.53) | 0.011 | 17.3 | 0 |
|  | `bounded-hash:key_source=store` | 2 | 16,100 (14,500 to 17,600) | 4.37 (3.53 to 5.21) | 0.52 (0.49 to 0.55) | 7.64 | 51.8 | 0 |

## Latency against load

`scarce` at a quarter of the size, with one seed and one full-length run for each point. This plot and the
next are of commit `8e6ee7e`, with packed keys under every policy and with AVX-512.

![p99 against offered load](latency.png)

## Key residency

`scarce` at full size and 15,000 jobs a minute, from empty caches, with shifts at 30, 50 and 70 s. The
right-hand scales differ. `schedule` loads a slice once and leaves memory free, while `bounded-hash` keeps
replacing whole keys.

![Resident key bytes by tenant, and key traffic, over time](residency.png)

## Faults

p99 in seconds over the 10 s after each fault, in the three runs of `failure` under `schedule`. The usual p99,
which is the median of a run's seconds, was 0.22 to 0.43 s. The coordinator and the metadata node are the leaders.

| Fault | Worker | Store | Gateway | Metadata | Coordinator |
|---|---|---|---|---|---|
| Killed | 0.38 to 1.05 | 0.20 to 0.54 | 0.20 to 0.48 | 1.16 to 1.66 | 2.03 to 2.56 |
| Paused | 0.24 to 0.67 | 0.26 to 5.04 | 1.75 to 2.53 | 1.11 to 1.48 | 2.62 to 3.39 |

One of these 30 faults missed the goal: a paused store, on seed 402. Its 5.0 s equals the timeout of a store call,
so some request probably waited for that store instead of asking another. [The journal](../policy-results-0.3.0.md#a-paused-store)
has what is known.

## Why goals are missed

**5 times `bounded-hash`.** `schedule` is near the ceiling, so placement has little left to gain. At full size
a job takes 11.6 core-ms on the workers, and 76,000 jobs a minute keep 14.7 of their 16 cores busy. Sixteen would
give 83,000, or 3.4 times `bounded-hash`. That baseline spends 23 core-ms per job with packed keys, and can use
only 9 cores within the limit. With `auto` keys, whole keysets take 0.65 times the pool's budget, so memory is no
longer scarce and the baseline moves few keys. `scarce-seeded` restores the ratio of 1.8.

**2 times `bounded-hash-slices` in `starved`.** With `auto` keys the slices fit the pool: `schedule` moves 6 kB per
job, the baseline 850 kB. In `starved-seeded` a third of the slices cannot be resident under any placement.
There `schedule` moves 1.0 MB per job and the baseline 2.2, and a job takes 8 core-ms on the workers against 10,
and 5 with every key resident. [The journal](../scarce-keys.md) has the least bytes that any placement could
move, and the designs tried.

## Reproducing the figures

```sh
python3 bench/run_suite.py bench/suites/quarter.json --seeds 401 402 403 --output-directory out \
    --program current=build/bin/keylease --program first-end-to-end=OLD_CHECKOUT/build/bin/keylease
python3 bench/summarize_suite.py out/results.csv                        # the table
python3 bench/summarize_suite.py out/results.csv --plot policies.png    # these three need matplotlib
python3 bench/plot_report.py latency out/load-*.json --output latency.png
python3 bench/plot_report.py residency out/load-*.json --output residency.png
```

Run it from the repository's root. It takes about three hours for each seed. `--group NAME` runs one group of
the suite, and groups can run on separate machines or under `taskset`. `bench/suites/full.json` is the full-size
suite. A group is a list of steps, whose fields `Step` in [run_suite.py](../../../bench/run_suite.py) describes. The
rows behind this page, one for each run with its seed, are in [quarter.csv](quarter.csv) and
[full.csv](full.csv).
