# Kernels that skip reductions

## Problem

At saturation a `secure` job took 43 core-ms of a worker with AVX2, and six times the release's rate needs about 18. This is the profile of one overloaded worker of 4 cores at 60e79a19, with three
tenants and AVX2 forced on Zen 5.

| Part | Share | Measured | Floor |
|---|---|---|---|
| Weighted key products | 28% | 54 cycles per 4 residues with one digit, and 93 with three | 11 and 22 for the arithmetic. 21 and 54 for the bytes at 10 GB/s |
| Forward NTT | 16% | 86 µs at N = 32768, cached | 35 µs: 8 operations per butterfly, 4 per cycle |
| Inverse NTT | 12% | 99 µs | 35 µs |
| Basis conversion | 10% | 43 µs per target of four primes, and 25 µs per source | 13 µs, and none |
| Other key products | 7% | | |
| Element-wise passes and tensors | 9% | 24 µs per limb of a division | 8 µs |
| Checksums and the linear check | 5% | | |
| Everything else, with TLS, copies and the kernel | 13% | No function above 0.6% | |

During the warm-up, zeroing new pages took another 15%. The same deep task took 2.4 times as long with AVX2 as with IFMA, and its key products 3 times, so they did not wait for memory.
A thread runs about three instructions per cycle in every one of these loops, and more than half of those instructions converted or reduced residues that the next step did not need reduced.

## Weighted keys were not built

A prototype had multiplied each rotation key by its diagonal once, and kept 13 terms in registers. With IFMA on a Xeon it gained 1.2, 1.4 and 1.5 on the deep network for 1, 2 and 4 ciphertexts, for 587 MB of derived keys
and 0.6 s per circuit and worker. These are the AVX2 operations per rotation and vector, by count:

| Digits | Before | Lazy sums | Weighted keys | Bytes, with weights or weighted |
|---|---|---|---|---|
| 1 | 91 | 46 | 30 | 82, 75 |
| 3 | 137 | 84 | 66 | 182, 175 |

Both are within the time that the bytes take, so derived keys would buy little. They would double a tenant's memory, add to the warm-up, and need checksums, a budget and a cost in the scheduler.

## Changes

| Change | Reason |
|---|---|
| A lazy residue of the AVX2 kernels is a double | The NTT's output and each rotation's input took 8 and 2 operations to convert |
| The sum of a tile stays lazy until its last rotation | 7 operations per output instead of 19. The addend is lifted once per tile instead of once per rotation |
| An accumulator starts at 1.75 × 2^52 times the prime | Its quotient is then above 2^52, so the multiplication rounds it. A reduction takes 4 operations instead of 8, and follows every fourth product instead of every third |
| Unpacking sets the neighbors' bits with the exponent | One operation less. The offsets of 50-bit primes are constants, which frees three registers |
| The inverse NTT includes the conversion's factor | The pass over each source disappears |
| A conversion takes centered rows and writes unreduced sums | Seven products between reductions, and no conversion per target. Its quotient is now computed in doubles, so near a tie a result can differ from an earlier release's by one rounding |
| Three stages per pass with AVX2 | Sixteen streams at a stride of 16 kB exceed the ways of the L1 cache. The outer stages take 25 µs instead of 42 on Zen 3. An [earlier trial](loaded-kernels.md) had found no gain, but each pass then centered more |
| The inverse reduces sums when it stores them, and the first forward pass not at all | A third fewer reductions. One rounding suffices to center a residue exactly |
| The stages within a vector read no quotients | The same time when cached, for 320 kB of factors per transform instead of 512 |
| A leaf takes two loops with AVX2, and nine shuffles per pair of vectors instead of twelve | Five stages on eight vectors were one dependent chain. Transforms take 0.90 to 0.95 of their time on Zen 3 |
| A cubic is one pass, with one relation in the [linear check](linear-check.md): the sum of its results equals that of the cubic of c0 + c1 | Two tensors and their checks took about 430 operations per vector, and this takes 180. The check holds its own copy of the coefficients |
| The check reads an input and a masked product limb by limb | A member of a deep task exceeds the caches |
| A sum of plain factors takes a cache line per step | Half the prefetches and address computations |
| With AVX2, the hardware prefetches keys of up to four digits, and a pass with few streams prefetches further ahead | See below |

## Results

Core-ms per task in a simulated worker, from its inputs to its stored results, under a linear check. The builds alternated three times on a Zen 3 guest of 32 vCPUs that ran nothing else. The loaded rows have ten
processes with deep tasks and six with risk scores on 16 vCPUs. The later build lacks the last change. [The programs](../prototypes/lazy-kernels) are outside the build.

| Task | Before 315fd684 | 40d89896 | Ratio of medians |
|---|---|---|---|
| 3 deep networks of 32 records | 400, 375, 372 | 275, 269, 271 | 0.72 |
| The same, loaded | 608, 463, 516 | 410, 350, 364 | 0.71 |
| 8 risk scores of 256 records | 98, 90, 90 | 85, 75, 75 | 0.83 |
| The same, loaded | 148, 117, 116 | 124, 103, 105 | 0.90 |
| A matrix product of 100 records | 9.4, 8.6, 8.8 | 8.7, 7.1, 6.9 | 0.80 |

Each step by itself, as the median ratio of 11 to 201 alternating tasks on one core of a Zen 5 at a load of 70 to 170. A difference of 3% is no result.

| Step | Deep, AVX2 | Deep, IFMA | Risk, AVX2 | Matrix, AVX2 |
|---|---|---|---|---|
| Lazy key products, and the accumulator | 0.85 | 0.99 | 0.94 | |
| With the conversion | | | 0.90 | |
| The cubic | 0.95 | 0.97 | | |
| Limb by limb, and plain factors | 1.00 | | 1.01 | 0.95 |

So IFMA gains little: its reductions were already cheap.

## Memory under load

On the Zen 3, no cached kernel is slower beside 15 others, but a deep task takes 1.3 to 1.5 times as long, and twice as long if all 16 run deep tasks. One reader gets 17 GB/s, and each of 16 gets 6. A deep task reads 600 MB of
keys and 200 MB of diagonals, and by count moves up to 1 GB of intermediate limbs. These variants took turns within the loaded runs above:

| Variant | Deep, over the unchanged build | Risk | Kept |
|---|---|---|---|
| No software prefetch of streamed keys, and non-temporal ones of the diagonals | 0.94, 0.97, 0.93 | 0.96, 0.99, 0.97 | The first half, with AVX2 |
| Non-temporal prefetches of keys and diagonals | 0.99, 1.00, 0.97 | 0.97, 1.02, 1.01 | No |
| Passes prefetch 1 kB ahead instead of 256 bytes | 0.98, 0.99, 0.99 | 0.97, 0.96, 0.97 | Yes |
| Non-temporal stores of converted limbs | 0.98, 0.98, 1.00 | 0.98, 0.95, 0.97 | No |
| The next prime's digits prefetched during this one's tiles | 0.99, 1.00, 0.99 | 0.96, 1.02, 0.97 | No |
| Seeded keys, which halve the key bytes | 0.97, 1.01, 1.01 | 1.00, 0.99, 0.92 | No. On Zen 5 they took 1.10 |
| The second, third and fourth together | 0.89, 0.98, 0.97 | 0.92, 1.00, 0.93 | No |

The guess had been that keys evict the intermediate limbs from the L3 cache, which non-temporal prefetches would prevent. Neither they nor half the key bytes helped, which also speaks against weighted keys.

## Fault injection

A lazy residue is now a double, and a cubic has its own relation, so `inject_faults` ran again. No result was wrong or unreadable.

| Tasks | Kernels | Trials | Detected |
|---|---|---|---|
| Two cubic activations | AVX2 | 1,400 flips | 439 |
| The same | IFMA | 700 flips and 300 defective multipliers | 389 |
| Merged risk scores | AVX2 | 700 flips | 249 |
| Merged deep networks | AVX2 | 140 flips | 60 |

The other trials changed no byte, crashed, or came too late. A first version of the conversion let the check read its rows after the evaluator. The test of wrong remainders then failed, because its fault no longer reached a result, so the check reads first again.

## Tried without a gain

- Five settings of Clang's instruction scheduler, among them `-mtune=znver3` and top-down scheduling, were within 3% or slower.
- `vroundpd` instead of an added constant gained 2% on Zen 3 and Zen 5. It takes two operations on Intel's cores, so it was not kept.
- Hoisting a pass's twiddle factors only turned their broadcasts into reloads from the stack.
- Summing the key products in one loop and weighting them in another gained 12% with one digit and AVX2, and 2% with three. With IFMA it lost 10%, so it was not kept.
- Twenty-one shapes and instruction orders of a pass in the L1 cache took at best 0.75 ns per butterfly on Zen 5 and 1.3 ns on Zen 3. The floor of independent operations, 0.6 ns, is out of reach there.

## What stands in the way

With most of these changes, the real ring and the scheduler's batches, one saturated run of `secure` on the Zen 3 took 27 worker core-ms per job: 15.7 for deep networks, 6.6 for risk scores, 3.8 for matrices and 1 for the rest.

| Part | Share | Headroom |
|---|---|---|
| NTTs | 31% | 1.65 ns per butterfly, against 1.3 for a bare pass |
| Key products | 25% | 82 bytes in 10 ns with one digit, when each of 16 readers needs 13. Two ciphertexts of one tenant could share a tile of keys, if the scheduler paired their tasks |
| A matrix's 60 key switches | 14% | A key for each step would halve their NTTs, and gained 1.4 to 1.8 in a prototype. It needs a new instruction and new keys, for about 5% of a job |
| The warm-up | None in that run | A deep plan's first three tasks on a worker take 1.7, 0.6 and 1.5 s instead of 0.27. The first touch of new pages is up to 45% of the first. The check's build costs 3.5 runs, so waiting for the third use is about the break-even |

A `tiny` job had been reported to cost a worker 38% more than in b65e0cf8. In one pair of simultaneous runs at 15,000 jobs a minute per worker it took 0.84 core-ms against 0.95, and no function of the project had 1%.
