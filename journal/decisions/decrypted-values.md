# Noise on decrypted values, and the verifier

## Problem

Release 0.3.0 only rounded results. Decimal data falls on ties of a decimal grid, and there the output is
the sign of the CKKS noise: 25% of a moving average's outputs. By a Cramér-Rao estimate, 2 million such
outputs with known cleartext determine the secret.

## The count

An output's noise is a known linear form in the secret or in a key's error. With added noise of deviation
a over decryption noise of deviation d, each output adds Fisher information (d/a)², spread over N
dimensions at worst. After N (a/d)² outputs, half of the variance is left. A toy regression at N = 128
left 0.50 at one count and 0.20 at four, for the rounding of c1 and for key noise, in slots and in
coefficients. The lattice estimator charges 0.2 to 0.7 bit for half of the variance, but at four counts
only 105 to 122 bits remain, and at eight 63 to 94. So the service sums the outputs per secret.

| Option | Result |
|---|---|
| Count only the noise that leaks (not fresh errors, not the rounding of c0) | Saves 1.5% of the bytes and no time. An outsider can measure only the total. Rejected |
| Re-randomization by the server | No effect, because the operator knows it: 0.50 and 0.20 again |
| A secret of density 1/6 | Four times the count, but outside the guidelines' table |
| New noise for each decryption | Each decryption counts as an output: 0.52 of the variance left, against 0.81 with repeated noise |
| Truncation at 3, 4, **5**, 6 deviations; uniform noise | Relative counts near 2^30: 0.35, 1.35, **1**, 0.69; 0.01. Near 2^40, 4 falls to 0.26 |
| Clipping instead of rejection | An output on the limit is an exact equation |
| A pseudorandom function without the deviation in its input | One deviate appears at two sizes and cancels. Four results gave the whole toy secret |
| The error bound as d | Up to 600 times too large, which is 2^18 of the count |

A stored plan of 0.3.0 states neither `max_error` nor a deviation. The client takes `max_error` from the
stored circuit with the plan's digest, and otherwise fits the noise within the plan's old bound.

Flooding for `publish` first had only the term of Li, Micciancio, Schultz and Sorrell, √(12 q 2^30). That
assumes an untruncated Gaussian. Two truncated ones that differ by the noise B have different supports, and
an output falls into the difference with probability 1.5e-6 B/a. Above 5,000 outputs that term is larger.

## The verifier

The old analysis predicted what the emitter would do, with one bound per node. The verifier reads the
emitted instructions, and keeps one bound per position. For the variance it walks the rows of the
Jacobian, with every weight and slope at its largest magnitude. Adding deviations linearly instead would
overstate the deep network's first layer 7.6 times, and a window of 48 seven times. Where the rows would
take more than 2e8 products, it falls back to that linear sum.

Wrong guesses:

- Counting the decoder's floating-point bound as noise refused x² on ±30,000 at any scale. It reveals nothing.
- Charging the rounding of interval arithmetic on every node refused a sum of 100,000 records, because the
  ranges of its partial sums are given, not computed, and each later doubling amplified the charge.

## Floating-point work of the compiler

Folded coefficients and constants now carry a running error. An underflow would also flush that error to
zero, and eleven later factors of 1e30 would amplify nothing. So every error starts from a floor of 1e-240.

## Known answers

The old record was one irregular point, which saturated the tutorial's sigmoid. The search now starts from
the two corners that a gradient's signs give, and bisects toward the steepest half.

Full ciphertexts had no room for it. Spreading a batch evenly over its ciphertexts needs the record count
before encryption starts. Reserving an index always would double the cost of a batch of exactly one
ciphertext, which cannot be swapped with anything. So only plans for larger batches reserve one. A second
output for the known answers of `sum_records` would double the result, so they travel in the imaginary
part. After a nonlinear per-batch node that is impossible, and the worker's checksums remain.

The tests for the added noise, the swap and the missing chunk need the new interfaces, so they were not run
against 0.3.0, and neither was that of the locale. Its program states the bounds 6e-28 and 5.9e-4 for the two
circuits of the floating-point test, which are now refused.

## Rules in 0.5.0

The client adds Gaussian noise to each decrypted value, and rounds it to a power of ten of at most 1% of `max_error`.
The standard deviation is a fifth of what the other errors leave, and samples beyond five deviations are rejected. The
noise is a pseudorandom function of the secret and the ciphertext, so repeated decryptions cannot average it away.

For a final link, the workers compute the link's argument times a bound of its slope, such as 1/4 for a sigmoid.
That value gets the error budget and the noise. The client then applies the link, rounds, and clamps to the multiples of the grid that are
within the proved range.

`safe_output_count` is N times the squared ratio of `added_noise_stddev` to `decryption_noise_stddev`. With `publish`
and q outputs, the added deviation is at least max(√(12 w), 1.5e-6 w) times the bound on the random noise, where w =
2^30 q.

A secret is stored as a 256-bit seed, which HMAC-SHA-256 and AES-256-CTR expand to a different ternary secret for each
parameter set. Errors are centered binomial with variance 10.5. Sampling and decryption do not branch on secret values.
Secrets are excluded from core dumps, and wiped after use.
