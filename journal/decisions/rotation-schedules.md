# Rotation schedules and key bytes

## Problem

A lease is as large as the slices that a plan reads, and key products are also most of a job's time:
52% of the samples in a profile of the four benchmark circuits at `model-2048`. So the schedule
decides both memory and throughput.

All figures are at `full`, with keys bit-packed (101.6 MB for a whole key). Times are processor time
on one core of a shared 32-vCPU AMD EPYC guest.

## One representation for all variants

We first listed the variants as separate algorithms. They are all two trees: baby steps hang from
the input, giant steps accumulate toward the result, and each edge is one key. A star is a key per
step, a chain is Horner's rule, and a tree over the keys that a tenant happens to have composes
missing steps. One builder, one emitter and one error rule then serve them all.

## Key bytes against time

Dense d × d products on 2 limbs, from `measure_compiler variants`: 15 interleaved rounds, best /
median / worst. The last column is the median of an earlier run, while the host was busier.

| d | Variant | Keys | Key MB | Estimated ms | Measured ms | Busy host |
|---|---|---|---|---|---|---|
| 16 | Hoisted | 15 | 35.6 | 6.6 | 4.5 / 4.6 / 5.2 | 27.8 |
| 16 | Double-hoisted | 6 | 14.3 | 4.8 | 3.8 / 4.1 / 4.5 | 23.1 |
| 16 | **Horner** | 4 | 9.5 | 4.8 | 3.6 / 3.9 / 4.3 | 23.6 |
| 16 | Power of two | 4 | 9.5 | 6.5 | 5.1 / 5.3 / 5.7 | 31.4 |
| 16 | Two keys | 2 | 4.8 | 7.0 | 6.0 / 6.1 / 6.8 | 39.0 |
| 64 | Hoisted | 63 | 149.7 | 26.1 | 21.0 / 21.4 / 30.8 | 73.0 |
| 64 | Double-hoisted | 14 | 33.3 | 12.8 | 9.5 / 10.4 / 14.1 | 40.9 |
| 64 | **Horner** | 8 | 19.0 | 12.8 | 8.8 / 9.3 / 13.4 | 41.7 |
| 64 | Power of two | 6 | 14.3 | 20.8 | 14.3 / 15.4 / 19.4 | 65.7 |
| 64 | Two keys | 2 | 4.8 | 26.0 | 19.1 / 20.4 / 27.7 | 86.4 |
| 256 | Hoisted | 255 | 605.8 | 103.9 | 90.6 / 92.8 / 94.1 | 270.2 |
| 256 | Double-hoisted | 30 | 71.3 | 36.6 | 25.5 / 26.2 / 26.9 | 88.2 |
| 256 | **Horner** | 16 | 38.0 | 36.6 | 22.8 / 23.5 / 25.0 | 89.6 |
| 256 | Power of two | 8 | 19.0 | 68.9 | 46.4 / 47.7 / 50.9 | 170.1 |
| 256 | Two keys | 2 | 4.8 | 95.3 | 65.4 / 66.8 / 67.7 | 232.4 |

The compiler selects the bold rows. We expected Horner to trade time for bytes, but it is no slower:
it makes the same key switches, on one key that can stay in cache. The conventional objective selects
it too, by its tie-break.

The first cost model put the two-key variant at 44 ms for d = 256, 1.2 times Horner, and it measured
2.5 times. Each iterated baby step writes its own partial sums and adds them to the earlier ones,
which the fused hoisted operation avoids. The model now charges for that.

## Each technique alone

Each row turns off one technique, by a temporary patch or by recomputing sizes from the plans, and
leaves the others on. Means over 8 benchmark tenants; times are estimates.

| Technique | Measured on | Without | With |
|---|---|---|---|
| Slices instead of whole keys | Risk, matrix, rolling, deep | 698, 889, 584, 3,289 MB | 110, 20, 4.7, 1,798 MB |
| Inputs on the fewest limbs instead of all 16 | Risk, matrix, rolling | 617, 880, 584 MB | 110, 20, 4.7 MB |
| Sparse search | Deep network | 2,803 MB, 572 ms | 1,798 MB, 491 ms |
| Horner and composed trees instead of a key per step | Matrix product | 31.5 MB | 19.6 MB, same time |
| Charge for key bytes | Deep network | 1,942 MB, 482 ms | 1,798 MB, 491 ms |
| Long baby steps | Keyset of five dense sizes, 16 to 256 | 28 keys, 66.5 MB | 19 keys, 45.1 MB |
| Free reuse of other circuits' keys | A tenant's keyset | 1,892 MB | 1,860 MB |
| Folding linear operations | Scaler, 8 × 30, 1 × 8, sigmoid | 9 limbs, 167 MB, 78 ms | 6 limbs, 69 MB, 30 ms |
| Near-minimax coefficients | Risk score | 142 MB, 75 ms | 110 MB, 60 ms |
| Equalizing input magnitudes | The breast cancer example | 11 limbs, 248 MB, 161 ms | 8 limbs, 127 MB, 81 ms |

Lazy relinearization saves key switches but no bytes, because there is one such key. We did not time
it alone.

## Sharing a stride

The first attempt only made other circuits' keys free in the objective. For dense sizes 16 to 128 it
saved nothing: 18 keys either way. With interleaved records a step of one element is a different
number of slots in each layout, and a poorer stride costs more time than a key saves.

What works is to swap the roles. The baby steps are the multiples of d/8, say, and Horner's rule
covers the low digit with a step of one element. Those baby steps are the same eighths of the slots
for every d, at no cost in time. Strides of three times a power of two were slightly better under
the objective for d = 128 and broke the sharing again, so they are tried only when the diagonal
count is not a power of two.

## Scattered diagonals

The deep network is 10% of the jobs and about 70% of the compute, and no stride helps its 12 random
offsets per layer. But 13 offsets have 156 differences modulo 256, so some repeat. A giant step equal
to a repeated difference lets two diagonals share a baby step, and later layers can aim at the keys
of earlier ones. The search adds giant steps greedily and covers the offsets by a greedy set cover.
Means over 16 networks:

| Starting points | Keys | Key MB | Estimated ms | Compile ms |
|---|---|---|---|---|
| None: one hoisted key per diagonal | 61 | 2,970 | 559 | 6 |
| 1 | 33.4 | 1,855 | 500 | 37 |
| 4 | 32.2 | 1,824 | 495 | 52 |
| **8** | 31.2 | 1,766 | 493 | 92 |
| 16 | 31.6 | 1,783 | 488 | 159 |
| All 255 | 29.9 | 1,695 | 493 | 1,922 |

The charge per key limb, `kKeyLimbCost`, in NTTs:

| Charge | 0 | 0.5 | 1 | **1.5** | 3 | 6 | 20 |
|---|---|---|---|---|---|---|---|
| Key MB | 1,933 | 1,917 | 1,856 | 1,766 | 1,608 | 1,165 | 311 |
| Estimated ms | 482 | 482 | 486 | 493 | 520 | 682 | 1,709 |

1.5 buys 9% of the bytes for 2% of the time, and beyond 3 the price rises quickly. It was chosen from
this table, not from cluster runs. A pool that holds few of its keys might prefer 3 to 6.

Because the search is greedy, a search restricted to the keys of a free choice can end worse than
that choice. So the gateway also computes the free choice, and takes it if the tenant has its keys
and it costs no more.

## Rejected on paper

- **Record-contiguous slots** make diagonals periodic and tiny, but every diagonal splits in two at
  the record boundary, which doubles the deep network's keys.
- **Two primes per layer instead of three**, with scales near 2^32, would meet 0.001 at `model-2048`
  but not at `full`, so the model would stop being a model.
- **Leaving a layer's output rotated** adds no freedom: offset 0 is always present, so any cover can
  already be shifted to contain step 0.

## Stage size

A stage per layer would make a whole layer's keys the smallest budget. A stage per key would repeat
the decomposition for each. We cut wherever a stage would exceed the plan's largest slice, and the
executor fuses adjacent pieces of one hoisted operation again. A cut then costs time only when the
scheduler uses it.

## Variants of a matrix product

| Variant | Keys for d dense diagonals | Selected when |
|---|---|---|
| Hoisted | d - 1 | There are few diagonals |
| Double-hoisted | 2(√d - 1) | The giant steps are irregular |
| Horner | √d | The matrix is dense or banded |
| Power of two, two keys | log2 d, 2 | The tenant has only such keys |
| Sparse | | Up to 24 scattered diagonals have repeated differences |

Baby steps are fractions of the slot count where possible, so circuits of different lengths share them.
