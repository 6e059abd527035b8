# Series of high degree in idle lanes

## The problem

In the scenario [national](national.md), NEWS2 and CKD-EPI are a sixth of the jobs and were half of the arithmetic: 0.65 and 0.87 core-s per run, on a busy EPYC with IFMA. One task alone took most of the 2 s limit.
[Merging](merging.md) cannot help, because one tenant submits each score 0.1 to 2 times a second.

NEWS2 has seven series of 32 to 362 coefficients, and CKD-EPI two of 1,024. A job has 1 to 30 records, so at least 99% of the slots were idle. A series of degree d took about 2 √d key switches and d scalar products of
ciphertexts, which were 18% of NEWS2's profile and 40% of CKD-EPI's.

## Options

| Option | Outcome |
|---|---|
| The client applies the thresholds or the table, as for trees | It would move the score off the workers. Rejected |
| A fused kernel for the scalar products | At most 1.2 and 1.6 times, by the profile. Not built |
| Lagrange's basis, as the product of T_(2^j)(x) + T_(2^j)(x_k), with one node per lane | No mask and no further level, but the interval bound on its noise is d² times larger (calculated), and it needs d lanes |
| Factors 1 ± T_(2^j) instead of masks | No further level, but every lane has coefficients as large as the first: about 3.5 bits more noise (calculated), where scales are already at their limit of 2^50 |
| **Products of T_(2^j), selected by masks** | Chosen |

## The design

The series is converted to the basis of products of T_1, T_2, T_4 and so on. Lane w multiplies the powers of the low bits of w, and a short polynomial with its own coefficients in the higher powers. Rotations then sum the lanes.
Only the squarings run on many limbs. Series of different elements take interleaved lanes, and share all products.

It is a rewrite of the expanded circuit into sums, products and diagonal matrices, so the lowering and the verifier derive the noise without any new rule. Two facts are passed on, through a series of degree 1: the range that the
expansion has proved, and the rounding of the conversion. The lanes' noise is independent, so an argument's error no longer passes through the series' own slope. That is why only affine functions of the inputs qualify.
The rewritten circuit is one more candidate for batches up to 256, so no circuit gets slower.

## Measurements

`measure_compiler circuit --parameters auto --records 1`, in processor time for one run, on the same busy machine. Keys count both halves.

| | NEWS2, ms | Limbs | Keys, MB | CKD-EPI, ms | Limbs | Keys, MB |
|---|---|---|---|---|---|---|
| Before | 649 | 12 | 133 | 870 | 15 | 163 |
| 256 lanes, each series in the next free ones | 156 (estimate) | 15 | 337 | 170 (estimate) | 17 | 562 |
| Each element keeps its position in the input | 149 | 15 | 227 | 167 | 17 | 175 |
| **Also the lane factor below the top powers** | 147 | 14 | 183 | 163 | 17 | 175 |
| The same with 128 lanes | 167 | 14 | 148 | 256 | 17 | 285 |
| 512 lanes, without the last change | 129 | 14 | 197 | 149 | 17 | 182 |

The second row rotated the input on 15 and 17 limbs, where one to three special primes remain, so one key took up to 119 MB. 512 lanes leave 32 record indices, too few to merge a job of 30 records with another.

We expected precision to refuse CKD-EPI, because the conversion enlarges the coefficients by up to 5.5 bits. It cost one limb.

## Costs

A merged task holds 32 jobs instead of 64. A tenant uploads the keys of both plans, because large batches keep the dense one. A plan takes about 0.5 s longer to compile.
Vectors' series, and series of other functions' results such as MELD's, take no lanes.
