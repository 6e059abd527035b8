# Digits of two primes

## Problem

A key switch on k limbs takes k(k + 1) transforms to decompose, because a key that SEAL can produce has
one digit per prime. OpenFHE with four digits takes less than half as many at `full`, and tied with us.
Wider digits normally need more special primes, and so other keys.

## Two observations

The key entry of prime j holds P s' in limb j and zero in the others. The sum of entries j and j + 1
is therefore the key for a digit modulo the product of the two primes. Every stored key already
contains the keys for wider digits.

Such a digit has 90 bits, and the special prime has 50. The noise is about 2^45 times the usual, which
destroys a value at scale 2^45. But a listing of the benchmark's plans showed that most key switches
run at a scale of 2^86 to 2^90, just before a rescale: all 25 unhoisted ones of the deep network, 10 of
the risk score's 15, and 7 of the matrix product's 8. The rescale divides the noise by a prime again.
By the noise model, a pair of 45-bit primes then adds 0.18 of the rescale's own noise, and the pair with
the 50-bit first prime 5.7 times. With an odd limb count, the first prime stays single.

## What was built

- A digit is the centered remainder modulo two primes, held as two arrays. The fused mod-down and
  rescale already computed exactly that, so both now use `Remainder`.
- The first pass of the NTT forms low + high × prime with one more butterfly. The fused rescale used a
  separate pass for it, and no longer does.
- The key product is unchanged: two terms point to one transformed digit. The key bytes are the same.
- The compiler decides as before with one-prime digits. It then marks the nodes whose two-prime noise
  is at most 8 times their rescale's, repeats the analysis, and keeps the marks only if the plan still
  meets `max_error`. No circuit loses a limb or is refused because of them.
- The mark is a permission in the instruction. A stored plan has none and runs as before, and a worker
  that ignores it stays within the bound.

## Gain

Time over that of one-prime digits, on two KVM guests (Zen 5, AVX-512, shared hosts). Both variants
alternated with release 0.1.0 for 15 rounds, and each figure is the quotient of their median paired
ratios. The one-prime build also had a few experimental branches in its loops.

| | 8 vCPUs | 2 vCPUs |
|---|---|---|
| Product with relinearization and rescale, `full`, 16 limbs | 0.73 | 0.90 |
| Deep network, `model-2048` | 0.86 | 0.91 |
| Risk score, `model-2048` | 0.92 | 0.93 |
| Matrix product, `model-2048`, 2 limbs | 0.92 | 0.91 |

Half of the transforms are far from half of the time, because the key is read in full either way.

## Cost

The deep network's bound at `full` rises from 6.0e-6 to 5.3e-5, against a `max_error` of 1e-3, because
the noise moves its results to the next rounding grid. Keeping the 50-bit prime single on even limb counts
would avoid most of that for one more digit, and was not built.

Of 8,000 random circuits, 6,539 compile, as many as before, and all stay within their bounds.

## Not adopted

- **Cheaper giant steps in the schedule search.** Over 16 deep networks it saved 1.2% of the key bytes
  and cost 0.5% of the estimated time, so the search is unchanged.
- **Keys stored as sums** would halve the bytes of these key switches. A worker could then neither serve
  peers nor use the key for a baby step, and the pairs depend on the parity of the limb count.
- **Three primes** give a noise of 2^94, above the scale.
- **Rotations at scale 2^45** could borrow the next prime as a second special prime. On paper, the risk
  score's rotations on 6 limbs then take 40 transforms instead of 49, but read 56 key limbs instead of
  42. A rotation at the top level has no prime to borrow, which is why OpenFHE's four digits remain
  close there.

## The rule

With a chain key, a digit has two primes in a relinearization or giant step if that adds at most 8 times the noise of the
following rescale and the plan still meets `max_error`. Otherwise it has one.
