# A grid in the order of the trees

Figures are measured (M), the compiler's estimates (E) or calculated (C).

## The problem

In [national](national.md), boosting jobs were most of the small jobs' arithmetic, and 94 to 99% of the slowest ones (M). A record of default XGBoost took a whole [paired grid](paired-grid.md), so a job of 30 records took over a
core-second, and the plans of 16 tenants had 1.9 GB of constants.

| One ciphertext of XGBoost, ms (E) | Shuffled | Ordered | What it does |
|---|---|---|---|
| Routing matrix | 13.5 | | Undoes the shuffle of the client's comparisons |
| Counting matrix | 15.5 | 4.9 | Counts the wrong turns of each lane's path |
| Polynomial | 3.5 | 3.3 | Selects the lanes with no wrong turn |
| Sum over the lanes | 3.5 | 2.3 | |
| Records | 1 | 2 | |

The limit is the last two rows of work, which any grid needs: 3.5 ms per record at two records per ciphertext (C). The shuffled grid took ten times that, and the ordered one takes 1.5 times.

## The shuffle protects only catalog models

[The paired grid's entry](paired-grid.md#options) had rejected an input in the trees' order, because it would show the client their structure. But only a catalog model's subscriber is denied the plan. A tenant that registers a circuit
receives the whole plan, with both matrices and every leaf. So trees with `has_private_weights` keep the shuffled grid, and all others take the ordered one.

**The client does the same work.** Each element is still one `InputComparison` of one split, and the workers still combine them into paths, select the leaves and add them. The client encrypts fewer ciphertexts than before for most models.
Sending a path's turns already negated or counted would save the last matrix, but would move the trees to the client.

## One lane for two leaves

A lane stands for a split. It adds `left + c (right - left)` if a record reaches the split, where c is the real part of the same lane of the input. That takes one plaintext product, and replaces the factor that had the leaves.

| Which splits take a lane | XGBoost's lanes | LightGBM's | Records per ciphertext |
|---|---|---|---|
| One per leaf | 5,170 | 3,100 | 1, 2 |
| Those with a leaf below them (C) | About 2,900 | About 2,100 | 2, 2 |
| **Those whose two subtrees are open** | About 2,560 | 1,500 | 2, 4 |

A node's indicator is the sum of its children's, so any two give the third. A leaf is open, a split with two open subtrees takes a lane and is closed, and any other split is open if one subtree is. Each lane then adds two dimensions
to the span of the indicators, so n leaves take n / 2 lanes, which is the least. The lanes' values are differences of leaves, whose rounding is in the bound.

A column of 8 or 16 lanes has twice as many elements: the lanes' own comparisons, and those of their paths. So the counting matrix has 8 or 16 diagonals instead of 64. The classes of a model share a ciphertext, with its counts and all
products that have no leaf. The imaginary part of a lane's value holds another comparison, and one conjugation on the last level cancels it.

No instruction and no field of the plan is new, so the verifier derives the bound as before, and workers and clients of 0.5.0 run these plans.

## The gain

Boosting jobs of `national` alone: 6 tenants, 2 workers of 4 cores with 600 MB of keys each, 1,250 jobs a minute for 8 + 20 s, seed 11. Three alternating runs on 32 idle AMD EPYC vCPUs without IFMA. Every result was verified.

| Median and range (M) | Shuffled | Ordered |
|---|---|---|
| Worker core-ms per job | 329 (320 to 368) | **68.5** (66.4 to 68.9) |
| p50, ms | 187 (171 to 220) | 57 (54 to 59) |
| p99, s | 1.94 (1.78 to 3.17) | **0.41** (0.39 to 0.41) |
| The worst tenant's p99, s | 2.7 (2.1 to 4.5) | 0.43 (0.43 to 0.47) |
| The client's core-ms per job | 16.3 (14.4 to 17.6) | 9.5 (9.1 to 9.6) |
| Gateways' and stores' | 35 (31 to 39) | 14 (13 to 14) |

The other models were fitted to 5,000 synthetic rows of 20 features, after the design was fixed. Times are medians of five and three interleaved runs of the arithmetic, with IFMA on a busy machine.

| Shuffled → ordered | 1 record, ms (M) | 8 records | Input per chunk, kB | Records per chunk | Keys, MB | Constants, MB |
|---|---|---|---|---|---|---|
| XGBoost of `national` | 44 → 9.6 | 299 → 38 | 596 → 493 | 1 → 2 | 88 → 46 | 106 → 9 |
| LightGBM of `national` | 63 → 22 | 183 → 31 | 688 → 585 | 2 → 4 | 112 → 53 | 128 → 22 |
| Gradient boosting of depth 3 | 26 → 9.7 | 49 → 9.1 | 518 → 415 | 7 → 16 | 45 → 39 | 36 → 9 |
| A forest of 20 trees | 30 → 12 | 58 → 21 | 585 → 512 | 4 → 7 | 61 → 47 | 56 → 11 |
| XGBoost of 500 trees | 156 → 22 | 1,077 → 146 | 596 → **966** | 1 | 88 → 45 | 430 → 18 |
| XGBoost of 5 classes | 360 → 46 | 1,696 → 285 | 596 → **987** | 1 | 88 → 47 | 717 → 20 |
| Default CatBoost | 301 → 41 | 1,463 → 224 | 596 → **1,974** | 1 | 88 → 47 | 605 → 37 |
| A default forest, in one run | 2,857 → 466 | | 3,276 → **4,129** | 1 | 210 → 82 | 5,045 → 133 |

The hoisted sum over the lanes, with three keys per decomposition, is 8% of XGBoost's gain by itself and none of LightGBM's (M, medians of 41 interleaved ratios), for 5 MB of keys. The shuffled grid keeps its powers of two, since tenants hold those keys.

Through the command line, on a busy machine with workers of 0.5.0, 30 records of histogram boosting took 0.34 to 0.48 s instead of 1.3 to 1.7, and 200 records 0.9 to 1.1 s instead of 9.6 to 14.8. One record of five classes stayed at about 0.6 s, most of it in the command.
Through the Python client of 0.5.0, those 30 records took 0.29 to 0.31 s instead of 0.82 to 0.89, and half of the client's processor time.

## Costs

- **Models that repeat their comparisons upload more**, since each use is an element: 1.3 to 3.3 times for the last four rows.
- **Batches of 65 to 512 records may now take the grid instead of columns.** 256 records of XGBoost then upload 63 MB instead of 9.5, and take 1.3 core-s instead of 6.9 (E).
- **A tenant gains only after `keys extend`.** With keys that 0.5.0 selected, the compiler repeats its search without the ordered grid. That gave the bytes of 0.5.0's plans for the 13 models that were compared.

## What failed

- **The first estimate gave a default forest's 1,024 records the grid**, with an upload of 4.2 GB instead of 50 MB, to save half of the arithmetic. Beyond 120 MB, the ordered grid now replaces columns only where the shuffled one did.
- **It also replaced the columns of a few stumps**, which need no key, for smaller inputs but up to 21 times the arithmetic (E). The estimate now charges the grid for its keys. Of 441 random ensembles, one then had more arithmetic than before, 1.5 times.
  None was refused, and none of those that ran exceeded an eighth of its bound.
- The guess that jobs of 5 to 30 records need a layout of their own was wrong. A record's cost in a grid does not depend on the capacity, so the gain had to come from the matrices.

## What stands in the way

A chunk's bytes now cost the other roles about half of what its arithmetic costs a worker. Not built, by their estimates: a sum over the lanes on one limb (15%, if the bound allows it), a shared fourth power in LightGBM's polynomial (8%), and one sum for all
classes. Jobs merge only from 8 records per ciphertext on, which default boosting does not reach.

The shuffled grid's verification counts the rounding of its routing weights after the conjugate has doubled it. At its scales that term is the worst case of N / 2 per constant, over 50 times the actual rounding, so no bound is at risk. It was left, since stored keys must keep their plans.
