# The passes around a worker's arithmetic

## Problem

`secure` should carry 1.3 times the rate of 0.5.0, whose workers took about 23 core-ms per job against a limit of 9.4. A deep task took twice as long beside 15 others as alone, so the first guess was memory: caches, TLBs and new pages.

That guess was mostly wrong. Of a loaded worker's 3.8 GB, 3.6 were huge pages, and clearing new ones took under 1% once it was warm. [Earlier work](pipelined-kernels.md) had already removed the key bytes without a gain.
The profile of one overloaded worker of 4 cores at e745cd1b, on a Zen 5 guest with IFMA, showed instead that about a fifth of the time was in passes that are no arithmetic of the plan:

| Part | Share |
|---|---|
| Key products | 24% |
| NTTs | 23% |
| SHA-256 and the rest of OpenSSL | 6.7% |
| `malloc`, the limb pool and their waits, from a later profile with call stacks | 6.5 to 8.7% |
| The encoder's FFT, for masks and paddings | 2.3% |
| Unpacking, most of it the linear check's weights | 2.4% |
| Copies | 1.7% |

## The roofline

Counters in the kernels give these figures for one checked task. The floors take 13 vector operations per nanosecond, the [best bare loop](pipelined-kernels.md#what-limits-the-kernels) of this Zen 5, and the 19 GB/s that one thread reads.
A butterfly counts 8 operations with AVX2 and 9 with IFMA, a product 4 and 2, and unpacking a key's vector 5 and 3.

| Task | Butterflies | Products | Keys and constants | Floor: IFMA, AVX2, memory | Measured before: IFMA, AVX2 |
|---|---|---|---|---|---|
| 3 deep networks | 146 million | 216 million | 750 MB | 19, 47, 39 ms | 114 to 142, 262 ms |
| 16 risk scores | 96 million | 90 million | 98 MB | 10, 23, 5 ms | 86 to 89, 120 ms |
| A matrix product | 6.6 million | 3.1 million | 14 MB | 0.7, 1.3, 0.7 ms | 4.9 to 5.9, 8.1 ms |

The measured times include the simulated store, and are from a busy host. A risk score and a matrix product are far from their floors because so much of them is neither an NTT nor a key product.

## Each change

Whole tasks in [a simulated worker](../prototypes/lazy-kernels/time_tasks.cc), with the caches flushed between them. Builds took turns task by task on four reserved cores, at a load of 45 to 115. A figure is the median ratio of 15 to 600 pairs
to the build before, with IFMA and then, if measured, with AVX2. The quartiles are about ±0.02 for risk scores and ±0.06 for the others. The tests compare each fused operation with the bytes of its separate steps.

| Change | Deep | Risk | Matrix |
|---|---|---|---|
| One SHA-256 per input instead of two, and two per result instead of three | 0.95 | 0.95 | 1.02 |
| The encoder's FFT and loops in AVX2 | 0.97 | 0.97 | 0.99 |
| Both, in a second run | 0.96, 0.98 | 0.94, 0.96 | 1.01, 1.01 |
| The check reads packed weights | 0.97, 1.00 | 0.97, 0.98 | 1.00, 0.99 |
| A rotation accumulates into its addend, and loads a matrix step's plaintexts | 1.01, 0.99 | 1.00, 1.00 | 0.91, 0.97 |
| One schedule for a matrix product's rotations | | | 0.96, 0.97 |
| Two chunks share each tile of a key, for 254 records | 0.94, 0.99 | | |
| The same with seeded keys | 0.92, 0.89 | | |

Accumulating into the addend shows no gain by itself, although its pass had been 2% of a risk score: the key product now waits for those limbs instead.

- **Digests.** The second digest of an input only showed that its bytes had not changed since the fetch. The fetch now takes a CRC-32C *before* it verifies the digest, and the task compares that, as it does for a [held input](held-inputs.md).
  That finds every flipped bit, and misses another change once in 2^32. With three streams the CRC takes 12 µs for 300 kB instead of 34, and SHA-256 takes 180. The two serializations of a result are compared byte by byte.
- **The FFT** takes 132 µs instead of 382 for 32,768 slots, with two stages per pass, depth first, and with vectors for the slots' indices. It uses no FMA, so every processor gives the same bits. Constants and clients use it too.
  The checksum of a cached limb takes 5 µs instead of 13, and compact coefficients are coded in 0.7 to 0.8 of the time.
- **Sharing a key.** Chunks had advanced prime by prime, 13 MB apart in a deep network, by which time the keys had left the caches. Prefetching whole tiles during the other chunk's product gave the same time as streaming them.

## The allocator

A worker has [one arena](worker-memory.md#resident-set), and a thread's cache held seven chunks per size. Each row is one saturated worker of 4 cores, for 6 s.

| Percent of the samples | `malloc` and `free` | The limb pool | Futexes, of any cause | Sum | Resident, GB |
|---|---|---|---|---|---|
| As before | 3.6 | 1.5 | 3.7 | 8.7 | 2.73 |
| **64 chunks per size, and no fast bins** | 2.2 | 1.0 | 1.7 | 4.8 | 2.69 |
| jemalloc with one arena | 1.3 | 1.4 | 1.2 | 3.8 | 2.66 |

jemalloc gains one point more, but keeps freed pages by time instead of by size. glibc's caches hold at most 2 MB per thread. Only an environment variable sets them, so a worker executes itself again at its start.

## On a cluster

`secure` at 42,000 jobs a minute, which overloads it, for 24 + 14 s from empty caches. 45f045e8 alternated with itself plus these changes alone, on 32 otherwise idle EPYC vCPUs without IFMA. No result was wrong.

| | Worker core-ms per job | A matrix product, ms | A risk score, ms | A deep network, ms | Deep jobs per task | p50, s |
|---|---|---|---|---|---|---|
| Before | 27.3, 25.3, 26.6 | 14.5, 15.3, 13.6 | 23.1, 19.6, 18.2 | 158, 151, 150 | 3.5, 3.3, 3.2 | 13.2, 8.3, 9.5 |
| After | 24.5, 25.8, 23.3 | 11.7, 11.1, 11.4 | 18.1, 19.8, 17.1 | 180, 156, 146 | 2.8, 2.9, 2.9 | 9.1, 5.9, 6.4 |

The medians differ by **8%**, and the second pair is 2% worse. Only the matrix product's gain exceeds the ranges. A deep job gained nothing here: its tasks had fewer jobs, for a reason that was not investigated.
No run met the limit, and the highest rate was not searched. **These changes alone miss the target of 1.3.**

## What stands in the way

These are the workers' samples in the three later runs.

| Part | Share | Headroom |
|---|---|---|
| NTTs | 28% | None found. A cached transform takes 67 to 73 µs on the Zen 5 with AVX2, against 38 at the best bare rate |
| Key products | 19 to 27% | With IFMA they read 18 GB/s, which is all that a thread gets. With AVX2 they take about 75 operations per vector |
| Sums of products and cyclic products | 6 to 9% | They convert every operand to a double |
| Basis conversions | 4% | |
| The linear check | 4% | |
| Element-wise passes | 5 to 7% | No kernel has more than 2.2% |
| SHA-256, TLS, copies and `memset` | 5 to 6% | |
| The allocators, and waking threads | 4% | |

Half of the time is thus in two kernels for which no candidate below or in the earlier entries exceeds 3%. A rate of 1.3 times needs plans with fewer NTTs and key products per job, or fuller tasks.

## Fault injection

`inject_faults` gave no wrong or unreadable result: 718 faults were detected in 2,400 trials on the three smaller circuits with IFMA, and with AVX2 239 in 700 on merged risk scores and 43 in 105 on merged deep networks.

## Tried without a gain

- The first vectorized coder took 1.7 times as long as the old one. Its stores of bytes could alias the lambda's captures, so `RunWithAvx2` now runs a copy.
- Prefetching the plaintexts of a sum of four products further ahead, only to the L2 cache, or without their operands: 8.9 to 13.6 µs against 9.3. One product gained, from 30 to 21.5 µs, so sums of one or two now prefetch further.

## Not built

These are estimates from the profiles, as shares of a job.

| Candidate | Gain | Why not |
|---|---|---|
| The scheduler pairs a tenant's deep tasks, which would then share key tiles | 3% with IFMA, under 1% with AVX2 | A pair holds one thread twice as long |
| One inverse NTT for both serializations of a result | 0.7% | It changes what the check observes |
| An input parsed without copies | 1% | A second parser of job parts |
| Caches of limbs per thread | 0.7% | The pool's limit on idle memory would no longer be exact |
| One butterfly per pair in the real ring's mirrored pass | Under 0.5% | It saves 4 of 26 operations |
| A checksum for the gateway's second digest of an input, or the worker's second of a result | 0.25 core-ms of a gateway | Those also confirm the first digest. A wrong one would make a confirmed object unreadable |
