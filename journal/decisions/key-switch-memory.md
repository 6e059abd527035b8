# Key switching is bound by memory

## How that showed

At `full`, the 306 transforms of a rotation take about 10 ms, but the first version took 42 to 50 ms.
A read probe explained it: one core of this shared Zen 5 guest got 4 to 13 GB/s, with rare runs at 35,
and a 6 MB key was hardly faster when it was reused, so the L3 cache held almost nothing. Everything
below is an attempt to move fewer bytes or to move them during arithmetic.

## The structure

One routine serves all key switches. It works on one result limb at a time and, within it, on tiles of
2,048 residues: finish that tile of each digit's NTT, multiply by every key, then by every diagonal.
Neither the decomposition (71 MB at `full`) nor the rotated ciphertexts ever exist whole. This works
because an automorphism maps aligned blocks of the NTT order to aligned blocks.

The interface first planned had a `Decomposition` object and one call per hoisted rotation. It would
have read those 71 MB again for each key, so it was dropped before it was built.

## Each technique alone

`measure_techniques PARAMETERS LIMB_COUNT` alternates the variants in one process. The table has the
time without the technique over the time with it, as the range of three runs. The Zen 5 guest was at a
load of over 100. The second machine has AVX2 only and ran nothing else of ours; it was measured
before the AVX2 kernels were improved.

| Technique | N = 2048, 3 limbs | N = 2048, 16 limbs | `full`, 7 limbs | Second machine, all three |
|---|---|---|---|---|
| Hoisting, 64 × 64 matrix | 1.03–1.15 | 1.18–1.30 | 1.21–1.31 | 1.14–1.38 |
| Double hoisting, on top of it | 1.00–1.16 | 1.16–1.24 | 1.26–1.43 | 1.09–1.44 |
| Mod-down fused with rescale, that step | 1.22–1.31 | 1.40–1.43 | 1.34–1.88 | 1.35–1.56 |
| Symmetric diagonals, 64 products | 2.35–3.39 | 3.00–3.40 | 2.04–2.35 | 1.12–1.56 |
| Diagonals of period 64, on top of it | 2.06–2.54 | 1.58–2.27 | 1.58–2.21 | 0.92–1.04 |
| Four inputs share a pass over the keys | 0.97–1.13 | 1.14–1.34 | 1.01–1.15 | 0.99–1.27 |
| Pooled limbs, rotation | 7.2–8.2 | 3.6–5.5 | 1.6–2.1 | 1.7–3.8 |
| Four threads, rotation | Not measurable | Not measurable | Not measurable | 0.23–0.24, 1.4–1.7, 1.9–2.0 |

Four threads are started per loop here, which is why they lose on small operations.

**Symmetric diagonals** were not on the list of ideas. Real slots mean m(X) = m(1/X), so residues i and
N − 1 − i are equal. A plaintext stores one half, and the kernel computes both positions from one load.
The symmetry must be imposed before rounding: one coefficient pair that rounds differently would make
the missing half wrong everywhere. Some of the gain is an artifact, since the kernel walks the second
half of a full plaintext backwards; with neither prefetched, the ratio was 1.1 to 1.8.

**Periodic diagonals** gain as much again, but compiled plans interleave records, which leaves their
diagonals without a short period. Only masks and constant vectors use them.

**Tiles** (a build with one tile per limb, `full`): seven hoisted rotations took 29.8–49.3 ms with tiles
and 46.8–81.3 without on 7 limbs, and 140–286 against 379–758 on 16. One rotation on 7 limbs did not
change.

**Huge pages** (disabled with `prctl`): no difference outside the noise. A rotation at `full` on 7 limbs
took 13.4–22.3 ms with them and 11.7–15.7 without. They stay because they cost nothing in the pool.

**Allocation.** Limbs come from the pool. Small bookkeeping vectors still use `malloc`, which was 1% of
a profile of the four benchmark circuits.

## Prefetching

Variants alternated call by call; the ranges are over two or three runs.

| Tried | Result | Kept |
|---|---|---|
| Prefetch 512 bytes ahead in each of the 2k key streams | Seven hoisted rotations at `full`: 323–340 to 179–216 ms | Yes |
| The same for diagonals | 64 products on 3 limbs at N = 2048: 1.04–1.52 to 0.46–0.96 ms | Yes |
| Load the first key during the digits' NTTs | N = 2048: 7–23% on 3 limbs, 3–10% on 16 | Yes |
| Load the next key during a key product | N = 2048: 21–29% on 2 limbs, 4–26% on 7 and 16 | Yes |
| Only that, without the prefetch in each stream | Slower by 9–24% than both | No |
| Non-temporal hint for keys | Up to 7% at N = 2048 | Yes |
| Prefetch the inputs of both NTT phases on long limbs | `full`, 16 limbs: 11–28% | Yes |
| Prefetch twiddle factors, or the inverse NTT's input | Nothing | No |
| Non-temporal stores between the NTT phases | 9–12% at `full` on 16 limbs, up to 10% slower on 3; it would bypass a free L3 | No |
| Write finished tiles over the first, to keep the others clean | Nothing measurable | Yes; it is no more code |

## Groups of digits

With one key, 16 transformed digits (4 MB at `full`) left the L2 cache before they were used.
Transforming two at a time and accumulating took a `full` key switch from 72.5–89.3 to 55.0–73.1 ms.
Groups of four gained 0–8% at N = 2048, and 11% with AVX2. With several keys, groups gained nothing,
so hoisted rotations use one group.

## What is still missed

The targets against SEAL with HEXL at `full` were 2× for a key switch, 4× for the 64 × 64 product, and
5× for key generation and encryption. The client targets are met. Over three comparisons, the first two
without groups of digits, the key switch was 1.6, 1.6 and 1.5× and the product 2.8, 2.8 and 1.9×.
OpenFHE with four digits rotates as fast as we do, with a quarter of the key. At `small`, in the only
minute in which a core read 31 GB/s, the ratios were 3.5× and 3.5×. No such minute came for `full`.

A rotation there is 4.5 times either floor. By count, each digit and limb moves its coefficients, the
twiddle factors and the accumulators besides the key, about 1.4 MB for 0.37 MB of key, unless the L3
cache holds them. Transforming half a limb at a time with a repeated first stage would cut that to
about 0.9 MB if 640 KB of L2 were reliably ours; with a busy sibling thread it is not, and this was not
built. Fewer, larger digits would gain more, but SEAL could not produce such keys.

[engine-comparison.md](engine-comparison.md) supersedes these ratios. It has the comparison on idle
guests, the choice of baby steps, and half limbs. [software-prefetching.md](software-prefetching.md)
corrects the diagnosis: without any of this traffic, a rotation is only 30% faster.
