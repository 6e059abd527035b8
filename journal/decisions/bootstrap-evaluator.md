# The bootstrap's algorithm, keys and speed

## Problem

No pool holds more than 35 limbs, so deep networks were refused. The target was a bootstrap 10 times as fast as
OpenFHE's with HEXL at equal depth, and 1.2 GB of seeded keys for a default network. It also has to keep a stated bound
([bootstrap-error-bound](bootstrap-error-bound.md)), and to be covered by the workers' protection against memory errors.

N is 65536. Precision is in bits on [−1, 1], and *usable* is the modulus between two bootstraps.

## Peers and the prototype

Median CPU seconds on one core of a loaded virtual Xeon with AVX-512 IFMA, which vary by 15%. The first and third rows
alternated with the prototype. The product was run against the first row [later](#against-openfhe).

| 32,768 slots | Seconds | Usable | Largest error / RMS | Keys |
|---|---|---|---|---|
| OpenFHE 1.6.1, HEXL 1.2.6; level budget {3,3}, 54-bit scale, sparse encapsulation | 27.3 | 540 | 18.4/20.4 | 51, 11.4 GB |
| The same, 1,024 slots, {2,2} | 23.1 | 540 | 18.9/20.6 | 43, 8.9 GB |
| OpenFHE 1.6.2 without HEXL; {4,3}, 56 bits | 16.2 | 280 | 19.2/20.7 | 78, 6.9 GB |
| OpenFHE 1.6.1, HEXL; uniform secret, ModRaise first | 51.8 | 232 | 11.6/14.3 | 49, 13.4 GB |
| Lattigo 6.2; defaults, complex | 56.9 | 480 | 21.4/23.4 | |
| Prototype on `pool-65536`, to the sine; one / two ciphertexts | 2.8/4.0 | 623 | 22.2/26.7 | 64, 2.84 GB |
| The same with a cubic arcsine, comparable to the peers | 3.3/4.6 | 523 | 19.8/23.0 | The same |
| Prototype, precise, to the sine | 3.3/4.3 | 600 | 29.0/32.3 | 64, 2.93 GB |
| Prototype, highest precision | 3.4/4.8 | 550 | 31.4/33.7 | 64, 2.92 GB |

Keys count both halves here, and seeded keys take half. With 49-bit primes, for IFMA, OpenFHE's results did not decode.
Poulpy has IFMA kernels and a similar design, and could not be built, so nothing here says that ours is the fastest.

## The algorithm

The product keeps the prototype's precise setting.

1. Slots go to coefficients first, in three factors on four primes.
2. A key of 100 bits switches to a secret of weight 32. The limit for 128-bit security is 265 bits
   (`jdumezy/rlwe-params`; an earlier table, which we cited first, had 345).
3. After the raise, c1 is below one prime. So the first inverse factor needs only one-digit keys, which also switch back,
   and it divides by primes that later serve as special primes. It takes no level.
4. Three double-hoisted factors follow, of radix 16, 16 and 8, each with one giant-step key. The keys of step 3 cancel
   the rotations that this leaves.
5. The cosine is a series of degree 27 in T2, and two double angles. Its levels have 50, 62, 60, 57, 50, 58, 50 and 50
   bits, because noise in T2 is amplified 2^11 times. That is why the pool has four pairs of narrow primes.

The transforms are complex-linear only in the slot order of the generator −3.

| Rejected | Reason |
|---|---|
| No sparse secret | An integer part of 627 costs about 5 levels (calculated) |
| N = 32768 | Under 100 usable bits (calculated) |
| Sparse packing | Saves about a third (calculated), and needs more keysets |
| Two factors after the raised one | 15% slower in the prototype, with 599 MB of constants |
| EvalRound | It adds transforms, which dominate |
| Degree 15 and three double angles | Three products fewer, but an error of 2^-27 that depends on the sparse secret (calculated) |
| Degree 25 | The same products, and 2.7 bits more of that error |
| Eight baby steps in the series | Half a bit, for two more relinearizations |
| Diagonals with their keys multiplied in | Saves 270 MB of constants, but a key would depend on a plaintext and its scale |

## Data instead of code

The prototype was a class that called the evaluator. In the product, `ckks::BootstrapDesign` is data, the compiler writes
it as about 150 instructions, and only the executor runs it. So stages, key streaming, cancellation, threads and a
worker's checks need nothing of their own. The only new operation is `RaiseModulus`, which is a remainder like a key
switch's digit. The price is the executor's separate passes for sums.

A constant names its diagonal instead of listing it, and complex periodic plaintexts are compact. Whole ones would take
2.1 GB instead of 0.4.

The keys are chosen for 16 output primes, with consecutive primes in a digit. A bootstrap to fewer primes then reads the
same keys and constants, and skips whole digits.

## Baby steps in a chain

The prototype hoisted 7 baby steps. Here, a second hoisted operation starts from the last rotation of the first, with the
same keys. Five keys in two links cover 11 baby steps, and so the 31 diagonals take as many decompositions as before.

| Keys × links, for the two large factors | Seeded keys | Seconds (range) |
|---|---|---|
| 7 × 1 | 1.66 GB | 2.42 (2.22 to 2.52) |
| **5 × 2** | **1.31 GB** | **2.31 (2.18 to 2.59)** |
| 4 × 2 | 1.20 GB | 2.65 (2.45 to 2.76) |
| 3 × 2 | 1.04 GB | 2.74 (2.65 to 3.04) |
| 5 × 2, with the keys seeded in memory | The same | 2.46 (2.33 to 2.67) |

These are medians of five interleaved runs of thread time on a loaded Xeon. The default is the fastest, and misses the
target for key bytes. `BootstrapSettings` holds the others. The cost model, which gives about half of these times,
rejected more:

| Change from 1.24 s and 1.31 GB | Estimate |
|---|---|
| Three links | 1.33 s |
| A raised factor of radix 32; of radix 8 | 1.25 s and 1.45 GB; 1.30 s and 1.25 GB |
| One, three or four relinearization keys instead of two | 1.26, 1.24 and 1.23 s, at 25 MB each |
| 14, 15 or 17 output primes | 1.10 s and 1.09 GB; 1.18 s and 1.21 GB; 1.33 s and 1.49 GB. Per usable level, 16 and 17 are the fastest |
| More baby steps and wider digits in the forward factors | 1.22 s. Measured 2.39 s against 2.31, so no gain |

## The key to the sparse secret

Before, any subset of a pool was secure, so the client generated whatever a plan named. That no longer holds: a key to
the sparse secret on the whole pool, or in a ring of degree 4096, would expose it, and with it the main secret.
`ValidateKeySlice` admits exactly one such key, and only at N = 65536 or under parameters that are insecure anyway. The
client, the gateway and the workers all call it. A chain key cannot have either role, so no secret in SEAL gets one.

The secret comes from the seed under a label of its own. Each index is chosen by a scan of all coefficients without a
branch, so nothing depends on its position.

## Roofline and tuning

A bootstrap has 4,419 NTTs and reads 3.0 GB of keys and constants once. On the Xeon those floors are 0.76 s and 0.28 s,
against 2.3 s. The profile had forward NTTs at 31%, key products at 25%, basis conversion at 13%, inverse NTTs at 9%,
plaintext products at 7%, and sums and tensor products at 11%. A limb is 512 KB, so every phase reads its input from
beyond the L2 cache. A giant step moves about 535 MB (calculated), which at one core's 10 GB/s is most of its time.

Ratios of thread time are medians of 9 to 41 interleaved runs on a heavily loaded machine, with their ranges.

| Change | Ratio | Kept |
|---|---|---|
| **Unrolled key products that stream their keys for 3 and 4 digits**, as for 1 and 2 | 0.966 (0.88 to 0.99). At N = 8192 0.91, at 32768 0.96, with seeded keys at 16384 0.96, and with AVX2 0.95 | Yes |
| The same unrolling, with each key tile prefetched whole as before | 1.00 (0.89 to 1.06) | No |
| Streaming 1 KB ahead instead of 2 | The same within the noise | No |
| Adding a sum's addend within the key switch, instead of in a pass of its own | 0.986 (0.91 to 1.03) | No |
| That, and multiplying shared rotations by their plaintexts per group of tiles, while they are cached | 0.982 (0.90 to 1.01), and 1.002 in a second series | No |
| Non-temporal stores in the basis conversion | 0.96 (0.91 to 1.08), and no gain beside the streaming | No |

The fused sums were a wrong guess. The separate additions were 4.3% of the profile and disappeared from it, but the key
products and NTTs, which then prefetch the addends, grew by most of that. The patch is in
[prototypes/bootstrap-evaluator](../prototypes/bootstrap-evaluator/fused_sums.patch).

Against the prototype on its own kernels, in three alternating runs each on the loaded Xeon:

| CPU seconds | Prototype | Product | Ratios |
|---|---|---|---|
| Precise, to the sine | 2.16, 2.41, 2.25 | 1.92, 2.34, 2.21 | 0.89, 0.97, 0.98 |
| The same for two ciphertexts | 3.08, 3.22, 3.17 | 2.85, 3.05, 3.18 | 0.93, 0.95, 1.00 |
| With a cubic arcsine | 2.08, 2.38, 2.18, for 523 usable bits at a precision of 19.8 | 2.00, 2.51, 2.29, for 500 at 24.0 | 0.96, 1.05, 1.05 |

**The target is missed.** The prototype was 8.3 times as fast as OpenFHE, so 10 times needs a ratio of 0.83 in the last row.
The product has 8% fewer key bytes and 4 more bits there, at about the same time. Single runs took 1.6 s to 8 primes, 4.1 s
with AVX2 and 10.6 s with the portable kernels.

Not tried: one pass for all terms of a polynomial's node, which is at most 4%; dividing and decomposing in one trip through
the coefficients, about 10% of a giant step's bytes (calculated); and the cosine in the conjugate-invariant ring, which
would halve its NTTs.

Sums and scalar products ran on one thread, so they now use a worker's threads for polynomials of 4 MB or more. That was not
timed by itself.

## Against OpenFHE

OpenFHE 1.6.1 with HEXL 1.2.6, built by Clang 19 for the native processor without OpenMP, had the first row's setting: {3,3}, a 54-bit scale, 7 digits, sparse encapsulation and SlotToCoeff first. It left 10 levels, at 18.3 bits.
`keylease bench bootstrap --arcsine-degree 3 --message-ratio 0.011 --rounds 3` leaves 10 levels of 50 bits, at 22.2 bits. They alternated on one thread of an EPYC with AVX-512 IFMA, at a load of 4 to 6 times its cores. CPU seconds:

| | OpenFHE | Keylease | Ratios |
|---|---|---|---|
| First series | 12.0, 11.9, 12.1, 11.9 | 1.33, 1.22, 1.29, 1.34 | 9.0, 9.8, 9.4, 8.8 |
| Second series, after a change of the key products and basis conversions | 13.7, 12.4, 13.2, 11.6 | 1.45, 1.37, 1.47, 1.43 | 9.5, 9.0, 9.0, 8.1 |

**That is 9 times, against a target of 10.** In the first series, the NTTs alone need 0.36 s and the bytes 0.10 s, so the bootstrap is at 2.8 times their sum. A limb of 512 KB leaves the L2 cache between all phases, as above.
OpenFHE's fastest setting and Poulpy were not run.
