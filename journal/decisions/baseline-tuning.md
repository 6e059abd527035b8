# Tuning the baselines on a cluster

## Problem

The baselines' constants came from the simulator, which was known to understate them: it gave `schedule`
10 times `bounded-hash` where a cluster gave 3.4. A ratio to a badly tuned baseline is worthless.

## Runs

`scarce` and `starved` at their own size on 32 EPYC cores without AVX-512, one seed, 5 s of warm-up and 13 s
measured, at three rising rates on one set-up. These are single short runs, good for ranking settings that
differ widely and for nothing else. The first rate starts with empty caches. Cells are p99 in seconds.

| `bounded-hash` in `scarce`: load factor, least bound | 16,000 | 22,000 | 30,000 | Key MB per job at 22,000 |
|---|---|---|---|---|
| 1.25, 0.05 s (the simulator's choice) | 1.67 | 0.82 | 8.69 | 7.7 |
| 1.25, 0.3 s | 0.40 | 0.75 | 8.53 | 6.5 |
| 1.6, 0.15 s | 0.42 | 0.81 | 7.60 | 6.2 |
| 2.5, 0.05 s | 0.39 | 0.60 | 3.29 | 4.4 |
| 2.5, 0.15 s | 0.43 | 0.61 | 9.06 | 4.4 |
| 2.5, 0.3 s | 0.44 | 0.86 | 2.16 | 4.3 |
| 4, 0.15 s | 0.40 | 0.90 | did not drain | 3.0 |
| 1.25, 0.05 s, keys only from the stores | 0.40 | 0.66 | 3.86 | 7.1 |
| **1.6, 0.15 s, keys only from the stores** | 0.39 | 0.58 | 1.02 | 6.2 |

| `bounded-hash-slices` | `starved` 22,000 | 30,000 | 40,000 | `scarce` 45,000 | 65,000 |
|---|---|---|---|---|---|
| 1.25, 0.05 s | 0.36 | 0.70 | 5.46 | 0.71 | 1.65 |
| **1.6, 0.15 s** | 0.40 | 0.63 | 3.41 | 0.32 | 0.44 |
| 2.5, 0.3 s | 0.54 | 0.95 | 5.63 | | |

## Choices

- **1.6 and 0.15 s** are the new defaults. They lower our ratios: `bounded-hash-slices` now passes 65,000 in
  `scarce`, where it failed 45,000.
- **Keys only from the stores** is passed to `bounded-hash` in the full-size suite. A peer that serves a key
  spends a worker's core, and on one machine the stores have cores to spare. It is not the default, because on
  many machines it would put all key traffic on the stores' links. With 4 workers it made no clear difference:
  p99 1.22 against 1.56 s at 13,000 and 2.50 against 1.90 s at 17,000, and for slices in `starved` 0.53
  against 0.53 s at 11,000 and 1.24 against 0.84 s at 14,000. The quarter-size suite uses the default.
- **`pinned` keeps one worker per tenant.** At 15,000 its p99 was 0.33, 0.33 and 0.35 s with one, two and three,
  and it moved 0.4, 3.0 and 6.3 MB per job. With 4 workers, two were worse than one at 13,000 and at 17,000.
- `least-loaded` has no constant.

## Is the conventional plan the one with the least compute?

With two tenants and every key resident, on an 8-core EPYC with AVX-512, alternately and twice each, a job's
compute time in ms was:

| Plan | Deep network | Matrix product | Risk score | Rolling sum |
|---|---|---|---|---|
| Conventional | 28.0, 26.7 | 1.19, 1.12 | 4.16, 4.11 | 0.33, 0.34 |
| Key-aware | 32.4, 30.5 | 1.39, 1.35 | 4.95, 4.61 | 0.37, 0.38 |

So the whole-key baselines compute 10 to 17% less per job than `schedule` does. This predates two-prime digits.

## Afterwards

In full-length searches of `starved` at its own size, keys only from the stores also helped
`bounded-hash-slices`: 35,250 against 30,450, and 31,972 against 27,619. The ratio of `schedule` to it is
therefore 1.5 to 1.6, not 1.7 to 1.8. The quarter-size figures, taken without that switch, may flatter
`schedule` by a similar amount.

## The missing baseline, and equal key storage

No baseline looked at resident keys, and all held keys packed while `schedule` held them seeded, so every ratio between
defaults included a factor of two in memory. All policies now share the storage. An earlier study in the simulator, on
`scarce` with seeds 51 to 53, gave the other defaults:

| Change | Gain for the baseline |
|---|---|
| The hash policies' bound counts compute time only, not transfers | 6 to 9% |
| `bounded-hash-slices` at a load factor of 1.25 instead of 1.6 | 6 to 13% |
| `bounded-hash` at 2.5, with keys from the stores | 9 to 13% |
| `pinned` with three workers per tenant instead of one | 2.3 to 3.5 times |

`least-loaded-holder` takes the least loaded worker with the slices, and adds a copy when that one's backlog exceeds the
pool's least by a multiple of the transfer time. Highest simulated rate in thousands of jobs a minute, with
`--compute-factor 3 --key-cost 2` and seed 51 only:

| Policy | `scarce` | `starved-seeded` |
|---|---|---|
| `least-loaded-holder`, multiple 0.5 | 65.2 | 38.3 |
| **Multiple 2, the default** | 75.6 | 44.4 |
| Multiple 6 | 77.9 | 32.1 |
| `bounded-hash-slices` at 1.25; at 1.6 | 65.2; 61.5 | 23.7; 23.9 |
| `schedule` | 77.9 | 56.3 |

**Against this baseline `schedule` gains nothing in `scarce` and 1.27 times in `starved-seeded`**, where it is 2.4 times
`bounded-hash-slices`. Most of the earlier ratios came from seeing resident keys and leasing slices, not from the cost
model. With the workers 90% busy in `scarce`, no policy could be much higher. Neither figure is confirmed on a cluster.

## The policies in 0.4.0

| `--policy` | Placement | Leases |
|---|---|---|
| `schedule` (default) | As above | Slices |
| `bounded-hash` | Rendezvous hashing by tenant, bounded at 2.5 times the mean compute backlog | Whole keys |
| `bounded-hash-slices` | The same, at 1.25 times | Slices |
| `pinned` | Three times a tenant's share of the workers, fixed | Whole keys |
| `least-loaded` | Shortest backlog | Whole keyset |
| `least-loaded-holder` | Shortest backlog among the workers that hold the keys. Another worker loads them once that exceeds the pool's shortest by twice the transfer time | Slices |

All but `schedule` are baselines, of which `least-loaded-holder` is the strongest. All share fair queueing, hedging,
peer transfers and the key storage. A lease that exceeds every budget falls back to slices,
then to streaming.

| Policies that lease | Plans | Each tenant uploads |
|---|---|---|
| Slices | Key-aware | The hybrid keys that its plans read. Under a fixed set, two tenants upload whole keysets instead |
| Whole keys; only under a fixed set | Those with the least compute | Whole chain keys: relinearization and 60 rotations |

Hybrid keys are smaller and faster than chain keys, so a ratio between the two rows, as on `model-N`, is not
the gain of placement alone. For that, compare `schedule` with `least-loaded-holder` or `bounded-hash-slices`.
