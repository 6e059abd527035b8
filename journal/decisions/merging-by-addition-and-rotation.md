# Compiling plans that merge their inputs

## The problem

[Merged jobs](merging.md) had a format, a worker and a scheduler, but no plan. The deep network is 62% of the arithmetic of `secure` and fills about half of its ciphertext. A clinical score
evaluates one record in 1,024 or more indices. The prototypes set global options and reused the unmerged result's bit counts, so their bound was an estimate.

Times marked [E] are the compiler's estimates for all servers. Those marked [M] are processor times on a busy machine, from `measure_compiler merging`, for one run without a check.

## One program for both plans

| Option | Outcome |
|---|---|
| The unmerged plan for lone jobs, and a second program for merged ones | A lone job costs nothing more. But the mask's bits change every level's primes, so a tenant would hold both sets of keys: 539 MB more for the deep network. Not built |
| Add one prime to every value of the finished plan | Key shapes and the inputs' scales must change too, which repeats the passes |
| **Compile one draft, whose bounds hold for the most members** | Chosen. Both plans are that program behind a short prefix, so they share constants and keys |

A lone job ends with a multiplication by the mask's scale and the split's division. It then has the format, the bound and the rounding grid of a split result, and the verifier runs once.

The draft is completed last, after the rewrites into columns and trees and after private weights have replaced the known answers, because the prefix holds the first known answer as a constant.

## The bound

| Source | In the bound |
|---|---|
| Encryption | The most members times one encryption, linearly. The encoding's worst case of N/2 is most of it, so a square root for the Gaussian part would gain little |
| The known answer | One more encoding |
| Rotation | Seven key switches at a sixteenth of a division's variance each, and one division |
| The mask | Nothing, because the client divides by the rounded mask. What follows it grows by 1 / (1 − its error) |
| The split | One division, and the padding's encoding and floating-point error. With lanes, times the sum of their weights |
| Compaction | Selected anew, for the padded magnitude |

The mask's least scale is 2^15 √(capacity / 6), rounded up to a power of two, so the padding exceeds other jobs' traces by 2^15 in the root mean square: 17 bits for 64 records and 20 for 2,048. The split takes all the modulus that is left.

The first version divided to the first prime of the source. For the ReLU network that was a narrow one, so the result kept two primes and took 823 KB instead of 365. It now divides to the pool's first prime.

## What it costs and gains

Before [sibling functions](sibling-functions.md), for jobs of one record:

| Circuit | Limbs | Lone job [E] | Alone, merged, in core-ms [M] | Jobs | Resident keys, MB | Key selection, s |
|---|---|---|---|---|---|---|
| Deep network | 11 to 12 | 1.09 | 156, 31 | 8 | 539 to 755 | 1.9 to 2.7 |
| Framingham | 12 | 1.03 | 452, 16 | 64 | 170 to 254 | 0.8 to 2.1 |
| ASCVD | 15 | 1.07 | 1,019, 22 | 64 | 577 to 526 | 2.8 to 3.2 |
| NEWS2 | 12 | 1.04 | 1,522, 18 | 64 | 171 to 205 | 2.3 to 5.2 |
| CKD-EPI | 14 to 15 | 1.15 | | 64 | 132 to 163 | 8.3 to 7.2 |
| ReLU network | 24 to 25 | 1.06 | 2,580, 60 | 64 | 1,418 to 1,611 | 4.7 to 3.8 |
| Forest | 5 | 1.03 | 25, 3.2 | 16 | 65 to 78 | 0.1 to 0.2 |
| Boosting of 100 trees | 5 | 1.01 | 47, 13 | 4 | 88 to 99 | 0.3 to 0.6 |
| MELD, only on request | 16 to 21, at N = 65536 | 2.11 | 4,566, 81 | 64 | 491 to 1,000 | 3.9 to 4.4 |

One plan for a tenant's keys took as long as before, within the noise. On a cluster with one overloaded worker, the deep network had 2.2 jobs per task, with the benchmark's record counts.

The trees first missed the limit of 20%, at 1.30 and 1.24, because one more limb is much of a short chain. The program after the trees took every slot for a record, and so reserved 21 bits. A grid's outputs repeat in all
lanes, so that program now takes the grid's capacity. Its 17 bits fit the last prime, and the result halves, because only one repetition travels. A grid of fewer than 8 records, as large models have, does not merge.

## On a cluster

One worker with 8 threads, on a machine with a load of 40 to 160, with all protection on. A lone job of b65e0cf8, a lone job of this version and a queue of 64 jobs of one record ran in turn, three times. These include
[sibling functions](sibling-functions.md). The queue is that of `bench/measure_models.py --queued 64`, after its linear check was built. Figures are the worker's core-ms per job, as the median and the range.

| | b65e0cf8, alone | Alone | 64 queued | All servers, 64 queued |
|---|---|---|---|---|
| Framingham | 890 (780 to 1,320) | 290 (200 to 340) | 16 (12 to 17) | 55 (44 to 65) |
| ASCVD | 3,370 (2,670 to 3,690) | 810 (790 to 850) | 21 (18 to 30) | 59 (57 to 82) |

The worker meets the target of a twentieth for both. Two thirds of what remains is spent by the other roles, which store each queued input three times, so Framingham may miss it over all servers. The forest and the ReLU
network were not compared with b65e0cf8 on a cluster, and no run was on a quiet machine. The worker's profile is flat: no function has over 10%.

## Addition or rotation

[Selection](merging-by-selection.md) has since replaced rotation wherever the parameters have a spare prime.

Offsets that clients select collide when jobs fill much of a ciphertext, and always for copies of one batch. Rotation has neither problem, but costs seven keys and allows only eight jobs. So rotation serves capacities
up to 128 with one input. Fifteen keys would lower the mean width of the deep network's jobs only from 36 to 34 indices [calculated].

A range for addition has one known answer and an alignment of 2. The prototypes had three, but they are equal, and a narrower range collides less between processes.

## The search

| Attempt | Result |
|---|---|
| Search everything again with merging | Would double the time. Instead the second search tries only layouts whose unmerged plan was at least as fast as the winner, which is usually one |
| Skip the other layouts before the folded one is selected | The folded layout is chosen from the unfolded plans, so no large circuit merged. It now reads the unmerged attempts |
| Merge every class that leaves half a ciphertext | Large batches in columns got merging plans and keys of their own: 1,139 MB for ASCVD instead of 577. Classes above 1,024 no longer merge |
| Give large batches an unmerged plan over the merging plan's keys | The search over keys that do not fit was slow, and its plan up to 3.1 times as costly [E]. They now take the merging plan if the keys cover it |
| Look for a covered plan first, without the keys | The differential test found a plan with an unavailable key: the cache of segments did not know which search had filled it. Such circuits now skip this step |

Key selection takes the merging classes first, because their keys serve an unmerged plan but not the reverse. It does not accept an unmerged plan for a class that could merge, so `keys extend` gives an existing tenant these keys.

A merged plan is kept by default only if a job in a full task costs at most two thirds of an unmerged one, bytes included. Otherwise cheap circuits would pay the limb for nothing. The circuits of `tiny`, `scarce`, `thousand` and `long-tail`
did not merge by their inputs for the one tenant that was tried.
