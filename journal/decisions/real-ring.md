# The real ring

## The problem

With [merged jobs](merging.md), `secure` reached 2.9 times the rate of b65e0cf8, against a target of 6, and the deep network took 55 to 65% of a worker. A cyclotomic ciphertext of degree 32768 holds 64 of its
records, and the benchmark's jobs have 1, two uniform counts, or 64. So no packing gave more than 1.8 jobs per task, while every slot's imaginary part was unused.

[M] is measured, [E] is the compiler's estimate, and [C] is calculated or simulated.

## Options

| Option | Outcome |
|---|---|
| **The conjugate-invariant ring** Z[X + 1/X]/(X^2N + 1) of Kim and Song | Chosen. N real slots at the same dimension and modulus. The prototype gained 2.6 to 2.8 for four jobs of 32 records [M] |
| Two jobs in a slot's real and imaginary parts | 1.6 instead of 2.0 [C]. Each product must first separate them, and one job's magnitude amplifies the other's noise |
| The cyclotomic ring of degree 65536 | Twice the slots for over twice the time |
| Degree 16384 | The network needs 550 bits, and that ring allows 430 |

## Arithmetic

An element is a_0 + Σ a_i (X^i + X^-i) for i below N. Let z have order 4N modulo a prime, and I = z^N. Modulo X^N − I, the element has the coefficients a_0 and a_i − I a_(N−i). That **mirrored pass** loses nothing, and
the rest is the subtree of X^N − I in the NTT of degree 2N. So only the twiddle table differs, and residue m is the value at z^(4 rev(m) + 1). In NTT form the two rings are alike: products, key switches, divisions and
serialization have no case for it. Galois elements are powers of 3 modulo 4N, and still map aligned groups of residues to aligned groups.

The prototype twisted its input so as to reuse the negacyclic table. That took two multiplications and two table entries per coefficient, and 16% of the job. The subtree takes one multiplication by a constant.

| Time of an NTT at N = 32768 and 50 bits, over the cyclotomic one [M] | AVX2 | AVX-512 IFMA |
|---|---|---|
| Forward into another limb, mirrored within the first pass | 1.13 to 1.17 | 1.07 to 1.22 |
| **The same, with a mirrored pass of its own** | 1.05 to 1.10 | 0.91 to 1.03 |
| Forward in place | 1.08 to 1.11 | 1.09 to 1.11 |
| Inverse | 1.09 to 1.22 | 1.17 to 1.20 |

These are ranges of two to four runs on a busy Xeon, each the median of 101 interleaved ratios of thread time, in the cache. The portable kernels take 1.07 to 1.11. One more multiplication per coefficient, beside 7.5, would give 1.13 if nothing else took time.

**The fused pass was built first, and was slower.** It had seemed 2 to 3% faster, because it was compared with the separate pass in place, whose cyclotomic counterpart is faster too. It reads 32 streams and writes 16, at strides of 16 KB, which probably compete for one set of the L1 cache.
The separate pass reads two, and leaves the next pass in place. With IFMA that even matches the cyclotomic NTT, whose first pass may therefore have the same loss. Commit c33d0275 has the fused pass.
A pair could share one multiplication, as (1 − I)/2 × (s ± I d) of its sum and difference, with the scalar absorbed by other factors. That would save about 5% of an NTT [C], and was not built.

The encoder runs the complex FFT of degree 2N and averages the two copies of each coefficient. A transform of half the size would save under 1% of a merged task [M, by profile].

**The linear check** transposes the NTT. Here the sum over the roots of w_m (r^i + r^-i) is 2N times coefficient i of the inverse NTT of w, but N times coefficient 0. So the map X → 1/X of the cyclotomic transpose
becomes a doubling of all coefficients but the first. It must be an integer map, which is why the factor stays N: the remainder's transpose splits its weights into integers and fractions before it applies that map.

## For a reviewer of the parameters

| Claim | Where | Basis |
|---|---|---|
| `real-N` has as many primes and bits as `pool-N`, with primes that are 1 modulo 4N. Only [`real-32768`](slot-utilization.md#the-deep-networks-limbs) has other sizes. The totals are 95, 214, 430 and 856 bits | `catalog.cc` | Tested |
| The secret is uniform ternary, and errors are centered binomial with variance 10.5, in each of the N coefficients above | `sampling.cc`, unchanged | |
| So each coefficient of a ciphertext or key is an LWE sample of dimension N, and the guidelines' table applies as it does to the cyclotomic ring, whose structure it also ignores | | Kim and Song reduce this ring's RLWE from lattice problems, and Lattigo ships it with 880 bits at N = 32768. **No estimator was run** |
| The basis is orthogonal in the canonical embedding. Only coefficient 0 has half the squared length, so the error is spherical but for that one direction | | Calculated |
| Its secret is independent of every other ring's | `SecretKey` derives it from the parameter digest, which covers the ring type | The digests differ for equal primes, which is tested |
| No fixed set, and so no SEAL secret, has this ring. It has no conjugation, sparse-secret or public key | `ParameterChoice`, `ValidateKeySlice`, `PublicKeyService` | A sparse secret needs degree 65536 |

## For a reviewer of the bound

The model is that of [the error bound](error-bound.md): ciphertext components look uniform, and are independent of the secret and the errors. Write D = 2N, which the code calls `GetExpansionFactor`.

| Quantity | Cyclotomic | Real | Derivation |
|---|---|---|---|
| A slot, for uncorrelated coefficients of variance v | Complex, N v | Real, (D − 1) v | 1 + 4 Σ cos²(iθ), where Σ cos(2iθ) cancels for θ an odd multiple of π/2N |
| Worst rounding of an encoding | N/2 | D/2 | (1 + 2(N − 1))/2 |
| A coefficient of a product | N v v' | D v v' on average | The slots multiply |
| A division, in the real part | N (1 + 2N/3)/24 | D (1 + 2D/3)/12 | Eight times as much. Measured within 3% |
| Tail of a Gaussian, at 2^-89 | 7.9, taken as 11.1 | 11.2 | 2 exp(−t²/2) |
| Tail of a sum of products | 32 deviations of the complex value | 65 | Below |
| Fourth moment of the secret's slot | 2 | 3 | The division's measured kurtosis is within 0.7 of 9 |

`Noise::variance` is twice the real part's variance in both rings, so the allocation and the verifier halve it as before.

**The tail.** Uniform, ternary and binomial variables are strictly sub-Gaussian, and so is a slot of them. For two independent slots whose product has variance V, E exp(sXY) ≤ (1 − s²V)^-1/2. For independent products, these factors multiply to
at most that of their summed variance. Chernoff's bound at t deviations is then 2 √(e t) exp(−t), which is below 2^-89 at 65. The exact tail of one product of Gaussians would give 60. Unlike the cyclotomic factor, this one needs no Gaussian approximation.
A bound is thus about 4.1 times the cyclotomic one, and a deviation 2.8 times. The prototype had guessed a factor of 1.5 for the constants' rounding. The verifier now computes it for each slot, as in the other ring.

**`safe_output_count`** keeps the formula N (a/d)² of [decrypted values](decrypted-values.md). An output is one linear form in the secret's N coordinates, and the N slots are orthogonal forms, so its argument carries over. The toy regression was not repeated.
The deep network has 2^30.0.

Every use of the ring's degree in the noise is in `noise_model.h`, `compaction_error.cc`, `encoding_error.cc`, `result_split.cc`, `dot_product_graph.cc` and `operation_figures.cc`. The verifier refuses a graph with an imaginary part or a conjugation in
this ring, and the encoder refuses an imaginary value. The split's bound still reserves √2 for complex padding. Its mask leaves as much of other jobs as before, now all in the real part, so the padding hides it by half a bit less.

## Without an imaginary part

The client's check that a real result has no imaginary part was the only redundancy of a job that filled its ciphertext. It is a last defence, behind the linear check or the second run, against a defect that repeats. In the real ring every ciphertext
and every range therefore reserves a known answer. An error in one coefficient reaches all slots, with a cosine of the slot's root. So each output column of the known answer tests it once, where each column of each record did before. That is weaker for a circuit with one output,
and stronger for coefficient 0, whose error has no imaginary part.

It costs 6 to 8% of the jobs per task [C], since two jobs of 64 records no longer share 128 indices. The prototype went without. A promise outweighs that.

## When the compiler takes it

The real plan is compiled beside the cyclotomic one, for the same degree, if that has 8 to 64 records per ciphertext and no pairs of elements. It is kept if the batch gets faster, or if it merges and a lone job's latency rises by at most 20%.
Its input cannot be folded, and so has over twice the bytes: 2.66 MB against 1.13 for the deep network. The latency counts them at 1 Gbit/s, which gives 1.18 [E], over the unmerged cyclotomic plan. At the 12 ms per MB that all servers spend together, the ratio is 1.22.
The arithmetic alone takes 1.12 times as long with IFMA and 1.05 with AVX2 [M, medians of 15 interleaved ratios, 0.90 to 1.25]. The margin is small: a similar network of four layers stays cyclotomic for small batches.
A tenant keeps the ring of its keys until `keys extend`.

| All servers' core-ms [E] | Cyclotomic | Real | |
|---|---|---|---|
| Deep network, 512 records | 1,071 | 709 | Taken |
| The same, a job of 31 records | 131 alone, 75 merged | 146 alone, 63 merged | Taken. On the worker alone, 56 against 28 |
| The same, a job of one record among 64 | 26 | 41 | **A loss**, accepted because a ring per batch class would double the keys, and leave no small jobs to fill the gaps |
| Risk score, 32 records, alone and merged | 15.8, 6.5 | 19.6, 13.2 | Its imaginary parts already hold half of the features |
| Matrix product, 512 records | 11 | 36 | Its coefficient layout already fills the ring |
| Framingham, NEWS2 and CKD-EPI, one record in a full task | 20, 26, 59 | 38, 41, 59 | They have slots to spare, and merged jobs are bound by their bytes |

Columns and trees fill the real parts of a cyclotomic ring from 16,384 records on, and would then gain up to 1.8 in arithmetic [C]. But all batches above 8,192 share one plan, and one of 10,000 records would pay twice the bytes for nothing. That needs another batch class and a second set of keys, and was not built.

## Tests and faults

The NTT is compared with the definition for every instruction set, degree and prime width. Random circuits ran at the corners of their ranges: of 250 at `real-16384` and 60 with functions at `real-32768`, 142 were verified and none exceeded its bound. The others were refused,
mostly because they need the cyclotomic ring.

`inject_faults` gave no wrong or unreadable result in three campaigns. The last is in the cyclotomic ring, where the masks and splits are a larger share of the task.

| Task | Identical bytes | Detected | Crash or hang | Flip came too late |
|---|---|---|---|---|
| Deep network, three jobs of 30 records: 700 flips and 60 defective multipliers | 360 | 290 | 100 | 10 |
| Deep network alone: 350 and 30 | 205 | 124 | 46 | 5 |
| Its first layer, three jobs by selection: 2,100 and 100 | 832 | 502 | 179 | 687 |

## On a cluster

Deep networks alone, for four tenants on four workers of four AMD EPYC vCPUs without IFMA. 9,000 jobs a minute were offered from empty caches, and the table has the completions in seconds 14 to 26. The same commit ran with and without this ring and [selection](merging-by-selection.md),
alternately, three times each. The mirrored pass was still fused. No result was wrong.

| | Jobs a minute | Worker core-ms per job | Gateways' and stores' |
|---|---|---|---|
| Cyclotomic ring, rotation | 3,745; 3,855; 3,880 | 251; 242; 245 | 61; 51; 59 |
| Real ring, selection | 5,670; 6,115; 5,955 | 164; 157; 160 | 64; 62; 56 |

That is **1.55 times**, where the packing alone would allow 2.0. The two changes were not measured apart there, and neither was an idle job's latency. The last two columns include the bytes of jobs that the overload left unfinished.

What stands in the way: a quarter of the jobs have 64 records and so need a ciphertext each, which limits a task to four jobs on average. Each job's own parsing, mask and split add 5 to 7% of a task [M]. The constants have twice the bytes, 235 MB, because a real plaintext's limb has no
symmetry. A task reads those and 610 MB of keys, and is bound by memory when all cores run one.

## Rules in 0.5.0

Each pool up to 32768 also exists in the **real ring** Z[X + 1/X]/(X^2N + 1), as `real-N`, with N real slots instead of N/2 complex ones. `auto` takes it for a real circuit with 8 to 64
records per ciphertext, if a batch gets faster, or if jobs merge and a lone one takes at most 20% longer on a link of 1 Gbit/s. Statistics of a batch, trees, `publish` and wards never do.
