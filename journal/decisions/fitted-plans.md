# Plans fitted to their circuits

## Problem

In 0.3.0 the mean job took 61 core-ms of arithmetic: 56% for the deep network and 39% for the risk score. A key
switch was quadratic in the limbs while up to 500 permitted bits of modulus were unused, and the deep network's
noise bound was 3e-6 of a budget of 1e-3. Hand-tuned prototypes were 4.6 times cheaper. The task was to get there
with passes that know no circuit.

## Each gain by itself

`measure_compiler forms --seed 3 --count 7` adds one form at a time and runs the plans alternately, on 256 records
of the risk score and 64 of the deep network. The machine had a load of 70 on 32 cores, so the table has the best
and the median ms of processor time. The chain keys' kernels are already about 1.12 times faster than in 0.3.0.

| Step | Risk score | Estimated | Key MB | Deep network | Estimated | Key MB |
|---|---|---|---|---|---|---|
| Chain keys at `full` | 60, 79 | 47 | 112 | 382, 480 | 314 | 1,694 |
| Hybrid keys | 53, 79 | 47 | 48 | 301, 349 | 229 | 1,402 |
| Hoisted sums, with one rescale after them | 42, 56 | 34 | 59 | The same plan | | |
| Fitted scales, with one rescale per cubic | 41, 62 | 33 | 62 | 169, 209 | 143 | 644 |
| Lanes | 32, 38 | 22 | 56 | The same plan | | |
| A pool of the catalog | 21, 33 | 20 | 40 | 99, 110 | 97 | 525 |
| Pairs | 12, 16 | 10 | 40 | The same plan | | |

Hybrid keys alone gain less than the prototypes' 1.5 and 1.6. Under a fixed set the charge for key bytes makes the
risk score reuse one large shape on all levels, and the deep network's top levels leave no prime to borrow.

## Options, from the prototypes

| Option | Result |
|---|---|
| Hybrid keys on the primes of `full` | Deep 1.6, risk 1.5 (calculated) |
| Rotation sums of radix 2, **4**, 8 | Radix 2 is 1.28 times slower, and 8 ties with more keys |
| Giant steps in the deep network with hybrid keys | One or two per layer ran at 0.87 and 0.72 of the speed |
| A key for s³, or that for s² twice | 4.7 against 4.2. SEAL cannot make the first, so fixed sets take the second |
| Levels that are always prefixes of one chain | 4.1 against 4.6: the last cubic needs 106 bits, and every layer pays for that limb |
| The risk score at N = 8192 | Needs about 228 bits, against 214 |
| Sharing a pass or a ciphertext between jobs | No gain; at most 1.3 to 1.6, and one bad input would spoil other jobs |
| KLSS, grafting, 32-bit limbs | About 1 (calculated) |

## Fitting the chain

A rescale keeps a value's headroom, which is its modulus over its scale, and a product spends the other factor's
scale of it. So only the scales of factors and weights cost modulus. The allocation gives each noise a share equal
to that cost: 2 for a cubed value, 1 for a squared one or for weights, and 0.06 for the rest. The fitter then walks
the levels from the outputs up. It finds the prototype's 11 limbs for the deep network by itself.

A second scale assigner was not needed. The old one matches the terms of any graph by requests, so it now takes
the fitted scales as its natural ones, and a level's divisor instead of a prime.

What failed:

- **The largest request wins.** In Paterson-Stockmeyer a power has several users. A scale 5 bits above what its
  square wanted doubled with each further square, until the output overflowed, so no such polynomial got a fitted
  chain. Now a square alone sets its operand's scale, and the other factor of a product adapts.
- **The widest margin with equally many limbs.** It spent spare primes that the key switches needed. The risk
  score's sum took three digits instead of two (11.1 against 10.2 ms, estimated), and the rolling sum at `full`
  two special primes (3.5 against 1.9 ms, measured). Chains are now ranked by estimated cost. One bit of margin
  counts as 3%, so that a retrained model fits the old keys.
- **Worst-case encoding errors.** N/2 is 14 bits at N = 32768, where the actual roundings of 13 diagonals sum to
  about 10. That would break 100 bits per layer. The verifier rounds each small-scale constant itself.

Estimated ms for pools of degree 16384, each of 430 bits unless stated:

| Bit sizes | Logit ±16, 60 features | 26 features | ±6 | ±25 | tanh network |
|---|---|---|---|---|---|
| 5 × 50, 40, 41, 41, 43 (415 bits, the prototype's) | 11.0 | 9.1 | 6.8 | 20.7 | 12.0 |
| **6 × 50, 23, 30, 36, 41** | 10.2 | 9.7 | 6.5 | 18.6 | 10.2 |
| 6 × 50, 22, 28, 38, 42 | 10.5 | 9.9 | 6.2 | 18.3 | 10.3 |
| 6 × 50, 40, 44, 46 | 10.9 | 10.2 | 7.1 | 18.6 | 13.0 |
| 7 × 50, 22, 28, 30 | 13.1 | 10.9 | 7.0 | 21.5 | 12.4 |

No pool gets the risk score to 5 limbs: it needs about 270 bits.

## Lanes

The prototype shipped tables for one sigmoid. The compiler fits lanes to any series instead, in about 30 ms per start.

| Fit of degree 31 with 16 lanes | Starts within 1e-4 |
|---|---|
| Gauss-Newton from random lanes, with a penalty on the weights | 2 of 36. Lanes leave their range, with gains up to 1e7 |
| A penalty on weight times gain, and a greedy start | 9 of 42 |
| The same, with the weights solved exactly after each step | 18 of 20 |

A slope of 1.2 cannot reach the highest degrees, and 1.85 amplifies noise a hundred times more. The search is
chaotic, so its inputs are rounded to 2^-28: a last bit of the C library's `cos` must not give the gateway other
lanes than the client.

The prototype weighted the lanes under encryption and returned their sum. Here the weights are part of decoding,
which is 16 products per record beside the decoder's FFT. That saves 25 bits of modulus at every level, and costs
the whole of c0 in the result. Lanes serve outputs only, because summing them under encryption takes as many key
switches as they save.

Noise that differs between lanes has a gain of about 2,000, where the polynomial's slope is 4. Errors from before a
sum over all of a record's slots are equal in every lane, and the verifier takes the slope for those. Without that,
the input and the weights would each need 9 more bits.

## Random circuits

22,762 ran under encryption, and none exceeded its bound. The seeds started at 30000, 40000, 120000, 130000 and 140000
for drawn parameters, at 50000 with AVX2 and 60000 with the portable kernels; at 20000, 70000 and 80000 (AVX2) for
`auto`; and at 100000, 110000 and 90000 for `small`, `medium` and `full`. Fewer than 50 had lanes or a key for s³, so
both have tests of their own. Two more seeds failed other checks, and are now tests:

- 120891 has a constant output. Its deviation of zero was taken for that of a stored plan, which states none.
- 131070 needs no key and compiles only with fitted scales. An empty keyset counted as one of chain keys, so the
  gateway would have refused what `circuit compile` accepted.

## Time, keys and bytes by key form

| Circuit | Parameters | N | Limbs | Key MB | ms | Input kB | Result kB |
|---|---|---|---|---|---|---|---|
| Risk score | `full`, chain keys | 32768 | 7 | 112 | 54 | 1,311 | 410 |
| | `full` | 32768 | 7 | 56 | 28 | 1,311 | 203 |
| | `auto` | 16384 | 6 | 40 | 11 | 586 | 120 |
| Matrix product | `full`, chain keys | 32768 | 2 | 20 | 14 | 389 | 410 |
| | `full` | 32768 | 2 | 20 | 14 | 389 | 219 |
| | `auto` | 4096 | 1 | 0.1 | 4.8 | 94 | 65 |
| Rolling sum | `full`, chain keys | 32768 | 1 | 4.1 | 2.8 | 205 | 410 |
| | `full` | 32768 | 1 | 3.9 | 2.7 | 205 | 287 |
| | `auto` | 4096 | 1 | 0 | 0.05 | 62 | 133 |
| Deep network | `full`, chain keys | 32768 | 16 | 1,694 | 402 | 2,970 | 410 |
| | `full` | 32768 | 14 | 644 | 162 | 2,601 | 254 |
| | `auto` | 32768 | 11 | 525 | 95 | 2,253 | 254 |

## Random circuits by kernel and parameters

Each cell has the number of random circuits that ran under encryption, of the number drawn. The compiler
refused the rest as too deep, too precise or too wide in range. None exceeded its bound.

| `KEYLEASE_INSTRUCTION_SET` | Drawn parameters | `auto` | `small` | `medium` | `full` |
|---|---|---|---|---|---|
| `avx512-ifma` | 14,982 of 18,500 | 691 of 800 | 393 of 700 | 150 of 200 | 101 of 120 |
| `avx2` | 4,052 of 5,000 | 315 of 350 | | | |
| `portable` | 2,078 of 2,500 | | | | |

## Forms and passes

Under `auto`, a plan takes the smallest pool of the catalog that fits, from N = 4096 to 65536. Batch sizes are
rounded up to a power of two from 16 to 8,192, and all larger batches share one class. Each class gets the
plan with the least estimated time of all servers, transfers included, among those that the tenant's keys
serve. Every plan accepts any batch.

| Form | Applies to | Saves | Under a fixed set |
|---|---|---|---|
| Fitted scales | Every node | Limbs: each level has the fewest primes that its noise allows | On prefixes of the chain |
| Hybrid keys | Every key switch | NTTs and key bytes: unused primes become special primes | Yes |
| Hoisted sums | Sums over a vector | Half of the decompositions, at four terms each | Yes |
| One rescale per cubic | `polynomial` of degree 3 | A limb and a division | With the relinearization key applied twice |
| Pairs | Inputs that only narrowing matrices read | Half of the slots, at two elements each | No |
| Folded inputs | Other real inputs | Half of their bytes, for a conjugation | No |
| Lanes | An output's polynomial of degree 5 to 64 | Half of the relinearizations | If slots are idle anyway |

With lanes, each idle copy of the argument is squared k times, with constants of its own. Decoding takes a
weighted sum of the copies, which is a polynomial of degree 2^k.

A generation whose keys are all chain keys, as from `--steps`, gets none of these forms.

| Pass | Decides |
|---|---|
| 1. Folding | Merges rotations and consecutive linear operations; equalizes the magnitudes of input elements |
| 2. Lowering | Diagonals, rotation sums and polynomials of least depth, with a range for every position |
| 3. Noise allocation | The noise that each node may add, by its gain to the outputs |
| 4. Chain fitting, scale assignment | The primes of each level, from the outputs backward, and exact scales |
| 5. Key and rotation scheduling | Each key's digits and special primes; baby and giant steps |
| 6. Emission | Instructions. A sum of products is relinearized and rescaled once |
| 7. Verifier | Recomputes scales, overflow, the error bound and the noise's variance from the instructions |
| 8. Staging | Stages and their requirements; inputs, outputs and batch limits |

`slot_planner.cc` repeats passes 2 to 7, from the cheapest chain on, until the verifier accepts a program.
If no fitted chain works, it takes one prime per rescale. `circuit_compiler.cc` chooses among rings and
layouts.

A matrix product splits each diagonal's offset into a baby step and a giant step. The compiler takes
the split and the keys with the least estimated time plus a charge per key byte.
The conventional objective, used by the whole-key policies, drops that charge and takes chain keys.

`SelectKeys` chooses one keyset for all of a tenant's circuits. With given keys, the compiler composes a
missing step from the others and counts the added noise. Under `auto` it fits the levels to the keys at hand, so
a retrained model usually needs no new key. Under a fixed set it finally packs fewer records per ciphertext, which
shrinks all steps. Otherwise it returns `MISSING_KEY`.

No stage reads more key bytes than the plan's largest key, or the two of a cubic, so any budget that
holds those can run the plan. Stages that run together share their hoisted decomposition.

## Advice at registration

`keys generate --steps` said that `keys extend` can make circuits faster, but a circuit is often registered much later, and then ran 3 to 8 times slower without a hint. Extending
at registration would need the secret and could upload gigabytes unasked. So the command and Python's logger now advise it, if the circuit runs and `keys extend` would add keys for it.
That takes a second compilation, which only generations without any hybrid key pay for. `RegistrationUnderKeysOfStepsAdvisesToExtendThem` and its Python counterpart cover it.

## Rules in 0.5.0

| N | Primes, in bits | Total | Limit |
|---|---|---|---|
| 4096 | 50, 45 | 95 | 106 |
| 8192 | 3 × 50, 34, 30 | 214 | 214 |
| 16384 | 6 × 50, 23, 30, 36, 41 | 430 | 430 |
| 32768 | 16 × 50, 27, 29 | 856 | 868 |
| 32768, in the real ring | 15 × 50, 32, 36, 38 | 856 | 868 |
| 65536 | 33 × 50, 27, 29, 40 | 1,746 | 1,747 |
| 65536, for bootstraps | 30 × 50, 2 × 31, 2 × 30, 3 × 29, 28 | 1,737 | 1,747 |
