# Merging jobs during their dot products

## Problem

The benchmark's risk score is 45% of the jobs and a third of the arithmetic. Its dot product takes 62% of its 19 core-ms, and its sigmoid the rest, for 165 records
in 8,192 slots on average. [Merging by rotation](merging.md) fits only about two such jobs, because their features fill the slots. After the dot product, though,
each record needs one slot.

## Method

With B records per ciphertext and k jobs, let P_c be the weights at the positions that are c modulo k, and zeros elsewhere. Then

    y_t = the sum over j of P_((t + j) mod k) x_j
    z   = the sum over t < k of rotate(y_t, tB)

has job j's partial sums at the positions that are j modulo k. The rest of the sum has steps that are multiples of k, so it, the conjugation and the function run once.
That takes k - 1 key switches and no extra level, and the inputs keep their packing.

## Options

Times are for the study's prototype on a busy Intel guest, unless they say otherwise.

| Option | Result |
|---|---|
| Merge by rotation | About two jobs |
| Merge by addition | 64 jobs of one record, but inputs cannot omit their repetitions (600 kB against 150), and larger jobs overlap |
| The prototype: one key for each t, and a hand-written head before the compiled sigmoid | Gains 1.9, 2.8, 3.7 and 4.1 for 4, 8, 16 and 32 jobs, and 1.0 to 1.2 for two. Keys grow from 43 MB to 70 to 160 per plan. It had no bound of its own, and its lone plan had another input format |
| A head with a hand-derived bound, whose result is an input with an inherited error, as for trees | Not built: the verifier would not be the only source of the bound |
| A graph at the merged capacity | Not built: each job sums another window of the weights, so a position has no single range or gain |
| **The graph of one job, with a job offset per value** | Chosen |

### Job offsets

A value with the offset t holds, at position p, what job (p - t) mod k alone would have there. y_t has the offset t, and a rotation by u turns t + u into t. So the ranges, gains
and noise limits of one job's graph hold unchanged, and every pass but two ignores merging:

- The lowering orders a sum's steps from short to long. The lone plan goes the other way, so that its period shrinks.
- The emitter computes each node at the offsets that the outputs need. Terms that read one offset share a decomposition.

One schedule of scales and keys thus serves every k, and the merge is a tree of radix 4 over the keys that any sum needs: 9 rotation and conjugation keys for 32 jobs, where the
prototype had 32. The price is that 7 of the 31 switches have an operand over QP, and so half a division. Putting the step of radix 2 first would share all keys with the lone
plan, but make that 15.

The verifier has two new rules: the masked product, and `CheckJobSeparation`, which derives each value's offsets from the masks and Galois elements alone and refuses an output with any but 0.

### The weights' rounding

A rounded mask is not exactly zero, so other jobs' records reach a result. The prototype measured 3e-7 at the usual scale, above the noise of 5e-8, and raised the scale by a fixed
10 bits. Here the leak is a noise source of variance N/12 per masked weight, with a share of the noise budget. It is therefore within the stated `decryption_noise_stddev` for any circuit, and
the chain pays only what it needs: the weights' scale rises from 2^28 to 2^34. Its worst case is in the bound. The first test of this also passed with that
variance set to zero: the result's compaction was 95% of the stated deviation, and equal records cancel most of the leak. It now removes the compaction and draws random corners. Without the term it fails in all three of its cases.

That test showed that the term was half of what real weights leak in the cyclotomic ring, where their rounding is real too. The deviation before compaction was then up to 1.16 of the stated one, and 1.03 with it. The error bound was not affected. The term is now twice as large there.

### One input format

The merged plans have no lanes and need the mask's bits, so they are compiled first. The lone plan is then fitted to their input's scale and to a subset of its primes, and keeps its lanes.
The other way around, a scale that suits lanes may be too small for the series. A lone job from the merged graph would have needed no second search, but has 10 relinearizations instead of 5.

| Features, batch | Input, unmerged and merging | Estimated lone job, with its bytes | Job counts |
|---|---|---|---|
| 28, 1 to 128 | 149 kB, 153 | +1.6% | 4 to 16 |
| 28, 512 | 585 kB, 620 | +2.4% | 4 to 16 |
| 48, 1 to 64 | 149 kB, 153 | +1.5% | 4 to 16 |
| 48, 256 | 585 kB, 614 | +2.8% | 4 to 16 |

- An input that sends one repetition merges as long as k divides that repetition's period: the masks are then in the same subring, and the sum still cancels the omitted coefficients.
  The lone plan's spare bits go to its weights, whose scale reached 2^42, near the limit of 2^43 up to which the encoder's error bound proved those coefficients zero. They are exactly zero at any scale, since the first
  butterflies subtract equal numbers, and a test now says so.
- A folded input cannot merge, because its conjugation comes first. Its batch class sends one of two repetitions instead, which has the same bytes.
- A job count is kept if it gains 1.5 by the estimate, since each has its own constants and linear check. That drops 2, except without lanes. It must also gain 1.15 over half the count, which drops 32
  for the benchmark: it saved 5% of a job, for 100 MB more per plan and worker and twice the workspace per task. See [the victim cache](victim-cache.md).

### The k x k products

As k separate sums, the products read each operand k times, through more streams than the caches have ways. `MultiplyCyclically` copies a tile of 128 residues of all operands into adjacent scratch space,
and prefetches the next tile during the arithmetic. It is written once over the kernels' arithmetic types. A transform of length k would take about 1,700 instructions per vector instead of 2,400 with IFMA at
k = 32, which memory traffic would hide, so it was not built.

## Results

Core-ms per job for 48 features and 256 records, from parsing to the serialized split, with one run and no check. They are minima of 4 to 60 runs on a machine with a load of twice its cores (AMD EPYC, IFMA), where
equal runs differ by a factor of 2.

| | Alone | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Unmerged plan | 17.3 | | | | |
| Separate sums, and results on two primes | | 10.5 | 9.3 | 12.6 | 18.2 |
| Tiled kernel, and results on one prime | 16.3 | 8.2 | 4.9 | 3.8 | 3.6 |

Without the kernel, merging 32 jobs gained nothing: the sums took 15 times as long as the next kernel in the profile. With it they take 1.3 times as long.
A live cluster with one overloaded worker merged 19 jobs per task on average, with all 4,097 results verified and 92% of the arithmetic under the linear check.

## Failures and wrong guesses

- Key selection accepted the plan of 512 records for a job of one, because its lone time was within 25%. A merged job's bytes weigh far more, so it now compares merged jobs too.
  The first guess, that the encoder's limit above had refused the repetitions, was wrong.
- A retrained model lost its merging. The chain for given keys took only bases that have a key of their own, but here several levels share one key. It now falls back to the subsets of each key's basis.
- Searching larger rings when a key was missing took 9 s of a key selection's 13. The lone plan is an ordinary one, so without an unmerged plan there is no merging one either.
- With two dot products at different depths, the input had more primes than one of the products, which that instruction does not drop.
- The stage builder began to read the graph's input count, which the emitters of ReLU networks and of lone bootstraps leave at zero. Their tests had not been run with
  the change, and failed. It reads the circuit's count again.

## Not built

A matrix of m rows would need m key switches per job and leaves room for an m-th of the jobs. Such circuits merge by addition or rotation. So do batches of several chunks, which could take one ciphertext per 32 features instead.
Jobs with different weights could share a task through other P_c, if their polynomials agreed.
