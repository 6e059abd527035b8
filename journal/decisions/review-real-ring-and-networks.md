# A review of the real ring, merging and the networks' bound

This is a model's review. That model wrote none of the code, and no cryptographer has read either. [M] is measured, and [D] is derived from the code.

## Findings

No stated bound was exceeded, and no parameter set is beyond the published limits.

| | Finding | Outcome |
|---|---|---|
| 1 | Under `auto`, a logistic model of 512 features took the real ring with merged dot products, and got a plan that did not parse | Fixed |
| 2 | A lease could fail every ordinary key rotation, which weakened G5 | Fixed |
| 3 | No test of a whole network was known to come near its bound | `ExtremeNetwork` requires over 90% of it |
| 4 | `OtherJobsChangeAResultByLessThanItsStatedNoise` does not test the verifier's term for that leak | Fixed, and so is the term for real weights; see [merged-dot-products](merged-dot-products.md#the-weights-rounding) |
| 5 | With one output column, the real ring's known answer can miss a moderate error | Open, see [the real ring](#the-real-ring) |

**1.** Each job of the real ring reserves an index for a known answer. The draft's capacity counted one of them for all jobs, so 16 jobs got 15 positions. The first fix divided the capacity instead of the record count, and changed nothing,
because the capacity itself was wrong. The random circuits had not reached this combination. `DotProductMerging.HoldsInTheRealRing` fails without the fix. On a cluster, 120 jobs of that model were then within their bound.

**2.** The search for a plan is greedy, so a leased version's keys could leave a registered circuit without one, and the commit was refused. [An earlier entry](../bugs/client/model-keys-displace-a-plan.md) had suspected it. Now a refused commit falls back to the required keys.
The registered circuits are also checked against the final keys, because the commit protects only those that run already. `test_a_lease_cannot_fail_a_rotation` fails without both changes. The fallback alone passes it, so no test isolates that check.

## The real ring

| Claim | Check |
|---|---|
| Moduli | 95, 214, 430 and 856 bits. `tables/128bits_security.md` of `jdumezy/rlwe-params` allows 106, 214, 430 and 868 for a ternary secret and a deviation of 3.2; ours is 3.24. Lattigo has had sets of 438 and 880 bits in this ring |
| Coefficient 0 | A spherical error would give it √2 times the deviation. It has the same as the others, which is half a bit less in one of N coordinates [D] |
| Separate secrets | The digest covers the ring type, the degree and all primes. The dense and the sparse secret derive from it under different labels [D] |
| Tails | The three distributions are strictly sub-Gaussian, and 2 √(65 e) exp(−65) is 2^-89.05. The fresh error's Gaussian factor multiplies into the same bound [D] |
| Variances | 41 circuits in three real pools, four secrets each, with every input at its maximum: the deviation between two encryptions was at most 1.011 of the stated one, and an error at most 0.16 of its bound. 23 also ran merged, with up to 64 jobs [M] |
| `safe_output_count` | An output's information about the secret does not depend on the secret, so the heavier tail of a real slot does not lower the count. Outputs that share one slot reveal less in total than spread ones [D] |
| Whole plans | 304 random wide circuits, 71 of them chosen by `auto`, with links, private weights and several outputs. 42 also ran merged, under the linear check and through the client. The largest error was 0.98 of its bound [M] |
| A wrong key | Uniform coefficients give slots of at least 4.6 times the root mean square that the client accepts, if 32 travel [D] |

**Finding 5.** An error in one coefficient reaches a slot with the cosine of its root. If its amplitude is k times the bound, a known answer of one column misses it with probability about 2 / (πk) [D]. Checksums and the second run or the
linear check precede this test, so it matters only for a repeating defect that changes few coefficients by little. More known answers would cost merged jobs their capacity.

## Merging

- **Selection.** Each member's mask errs by at most capacity / scale, and the verifier multiplies that by the member count and twice the input's magnitude. That holds for any members in range [D].
- **A job out of range** stays in its own slots until it wraps the modulus, and then every member decrypts to noise. The split's leak reaches only padded slots. This was derived, and the existing test of it was run.
- **Finding 4.** The test passes if the verifier ignores the leak's variance, and also if the choice of scales does too [M]. It shows only that the leak is small in that circuit. The leak's worst case is in the bound, by the weights' actual rounding. It does not depend on the secret,
  so `safe_output_count` does not need the term. For real weights in the cyclotomic ring, the term is half of the leak's variance, because all of it is then real [D]. No test aligns other jobs' values with the signs of the rounding.
- **Lazy kernels.** The AVX2 margins were derived again for 50-bit and 45-bit primes. The narrowest are the forward NTT's last stage, at 3.83 of 4 times the prime, and a narrow prime's lazy residue, at 34.7 of 35 × 2^45. An accumulator's low word reaches 6 of 6.5 × 2^50.
  For IFMA and the portable kernels only the existing tests were run. They repeat one extreme term up to the largest count, which aligns all rounding errors.

## Networks

Steps 1 to 8 of [the bound](network-bound.md) and its three certificates were read against the code and the emission, and no gap was found.

Random networks then ran at about the least `max_error` that admits them. They had up to four activations of every kind, residual sums, weights over twelve orders of magnitude, rows that cancel to 1e-7, and ranges up to 1e5 radii from zero. The inputs were
corners, and points that approach the center.

| Ring degree [M] | Ran | With bootstraps | Above 0.9 of the bound | Above the bound |
|---|---|---|---|---|
| 1024 | 743 | 483 | 135 | 0 |
| 8192, with layers of up to 256 units | 58 | 30 | 5 | 0 |
| 65536, the secure pool | 9 | 5 | 3 | 0 |

The bound is tight where one unit's approximation dominates: the largest error was within 0.1% of it. The deviation between two encryptions reached 1.33 of the stated one at degree 1024, from under 100 samples. The three largest fell to between 0.96 and 1.00 over 16 secrets.
The result's compaction often dominates that deviation, so step 8 remains an argument.

The factor 3.5 in `GainsBoundTheWorstSlopesThatASearchFinds` limits how loose a gain may be. The line before it tests soundness, without a tolerance.

**The bootstrap.** The only key under the sparse secret has 100 bits. The table's revisions allow 265 and 342. `ValidateKeySlice` refuses any other shape, and any secure ring but degree 65536. The sampler gives exactly 32 nonzero coefficients, so the integer part is at most 16.
The pools of degree 65536 have 1,746 and 1,737 bits, against 1,746. Every chunk has 16 known answers, and `publish` is refused.

## The two reworded promises

**G5 was weaker, by finding 2.** Now a `submit` certificate can only make an administrator's rotation include the keys of up to eight stored versions. It changes no existing key, and an immediate rotation ignores it. Those keys still take time to upload, and count toward the quota
until the next rotation, so a later `keys extend` can be refused.

**P1 is not weaker.** The threat model of b65e0cf8 already let a tenant that bypasses the client spoil its own results, and the new exception is a part of that one. Merging is also opt-in on the wire, so an earlier program cannot affect another job. The means are new, though:
such a program can now change a job of its own certificate without the role `admin`. A secret token per client process would close that. It would also stop the jobs of different processes from merging, and was not built.

## Not checked

- No lattice estimator was run, and the reduction of Kim and Song was not read.
- `BoundBootstrapError`, `BoundPolynomialError` and the linear check's transposes were exercised, but not derived again.
- Convolutions had only the existing tests. The random networks were dense or diagonal, and their maxima had no stride.
- Whether 16 equal known answers expose corrupt data when a network's output is clipped.
- Rotation and addition as ways to merge, and the padding's statistics.
