# Review of the cryptography

A model that wrote none of the code reviewed `src/{ckks,compiler,plan,client}` at bfef244: the parameter catalog, the
derivation of randomness, and the noise analysis. No person has reviewed it. The findings describe that commit;
[layouts.md](layouts.md) has the fixes of findings 1 and 2, which the reviewer did not recheck.

No leak was found, and no result of a correct execution exceeded its bound. Two of the client's checks accept some
corrupt results.

## Findings

| | Finding | Proposed fix |
|---|---|---|
| 1 | **A coefficient result with few columns can be corrupt and still pass.** It fills its prime, so the range check rejects almost nothing, and one checksum per column remains (`UnpackCoefficients`). A flipped bit of c1 adds a multiple of a secret coefficient to each record, and the signed sum of those ternary values is often zero | Append zero records, so that each ciphertext has 26 known coefficients, and check each one. A changed coefficient of c1 then passes with probability 3^-26, or 2^-41 |
| 2 | **A complex `sum_records` of length 1 can pass under a wrong key.** It has no imaginary part to check and no known answer, so one range check on one slot remains. A compact result fills the prime and has few coefficients, which brings noise near that range | Keep such results whole, which lowers the rate. A negligible rate needs known slots or unused modulus |
| 3 | `Parameters::IsSecure` applies SEAL's limits to custom sets. At those limits the estimator gives 125.1 to 126.3 bits, but messages and the manual say 128 | Name the 2018 standard there. Lower limits would refuse SEAL's default sets |
| 4 | Three pools have 0.2 to 0.4 bit of margin, and spending the whole safe output count costs up to 0.7 bit ([decrypted-values.md](decrypted-values.md)) | None. It agrees with the stated loss of under one bit |

Findings 1 and 2 were measured through `DecryptResultPart`, on constructed results without a cluster. For a flipped bit, a
valid result was encrypted and serialized, and one random bit of c1 was inverted. A trial counts if the client accepted
it and a value moved by more than twice `max_error`. For a wrong key, the result was encrypted under another secret.
Both need a fault that the digests of keys and objects miss, such as one in a worker's memory.

| Circuit | Layout | Fault | Accepted |
|---|---|---|---|
| Dot product of 8 features; 1, 60 and 1,000 records | Coefficients | Flipped bit | 152, 104 and 41 of 2,000 |
| 2 rows; 60 records | Coefficients | Flipped bit | 5 of 2,000 |
| 16 rows, with 1 and 60 records; rolling sum of 94 columns | Coefficients | Flipped bit | 0 of 6,000 |
| Dot product, 60 records; `max_error` 0.001 and 0.01 | Coefficients | Wrong key | 9 and 28 of 20,000 |
| Complex sum of at most 8 records; `auto`, `small`, `full` | Slots | Wrong key | 27 of 3,000; 15 of 1,000; 6 of 500 |
| Complex sum of at most 1,000 records, with a whole result | Slots | Wrong key | 0 of 3,000 |
| Six circuits with real outputs | Slots | Wrong key | 0 of 24,000 |

## Parameters

Every key and ciphertext of a secret is on a subset of its pool, special primes included, so the whole pool was
estimated. The lattice estimator (6876cd0, on passagemath) ran with its default MATZOV cost model, unlimited samples, a
uniform ternary secret and the centered binomial error of deviation 3.24 that `sampling.cc` draws. Each modulus was
rounded up to a power of two. Cells are log2 of the classical cost.

| Set | N | Modulus bits | Primal uSVP | Primal BDD | Dual hybrid |
|---|---|---|---|---|---|
| `pool-4096` | 4096 | 95 | 145.8 | 145.0 | 145.3 |
| `pool-8192`, `small` | 8192 | 214 | 128.5 | 128.2 | 129.0 |
| `pool-16384` | 16384 | 430 | 128.4 | 128.4 | 129.2 |
| `pool-32768` | 32768 | 856 | 130.0 | 129.8 | 130.7 |
| `pool-65536` | 65536 | 1,746 | 128.2 | 128.2 | 129.2 |
| `medium` | 16384 | 415 | 133.4 | 133.2 | 134.1 |
| `full` | 32768 | 775 | 144.4 | 144.2 | 145.2 |
| Limit of a custom set | 2048 | 54 | 127.2 | 126.3 | 126.4 |
| | 4096 | 109 | 125.6 | 125.1 | 125.7 |
| | 8192 | 218 | 126.0 | 125.8 | 126.5 |
| | 16384 | 438 | 125.9 | 125.9 | 126.6 |
| | 32768 | 881 | 126.1 | 126.1 | 126.9 |

The primal hybrid without meet-in-the-middle gave 128.3 for `pool-8192`. A first run gave 52 bits for `pool-65536`: its
`RR` was bound to doubles, which overflow above 2^1024. The table is from a run with Sage's `RealField(53)`.

## Randomness

By reading:

- A ring's secret comes from AES-256-CTR, keyed with an HMAC of the seed over a label and the digest of N and all primes.
  Each generation and target has its own random seed. Row labels and output noise have other HMAC labels.
- Masks and errors do not derive from that seed. Each key and ciphertext draws a new mask seed from OpenSSL, and each digit
  and ciphertext new errors. Digit, prime and tile have separate bytes of the counter block. No reuse was found.
- A summed key is a public function of one SEAL key, and a compact input is one of a whole ciphertext. Neither reveals more
  than its source. The import does not test whether SEAL's own masks repeat.
- The client refuses a result whose selection differs from the plan's, and discards the coefficients that did not travel.

## Noise

Reading found no omitted term in hybrid and summed keys, hoisted sums, cubes, lanes, coefficient products or rounded
ciphertexts. A division follows relinearization, so its model for two polynomials applies. An intermediate value may wrap
around its modulus, because a division keeps the ratio of modulus to scale; inputs, constants and outputs are checked.

33 plans ran four times each, with new secrets and equal inputs. They include lanes, columns, coefficients, repeated
inputs with sparse weights, and the three fixed sets. The deviation of the difference between runs gives the noise.

| Measure | Result |
|---|---|
| Measured over stated deviation, on which the safe output count rests | 0.52 to 1.02; the largest is from 512 samples |
| Largest error over its bound | 0.97 |
| The same for `measure_compiler random --parameters auto --seed 9173 --count 60` | 0.99 |

A run of 400 random circuits reached its timeout of 90 seconds before its summary, and counts for nothing.

## Not checked

The kernels and basis conversion, side channels, quantum attacks, attacks that use the ring's structure, and the circular
security of evaluation keys. Nothing ran with SEAL's keys. The polynomial approximations, the lane fitter and the proofs
behind the safe output count and the flooding factor were not rederived, and tail probabilities were not measured.
