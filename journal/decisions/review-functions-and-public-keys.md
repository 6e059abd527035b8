# Review of functions, public keys and the catalog

Model-reviewed: a model that wrote none of the code reviewed what was added to the cryptography and the stated bound after
31af7d3. It also wrote the fixes, which nobody else has reviewed. Each has a regression test that failed before it, except
finding 4, which was reproduced with `circuit compile`.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | **A function after a long convolution gave wrong results without an error.** Above 4,194,304 entries a convolution has no matrix, and the range analysis fell through to its rule for a sum over the batch. A kink then seemed to be outside the range, and was dropped. The known answer came from the rewritten circuit, and so agreed | 8,000 samples, 600 taps, then `relu` or `abs`: all 7,401 outputs wrong, by up to 0.92 at `max_error` 0.01 | The analysis sums the taps, and throws for an operation without a rule |
| 2 | **Distinct values less than 1e-12 apart compared as equal**, because the tie tolerance has an absolute floor | exp(−x) > 1e-15: 7 of 51 "exact" results wrong. A product of two values near 1e-8: 39 of 81 | Refused, unless the difference is within 1e-12 relatively or within 16 radii of its enclosure. A purely relative tolerance would miss the tie in 0.1 + 0.2 − 0.3 > 0 |
| 3 | **One flipped bit of a result passed** in a ciphertext without a known answer. For a real output that takes coefficient 0 of c0; a complex one has no imaginary part to check at all | Of the first 1,600 bits, 10 gave accepted wrong rows for a real output, and 300 for a complex one. Now none | The result's position tag adds the sum of its 32-bit words, modulo 65,521. No byte is added |
| 4 | **A circuit of 5 kB made the compiler allocate without limit.** A concatenation became one node of its whole length per operand, before any work was counted | 1,000 operands: out of memory at 13.6 GB. 1,000 sums of one concatenation: at 7.8 GB | The parser limits the expansion to 2^24 elements |
| 5 | A dot product on an input with `resolution` could not run in the repeated layout: its plan listed the resolutions twice | "inconsistent slot layout" from `run` | The repeated input drops them |
| 6 | A valid value at the end of its range was refused, because 3 × 0.1 exceeds 0.3 | Maxima of 0.3 and 0.7 at resolution 0.1 | The client clamps the multiple |
| 7 | A catalog model with `round` had the rounded value as its known answer, but the client checks before it rounds | 2 instead of 1.732 | It is evaluated without the rounding |
| 8 | `round` was refused for a tie on the common lattice of the values and the half-way points, which no value takes | 0.3333 x to 0.5, for x up to 9 | Enumerate first |
| 9 | A catalog model's input scale depends on its weights' magnitude, and `catalog publish` did not list it | 8.1e10 and 1.3e11 for one weight changed by 10%. The blocks of an input had equal scales | Listed |

The random-circuit check missed 1 because its vectors are short, 2 because its reference has the same tolerance, and 5 and 6
because it calls neither `ParsePlan` nor the client's preprocessing.

For finding 3, a reserved record index would double a full batch, and a check inside the worker would end at the worker.

## Still open

- **Compilation memory is not charged.** Only the work budget bounds it. The largest of 22 hostile circuits now peaks at 1.6 GB in
  `circuit compile`, and the gateway allows twice the work. A tenant has one compilation at a time, and a gateway three. One
  refusal, of a softmax on 1,048,576 elements, took 24 core-seconds.
- A flipped bit before a result's checksum is computed, or in an input on one prime after its digest was verified, can still pass
  without a known answer. Both need a fault in the memory of a running task.
- A refusal under finding 2 may name the approximation's error or the rounding, instead of the comparison.
- A tie after subtracting a large constant, as in x − 1000001 > 0.3, is refused.

## Method

The approximations' use, the gap analysis, the fusion and the ranges were read. About 40 new formulas then ran through the command
line on a local cluster, against references in Python that share no code with the compiler, with rational arithmetic for ties.
Discrete inputs took every possible value, and continuous ones their range ends, in batches of 1 to 40,000 records. They cover
thresholds, several roundings of one value, the client's softmax, cohorts with skipped records and full ciphertexts, functions of
means, vectors of 70,000 elements, three catalog models and five circuits that a ward encrypted. Apart from the findings, the
largest error was 0.96 of its bound.

After the fixes, 110 random formulas on discrete inputs, with ties as thresholds, took the same path against a rational reference.
92 ran at two batch sizes each, and none was wrong. 17 were refused for a half-way value in `round`, and one needed N = 65536 and was skipped.

By reading only:

- **Public keys.** The variance and the tail factor were rederived and agree. The rounding errors and the ternary mask are
  sub-Gaussian at their own variance, as the derivation needs. Each encryption draws a new mask and errors. The signature covers
  the identity, ring and key, and a ward refuses a generation older than one that it has seen. Tails were not measured.
- **Files at rest.** scrypt with N = 2^17 and r = 8, a salt of 16 bytes, and AES-256-GCM with a random nonce and the header as
  associated data. A plain file is accepted in place of an encrypted one, so this protects secrecy only.
- **Idempotency.** Job identifiers and request HMACs have separate contexts, and inputs enter as digests of fixed length.
- **The earlier review's fixes.** The guard records and the root mean square check are as described, and their tests pass. Their
  rates were not measured again.

## Not checked

`CertifyError` and the minimax search, the verifier's treatment of local slopes, means and folded inputs (they only ran), the
converters' float32 thresholds, rings of N = 65536, SEAL's keys, side channels, and what a series of plans for chosen keys or batch
sizes reveals of a catalog model.
