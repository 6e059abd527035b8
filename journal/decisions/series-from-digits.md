# Series of one column from two digits

Figures are measured (M), the compiler's estimates (E) or calculated (C).

## The problem

With [series in lanes](series-in-lanes.md), a lone NEWS2 or CKD-EPI still took 150 ms at N = 32768. In [national](national.md) the published scores needed 173 of the pool's 960 core-s a minute, and their linear checks,
at about 0.95 GB per second of arithmetic, did not stay in memory. Half of the time was one chain of 8 to 10 squarings, T_2 to T_512 of a single input column, on up to 17 limbs. That depth also decided the ring.

## Options

| Option | Outcome |
|---|---|
| More lanes, or other orders of the products | At most 20% (E). The squarings remain |
| A smaller ring | N = 16384 has 430 bits, and the chains need over 600 |
| The client applies the table, or sends the whole basis | The workers would only take a dot product. Rejected before, because it moves the score off the workers |
| The client sends T_1, T_2, T_4 and so on | Ten numbers per column, but four levels of products, and a matrix to spread each one over the lanes. Not built |
| **The client sends T_l and T_(hB) for l and h below a radix B** | About 2√d numbers per series of degree d, and two levels. Chosen |

It is the trees' [digits of a rank](tree-ensembles.md#the-design), for any function: an encoding of the column that depends on no coefficient or threshold. The workers keep the coefficients and the rest of the formula.
Only a circuit with `"input_encoding": "chebyshev"` gets it, so a JSON circuit runs as written. The tracer sets the field if a function reads one column alone. Fixed parameter sets, and so SEAL's secrets, never take it.

## The design

A series is converted to the basis T_(hB) T_l. One matrix applies the coefficients of all series to the high digits, one product joins the low digits, and rotations add the lanes. The columns that other nodes read travel in the unused
lanes of T_0. It is a rewrite of the expanded circuit, so the lowering and the verifier need no new rule. As with lanes, an identity series passes on the proved ranges and the rewrite's error: the rounding of both conversions, of the client's
cosines, and of the variable, times the series' slope. Known answers are records of the original columns.

## Measurements

The measured runs are `measure_compiler circuit --parameters auto --records 1 --count 3` on idle AMD EPYC vCPUs without IFMA: medians and ranges of three alternating runs, in processor time.
The client's time is that of `Client.encrypt`, which encrypts twice, as the mean of ten calls on a busy machine with IFMA.

| Lanes or siblings → digits | NEWS2 | CKD-EPI | Framingham |
|---|---|---|---|
| Ring | 32768 → 16384 | 32768 → 16384 | 32768 |
| Limbs of the input | 15 → 6 | 18 → 7 | 13 → 11 |
| One run, ms (E) | 127 → 16 | 151 → 18 | 102 → 74 |
| One run before, ms (M) | 283 (281 to 308) | 351 (343 to 414) | 226 (224 to 228) |
| One run with digits, ms (M) | 32 (32 to 33) | 36 (35 to 39) | 158 (156 to 158) |
| Resident keys of that plan, MB | 184 → 52 | 176 → 50 | 127 → 160 |
| Uploaded keys of all batch sizes, MB | 182 → 128 | 156 → 107 | 154 → 219 |
| Input, MB | 1.4 → 0.29 | 3.5 → 0.63 | 1.2 → 1.0 |
| Records per ciphertext | 64 → 16 | 64 → 32 | 2,048 → 512 |
| The client's time for 1 record, ms (M) | 10.4 → 3.6 | 14.1 → 4.2 | 11.3 → 9.3 |
| The same for 30 records | 10.8 → 8.1 | 11.6 → 4.7 | 9.9 → 8.9 |

So the client's cosines, up to 512 per record, cost less than the smaller ciphertext saves. Framingham gains little: its logarithms have a low degree, and the series after them keeps it in the larger ring. ASCVD and MELD keep their plans.

## Failures

- **The first version showed thresholds.** It sent the series' own variable. But a kink or a step has a domain that is centered on it, and the margins depend on the slope. Each series is now converted to the declared range of its column.
- **MELD's keys grew from 0.5 to 1.3 GB for a gain of 12% (E).** A search for merging had compared the digits with a worse plan than the columns. That search now follows the unmerged plan.

## Rules in 0.5.0

A series of at least 4 coefficients takes digits if each of its elements reads one column of one real input, and the longest has at least 9. A record takes at most 2,048 slots. The plan is a candidate for batches up to 256, but not for statistics of a batch.
It is taken if a job's estimate falls by a fifth, and its keys grow by no larger a factor. The subscriber of a private model learns which columns the model reads, how many series read each, and the longest one's degree within a factor of 2.
