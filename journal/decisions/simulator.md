# The simulator

Live searches take minutes per policy and the development machine was shared, so policies were tuned
in a discrete-event simulator. It runs the real scheduler and lease cache on the compiler's plans.
Workers are cores that alternate between stages and transfers; everything else is a fixed delay.

Compute times are the plans' estimates times a factor. The first cost of receiving keys, 2 ns per resident
byte, came from worker CPU time per job on a quiet 32-core machine: 19.1 ms in `starved` with 1.1 MB
on the wire per job, against 14.0 ms in `scarce`. The other constants in `cost_model.h` are rounded
from task traces or are estimates.

## Version 0.1.0 against the cluster

The factor was 3 and was not fitted. The machine had no AVX-512.

| | Simulated | Live |
|---|---|---|
| `starved`, `schedule`, highest rate | 45,700 to 46,600 | 34,500 to 39,500 |
| Its key bytes per job | 1.03 MB | 0.73 to 0.93 MB |
| `starved`, `bounded-hash-slices`, highest rate | 24,000 to 26,200 | 22,600 to 25,200 |
| Its key bytes per job | 3.1 MB | 3.1 to 3.3 MB |
| `scarce`, `schedule`, highest rate (live: 8 s, no shift) | 71,800 to 74,000 | 64,000 to 72,000 |
| `scarce`, `bounded-hash-slices`, the same | 53,900 | 45,000 to 52,000 |
| `scarce`, `bounded-hash`, the same | 6,400 to 7,100 | 19,000 |
| `scarce`, `bounded-hash`, key bytes per job near 6,000 | 6.3 MB | 6.6 to 7.9 MB |

Key traffic is predicted within about 30%. Rates are optimistic for a policy that is bound by
compute, and pessimistic for `bounded-hash`, which had p99 0.31 to 0.37 s live at 6,000 where the
simulator is near its limit. It misses the first use of memory: a cold cluster loaded keys about six
times more slowly than a warm one. After a regeneration, p99 was 3.4 s live and 0.27 s over the
whole simulated run.

## The second fit

Three faults of the model turned up:

- A worker receives keys on several threads, so transfers get more than half of a contended core.
  They now get three quarters.
- The jobs in flight at a regeneration ran the first circuit, where the driver runs the deep one, and
  a generation went live without waiting for its prefetch. That explains part of 0.27 against 3.4 s;
  the rest is that one figure covered the whole run and the other 10 s.
- A transfer from a crashed peer never ended, which the property test hit about once in 1,000 cases with
  hedging off.

Costs were fitted on 8-core AMD EPYC machines with AVX-512, at `model-4096`, seeds 21 to 23. With seeded
keys and almost no transfers a job took 12.1 to 13.3 ms of worker time, which a compute factor of 1.5
reproduces. Pairs of runs that differed in key traffic gave 1.2 to 2 ns per wire byte, after key receipt
had become cheaper; the default is 0.8 ns per resident byte, or 1.6 per wire byte. The cost of sending
was scaled with it and not measured.

[The last section](#accuracy) has the predictions for other seeds
and another ring degree. `scarce` was underestimated by 18 and 30%: those two machines took 22.7 and
18.3 ms per job where the model charges 27.

## Accuracy

The simulator runs the real scheduler and lease cache on the real plans. Its two main costs were
fitted to worker CPU times at `model-4096` on seeds 21 to 23. These predictions are for `model-8192`
(limit 2.5 s) and seeds 41 to 43, on the same scale model, at full length with `--find-max-rate`.
Keys are `packed` unless the row says otherwise.

| Scenario, policy | Simulated, thousand jobs a minute | Live | Simulated, key MB per job | Live |
|---|---|---|---|---|
| `starved`, `schedule` | 6.8, 7.0, 7.0 | 6.7, 6.3, 7.1 | 4.8, 5.0, 4.4 | 3.7, 4.3, 4.3 |
| `starved`, `bounded-hash-slices` | 3.9, 4.9, 4.3 | 4.7, 3.9, 5.0 | 11.8, 10.4, 11.1 | 9.8, 11.7, 10.9 |
| `starved`, `schedule`, seeded keys | 9.6, 9.6, 9.9 | 9.5, 9.5, 10.1 | 0.2, 0.3, 0.4 | 0.1, 0.04, 0.2 |
| `scarce`, `schedule` (seeds 41 and 43) | 9.8, 10.0 | 12.0, 14.3 | 0.08, 0.18 | 0.02, 0.005 |

Rates are within 30% on every seed, and the means for `starved` within 4%. Gateways, stores and etcd
are fixed delays, so the simulator overstates a pool whose other roles are short of cores. It also
omits the first use of memory, which makes a cold start on a virtual machine several times slower.

For the 16-worker scenarios it predicts the rates below, in thousands, with `--compute-factor 3 --key-cost 2 --seed 51`.
They assume that the other roles keep up.

| `bench simulate --find-max-rate` | `schedule` | `least-loaded-holder` | `bounded-hash-slices` |
|---|---|---|---|
| `scarce` | 78 | 76 | 65 |
| `starved-seeded` | 56 | 44 | 24 |

## The fit to `auto`

With the default costs, a job of `full-size` takes 25.6 core-ms of a simulated worker. On [separate machines](cluster-throughput.md) it took 27.8 to 28.5, so
`keylease capacity` uses a compute factor of 1.67 instead of 1.5. For 130,000 jobs a minute it then gives a minimum of 16 workers, 96% busy, and recommends 21. The
real 20 met the limit, and were 89 to 97% busy with a network that ran on their cores. That is the run which it was fitted to, so it is no independent check.

With merging and the real ring, the same factor keeps 20 simulated workers 84% busy at that rate, and 1.2 would keep them 63% busy. The real ones were 82% busy at 25bb72f9, so the factor stays. At 240,000 the simulator meets
the limit with a p99 of 0.5 s, while the cluster, whose scheduler's loop was 90% busy, had 11.7 s. The kernels have become faster since that run.

## What the simulator omits

`capacity` prints the fewest workers that meet the p99 limit in the simulator, and that number plus
30%. Without `--circuit` it uses the benchmark's mix. `--parameters` does not change the limit, so give
`--p99-limit` with it. The default costs are those of AMD EPYC cores with AVX-512; without it, use
`--compute-factor 3`.

A pool needs memory for the seeded slices, which are half of what `keylease circuit compile` reports. Without
AVX-512, workers that lack room for the other half compute about 10% longer; the simulator omits that time.

The simulator treats gateways, stores and etcd as fixed delays, so
it overstates a pool whose other roles are short of cores. It also omits the first use of memory, which makes a cold
start several times slower. The costs of `capacity` are [fitted](simulator.md#the-fit-to-auto) to `auto` on one
type of machine, so confirm an estimate with `keylease bench run`.
