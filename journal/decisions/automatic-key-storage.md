# Choosing the key storage automatically

## Problem

`worker.key_storage=seeded` about doubled the rate in `starved` ([scarce-keys.md](scarce-keys.md)), but cost
up to 10% where keys fit. So it was off, and an operator had to know which case applied.

## Designs

Only the third was built. The first two were rejected on paper.

1. **The scheduler switches the pool, with hysteresis.** Every size in its model changes at once, plans need
   new cuts while their jobs run, and leased keys cannot convert until their tasks end.
2. **The scheduler chooses per load.** One key is shared by working sets, so its size would depend on the
   worker and on which load came first.
3. **The uniform half is a cache on the worker.** The scheduler always counts seeded sizes, and nothing in
   it or in the protocol changes. `LeaseCache` charges an expansion as a second copy of a prefix and evicts
   expansions first, so the worker and the simulator share the rules. Peers already send seeded bytes.

Four details of the third follow from failures that could be foreseen:

- Unneeded copies stay until their memory is needed, so in the end every budget is full and nothing could
  expand. An expansion may therefore evict segments that were unused for 60 s.
- Overlapping tasks would keep a hot expansion leased forever, and a prefetch would fail at every attempt.
  Pressure therefore suspends the leasing of expansions for 10 s.
- Two compute threads could allocate an expansion that is charged once. The second computes seeded instead.
- A key that is used once should not pay for the write, so expansion starts at the fourth lease.

The 60 s, the 10 s and the four uses were not tuned.

The first version expanded a whole slice at its first use. At `full` that is 0.9 GB for a deep plan, and
this virtual machine provides memory that it has never used at about 0.2 GB/s, so one task could take seconds
longer. Each use now expands one segment. That change was not measured alone.

## Measurements

8 vCPUs of a shared AMD EPYC guest with AVX-512, at a load of 20 to 80 on its 32 vCPUs. 4 pinned workers and
10 tenants, alternating with release 0.2.0. Every result was verified.

| `starved`, 16,000 jobs a minute, 5 s + 10 s, seeds 1 to 3 | 0.2.0 | `auto` |
|---|---|---|
| p99, s | 1.17, 0.46, 0.33 | 0.24, 0.20, 0.18 |
| Key kB per job | 1,085, 953, 742 | 23, 4, 3 |
| Worker ms per job | 10.6, 9.4, 8.1 | 7.5, 6.6, 6.4 |

One run of `auto` at 24,000 met the limit with p99 0.52 s. The highest live rate was not searched. Simulated on
16 workers with seeds 51 to 53, it rose from 113, 109 and 119 thousand to 147, 151 and 151. The simulator
charges the same compute time for every storage, so that is up to 10% optimistic.

| `scarce`, 24,000 jobs a minute | 0.2.0 | `auto` | `seeded` |
|---|---|---|---|
| 5 s + 10 s, seeds 1 to 3: worker ms per job | 6.32, 5.79, 5.39 | 6.35, 6.18, 5.90 | 6.16, 6.38, 6.06 |
| p99, s | 0.97, 0.23, 0.20 | 0.92, 0.27, 0.22 | 0.22, 0.29, 0.24 |
| 10 s + 20 s, seeds 4 to 6: worker ms per job | 5.57, 5.83, 6.04 | 6.01, 5.83, 6.27 | |
| p99, s | 0.16, 0.22, 0.24 | 0.18, 0.19, 0.23 | |

In these short runs `auto` takes 0 to 9% more worker time than 0.2.0, and 4% on average in the longer three.
The likely cause is the transient: a new copy computes seeded at first, and takes its page faults in its first
tasks instead of in its load. With 2 tenants and only deep jobs, which reach a steady state sooner:

| Compute ms per job | `packed` | `auto` | `seeded` |
|---|---|---|---|
| 5 s of warm-up, two seeds | 25.0, 23.3 | 26.1, 29.3 | 28.1, 30.4 |
| 8 s of warm-up, one seed | 28.6 | 27.1 | |
| AVX2 kernels, 9 s of warm-up, three seeds, load up to 110 | 46.5, 54.8, 46.8 | 54.3, 52.0, 52.8 | 60.0, 57.6, 59.6 |

In the second row, the profiles of `packed` and `auto` had the same leading functions and no seed expansion
among them. With AVX2, `auto` beat `seeded` by 10 to 11% in every run, and lost to `packed` in two of three.
A series of the whole mix with AVX2 was stopped after one round of 6 s + 8 s, in which `auto` lost to both:
12.1, 14.8 and 13.4 worker ms per job in the order of the table.

Loading a key already expanded while half of the budget is free would remove the transient, and give up the
cheaper cold start. It was not built.

## The resident forms

Half of a key is uniform and can be expanded from a seed. `worker.key_storage` selects the resident form.

| Value | Form | Relative size |
|---|---|---|
| `auto`, the default | `seeded`, with expansions cached in spare memory | 0.5 to 1 |
| `seeded` | The uniform half is expanded at each use, for 1.1 to 1.2 times the time | 0.5 |
| `packed` | Both halves bit-packed | 1 |
| `words` | 64 bits per residue. Faster without AVX-512 | 1.4 |

Under `auto`, the **expansion** of a key is cached after four leases, in the part of the key budget that other keys
do not need. Expansions count as resident key bytes, and are evicted before any key. A key without a seed, such as one
from SEAL, is always held whole. The tenant's commands print `packed` sizes; job traces and `cluster top` print
resident sizes without expansions.
