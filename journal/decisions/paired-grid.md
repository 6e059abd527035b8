# Both parts of a slot in the grid

Figures are measured (M), the compiler's estimates (E) or calculated (C).

## The problem

In [national](national.md), small boosting jobs needed 250 of the pool's 960 core-s a minute. A job has 4 records on average, although 80% have one, and each record took a whole [grid](tree-ensembles.md#the-design):
40 ms for XGBoost and 60 for LightGBM (M). The two matrices were 80% of that (E). Every slot's imaginary part was unused.

## What limits a grid

The client's order of the comparisons must not depend on the trees, so each column of leaves must be able to reach every comparison, in at least two copies. With D1 and D2 diagonals in the two matrices,
and k comparisons per diagonal and lane, that takes k D1 D2 ≥ 2n for n distinct comparisons: 3,367 for XGBoost and 1,969 for LightGBM. A ciphertext with more records has fewer lanes and so needs more blocks, each with
all those diagonals. **So the cost per record is nearly the same for any capacity**, until the columns need no routing at all.

## Options

Costs are in estimated ms for the mean job, as the sum over both models. The grid had 488.

| Option | Outcome (C) |
|---|---|
| 8 to 64 records per ciphertext, in as many blocks | The first matrix needs no giant steps, which halves a record's cost at best. The constants grow with the blocks, to 0.9 GB or more |
| The same with records as the outer dimension, whose constants are periodic and small | 23 ms per record in a full chunk, but rotations cross records. It needs another format and a second set of keys |
| One tree per lane, with each split routed by a mask of one lane | 5,070 plaintext products per chunk: 600 ms for 16 records, as the grid takes |
| Digits of the ranks instead of comparisons, so that n is about 600 | Three routed values per split and one more level, for which LightGBM's pool has no prime |
| One lane for two sibling leaves, so that XGBoost fits half of the slots | A third matrix and 60 MB more constants, for 137 ms instead of 140 |
| Two records in a slot's real and imaginary parts | 318. A lone record pays for a second polynomial, and the input needs a new format |
| Order the input by the trees | 5 to 8 times cheaper, with 2 MB of constants. Rejected, because the order would show the client the structure of private trees |
| **Two comparisons per lane, and two sums per diagonal: k = 4** | About 280, and a lone record gets faster too. Chosen |

## The design

- **The input has paired elements.** A weight of 1/2 or -i/2 turns one of a lane's two comparisons into the real part, and adding the conjugate cancels the other. Each row repeats after D1 columns.
- **Twice the copies fit a ciphertext.** With two copies the matching fills about 60% of the lanes, and with four over 80%. So LightGBM's 3,100 leaves fit 4,096 lanes, and a ciphertext holds two records.
- **The second matrix has half the diagonals.** Its imaginary parts count the far half of the rows, in the opposite lane. A rotation by half of the lanes and a conjugation join them. That needs a product with i, which has no integer coefficients.
  But i√2 is X^(N/4) + X^(3N/4), so it takes no level, and the weights divide by √2. The verifier had added 2^-20 to every constant's rounding, and now adds at most the sum of its residuals.
- **Giant steps precede the division,** so their keys may be 2^50 times as noisy as those of the baby steps. They keep the special primes, and take 2 or 3 digits instead of 3 or 6.
- **Noisier baby steps come first.** At 600 times a rounding, the special primes may be 6 bits narrower than a digit. If the bound does not allow that, the compiler tries 1 times a rounding before it takes more primes.

## Each change by itself (E)

| Cumulative | XGBoost, ms | Keys, MB | LightGBM, ms | Records | Keys, MB |
|---|---|---|---|---|---|
| Before | 51.7 | 108 | 70.3 | 1 | 181 |
| k = 4 and the giant steps' keys, with 16 baby steps in the second matrix | 35.4 | 116 | 45.9 | 2 | 185 |
| 8 baby steps | 38.0 | 90 | 47.9 | 2 | 146 |
| Noisier baby steps | 36.0 | 88 | 47.4 | 2 | 112 |

## The gain (M)

`measure_compiler circuit --parameters auto --count 3` on the models of `national`, on idle AMD EPYC vCPUs without IFMA. The commit and its parent ran alternately, three times each. These are core-ms for one run without the protection.

| Median and range | Before | After |
|---|---|---|
| XGBoost, 1 record | 98 (95 to 149) | 68 (68 to 70) |
| XGBoost, 16 records | 1,582 (1,552 to 1,712) | 1,132 (1,094 to 1,145) |
| LightGBM, 1 record | 143 (138 to 146) | 93 (92 to 93) |
| LightGBM, 16 records | 2,259 (2,244 to 2,306) | 783 (731 to 803) |

So the scenario's mean job takes 0.71 and 0.40 of its time (C), and 0.53 for both models together. On a busy machine with IFMA, where memory is the limit, XGBoost took about 0.77.

## Wrong guesses

- **16 baby steps looked best by the estimate, and were no faster (M).** A baby step reads a key of its own from memory, and the giant steps share one.
- **The estimate overstates the gain of one run with IFMA.** A complex plaintext has twice the bytes of a real one, so half as many still take 105 to 110 MB, and their products are bound by memory: 29% of the profile, at about 10 GB/s.
- The first precise setting kept the old scales. The joined sums double the weights' rounding in the bound, and a regression model then needed the next ring, at three times the cost. Lower scales for the operands restored it.
- **Shorter parts do not shorten the tail.** In five simulated seeds of `national`, the worst tenant's p99 was 1.7 to 4.9 s with parts of at most 0.25 s, 3.9 to 21.6 s with 0.12 s, and 3.0 to 6.1 s with 0.5 s.

## What stands in the way

Only catalog models still take this grid. All other trees take the [ordered one](ordered-grid.md).

- XGBoost's 5,170 leaves still take a ciphertext per record, and its jobs do not merge.
- The constants did not shrink. Their bytes follow D1 + D2 in real diagonals, which pairs leave unchanged. Products without the special primes would save 35% of them, but take about 8 ms of divisions to save 4 (C).
- LightGBM's polynomial could share t⁴ among three of its products, for 4% (C). The blocks of several classes each repeat the first matrix's baby steps. Neither is built.
