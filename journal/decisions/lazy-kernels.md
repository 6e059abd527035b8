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

## Tried without a gain

- Five settings of Clang's instruction scheduler, among them `-mtune=znver3` and top-down scheduling, were within 3% or slower.
- `vroundpd` instead of an added constant gained 2% on Zen 3 and Zen 5. It takes two operations on Intel's cores, so it was not kept.
