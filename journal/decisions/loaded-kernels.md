# Kernels under load

## Problem

A loaded worker took 110 to 120 core-ms for a job that takes 61 on an idle core. Over 205 windows of a running
cluster, step time was 34 ms + 0.91 GB / read bandwidth (R² 0.84), and threads got 10 to 20 GB/s instead of 25 to 30.
Four threads of the bare executor were as slow as the worker. Other guests' use of L3 and memory added 17 core-ms, a
busy sibling thread 13, and our own three threads 23. So every change here was judged with several cores busy.

## Method

`prototypes/loaded-kernels` runs the hybrid schedules of three circuits, and a chain-key workload at `full`, on four
threads with their own keys. Builds alternate job by job for 15 to 61 rounds on a 32-vCPU Zen 5 guest at a load of 25
to 55. A figure is the median paired ratio of thread CPU time. The quartiles are about ±0.06, so 0.97 to 1.03 is no
result by itself.

## Each change

| Change | Deep | Risk | Matrix | Chain | Kept |
|---|---|---|---|---|---|
| Twisted leaves, with the prototype's inline assembly | 1.00 | 1.09 | 1.16 | 1.16 | No |
| Short sums and unrolled key products, relative to the row above | 0.91 | 0.95 | 0.95 | 1.04 | Yes |
| Both, with intrinsics instead of assembly | **0.79** | **0.79** | 0.93 | 0.89 | Yes |
| A thread reuses the blocks that it freed | 1.01 | **0.92** | | | Yes |
| Keys of one or two digits prefetched by their own loop, 2 kB ahead | 0.98 | 0.97 | | | Yes |
| Seeded keys: one cipher call per tile, with no prefetches in between | **0.91** | 0.97 | | **0.83** | Yes |
| No prefetch of an output tile that the previous product wrote | 1.00 | 0.95 | | | Yes |
| 32 words of padding between the tiles of intermediates | 1.01 | 1.00 | 1.06 | 1.01 | No; the patch is in the prototypes |
| Prefetches to L2 instead of L1 | 1.01 | 0.99 | | | No |
| A bit test instead of a minimum in the 50-bit butterfly, 8 instructions for 9 | 1.00 | 0.98 | 1.03 | 1.02 | No |
| AVX2: three stages per pass, to avoid spills | 1.03 | 1.03 | | | No; 45-bit NTTs gained 7% and 50-bit ones lost 5% |
| AVX2: no centering before the weight | 0.96 | 1.01 | | | No; it leaves no margin in the accumulator |

By division, twisted leaves alone give about 0.87 on the deep network and 0.83 on the risk score. With AVX2, which has
no twist, the short sums gave 0.89 on both.

- **Twisted leaves.** Twiddle factors were twice the size of the data. Multiplying lane l of a leaf by r^l gives all
  leaves the same factors in their last three stages, which leaves a quarter of the bytes for 7% more multiplications.
  The inverse for primes of up to 45 bits also lets its sums grow within a pass. A cached transform takes 0.90 of its
  time, and that inverse 0.75.
- **The assembly** had been written against GCC 12's extra copies. Clang reads the constraint "vm" as "m" and spilled every
  twiddle factor, which made the NTT 1.3 to 1.6 times slower.
- **Short sums.** The guess was that the fused key product waits for memory. Its profile showed a chain of dependent
  multiplications instead. A sum of at most 15 products needs no preliminary reduction of its high word.
- **Seeded keys.** Cipher calls of 2 kB between bursts of prefetches were meant to overlap AES with memory. The calls and
  the stalls on full miss buffers cost more than that.
- **Padding** had gained 3 to 6% with chain keys before the twist, when the outer pass mapped 16 streams to one L1 set.
  It also changes the workspace that stored plans state.

## The transforms' rooflines

Microseconds at N = 32768, cached, as medians of 301 alternating rounds on one thread at a load of about 90. The floor is a
loop with as many multiplications and nothing else, timed in the same rounds: 3 per butterfly with IFMA, and 4 with AVX2.

| | Floor | Forward, 45 bits | Forward, 50 | Inverse, 45 | Inverse, 50 |
|---|---|---|---|---|---|
| AVX-512 | 14.6 | 37 | 42 | 40 | 42 |
| AVX2, before | 39 | 111 | 122 | 134 | 133 |
| AVX2, with fewer reductions | 39 | 112 | **113** | **122** | **121** |

The inverse had centered every sum, and now centers those of one stage in four. The forward transform had centered all
residues that a pass loads, and now leaves the half that it only multiplies. Both were compared with the AVX-512 results on 3,000
random and extreme inputs per prime. No whole job was timed; by the shares below they are worth about 4% of one.

Both paths remain about three times above their floors. A 50-bit butterfly takes 9 instructions with IFMA, and an AVX2
butterfly 8 or more, so a thread with a busy sibling is limited by dispatch before the multipliers. A quotient that is rounded up
would center the product, but the reduction of the other operand then takes the instruction that this saves; that was not built.

In a profile of workers that ran single jobs of several circuits, forward NTTs took 17% of the samples, inverse NTTs 10% and key
products 14%, counting only symbols above 0.8%. The coding of compact ciphertexts was below that.

With AddressSanitizer and UndefinedBehaviorSanitizer, `avx512_kernels.cc` took 56 s to compile. Removing `flatten` or
`always_inline` did not help (59 and 73 s). Without the checks of pointer arithmetic, null, alignment and object size it takes 21 s.

## Not built

AES-CTR inlined with VAES and fused with the range check had brought seeded chain keys from 1.02 to 0.94 of packed ones. It is a
cipher of our own, which the project does not write. With the library, seeded hybrid keys take 1.1 to 1.2 times as long as
packed ones, so workers still cache expansions in spare memory.

Earlier attempts without gain: non-temporal prefetches of keys (0.99 to 1.02), groups of four digits (1.01), and coefficients
interleaved by tile.

## What is left

The deep network's schedule reads about 520 MB in its weighted key products, which take 37% of about 100 ms: 13 GB/s, the
bandwidth that a thread gets on this guest. NTTs take 29%, at about twice their port limit alone and three times under load.
AVX2 takes 2.3 to 2.5 times as long as AVX-512. Its key product needs about 110 instructions per four residues, by count, and runs near
that rate with a busy sibling. Unpacked keys save it 5%, and seeded ones cost 12 to 22% more.
