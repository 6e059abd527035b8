# The policies in release 0.2.0

These runs preceded [automatic key storage](automatic-key-storage.md), [fair shares in the gateways](noisy-tenant.md)
and [log segments in etcd](metadata-log.md). Every policy held keys packed, and `oversized` had twice its present
budget. [quarter.csv](results-0.2.0/quarter.csv) and [full.csv](results-0.2.0/full.csv) have each run.

## Machines

All are AMD EPYC virtual machines on shared hosts, and equal ones differ in speed by up to two times.
So the policies ran in turn on one machine for each seed, and each ratio is taken within a seed. The
parameters are `model-2048`, the p99 limit is 0.6 s, each worker has a core of its own, and the other
half of the cores runs the gateways, stores, etcd, coordinators and the driver.

| Machine | Cores | AVX-512 | Size of the scenarios |
|---|---|---|---|
| A | 32 | Yes | Full: 16 workers, 40 tenants |
| B | 32 | No | Full |
| C, several of them | 8 | Yes | A quarter: 4 workers, 10 tenants, and 1 tenant in `oversized` |

The code is that of commit `8e6ee7e`. `first-end-to-end` and `0.1.0` are `schedule` at that tag and at that
release (`4974d2d`), each measured by its own driver. Under slice policies, all but two tenants upload only
the slices that their plans read. [The journal](baseline-tuning.md) has the baselines' tuning.

## Every policy in every scenario

A quarter of the size, on machines C. In the first three scenarios, jobs a minute is the highest rate that
meets the limit. The others run at a given rate: `failure` at 70% and `noisy-tenant` at 50% of what a short
search found **for that policy**, so their p99 values are at different loads. Core-ms counts all servers.

| Scenario | Policy | Runs | Jobs a minute | `schedule` over it | p99, s | Key MB per job | Core-ms per job | Failed or refused |
|---|---|---|---|---|---|---|---|---|
| `scarce` | `schedule` | 3 | 39,400 (32,400 to 39,400) |  | 0.51 (0.39 to 0.54) | 0.0003 | 9.9 | 0 |
|  | `ceiling` | 3 | 37,500 (32,400 to 37,500) | 1.05 (1.00 to 1.05) | 0.41 (0.39 to 0.51) | 0.0031 | 10.5 | 0 |
|  | `first-end-to-end` | 3 | 25,300 (23,200 to 28,500) | 1.40 (1.38 to 1.55) | 0.45 (0.21 to 0.52) | 0.001 | 13.8 | 0 |
|  | `bounded-hash` | 3 | 11,000 (8,230 to 11,600) | 3.57 (3.40 to 3.94) | 0.59 (0.47 to 0.60) | 5.18 | 30.5 | 0 |
|  | `bounded-hash-slices` | 3 | 34,000 (28,000 to 35,700) | 1.16 (1.10 to 1.16) | 0.46 (0.45 to 0.47) | 0.012 | 10.8 | 0 |
|  | `pinned` | 3 | 14,600 (6,830 to 14,600) | 2.69 (2.21 to 5.76) | 0.53 (0.42 to 0.57) | 0.80 | 19.2 | 0 |
|  | `least-loaded` | 2 | 289 (248 to 330) | 125 (119 to 131) | 0.43 (0.39 to 0.47) | 78 | 302.6 | 0 |
| `starved` | `schedule` | 3 | 17,600 (11,400 to 21,400) |  | 0.52 (0.48 to 0.57) | 1.10 | 20.6 | 0 |
|  | `first-end-to-end` | 3 | 8,530 (5,580 to 8,720) | 2.04 (2.02 to 2.51) | 0.57 (0.50 to 0.59) | 1.60 | 36.9 | 0 |
|  | `bounded-hash-slices` | 3 | 11,000 (7,440 to 13,400) | 1.53 (1.32 to 1.95) | 0.42 (0.40 to 0.57) | 2.28 | 26.5 | 0 |
|  | `bounded-hash` | 3 | 5,080 (2,870 to 6,150) | 3.49 (3.47 to 3.96) | 0.32 (0.29 to 0.52) | 8.88 | 46.8 | 0 |
|  | `pinned` | 3 | 3,220 (1,650 to 3,900) | 5.50 (5.48 to 6.88) | 0.53 (0.40 to 0.54) | 5.23 | 51.6 | 0 |
|  | `least-loaded` | 3 | 8,630 (7,130 to 9,490) | 2.04 (1.59 to 2.26) | 0.47 (0.47 to 0.50) | 4.66 | 37.4 | 0 |
| `oversized` | `schedule` | 3 | 26,600 (23,000 to 35,700) |  | 0.49 (0.36 to 0.52) | 0.00011 | 13.4 | 0 |
|  | `ceiling` | 3 | 36,300 (30,000 to 53,100) | 0.73 (0.67 to 0.77) | 0.50 (0.49 to 0.58) | 0 | 10.2 | 0 |
|  | `first-end-to-end` | 3 | 25,100 (17,500 to 28,400) | 1.26 (1.06 to 1.32) | 0.41 (0.39 to 0.53) | 0.005 | 14.7 | 0 |
|  | `bounded-hash` | 3 | 3,300 (3,000 to 5,320) | 7.67 (6.71 to 8.07) | 0.56 (0.55 to 0.59) | 10 | 64.2 | 0 |
|  | `bounded-hash-slices` | 3 | 6,600 (5,460 to 7,260) | 4.22 (4.03 to 4.91) | 0.55 (0.50 to 0.58) | 5.41 | 43.0 | 0 |
|  | `pinned` | 3 | 4,720 (3,220 to 5,710) | 6.25 (5.65 to 7.14) | 0.55 (0.54 to 0.57) | 11 | 58.1 | 0 |
|  | `least-loaded` | 1 | 7,070 | 3.25 | 0.49 | 6.59 | 50.6 | 0 |
| `cold-start` | `schedule` | 3 | 500 |  | 0.59 (0.57 to 1.03) | 0.91 | 78.8 | 0 |
|  | `bounded-hash` | 3 | 500 |  | 2.70 (2.64 to 3.40) | 5.79 | 114.8 | 0 |
|  | `bounded-hash-slices` | 3 | 500 |  | 0.75 (0.75 to 0.93) | 1.18 | 80.3 | 0 |
|  | `pinned` | 3 | 500 |  | 2.21 (1.49 to 2.69) | 2.54 | 90.9 | 0 |
|  | `least-loaded` | 3 | 500 |  | 9.61 (9.08 to 12) | 91 | 296.0 | 0 |
| `regenerate` | `schedule` | 3 | 500 |  | 3.75 (3.19 to 3.79) | 0.56 | 64.5 | 0 |
|  | `bounded-hash` | 3 | 500 |  | 3.60 (3.59 to 3.71) | 3.07 | 77.5 | 0 |
|  | `bounded-hash-slices` | 3 | 500 |  | 3.66 (3.30 to 4.32) | 1.03 | 71.4 | 0 |
|  | `pinned` | 3 | 500 |  | 7.44 (7.42 to 10) | 1.37 | 73.6 | 0 |
|  | `least-loaded` | 3 | 500 |  | 4.99 (2.19 to 5.23) | 48 | 174.0 | 0 |
| `failure` | `schedule` | 3 | 31,700 (19,700 to 31,700) |  | 2.26 (1.83 to 2.38) | 0.0073 | 10.8 | 0 |
|  | `bounded-hash` | 3 | 7,000 (5,780 to 10,200) |  | 1.55 (1.52 to 2.00) | 4.70 | 32.0 | 0 |
|  | `bounded-hash-slices` | 3 | 19,600 (19,600 to 23,700) |  | 1.83 (1.60 to 1.95) | 0.016 | 14.3 | 0 |
|  | `pinned` | 3 | 7,700 (6,360 to 16,500) |  | 2.42 (2.32 to 20) | 1.34 | 25.6 | 0 |
|  | `least-loaded` | 3 | 210 (210 to 545) |  | 2.02 (1.23 to 2.06) | 77 | 289.2 | 0 |
| `noisy-tenant` | `schedule` | 3 | 22,600 (14,000 to 22,600) |  | 8.21 (3.37 to 8.91) | 0.0003 | 8.3 | 150,110 |
|  | `bounded-hash` | 3 | 5,000 (4,130 to 7,320) |  | 0.52 (0.33 to 0.76) | 1.14 | 14.6 | 0 |
|  | `bounded-hash-slices` | 3 | 14,000 (14,000 to 16,900) |  | 8.94 (3.14 to 10) | 0.14 | 7.9 | 40,638 |
|  | `pinned` | 3 | 5,500 (4,540 to 11,800) |  | 0.29 (0.22 to 0.40) | 0.18 | 15.7 | 48,148 |
|  | `least-loaded` | 1 | 150 |  | 1.92 | 13 | 114.7 | 0 |

- Highest rates are bracketed to 5%. The step is 10% for `pinned` and `least-loaded`, for `bounded-hash`
  outside `scarce`, and for the ceiling and `bounded-hash-slices` in `oversized`.
- The tag's search never rises above a failed short probe. Its lowest `scarce` figure had a p99 of 0.21 s,
  so that one understates it.
- Five runs of `least-loaded` were not made.
- The baselines fetch keys from peers and stores. At full size, the stores alone were better for the hash
  policies, by 16% in `starved`; short runs at this size showed no clear difference.
- In `starved` and `oversized` a whole keyset fits no worker, so `least-loaded` falls back to slices.
  `starved` has the ceiling of `scarce`.
- In `noisy-tenant`, p99 is that of the other tenants. The failed or refused jobs are the noisy tenant's
  excess.

## Full size

`scarce` and `equal-load`, which is `scarce` at one rate from empty caches, ran on machine A. The other
scenarios ran on machine B, with `regenerate` at half of the highest rate. Other programs ran beside
`equal-load`, so only its key bytes are comparable. The tag was not run at this size. A third search for
`bounded-hash-slices` timed out between 27,600 and 30,500, and the ceiling's third search was not finished.

| Scenario | Policy | Runs | Jobs a minute | `schedule` over it | p99, s | Key MB per job | Core-ms per job | Failed or refused |
|---|---|---|---|---|---|---|---|---|
| `scarce` | `schedule` | 3 | 86,200 (86,200 to 140,000) |  | 0.52 (0.40 to 0.59) | 0.0062 | 16.2 | 0 |
|  | `ceiling` | 2 | 84,100 (82,100 to 86,200) | 1.02 (1.00 to 1.05) | 0.59 | 0.0043 | 17.1 | 0 |
|  | `bounded-hash:key_source=store` | 3 | 21,800 (20,700 to 48,600) | 3.96 (2.89 to 4.16) | 0.55 (0.54 to 0.58) | 6.19 | 49.6 | 0 |
|  | `0.1.0` | 3 | 142,000 (65,500 to 154,000) | 0.99 (0.56 to 1.32) | 0.51 (0.43 to 0.55) | 0.0024 | 10.3 | 0 |
| `equal-load` | `schedule` | 3 | 15,000 |  | 0.18 (0.15 to 0.28) | 0.096 | 33.1 | 0 |
|  | `bounded-hash:key_source=store` | 3 | 15,000 |  | 0.47 (0.43 to 0.51) | 5.86 | 49.8 | 0 |
| `starved` | `schedule` | 3 | 50,400 (48,000 to 52,900) |  | 0.47 (0.45 to 0.55) | 0.85 | 23.6 | 0 |
|  | `bounded-hash-slices` | 2 | 29,000 (27,600 to 30,400) | 1.78 (1.74 to 1.82) | 0.49 (0.48 to 0.50) | 2.65 | 33.1 | 0 |
|  | `bounded-hash-slices:key_source=store` | 2 | 33,600 (32,000 to 35,200) | 1.54 (1.50 to 1.58) | 0.54 (0.51 to 0.58) | 2.51 | 30.9 | 0 |
| `failure` | `schedule` | 2 | 54,700 (53,300 to 56,000) |  | 1.88 (1.78 to 1.97) | 0.022 | 17.6 | 0 |
| `noisy-tenant` | `schedule` | 2 | 39,000 (38,100 to 40,000) |  | 0.33 (0.30 to 0.35) | 0.0027 | 17.3 | 111,653 |
| `regenerate` | `schedule` | 2 | 39,000 (38,100 to 40,000) |  | 1.91 (1.78 to 2.04) | 0.085 | 20.4 | 0 |

**Machine A became almost twice as fast during the series**, presumably as other guests left its host: the
workers' time per job fell from about 10 to 5 core-ms for both programs. So the ranges of `scarce` are wide,
and its seeds are best read separately:

| Seed | Host | `schedule` | `bounded-hash` | `0.1.0` | Over `0.1.0` | Core-ms per job, now and in `0.1.0` |
|---|---|---|---|---|---|---|
| 301 | Slow | 86,200 | 21,800 | 65,500 | 1.32 | 16.6, 19.5 |
| 302 | Slow, but fast for `0.1.0` | 86,200 | 20,700 | 154,000 | Not comparable | 16.2, 9.9 |
| 303 | Fast | 140,000 | 48,600 | 142,000 | 0.99 | 9.7, 10.4 |

These runs **do not establish a gain over `0.1.0` in `scarce`**: one comparable pair shows 32% and the other
none, and the release's best rate is above this version's. In seed 303 this version kept only 12 of the 16
worker cores busy; what limited it there was not profiled.

## Faults

p99 in seconds over the 10 s after each fault, under `schedule` at 70% of its highest rate. No job failed.
The usual p99 is the median of the run's seconds. The coordinator and the metadata node are the leaders.

| Machine | Runs | Usual p99 | Fault | Worker | Store | Gateway | Metadata | Coordinator |
|---|---|---|---|---|---|---|---|---|
| B, full size | 2 | 0.22 to 0.23 | Killed | 0.25 to 0.27 | 0.22 to 0.24 | 0.22 to 0.22 | 1.58 to 1.61 | 2.37 to 3.05 |
| | | | Paused | 0.20 to 0.26 | 0.21 to 0.22 | 1.96 to 2.54 | 1.24 to 1.27 | 2.72 to 3.31 |
| C, a quarter | 3 | 0.18 to 0.26 | Killed | 0.21 to 0.35 | 0.18 to 0.35 | 0.20 to 0.26 | 1.15 to 1.57 | 2.37 to 3.06 |
| | | | Paused | 0.20 to 0.78 | 0.18 to 0.21 | 2.21 to 2.94 | 1.14 to 2.49 | 2.35 to 3.88 |

## Why goals are missed

**5 times `bounded-hash`.** `schedule` is at the ceiling wherever that was measured, so placement has nothing left to gain. In seed 301 on
machine A, a job takes 9.7 core-ms on the workers, and 86,000 jobs a minute keep 14 of their 16 cores busy.
Sixteen would give 99,000, or 4.5 times `bounded-hash`. That baseline spends 23.5 core-ms per job and can
use only half of the cores within the limit. Most of the gain comes from slices: `bounded-hash-slices`
reaches 86 to 91% of `schedule` on machines C.

**2 times `bounded-hash-slices` in `starved`.** A third of the slices cannot be resident under any
placement. On machines C, `schedule` moves 1.1 MB per job where the baseline moves 2.3, and a job still takes
8 to 13 core-ms on the workers, against 5 to 6 with every key resident. Holding keys in less memory does more
than placing them: with `worker.key_storage=seeded` and the same budget, one run reached 36,600 jobs a
minute, and `bounded-hash-slices` 22,200. [The journal](placement-switches.md) has the designs tried.

**The noisy tenant on 8 cores.** Only the workers are shared fairly. The scenario offers 1.7 times the highest
rate at full size, and on machine B the workers are the limit, so the other tenants are unaffected. At a
quarter of the size it offers 2.2 times, which saturates the four cores that gateways, stores and etcd
share with the driver. There the other tenants' risk scores took 0.2 to 0.3 s on average from
acceptance to outcome, and waited for the rest outside that interval. The driver itself submitted up to 2.3 s
late at p99. A gateway receives a job's input before the job is refused. The limit would also be missed
at full size wherever those roles saturate before the workers do. `keylease tenant update --call-rate` refuses calls before their payload is parsed, but its default
is far above these rates, and a lower one was not measured.
