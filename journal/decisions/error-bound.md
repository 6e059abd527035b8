# Scales and the error bound

## Problem

The bound must hold for any circuit and any input in range, yet be tight enough for the benchmark's
network to fit 16 limbs and for a sigmoid to meet 0.001.

## Two errors, two rules

Interval arithmetic over single instructions is sound but useless for polynomials. For
1.5x - 0.5x³ it turns [-1, 1] into ±1.5, then ±2.25, and diverges. So a polynomial's range comes
from sampling it, with a margin for its curvature, and an incoming error passes through by its
largest derivative. Noise is complex and can leave the real domain, so that rule has a second-order
term and a limit on the argument's error, and a plan that exceeds the limit is refused.

The sampling margin compounded through repeated squaring: 29 squares of [-1, 1] were "bounded" by
6e27. Ranges are now also clamped by the sum of the coefficients' magnitudes.

## Padding and unused records

Zero is the obvious filler and is wrong: with a range of [200, 210] and a sigmoid of x - 204, it
lands far outside the domain, and one huge slot corrupts all slots. Masking costs a limb. Instead:

- unused record indices hold an in-range record, which doubles as the known answer;
- padding positions have their own ranges, and an additive constant, which is free, moves each into
  the domain;
- after `sum_records`, the sum is copied to all record indices if any node computes on it.

## Approximations

A truncated Chebyshev series for sigmoid on ±16 misses 0.0009 at degree 31, the highest degree of
five rescales. We did not need Remez's algorithm: these functions are dominated by one pair of
poles, so adjusting only the last two coefficients by a convex search is enough. That keeps the
risk score on 7 limbs (see rotation-schedules.md). The error is certified afterwards, so a poor
search could only cost a limb.

## Scales

One fixed scale wastes limbs on large values and precision on small ones, and a scalar factor costs
a limb. We scale each value to about one prime divided by its magnitude, and let a consumer request
an exact scale from whichever operand is still free. Scalars are then free, and sums need no
correction.

The first version met small values of `max_error` badly. Limbs at `full`, after each change in turn:

| Circuit | First version | Finer steps, and matching all products to the largest | A floor on the second factor's scale |
|---|---|---|---|
| exp on ±10, within 0.001 | 13 | 13 | 7 |
| 30-feature sigmoid, within 1e-6 | Refused | Refused | 11 |
| Sum of 1,000 risks, within 0.01 | 14 | 13 | 9 |

Our guess, that mismatched products were forcing extra rescales, was mostly wrong. Printing the
scales showed the cause: extra bits double at each squaring, so T_16 had 38 too many, and its
cofactor was given 38 too few to compensate. Its coefficients rounded to zero, and the analysis
rightly rejected attempt after attempt. The limb count is also not monotonic in the extra bits (13
limbs at 4 bits, 11 at 5), so attempts are sorted by limb count. High precision is still dear: 1e-8
on a small risk score takes 14 limbs.

## The noise model

- The tail factor is 32, not the 24 that covers 2^25 slots and sources, because a job can have 2,048
  parts. Random tests cannot confirm a 2^-40 tail: of 256 circuits, none fails at a factor of 6, and
  12 fail at 2. That shows only that the check can fail.
- Encoding error is the worst case N/2, not a Gaussian. A sparse diagonal with a small weight rounds
  to zero in every coefficient, and its error is then the weight itself.
- Before rounding, the bound is 29 to 88 times the largest error on the benchmark's linear circuits
  and 1.0 times on the risk score, where approximation dominates. It is 208 to 324 times on the deep
  network and 110 times on a dense 256 × 256 product, because errors add linearly. Assuming
  independence would tighten that, but errors share keys and ancestors, and no limb is at stake.

## What the tests found

No test produced a result outside its bound. They found these:

- A constant larger than its sum (x - 204 for x near 204) did not fit the modulus at encoding, so
  the job failed. Limb counts now cover plaintexts too.
- 2 of 2,400 random circuits got `MISSING_KEY` with their own keys: an attempt that missed
  `max_error` anyway needed deeper keys than the final one.
- A floating-point allowance on exact additions was doubled by each of 12 rotation sums, and refused
  a sum of 100,000 squares with an "error" of 0.13.
- The scaling of one branch's argument joined the other branch's stage, and serialized them.

The final run took 8,000 seeds: 6,539 circuits verified, 4,053 with random keysets, 22,240 slices
shortened one at a time, and no violation. The other 1,461 were refused, 934 of them for an
approximation on too wide a range or at too fine a tolerance. Ten minutes of libFuzzer per target
were clean: 1.0 million circuits, 1.3 million keys and 5.5 million ciphertexts.

## Random circuits

`measure_compiler random --seed S --count N` runs random circuits, keysets and stage cuts under encryption, with
inputs at the ranges' corners. Every output must be within its bound, and no key may be read outside a stage's
requirements. `make test` runs 270 seeds, and compares the measured noise with the stated deviation.

Of 28,170 circuits drawn, the compiler accepted 22,762, and none exceeded its bound. Most used small rings
with the primes of `full`; 1,650 ran under `auto` or a secure fixed set. [The
journal](fitted-plans.md) has the seeds and kernels. With `--functions`, 3,211 of 4,720 were accepted,
and none exceeded its bound.

## Rules in 0.5.0

| Source | Bound per slot, before division by the scale |
|---|---|
| Encryption | 11.1 × 3.3 √N + N/2 |
| Encoding of a constant | N/2, or the actual rounding of weights at a small scale |
| Rescaling | 32 √(N (1 + 2N/3)/12) |
| Key switch with special modulus P | 32 √(Σ m (3.3 N D/P)²/12), over the digits with products D. m is 1 under `auto`, and otherwise the digit's prime count |
| Floating point | 2^-45 of the magnitude, per encoding or decoding |

The factor 32 bounds the tail of a product of two Gaussians over 2^49 slots and sources. The real ring has 2N, 65 and 11.2 for N, 32 and 11.1.
Errors add linearly, with no assumption of independence, and pass through a polynomial by its largest derivative.
