# Hybrid keys on one pool of primes

## Problem

Workers were at their ceiling, and the deep network was 56% of the mean job. In 0.3.0 a key has one digit
per prime and one special prime, so a key switch on L limbs takes (L + 2)(L + 1) transforms and reads
2L(L + 1) limbs of key. A deep job ran 2,558 NTTs and read 2.4 GB of keys, while up to 500 permitted bits of
modulus were unused. [key-switch-memory.md](key-switch-memory.md) had concluded that SEAL's keys rule out
wider digits. That was wrong.

## Options

Prototypes ran the benchmark's circuits under encryption. A gain is over 0.3.0's arithmetic, as the median
of paired thread times; the mean job is calculated from the four circuits.

| Option | Deep network | Mean job | Key bytes | Outcome |
|---|---|---|---|---|
| Borrow the next primes of `full` as special primes | 1.6 | 1.5 | -15% | Possible on every stored set |
| The same with two more primes | 2.3 | 1.8 | -36% | |
| Also fitted scales and small rings; Q always a prefix of one chain | 3.7 | 4.1 | -70% | |
| **The same, with Q and P any subsets of one pool** | 4.1 | 4.6 | -72% | Chosen |
| KLSS | 1.2 on a top-level rotation, calculated | About 1 | +41% | Hybrid keys are better on both |
| Grafting; 32-bit lanes | | About 1, calculated | | Limbs already carry 48 bits, and scales exceed 30 |

With subsets a rescale divides by a ratio of primes, so scales no longer follow prime sizes. The deep
network's last cubic needs three limbs for its noise protection, and a prefix chain pays for that third limb
in every layer. Subsets need no other kernel, only a list of primes per key, so they went into the key format
from the start.

Schedules that the prototypes rejected: giant steps in the deep network (0.87 and 0.72 of the speed of
hoisting every rotation); sums of radix 2 (1.28 times slower than radix 4, with which radix 8 ties); one digit
in the second layer (50 MB fewer keys, no time); omitting the division of c0 between layers (36 of 455 NTTs,
no time).

## Decisions

- **Sets of primes are bit masks.** A pool has at most 61 primes, so a basis is two words, and has one encoding.
  The prototype kept ordered lists and permuted limbs before each division; with masks, limbs are addressed by
  their index in the pool and never move.
- **A chain key is the shape with one prime per digit.** One routine switches with both kinds, and digits of two
  primes remain a way to read a chain key. Only the order of limbs in a key differs (`KeyLayout`).
- **A hybrid key is one segment, with `limb_count` 1.** Leases, transfers and eviction count segments, so they
  needed no second mechanism. The cost is a misleading field name.
- **The shape names its ring.** One flat list of keys then serves a generation with several rings.
- **Coverage is exact.** A hybrid key can switch any subset of its data primes, but `Covers` does not use that: the
  noise would differ from the plan's. A plan that wants one key on several levels names it on each.
- **A rotation with one use is fused** with its plaintext and its sum, in registers. The previous routine wrote
  each rotation to two limbs of scratch, which is 6 MB for a layer's 12 terms.

## Basis conversion

A remainder modulo one or two primes stays a mixed-radix integer that the first NTT pass reduces. From three
primes on it is converted exactly, 256 coefficients to all targets at a time. Converting per target would read
eight source limbs, 2 MB, from L3 for each.

The prototype rounded the quotient in floating point. Fixed point with 28-bit factors needs no conversion of
64-bit integers, which AVX2 lacks, and gives every instruction set the same bytes. It misrounds only within 2^-20
of a tie, where the other representative is as small. Residues of primes above 50 bits are split in two rows, so
that SEAL's usual 60-bit primes can feed the vector kernels. The conversion is 7% of the deep network's time and
14% of the risk score's.

## Keys from SEAL

The sum of SEAL's digits for the primes of a digit, cut to the shape's primes, is the key for that digit. It
holds the source secret times SEAL's special prime, not times the shape's P. Rescaling the key would multiply its
error, so the evaluator multiplies the switched polynomial by P over that prime; the header's `is_summed` says so.
A prototype checked this with keys, encryption and decryption in SEAL:

| Chain | Limbs + special primes, digits | Key MB, summed / chain | NTTs, summed / chain | Error, summed / SEAL's own rotation |
|---|---|---|---|---|
| `full` | 6 + 7, one | 4.8 / 16.0 | 39 / 56 | 1e-9 / 8e-8 |
| 878 bits | 11 + 6, two | 13.6 / 52.1 | 68 / 156 | 1e-9 / 4e-7 |

A summed digit has the errors of all its primes. A plan does not know where its keys come from, so outside the
catalog `GetKeyNoiseVariance` always allows for that, at most 1.5 bits for eight primes, and catalog pools refuse
summed keys. Tests measure both variances to within 10%.

The import checks the chain key through SEAL and then sums it. Checking the summed key directly failed on paper: a
digit may exceed P by design, and SEAL cannot decrypt on primes that are no level of its chain.

## The time estimates

The four constants of `operation_figures.cc` were first set from the prototype's profiles. They were then checked
against 204 random key switches, divisions and tensor products in the four smaller pools, with uncached keys, on a
guest at a load of 40. Least squares gave 0.083, 0.094, 0.0075 and 0.27 ns, against 0.095, 0.06, 0.007 and 0.3, with
80% of the estimates between 0.75 and 1.16 of the measurement. The first constants fit as well, so they stayed.
Key switches at N = 4096 are underestimated by 30%, because of fixed costs per call.

## Cost and noise of a key switch

With d digits D_j on n primes in all, `operation_figures.h` derives these, and the time and workspace:

| | Figure |
|---|---|
| NTTs of a key switch and its division | (d + 2) n |
| Key | 2 d n packed limbs; half of them on the wire |
| Variance of a key switch, per coefficient | 10.5 N / 12 · Σ (D_j / P)². Outside the catalog each term is multiplied by its digit's prime count, which allows for [keys from SEAL](../../docs/keys.md#keeping-the-secret-in-seal) |
| Variance of a division, per coefficient | (1 + 2N / 3) / 12 |

## The evaluator's interface

A value's **basis** is its data primes, with product Q, and its special primes, with product P. A
key's **shape** cuts its data primes into digits and names its special primes.

| Kind of key | Digits | Special primes | Segments | Serves |
|---|---|---|---|---|
| Hybrid | Any | Any others of the pool, or none | One | Any subset of its data primes |
| Chain | One per data prime, as in SEAL | The chain's | One per limb count | The same. Two primes may act as one digit, for half the NTTs and about one prime more noise |

- A key switch returns its result modulo QP, which can be added, multiplied by plaintexts and rotated again.
  `DivideInPlace` then keeps any primes, with one rounding. Dividing by P and rescaling are its special cases.
- `SumRotations` computes sums of plaintexts times rotations of one ciphertext from one decomposition.
- The evaluator accepts only a `BoundKey`, whose tenant, generation, secret, parameters, digest, role,
  Galois element, target and shape have been checked.

With d digits on n primes in all, a key switch and its division take (d + 2) n NTTs, and the key has 2 d n limbs,
half of them on the wire. `operation_figures.h` derives the noise, time and workspace.
