# Inserting bootstraps

## Problem

`auto` refused every circuit that needs more than the 35 limbs of the largest pool. A network of five `tanh` layers with
scikit-learn's default training is one. [bootstrap-evaluator](bootstrap-evaluator.md) gives a bootstrap, and the compiler
has to place it, fit levels and scales around it, and keep the verifier as the only source of the bound.

## Options

| Option | Figures | Outcome |
|---|---|---|
| The next function absorbs the sine | 12 usable levels and a bound of 25.0 bits. A sign needs no change at all. In the prototype it gained 6.5 bits over a plain bootstrap | Not yet: the approximations, their certificates and the depth allocation must all know the positions |
| **The identity, with an arcsine** | 9 usable levels and 23.6 bits, for 7% more time | Chosen as the first step. It is one node kind, and no other pass knows of it |
| Shortest path over candidates and modulus bits, as in Orion; cuts, as in DaCapo | | Not yet. For a chain of equal levels, the latest position gives the fewest bootstraps |
| Fitted primes between bootstraps | Perhaps 36 bits a level instead of 50 for the middle stages of a sign (calculated) | Not yet. Levels are prefixes of 50-bit primes |
| Sampled ranges with an encrypted overflow indicator | At most 1.6 bits, for 3 levels (calculated). A naive one refused 2% to 100% of valid beats on two ECG networks | Rejected |

The arcsine's degree and the message ratio, by the certificate:

| Degree | Levels | Ratio | Bound, bits | Of which the arcsine |
|---|---|---|---|---|
| 3 | 2 | 2^-6.5 | 21.2 | 22.3 |
| 3 | 2 | 2^-7 | 21.5 | 24.3 |
| 7 | 3 | 2^-4 | 21.8 | 22.1 |
| **7** | **3** | **2^-4.5** | **23.6** | **26.2** |
| 7 | 3 | 2^-5 | 23.5 | 30.2 |
| 15 | 4 | 2^-3.3 | 24.2 | 28.8 |

The operand may have any scale, because the first factor's plaintexts absorb it. They have a period of 32, so a set per
scale costs under 1 MB.

A bootstrap is the last resort, after the client's clamps, so every circuit that compiled before keeps its plan.

## What keeps the guarantees

- **No bootstrap inside a region.** The verifier takes a series' noisy argument as exact, imaginary part included, and a
  bootstrap discards that part. So a series may have at most depth 9, and `ExpandFunctions` composes a kink from there on
  instead of from 13.
- **Corruption.** In a review of the prototype, a wrong secret or one flipped bit gave values of 3e47, and one bootstrap
  turned them into real values within ±1.42. A low-degree ending would pass the client's range checks, and a full
  ciphertext had no known answer. One reserved index would let garbage pass with a probability of about the bound over the
  output's spread. Sixteen cost 1.6% of the records at 32 elements. That is evidence, not a proof: it takes the garbage of
  different records as independent and spread out.
- **The sparse secret's count** is (a / d)², without the factor N. Adding N d² to the variance makes the existing
  `safe_output_count` at most each of the two counts, so the clients' budgets need no second figure. It takes that error as
  uncorrelated between slots, like all other noise. It is the binding limit: 2^-26 against 2^-30.9 for the real noise.
- **Refused for now.** `publish` would have to flood that error too. A ward has no public key of the pool. The known
  answers of private weights are fixed points, which may be saturated. A sum over the batch has one known answer at most.

## Results

Networks on the breast cancer data with 32 units per layer, at `max_error` 0.01 with the sigmoid on the client:

| Network | Plan | Seeded keys | Compilation |
|---|---|---|---|
| 5 `tanh` layers, default training | 4 bootstraps | 1.6 GB | 1.6 s |
| 6 `tanh` layers, `alpha=1` | None: `pool-65536` with 31 limbs | 2.2 GB | 2.8 s |
| 8 `tanh` layers, `alpha=1` | 4 bootstraps | 1.7 GB | 1.0 s |
| 3 ReLU layers, `alpha=1` | Refused; 0.05 would fit without bootstraps | | 4.6 s |

The first ran on a local cluster with a largest error of 0.0008 in 569 records. A job of three parts on two workers gave
right results after one worker was killed. Each part is one ciphertext, and is what a failure repeats.

These circuits declare the data's minimum and maximum as their ranges. An independent tester converted the first network with
`convert_sklearn(samples=)`, which widens each end by a quarter of the range, and it was refused with each of five seeds: the noise of the
fifth layer may leave its polynomial's domain. For seed 0, `max_error` 0.05 did not help, and exchanging only the ranges exchanged the outcomes.
So five layers with default training are at the limit, and need `minimum=` and `maximum=`. The tester saw the refusal only at submission, because
a tenant without keys can register it, and `generate_keys()` only lists it in `skipped_circuit_errors`. `keys generate` prints the refusal.

A worker with 4 threads and 4 GB of workspace took 25 to 27 core-seconds per job, for two runs. One with 32 threads and 2 GB
took 44 to 50. Its profile had three times the additions and a third of the key products' share, so it probably split the
hoisted operations to fit its threads' scratch space; a worker tries that before it tries fewer threads.

In the tests, 90 of 600 random circuits
took a bootstrap after nearly every rescale, and none left its bound.

## What failed: ReLU networks

A ReLU is z times a composition of about five signs. The verifier passes an error through each sign by its largest
slope. In a network of four layers those were 82, 25, 13, 21 and a local 0.008, so one layer multiplied the noise by 2^8
to 2^11, where the function's slope is at most 1.13. After two layers it left the margin of a series. This is not the
bootstrap's error, but the reason that deep ReLU networks were refused until they got [a planner of their own](relu-networks.md).

The whole ReLU must become one region. The real part of its argument's error then passes by a certified slope of the
composition. The imaginary part needs its own account, because it is as large as the sign's gap, and bootstraps within
the region reset it.

The prototype analysed such networks outside the compiler. This is what they need, in bits of each unit's range, as the
ReLU's polynomial / the noise's deviation, for 0.01 on probabilities and 2^30 outputs (calculated):

| Network | Interval gains | Affine forms of the gradient | Also sampled ranges |
|---|---|---|---|
| 4 layers of 64, default | 22.3/28.5 | 20.7/26.6 | 19.3/25.7 |
| 8 layers, default | 32.5/38.6 | 27.7/33.4 | 26.1/32.5 |
| 8 layers, `alpha=1` | 15.5/22.1 | 15.4/22.0 | 15.4/22.0 |
| ECG, 187 samples | 25.7/30.3 | 23.9/28.5 | 23.5/28.2 |
| The same, weight decay 0.001 | 21.7/26.3 | 20.5/25.5 | 20.7/25.4 |
| ECG, 1,000 samples | 26.9/30.3 | 25.1/29.0 | 24.9/28.3 |

A bootstrap's bound must exceed the first figure by about 2 bits. So a default network needs both the absorbed sine and
affine forms, which write each ReLU's slope as 1/2 plus a symbol of radius 1/2. CROWN and a Euclidean input ball gained at
most 0.1 bit beyond those. With signs of degrees 15, 15, 15, a bootstrap, then 3, 15, 15, the prototype ran the first
network on 1,024 records in 49 s, with an error of 0.00022 against a bound of 0.0052.

## Rules in 0.5.0

If no pool fits a circuit, `auto` compiles it for the pool `bootstrap-65536` and inserts **bootstraps**, which give a
value its primes back. Each comes as late as possible, at a real value outside any series, so at most 9 rescales lie
between two. `circuit compile` reports `bootstrap_count`, and Performance has
the cost of one.

| Step | Primes | Method |
|---|---|---|
| Slots to coefficients | 4 to 1 | Three factors of the FFT, in the slot order of the generator −3 |
| Raising the modulus | 1 to 33 | Under a **sparse secret** with 32 nonzero coefficients, so the added multiple of the prime is at most 16 |
| Coefficients to slots | To 28 | Four factors. The keys of the first switch back to the main secret |
| Removing that multiple | To 16 | A cosine of degree 216, as a series and two double angles |
| Undoing the sine | To 13 | An arcsine of degree 7 |

Only the raise has an instruction of its own. All such bootstraps of a tenant read the same keys, and all but the smallest
constants are the same too. One that restores fewer primes takes less time.

**Error.** The verifier takes a bootstrap as the identity with an added error of about 2^-23.5 of the value's largest
magnitude, and checks that the value with its error is in range. That bound holds for all such values under the model
above, and fails with a probability of 2^-67. The polynomials are certified on all of their domains, and the constants
for any rounding. [The journal](bootstrap-error-bound.md) has the derivation.

**The sparse secret** comes from the same seed, and would reveal the main one. One key of 100 bits is encrypted under
it, where 128-bit security allows 265. The client refuses any other key to it, and both kinds of its keys in a smaller
secure ring. Part of a bootstrap's error depends on that secret. `decryption_noise_stddev` counts that part √N times, so
`safe_output_count` holds for both secrets.

**Known answers.** A bootstrap turns corrupt data into small real values, so every ciphertext reserves 16 record indices
for a known answer. A circuit is refused if its known answers differ by less than four times its error bound.
