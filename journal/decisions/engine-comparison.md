# The comparison with SEAL and OpenFHE, repeated on idle guests

[The last section](#with-hybrid-keys) has the current comparison, and the one before it release 0.3.0's. The
others describe release 0.1.0.

The first comparison, whose tables are at the end, ran on a 32-vCPU guest at a load of over 100. It
missed two targets, and the guess was that contention for memory bandwidth explained the misses. It
explained only part of them, and it concealed a third.

"Idle" below is an 8-vCPU KVM guest with AVX-512 IFMA (Zen 5) at a load under 0.3, on a shared host.
"Loaded" is the 32-vCPU guest at a load of 30 to 130.

## Ratios to SEAL with HEXL at `full`

| Run | Rotation | 64 × 64 matrix | Rotation key | Encryption |
|---|---|---|---|---|
| Target | 2 | 4 | 5 | 5 |
| Loaded, 8 baby steps | 1.5 | 1.9 | 6.7 | 7.2 |
| Loaded, 16 baby steps | 1.9 | 3.4 | 5.6 | 6.7 |
| Idle, 8 baby steps | 1.99 | 2.9 | 4.0 | 8.0 |
| Idle, 16 baby steps | 1.8 | 3.3 | 4.0 | 7.1 |

The rotation's code is the same in every row, so that column shows the noise. SEAL also gains from an
idle machine, and its key generation gains more than ours.

The program ran at `full` without its `seeded` and AVX2 variants of Keylease, to shorten the run.

## Roofline and profile

On the idle guest a cached NTT took 28 to 31 µs and one core read 19 to 21 GB/s.

| ms | Measured | NTT floor | Memory floor | Measured over their sum |
|---|---|---|---|---|
| Rotation | 34.1 | 8.5 | 5.3 | 2.5 |
| 64 × 64 matrix | 260 | 37 | 94 | 2.0 |

The profiles are from the loaded guest, which has no hardware counters. The second mixes 8, 13 and 16
baby steps.

| Share of samples | Rotation | 64 × 64 matrix |
|---|---|---|
| Key product | 33% | 47% |
| Forward NTT, the 4 stages that span tiles | 27% | 18% |
| Forward NTT, the 11 stages within a tile | 29% | 16% |
| Products with diagonals | | 10% |
| Inverse NTT | 6% | 3% |

The first four stages are 27% of a forward NTT's arithmetic and about half of its time. They read
256 KB of coefficients and write 256 KB, while two transformed digits, the accumulators and the twiddle
factors, 512 KB each, compete for a 1 MB L2 cache. The floors count none of that traffic.

## Baby steps

The benchmark split the matrix 8 × 8 for Keylease and 16 × 4 for OpenFHE. A giant step repeats the
decomposition; a baby step only reads one more key. Variants alternated call by call.

| Baby steps, `full`, 16 limbs | 8 | 11 | 13 | 16 | 22 |
|---|---|---|---|---|---|
| Idle, median of three, ms | 384 | 291 | 268 | 255 | 315 |
| Idle, best, ms | 307 | 257 | 255 | 254 | 288 |
| Loaded, time relative to 8, four runs | 1 | | 0.78–0.85 | 0.84–0.92 | |

On the loaded guest, 16 took 0.75 to 0.85 of the time of 8 on 3 limbs at `full`, but 0.97 to 1.19 at
N = 2048. The benchmark now uses 16 above N = 16384; 13 is as fast but does not divide 64. This needs
16 keys instead of 8 and changes only the benchmark: the compiler chooses its own split.

## Attempts on the key switch, none kept

Each variant alternated call by call with the current code. The figures are medians of the paired time
ratios of a top-level rotation at `full`, over four runs on the loaded guest. Below 1 is faster.

| Variant | Loaded |
|---|---|
| Groups of 1 digit instead of 2 | 1.00–1.08 |
| Groups of 4 digits | 1.06–1.18 |
| One group of 16 digits | 1.34–1.46 |
| First pass prefetches 768 bytes ahead instead of 256 | 0.99–1.06 |
| Coefficients transposed, so that the first pass reads one stream | 1.01–1.10 |
| Twiddle factors of the last three stages derived from their quotients, 224 KB less per prime | 0.97–1.03 |
| Accumulators prefetched in the key product | 0.99–1.06 |
| Keys prefetched into L2 instead of non-temporally | 0.95–1.01 |
| Half a limb at a time, repeating the first stage | 0.98–1.02 |
| Half a limb, derived twiddle factors and temporal prefetches | 0.94–0.97 |
| A quarter of a limb at a time, with derived twiddle factors | 0.88–1.01 |

Halves and quarters make the working set fit the L2 cache, but read the coefficients two or four times,
which cancels most of the gain. Quarters add 27% to the NTT's multiplications; the run that was to
measure them on an idle guest timed out, so they were not adopted.

For the matrix on the idle guest, with 13 baby steps (268 ms): groups of 8 digits took 287 ms, half
limbs 271, temporal prefetches 268, no prefetch of the next key 281, and none within the key streams
362.

## Bit-packing

A profile of key generation showed scalar bit-packing next to the NTT. With AVX-512 it is a shift and
two byte permutations. Over three alternating runs on the loaded guest, a limb took 2.7–3.7 µs instead
of 19.7–20.3 at N = 32768, and 0.21 instead of 1.25–1.28 at N = 2048. That is about 4.6 ms of a 66 ms
key, and the target needs 13. The largest item remains SHA-256, about half of the user time of
generating and loading a key.

## The smaller sets, twice

The second run had vector bit-packing and a 2-vCPU guest, and is the one in the manual. Its `full`
comparison ended without output, so `full` was not measured again after that change.

| Ratio to SEAL, first and second run | `small` | `medium` | `model-2048` |
|---|---|---|---|
| Rotation, top level | 2.5, 2.0 | 1.6, 1.3 | 2.5, 3.5 |
| 64 × 64 matrix, top level | 3.5, 2.8 | 2.9, 3.1 | 3.0 (16 baby steps), 3.1 |
| Encryption, top level | 7.9, 13.3 | 7.6, 7.7 | 10.9, 15.0 |
| Rotation key | 4.4, 5.8 | 3.5, 3.7 | 5.1, 4.4 |

## The first comparison

Medians of seven rounds on the loaded guest, where one core read 6 to 13 GB/s, with 8 baby steps and
scalar bit-packing.

### `full`

| ms | Keylease (range) | SEAL | OpenFHE | Ratio to SEAL | Ratio to fastest | NTT floor | Memory floor |
|---|---|---|---|---|---|---|---|
| Rotation, top level | 68.7 (52.8–80.6) | 104 | 76.2 | 1.5 | 1.1 | 15.6 | 13.3 |
| Rotation, 3 limbs | 9.42 (1.92–14.5) | 13.3 | 15.5 | 1.4 | 1.4 | 0.915 | 0.880 |
| Product, top level | 76.8 (46.7–106) | 148 | 121 | 1.9 | 1.6 | 14.8 | 18.0 |
| Product, 3 limbs | 5.47 (3.50–7.76) | 8.87 | 10.8 | 1.6 | 1.6 | 0.576 | 0.668 |
| 64 × 64 matrix, top level | 857 (454–1,089) | 1,650 | 1,817 | 1.9 | 1.9 | 94.5 | 240 |
| 64 × 64 matrix, 3 limbs | 62.6 (58.8–106) | 186 | 297 | 3.0 | 3.0 | 6.19 | 11.3 |
| Rolling sum | 25.4 (21.8–31.8) | 37.5 | 65.1 | 1.5 | 1.5 | | |
| Risk score | 44.9 (15.0–60.0) | 61.2 | 82.1 | 1.4 | 1.4 | | |
| Network layer | 109 (90.4–118) | 250 | 339 | 2.3 | 2.3 | | |
| Encoding, top level | 3.27 (1.86–3.58) | 9.94 | 6.23 | 3.0 | 1.9 | | |
| Encryption, top level | 6.73 (4.25–9.59) | 48.7 | 49.1 | 7.2 | 7.2 | | |
| Encryption, 3 limbs | 1.52 (1.12–1.79) | 10.3 | 14.4 | 6.8 | 6.8 | | |
| Decryption, top level | 6.77 (4.81–9.29) | 28.9 | 109 | 4.3 | 4.3 | | |
| Decryption, 1 limb | 0.248 (0.233–0.386) | 0.848 | 8.04 | 3.4 | 3.4 | | |
| Rotation key | 75.8 (72.2–108) | 504 | 171 | 6.7 | 2.3 | | |

### `medium`

| ms | Keylease (range) | SEAL | OpenFHE | Ratio to SEAL | Ratio to fastest | NTT floor | Memory floor |
|---|---|---|---|---|---|---|---|
| Rotation, top level | 9.87 (8.12–12.0) | 11.3 | 15.2 | 1.1 | 1.1 | 1.09 | 1.65 |
| Rotation, 3 limbs | 1.56 (0.802–2.41) | 2.99 | 4.15 | 1.9 | 1.9 | 0.256 | 0.257 |
| Product, top level | 12.3 (3.92–27.2) | 20.5 | 21.0 | 1.7 | 1.7 | 1.24 | 2.45 |
| 64 × 64 matrix, top level | 118 (94.9–180) | 318 | 319 | 2.7 | 2.7 | 11.9 | 34.4 |
| 64 × 64 matrix, 3 limbs | 29.4 (14.4–37.3) | 81.1 | 90.6 | 2.8 | 2.8 | 2.44 | 6.31 |
| Risk score | 17.6 (9.04–30.8) | 37.1 | 25.6 | 2.1 | 1.5 | | |
| Encryption, top level | 1.99 (0.448–3.89) | 12.3 | 15.8 | 6.2 | 6.2 | | |
| Rotation key | 14.3 (12.4–36.3) | 81.6 | 62.1 | 5.7 | 4.3 | | |

### `small`

| ms | Keylease (range) | SEAL | OpenFHE | Ratio to SEAL | Ratio to fastest | NTT floor | Memory floor |
|---|---|---|---|---|---|---|---|
| Rotation, top level | 0.543 (0.367–1.55) | 1.89 | 3.02 | 3.5 | 3.5 | 0.239 | 0.145 |
| Rotation, 3 limbs | 0.343 (0.225–0.352) | 1.16 | 1.86 | 3.4 | 3.4 | 0.165 | 0.081 |
| Product, top level | 0.618 (0.566–0.686) | 2.15 | 3.12 | 3.5 | 3.5 | 0.245 | 0.139 |
| 64 × 64 matrix, top level | 9.45 (7.76–11.0) | 25.9 | 39.8 | 2.7 | 2.7 | 1.07 | 2.98 |
| 64 × 64 matrix, 3 limbs | 5.85 (4.91–6.83) | 19.3 | 28.8 | 3.3 | 3.3 | 0.658 | 1.75 |
| Risk score | 3.11 (2.74–3.93) | 9.67 | 13.6 | 3.1 | 3.1 | | |
| Encryption, top level | 0.228 (0.220–0.298) | 3.03 | 4.48 | 13.2 | 13.2 | | |
| Rotation key | 1.91 (1.73–2.37) | 12.6 | 21.7 | 6.6 | 6.6 | | |

### `model-2048`

| ms | Keylease (range) | SEAL | OpenFHE | Ratio to SEAL | Ratio to fastest | NTT floor | Memory floor |
|---|---|---|---|---|---|---|---|
| Rotation, top level | 3.08 (2.17–3.71) | 6.28 | 4.26 | 2.0 | 1.4 | 0.395 | 0.889 |
| Rotation, 3 limbs | 0.060 (0.057–0.068) | 0.223 | 0.243 | 3.7 | 3.7 | 0.023 | 0.049 |
| Product, top level | 3.26 (3.09–4.01) | 6.92 | 5.18 | 2.1 | 1.6 | 0.380 | 1.03 |
| 64 × 64 matrix, top level | 36.3 (20.5–53.5) | 93.9 | 69.5 | 2.6 | 1.9 | 3.34 | 16.3 |
| 64 × 64 matrix, 3 limbs | 3.61 (1.28–7.47) | 7.94 | 16.5 | 2.2 | 2.2 | 0.184 | 1.04 |
| Risk score | 0.807 (0.709–1.92) | 3.02 | 3.53 | 3.7 | 3.7 | | |
| Encryption, top level | 0.155 (0.116–0.219) | 2.83 | 3.36 | 18.2 | 18.2 | | |
| Rotation key | 6.90 (6.12–7.36) | 39.3 | 13.1 | 5.7 | 1.9 | | |

## After two-prime digits and the new key digest

The changes are in [two-prime-digits.md](two-prime-digits.md),
[software-prefetching.md](software-prefetching.md) and [key-generation.md](key-generation.md). All runs
were on one otherwise idle 8-vCPU guest on a shared host.

| Ratio to SEAL with HEXL at `full` | Rotation | 64 × 64 matrix | Rotation key | Encryption |
|---|---|---|---|---|
| Release 0.1.0, from above | 1.8 | 3.3 | 4.0 | 7.1 |
| Before the new digest and the shorter prefetch distances, 5 rounds | 2.10 | 3.49 | 4.57 | 12.7 |
| Final, first run | 2.52 | 4.72 | 8.93 | 12.6 |
| Final, second run | 2.51 | 4.83 | 4.71 | 12.0 |
| Final, third run | 2.58 | 4.51 | 8.63 | 9.7 |

Some of that rise is the host's. SEAL's matrix product took 763 ms in the intermediate run and 949 to
1,140 ms in the final ones. The direct comparison with the release, below, would turn 3.3 into 4.0 and
1.8 into 2.2, so the matrix has little margin on a quieter host. In the second final run, a key took 44
to 75 ms instead of 33 to 43; the cause was not found.

Time over that of release 0.1.0, as the median paired ratio in each of three runs of 9 to 21 rounds, with
the order rotating. The circuits cycle through up to 16 tenants, so their keys are not cached.

| | `full` | `model-2048` | `model-2048`, AVX2 |
|---|---|---|---|
| Deep network | 0.73, 0.74, 0.76 | 0.86, 0.87, 0.87 | 0.83, 0.82, 0.81 |
| Risk score | 0.87, 0.87, 0.83 | 0.97, 0.99, 0.95 | 0.91, 0.91, 0.91 |
| Matrix product | 0.91, 0.91, 0.82 | 1.03, 1.03, 1.01 | 0.97, 0.96, 0.95 |
| Rolling sum | 0.98, 1.06, 1.06 | 1.08, 1.09, 1.06 | 1.01, 1.02, 1.02 |
| Rotation, 16 limbs | 0.84, 0.82, 0.79 | | |
| Product, 16 limbs | 0.68, 0.68, 0.72 | | |
| 64 × 64 matrix, 16 limbs | 0.84, 0.82, 0.82 | | |

The two smallest circuits became slower at `model-2048`, by 10 to 20 µs a job, probably through the
prefetches and their lists. Weighted by the benchmark's mix, the arithmetic of a job takes about 0.8 of the
release's time at `full` and 0.92 at `model-2048`.

### Why a rotation stays at 1.6 times OpenFHE

Twice OpenFHE's 37.5 ms would be 18.8 ms, against our 24.5. In the same rounds, the 306 transforms alone
took 13.4 ms and reading the key 3.4 ms, which leaves 2 ms for 4.5 million vector multiplications with the
key and every other pass. Fewer transforms need wider digits, and a rotation at the top level has neither a
squared scale nor a spare prime to absorb their noise. Keys with several special primes would do it, but
SEAL could not produce them, and a slice would no longer be as small.

Nothing was done for AVX2 specifically. It gains more from two-prime digits than AVX-512 does, because its
transforms cost more. Its key generation, at 3.8 times SEAL, has neither vector bit-packing nor the
16-lane digest.

## With hybrid keys

The comparison is at equal ring, data primes and security, so [hybrid keys](hybrid-keys.md) get the three special
primes that `full` leaves room for: six digits and 152 transforms, against 306. The target was 2.5 times the faster
peer. No idle guest was available. Each cell is the median of three runs, with their range.

| The faster peer's time over ours at `full`, top level | Rotation | Product | 64 × 64 matrix |
|---|---|---|---|
| 0.3.0, idle | 1.6 | 2.0 | 2.9 |
| Wall time, load 50 to 95 on 32 vCPUs | 2.7 (2.6–2.9) | 3.7 (3.7–5.6) | 5.8 (4.2–6.1) |
| Thread CPU time, load 70 to 100 | 3.2 (**2.4**–3.9) | 3.5 (3.0–4.0) | 4.5 (4.5–5.3) |

Wall time on an oversubscribed guest counts preemptions mostly against the slower library, so the benchmark now reads
the thread's CPU clock. Load still seems to favour us: our chain keys, with new kernels, are at about 2.2 times OpenFHE here.

Where a set has no spare primes, hybrid and chain keys are equally fast, and the hybrid matrix product at `small` is
slower: the benchmark gives its giant steps the digits of its baby steps, while a chain key can pair them.

## Method and floors

```
keylease bench engine --parameters full
```

measures the CPU time of each operation on one thread, and decrypts the result of each homomorphic one. If CMake finds
SEAL or OpenFHE through `CMAKE_PREFIX_PATH`, it also builds a program in which the libraries take
turns:

```
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 build/bin/keylease_compare_engines full
```

The peers are SEAL 4.7.3 and OpenFHE 1.6.1, both with HEXL 1.2.6 and built by Clang 19 with
`-march=native`. `full` needs more than 8 GB of memory. The figures are from a 32-vCPU KVM guest (AMD EPYC,
Zen 5) at a load of 80 to 100. Each is the median of three runs of five rounds, and brackets give the runs' range.
Compare times only within a row.

- All libraries have the same ring degree and data primes. Hybrid keys also get the special primes that the
  security limit leaves: three at `full`, and the set's one at `medium` and `small`. At lower levels they use
  the dropped primes too.
- A hybrid rotation adds at most the noise of a chain key, and a relinearization at most that of its rescale.
- A product includes relinearization and rescaling. The matrix product uses 64 encoded diagonals and
  Horner giant steps; it is double-hoisted in Keylease and OpenFHE.
- The three circuits are a window of 32 on 2 limbs; a weighted sum of 32 features and a cubic on 4 limbs; and a
  64 × 64 matrix and a cubic on 4 limbs. Keylease sums windows at radix 4, and the peers at radix 2.
- The OpenFHE column is the faster of one digit per prime and four digits, which need four special primes at `full`.
- Encryption includes encoding. Keylease's encryption and key generation also include serialization,
  and its key generation the segment digests.
- The NTT floor is the number of transforms with hybrid keys times one cached transform, timed in the same
  rounds. The memory floor is the bytes of keys and diagonals over the read bandwidth.

| ms at `full` | Hybrid keys | Chain keys | Hybrid, AVX2 | SEAL | OpenFHE | NTT floor | Memory floor |
|---|---|---|---|---|---|---|---|
| Rotation, top level | 18.8 | 27.2 | 43.9 | 83.3 | 59.6 | 6.87 | 2.75 |
| Rotation, 3 limbs | 2.07 | 2.20 | 5.33 | 7.14 | 8.95 | 1.04 | 0.352 |
| Product, top level | 17.5 | 31.1 | 38.9 | 90.9 | 64.0 | 5.47 | 1.60 |
| Product, 3 limbs | 2.13 | 2.30 | 4.97 | 9.24 | 9.52 | 0.773 | 0.222 |
| 64 × 64 matrix, top level | 149 | 250 | 281 | 1,205 | 781 | 22.6 | 45.6 |
| 64 × 64 matrix, 3 limbs | 26.0 | 23.9 | 36.5 | 86.2 | 98.7 | 2.55 | 8.32 |
| Rolling sum | 3.41 | 3.07 | 7.32 | 13.0 | 20.4 | |  |
| Risk score | 10.8 | 10.8 | 20.4 | 31.6 | 42.6 | |  |
| Network layer | 31.9 | 32.9 | 50.0 | 123 | 124 | |  |
| Encoding, top level | 1.07 | 1.07 | 2.06 | 4.33 | 3.09 | |  |
| Encryption, top level | 2.99 | 3.05 | 5.24 | 30.6 | 37.3 | |  |
| Decryption, 1 limb | 0.245 | 0.233 | 0.360 | 0.858 | 6.94 | |  |
| Rotation key | 23.8 | 50.3 | 54.9 | 424 | 157 | |  |

| The faster peer's time over Keylease's, with hybrid keys | `full` | `medium` | `small` |
|---|---|---|---|
| Rotation, top level | 3.2 (2.4–3.9) | 3.4 (3.4–3.7) | 4.1 (3.6–4.5) |
| Rotation, 3 limbs | 3.4 (3.4–3.5) | 4.2 (3.6–5.2) | 3.8 (3.7–4.8) |
| Product, top level | 3.5 (3.0–4.0) | 3.7 (3.4–3.7) | 6.3 (6.1–7.0) |
| Product, 3 limbs | 4.3 (4.3–4.5) | 5.6 (5.6–5.9) | 5.4 (5.4–6.5) |
| 64 × 64 matrix, top level | 4.5 (4.5–5.3) | 3.6 (2.9–3.7) | 3.3 (3.1–4.3) |
| 64 × 64 matrix, 3 limbs | 4.0 (3.2–4.1) | 3.7 (3.6–4.8) | 3.7 (2.9–4.3) |
| Rolling sum | 4.3 (3.6–4.4) | 5.3 (3.7–5.3) | 4.8 (4.2–5.5) |
| Risk score | 3.1 (2.9–3.2) | 3.7 (2.3–3.7) | 3.9 (3.6–4.2) |
| Network layer | 3.9 (3.8–5.4) | 4.3 (3.8–4.5) | 3.4 (3.4–4.8) |
| Encoding, top level | 3.2 (2.9–3.5) | 2.9 (2.4–3.1) | 1.8 (1.7–1.9) |
| Encryption, top level | 10.2 (7.4–10.8) | 12.0 (11.9–13.1) | 10.4 (8.7–10.8) |
| Decryption, 1 limb | 3.5 (3.4–3.5) | 2.6 (2.6–2.7) | 2.4 (2.3–2.4) |
| Rotation key | 6.6 (6.5–6.6) | 7.1 (5.9–8.1) | 9.0 (8.6–9.6) |

`build/tests/bin/measure_compiler key-forms` times the benchmark's compiled circuits.

## The comparison for 0.4.0

```sh
keylease bench engine --parameters full
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 build/bin/keylease_compare_engines full    # needs over 8 GB
```

The first measures each operation's CPU time on one thread, and decrypts its result. The second interleaves the
libraries, and is built if CMake finds SEAL or OpenFHE through `CMAKE_PREFIX_PATH`.

The peers are SEAL 4.7.3 and OpenFHE 1.6.1, with HEXL 1.2.6, Clang 19 and `-march=native`. Each figure is the median
of three runs of five rounds, on a 32-vCPU AMD EPYC (Zen 5) guest at a load of 80 to 100. Load seems to favor
Keylease, so compare only within a row. The last three columns are the faster peer's time over that with hybrid keys,
as the median of the runs' ratios, with the range at `full`.

| ms at `full` | Hybrid keys | Chain keys | Hybrid, AVX2 | SEAL | OpenFHE | Ratio at `full` | `medium` | `small` |
|---|---|---|---|---|---|---|---|---|
| Rotation, top level | 18.8 | 27.2 | 43.9 | 83.3 | 59.6 | 3.2 (2.4–3.9) | 3.4 | 4.1 |
| Rotation, 3 limbs | 2.07 | 2.20 | 5.33 | 7.14 | 8.95 | 3.4 (3.4–3.5) | 4.2 | 3.8 |
| Product, top level | 17.5 | 31.1 | 38.9 | 90.9 | 64.0 | 3.5 (3.0–4.0) | 3.7 | 6.3 |
| Product, 3 limbs | 2.13 | 2.30 | 4.97 | 9.24 | 9.52 | 4.3 (4.3–4.5) | 5.6 | 5.4 |
| 64 × 64 matrix, top level | 149 | 250 | 281 | 1,205 | 781 | 4.5 (4.5–5.3) | 3.6 | 3.3 |
| 64 × 64 matrix, 3 limbs | 26.0 | 23.9 | 36.5 | 86.2 | 98.7 | 4.0 (3.2–4.1) | 3.7 | 3.7 |
| Rolling sum | 3.41 | 3.07 | 7.32 | 13.0 | 20.4 | 4.3 (3.6–4.4) | 5.3 | 4.8 |
| Risk score | 10.8 | 10.8 | 20.4 | 31.6 | 42.6 | 3.1 (2.9–3.2) | 3.7 | 3.9 |
| Network layer | 31.9 | 32.9 | 50.0 | 123 | 124 | 3.9 (3.8–5.4) | 4.3 | 3.4 |
| Encoding, top level | 1.07 | 1.07 | 2.06 | 4.33 | 3.09 | 3.2 (2.9–3.5) | 2.9 | 1.8 |
| Encryption, top level | 2.99 | 3.05 | 5.24 | 30.6 | 37.3 | 10.2 (7.4–10.8) | 12.0 | 10.4 |
| Decryption, 1 limb | 0.245 | 0.233 | 0.360 | 0.858 | 6.94 | 3.5 (3.4–3.5) | 2.6 | 2.4 |
| Rotation key | 23.8 | 50.3 | 54.9 | 424 | 157 | 6.6 (6.5–6.6) | 7.1 | 9.0 |

- All libraries have the same ring degree and data primes. Hybrid keys also get the special primes that the
  security limit leaves, three at `full`. OpenFHE has the faster of one digit per prime and four digits.
- A product includes relinearization and rescaling, and encryption includes encoding.
