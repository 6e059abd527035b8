# Placement when the keys do not fit

## Problem

In `starved`, `schedule` reached 1.55 times `bounded-hash-slices`, and the target is 2. On a pool of 5
workers it was worse: at 12,000 jobs a minute its p99 was 20.8 s, and a rolling sum, which reads 0.3 MB
of keys, waited 1.4 s in the scheduler and 0.4 s on its worker.

Simulated figures are for 16 workers with `--compute-factor 3 --key-cost 2` unless stated. Live ones are
from one shared virtual machine with 8 AMD EPYC cores and AVX-512, 5 pinned workers and 13 tenants.

## The fewest bytes

A worker's budget is 189 MB and a deep plan reads 105 to 115 MB. Packed perfectly, the pool holds 25
tenants, and the hottest need about three more copies. Under Zipf 1.1 the other 18 tenants have 11% of
the jobs. A tenth of those are deep, a miss moves 55 MB on the wire, and bursts share 23% of the misses.
So on paper no placement moves less than 0.47 MB per job. The simulator moved 1.02 MB.

I assumed that deep plans were cut at every layer, as first designed. A trace showed that most were not
cut at all: the compiler makes later layers reuse the keys of earlier ones, so a cut duplicates 12 to 25%
of the bytes, and the limit was 10%. A worker then held one plan and a fragment of a second.

## Options

p99 of two or three seeds, and key bytes per job. Each block has its own rate and starting point.

| At 50,000 jobs a minute | p99, s | MB |
|---|---|---|
| Start | 0.68, 0.87 | 1.0, 1.1 |
| Never cut | 1.88, 1.22 | 1.2 |
| Cut at every layer (one seed) | 4.15 | 1.3 |
| **Cut once, about in half** | 0.58, 0.71 | 0.97, 1.0 |
| The same without prefetching later stages | 0.49, 0.52 | 0.87, 0.90 |

| At 56,000, after the changes below | p99, s | MB |
|---|---|---|
| Start | 0.51, 0.53, 0.51 | 0.82 |
| Stream a cold set through, if its victims are worth more than it | 0.78, 0.81, 0.63 | 0.92 |
| The same, only if they are worth twice as much | 0.58, 0.60, 0.54 | 0.84 |
| Delay a miss by 50 ms to collect its burst | 0.53, 0.50, 0.48 | 0.79 |
| By 150 ms | 0.56, 0.53, 0.55 | 0.76 |
| `kKeyLimbCost` 3 instead of 1.5, at the same budget in bytes | 0.51, 0.47, 0.45 | 0.70 |
| `kKeyLimbCost` 6 | 1.97, 1.47, 0.51 | 0.32 |

None of the second block was kept. A streamed set is fetched again for the next job of its burst, and its
victims were cold anyway. A delay buys 4 to 7% of the bytes, about 1% of the pool, with latency for every
miss. `kKeyLimbCost` 3 costs 1.5% more compute wherever keys do fit.

Kept, besides the cut in half:

- **Demand is averaged over 12 tasks or 2 s, whichever is longer**, instead of 8 s. A cold set had three
  samples, and a formerly hot one stayed overvalued for half a minute. It was not measured alone; a
  window of 30 tasks was no better.
- **Only the largest fragment of an evicted set has value.** About 2% of the bytes.
- **A load waits if it would evict what an earlier task needs.** On 5 workers with slow transfers, p99 of
  four seeds was 1.02 to 1.75 s with it and 1.13 to 1.48 without: no gain in the tail. It replaces a fixed
  limit on leased bytes, and keeps a task that cannot lease out of the worker's queue.
- **Waste decays over 30 transfer times**, not 2 s. With slow transfers the old sum could never reach the
  price of a copy. Together with the cut, it took p99 on 5 workers with `--key-cost 5` from 4.9-16.8 s to
  1.9-4.1 s.
- **The price of a copy rises once a third of the workers receive keys.** With `--compute-factor 1.5
  --key-cost 1.3` at 106,000, just above the highest rate, copies evicted each other: transfers took 35%
  of the pool and two seeds of three never drained. Now they take 28% and p99 is 7 to 9 s. At 102,000 it
  went from 0.45, 9.32, 0.54 to 0.45, 0.56, 0.50 s. A price proportional to the receivers, without the
  threshold, hurt below the limit (0.63, 0.82, 0.95 against 0.42, 0.82, 0.57 s). On 5 workers neither helps.
- **No cut for a plan below about a quarter of the budget.** Live in `scarce`, the handovers cost 11.0,
  11.0, 11.1 ms of worker time per job against 10.2, 10.4, 11.3 without. The price is a simulated cold
  start at `full` of 6.1 to 6.7 s instead of 5.2 to 5.4.

A regression over 2,400 simulations with 25 constants varied at random by about a factor of two found
only three that move the bytes by more than 4%: the backlog weight, the eviction horizon and the
replication threshold. Each trades bytes for latency, so there is no better setting nearby.

Larger key ranges did not make receipt cheaper. With 512 kB, 1 MB and 2 MB ranges, worker time per job was
13.4 to 15.5, 12.5 to 14.1 and 12.6 to 13.6 ms, and the last waited 60% longer because only one fits the
buffer. I also suspected that verification blocked input reads, but bulk transfers have their own threads.

## Result

Simulated, the highest rate rose from 48.0-49.4 to 54.4-57.7 thousand, 2.1 to 2.3 times the baseline. Part
of that is a faster evaluator: the ceiling rose from 72-74 to 78-80.

Meanwhile receiving a key became two to three times cheaper, which helps the baseline three times as much
as `schedule`. Live at `model-8192`, full length, seeds 41 to 43:

| Highest rate | `schedule` | `bounded-hash-slices` | Ratio |
|---|---|---|---|
| Packed keys | 6,675; 6,297; 7,075 | 4,671; 3,922; 4,951 | 1.43, 1.61, 1.43 |
| Seeded keys in the same bytes | 9,505; 9,505; 10,075 | not run; 5,500 or more; 9,292 | |

The searches for seed 41 with seeded keys and for the baseline's seed 42 were cut short.

With these costs 2 times is out of reach. On 16 workers a job computes for 5.9 ms, and a wire byte costs
1.6 ns. The baseline moves 2.39 MB per job and so takes 9.7 ms; `schedule` moves 0.79 MB and takes 7.2.
It also keeps 91% of the pool busy against 75%, which gives the simulated 1.56 to 1.81. At the floor of
0.47 MB the ratio would be about 1.8, and only a pool that moved no keys at all would reach 2.

## Seeded keys

The largest gain for a user is to halve the keys, and the scheduler now counts that size. It is not the
default, because it costs 10% without AVX-512 wherever keys fit. The ratios above do not mix storages:
the baseline can use it too, and with it the pool holds four thirds of the slices and is no longer
starved. Switching a worker's storage automatically under pressure came later: see
[automatic-key-storage.md](automatic-key-storage.md).
