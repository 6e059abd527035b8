# A certified error bound for a bootstrap

## Problem

A plan's bound must hold for every input in range, and the verifier is its only source. The verifier adds magnitudes
instruction by instruction. Through the two transforms of a bootstrap that loses 15 bits (calculated), and the values
in between are not small at all. So a bootstrap needs one bound for the whole of it.

The prototype ([bootstrap-evaluator](bootstrap-evaluator.md)) had an estimate of 24.3 bits with three gaps. It sampled
513 points in each of 33 intervals, it was first order in the noise, and it took a constant's rounding as 4 deviations.

`ckks::BoundBootstrapError` closes all three, takes 6 ms, and gives **25.0 bits** against a largest measured error of
29.1. It assumes only the noise model of docs/compiler.md.

## The integer part cannot fail

The sparse secret has weight 32, so |c0 + c1 s| ≤ 33 (q − 1) / 2 for every ciphertext, and the integer part is at most
16. A failure probability of 2^-41 over 2^20 bootstraps would allow 14, which saves no level. Weight 64 needs 22, and a
uniform secret 627 (calculated). What remains is the model's 2^-89 per source and slot: 2^-67 per bootstrap.

## Transforms

Each factor is a multiple of a unitary matrix, and the inverse factors cancel the forward ones across the modulus
raise. An error after any stage therefore reaches one coefficient through a row of m entries of magnitude 1 / m, on
consecutive slots.

**Noise.** A slot of rounding or key noise is a product of two complex Gaussians, and the model's tail factor for one is
32. For a weighted sum, condition on the second factors. The sum is then Gaussian, with a variance V that is a weighted
sum of exponentials. Since t²/V + λV ≥ 2t√λ, it exceeds t deviations with probability at most exp(−2t√λ) (1 − λ/m)^−m,
if no term has more than 1/m of the variance. That gives a factor of 10.4 at m = 32, and 7.9 for large m.

The prototype missed one term. In a forward stage, the diagonals that share a baby step read the same noise, and their
weights add without the cancellation of the whole factor. The variance gets the giant-step count as a factor. In an
inverse stage they read disjoint slots.

**Rounding of the plaintexts.**

| Option | Result |
|---|---|
| The actual rounding, as for a circuit's weights | Rejected. At a scale of 2^50 the encoder's error bound is about one unit per slot. Another libm may then round 900 of a plaintext's 4,096 coefficients the other way (calculated), which is as bad as the worst case |
| The worst case per slot, p for a period p | Loses a factor √p |
| **Parseval's identity** | The root mean square over a period is at most √(2p) / 2 for any rounding, only √3 above the typical one. Needs no FFT |

A forward stage's row covers exactly one period, so the Cauchy-Schwarz inequality gives a deterministic bound. An
inverse stage's row covers 1/r of a period for the radix r, and the bound must allow all the rounding to lie there. That
loses up to 2.8 bits against the measured deviation.

A deterministic bound for the inverse stages, with integer parts of 16 everywhere, came to 2^-24.7 for one stage
(calculated), which is more than all the noise. So it uses the model: c0 and c1 are uniform, and no slot of the sparse
secret exceeds 32.

Errors pass through the rounded factors, not the exact ones. The analysis allows 2^-10 more for that, checks that this
suffices, and otherwise returns an infinite bound.

## Polynomials

Each node of the cosine, and the derivative of the result by each node, is a polynomial of degree at most 216. Its
largest magnitude on [−1, 1] is within 0.5% of that on 3,457 Chebyshev points (Ehlich and Zeller). The same factor holds
for a sum of magnitudes and for a Euclidean norm, because each is a maximum of polynomials. So a grid is a certificate.

- The nodes are evaluated with their rounded integer multipliers, stated scales and exact primes, in `long double`, with
  a bound on that arithmetic's own error.
- The target enters as its Chebyshev series up to that degree, plus a tail from the Bessel function's power series or
  from a Bernstein ellipse.
- The error of a product is x dy + y dx + dx dy. Counting the last term as noise of that node makes the recurrence
  exactly linear. So nothing is first order, and a complex error needs no margin in the domain. The frequency fell from
  16.75 to 16.39, and the series' error from 2^-39.1 to 2^-40.4.

Taking all of [−1, 1] instead of the 33 intervals costs about 0.1 bit (calculated), and needs no interval arithmetic.

## The sparse secret

The series' error and the rounding of the inverse plaintexts depend on the integer part, and so on the sparse secret,
which reveals the main one. That secret has about 426 bits of entropy, so the factor N of `safe_output_count` does not
apply: added noise of deviation a protects it for (a / d)² outputs, where d is this error's deviation. A review found
the argument sound as a bound on mutual information, but no cryptographer outside the project has read it.

The bound on d is 2^-35.4. The prototype's estimate of the typical value was 2^-37.5; the difference is the worst-case
rounding above. Giving the first inverse plaintexts 5.5 bits more than the last ones gained 1.0 bit at no cost
(calculated).

## Tests

`BootstrapTest.TheBoundFollowsEachSourceOfError` makes one source at a time far larger than all others, at N = 1024. A
bound that omitted the source would fail. The first run gave:

| Source | Largest error, bits | Bound |
|---|---|---|
| Degree 21 instead of 27 | 18.7 | 18.5 |
| Forward key noise | 24.5 | 20.7 |
| Forward plaintexts and the noise after them | 15.6 | 13.4 |
| The raised stage's division | 23.7 | 19.0 |
| Inverse key noise | 17.7 | 12.6 |
| Inverse plaintexts and the noise after them | 18.6 | 12.1 |
| The cosine's divisions | 12.9 | 9.6 |
