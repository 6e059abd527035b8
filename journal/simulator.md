# The simulator

Live searches take minutes per policy and the development machine was shared, so policies were tuned
in a discrete-event simulator. It runs the real scheduler and lease cache on the compiler's plans.
Workers are cores that alternate between stages and transfers; everything else is a fixed delay.

Compute times are the plans' estimates times a factor. The cost of receiving keys, 2 ns per resident
byte, comes from worker CPU time per job on a quiet 32-core machine: 19.1 ms in `starved` with 1.1 MB
on the wire per job, against 14.0 ms in `scarce`. The other constants in `cost_model.h` are rounded
from task traces or are estimates.

## Against the cluster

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
