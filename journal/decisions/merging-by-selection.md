# Merging by selection

## The problem

In [the real ring](real-ring.md), a task of the deep network has three or four jobs, and [rotating](merging-by-addition-and-rotation.md) each to its position became a large cost. Four jobs took 1.36 times as long as one [M, best of three]. Sixteen positions took 15 keys of 20 MB, a third
of a tenant's keys, and 15 sections of the linear check. A range was still rounded up to 8 indices.

## Options

Jobs per task are simulated for the benchmark's record counts, with the oldest job and all that fit beside it, from a queue of 8 and of 64.

| Option | Jobs per task [C] | Keys, MB | Per job |
|---|---|---|---|
| Cyclotomic ring, 8 positions | 1.69, 1.74 | 755 | A key switch |
| Real ring, 8 positions | 2.70, 2.85 | About 760 | A key switch |
| Real ring, 16 positions | 2.97, 3.18 | 915 | A key switch. This was built first |
| Offsets that clients select | Copies of one batch never merge | 625 | Nothing |
| Fixed masks in each position's stages | As 16 positions | 610 | A stage and a section of the check for each offset and width |
| **The client repeats its range, and a mask selects it** | 3.21, 3.47 | 610 | A product with a compact mask, and one more input limb |
| The same, widest jobs first | 3.27, 3.59 | | Not built |

Index i of the input holds entry i mod w of a range of width w. So **any** w consecutive indices hold the whole job, in a rotated order that the client undoes, and no alignment or power of two is needed. The worker multiplies each input by the mask of its range,
at the scale of one spare prime, adds the products and divides once. A lone job just drops that limb. Four jobs then took 1.21 times as long as one with IFMA and 1.14 with AVX2 [M, medians of 15 interleaved ratios], for 8% more input bytes.

## The bound

A slot now has one job's encryption noise, instead of all jobs'. Each of the m members' masks is within capacity / scale + 2^-45 of 0 or 1, and multiplies a difference of up to twice the input's magnitude. The verifier adds m times that product, to the bound and as
noise, and one division. At 50 bits that is 2^-36 of the magnitude. A prime below 38 bits is not used, so that this trace of another job's input stays below the division's noise. Such parameters still merge by rotation.

A client can no longer write into another job's indices. Values above about 2^30 times the range would still show through the mask's rounding, but they wrap the modulus first in every test.

## Checks

The mask depends on the job, so it is checked as the split's is: the product has a relation of its own, and the mask is encoded a second time, negated, from the second table of members. All positions share one section.

A folded input carries an arbitrary antisymmetric polynomial, which only an exactly real mask keeps antisymmetric. The split's complex encoder is off by 2^-46, which is 16 units at this scale, and by that argument would turn the input into noise. Both masks now take the symmetric encoder.
They also stay compact, at 128 or 256 residues per limb, because the check's kernel reads them as a factor. Before, each split filled and checksummed two whole copies.

[The real ring's entry](real-ring.md#tests-and-faults) has the fault injection and the cluster's figures.
