# Tree ensembles as one operation

Figures are measured (M), calculated (C) or published (P). The default models are trained on 20,000 synthetic rows of 30 features, two
fifths of them with missing values, or of 100 features for 500 trees.

## The problem

Default XGBoost, LightGBM and CatBoost were refused, and a default forest did not convert within two minutes. The converter wrote a tree as
ordinary nodes: `greater` on ranks, then a matrix and a product per level ([model-conversion](model-conversion.md)).

- **Depth.** A split compared a rank by a polynomial of up to 8 levels. Ten XGBoost trees took 29 limbs at N = 65536 and 6.8 GB of keys (M), for 12
  records per core-second (C). A hundred exceeded the 35 limbs.
- **Range.** Intervals gave XGBoost's logit ±660, where the leaves prove ±48.
- **Size.** Columns stop at 8,192 nodes, and the default XGBoost has 4,999 splits.
- **The forest** had 268,928 splits. The converter tabulated splits times thresholds, which took 73 of its first 99 s (M).

## The design

The client already ranked each feature. It now also writes the rank in a code on which a comparison is a short polynomial, so nothing is approximated.

**One rule for a split.** A record goes right if an odd number of the split's thresholds are below its feature. That covers a threshold, a missing
value (one more rank, and so one more threshold), a set of categories, and also each bit that the client sends. So the plan needs one new message,
`InputComparison`, and the client one function. The prototype had a separate flag for missing values, and no categories.

**Columns** (`column_layout.cc`), with one record per slot:

- A rank is up to four digits in thermometer code: 244 bits for XGBoost's 2,911 thresholds. With A and B the steps of the high and low half,
  rank >= (a, b) is A[a + 1] + (A[a] - A[a + 1]) B[b], applied twice.
- Comparisons are shared between trees. When memory is short, the one whose next use is latest is computed again.
- A subtree up to height 3 is `left + c (right - left)`, with integer leaves and one cubic relinearization. Above it, path indicators are multiplied in
  a balanced order, and a sibling is a subtraction.

**The grid** (`grid_layout.cc`), with one leaf per lane: the client sends shuffled copies of each distinct comparison's result. One matrix routes them
into columns of lanes, by bipartite matching. A second counts each leaf's wrong turns, and a polynomial of degree 7 or 15 maps 0 to 1.

### No new instruction

The prototypes called the evaluator directly, and the first plan was an instruction per group of trees. Both layouts are instead written as the
existing instructions. The executor, its memory accounting and its fault protection needed no change, and **the existing verifier derives the bound**,
second-order terms included. It takes from a layout only the magnitudes of ideal values.

The price is a longer plan, 1.7 MB for XGBoost and about 340 bytes per split, which sets the limit of 262,144 splits. The verifier also does not know
that a comparison's error counts only on a record's path. The prototype's first-order bound did, and gave 9.1e-5 at scale 2^43 (C), against 4.3e-4
here. Two choices keep it that close:

| Choice | Effect (C) |
|---|---|
| The digits' scales are geometric means of the next scale and the prime, instead of one scale for all bits | A comparison has the error of about 2 roundings instead of 13, and its scale is exact for any primes |
| Leaves are rounded once, and the change counts per tree | Counted per split by the verifier, it would be 25 times as large |

The grid's deviation was first bounded at 3.2e-5 for 500 trees, which refused it. The error network had exceeded its size limit and stopped telling
positions apart. With 16 times that limit the bound is 6.8e-8, and the whole compilation takes 0.7 s (M).

### The rest of the circuit

A link, a calibration, a vote with a linear model, `switch_key` and statistics of a batch may follow the trees. Options:

| Option | Result |
|---|---|
| Only a link on the client | Calibrated and voting models would need the old conversion for ever |
| Rewrite the grid as ordinary nodes | The passes would search scales for 200 diagonals of 8,192 weights per batch size, with the range ±660. Not built |
| **Compile the rest alone, with the trees' outputs as inputs that inherit an error** | Chosen. Its primes and scale are the trees' target. The two depend on each other, and one repetition settled it in every case seen |

The outputs of several classes share comparisons, but the verifier takes inputs for uncorrelated. Their variance is therefore multiplied by the number
of them that one result reads.

## Changes from the prototypes

| Change | Reason or gain |
|---|---|
| Folded inputs instead of two bits per complex slot | The same bytes without a new client encoding. Separating a pair multiplies by X^(N/2), which is i only in even slots. It costs 122 more conjugations, about 3% (C) |
| Features share a ciphertext by lanes, and rotations unpack them | The prototype unpacked by automorphisms, which takes one more prime. Here the other lanes hold valid codes of other features, so they compute bounded values. 256 records upload 12 MB instead of 73 |
| A column of the grid takes leaves until the matching fails, in one layer | 194 plaintexts instead of 386 for XGBoost |
| Sparse constants in the plan | The grid's plan has 0.9 MB instead of 13 (C) |
| Uploaded bytes count four times what the servers spend on them | With the servers' cost alone, 256 records took one digit and 84 MB, to save 2 estimated core-s |

## Later changes, each by itself

| Change | Gain |
|---|---|
| A comparison is computed on the level of its split, instead of that of the deepest tree | LightGBM's 8,192 records: 53.2 to 41.6 core-s (M). The default forest: 753 to 597 estimated core-s. XGBoost: none |
| The grid omits a turn that a later turn on the same feature implies | LightGBM's one record stays at N = 16384: 0.43 to 0.17 core-s (M). The forest's depth of 34 fits the grid: 760 to 2.1 estimated core-s for one record |
| In columns, a leaf below height 7, 15 or 31 becomes a tree of its own, without its implied turns | LightGBM takes N = 16384 and one record per slot: 15.0 to 6.9 estimated core-s for 8,192 records, and 57 to 31 MB of keys |
| Two primes per level, as a last resort | A tester found every circuit with `publish` refused: flooding took noise of 0.59, because no scale could exceed one prime |

## Measurements (M)

`bench/measure_trees.py --records 1 8192 --repeats 1`, and `measure_compiler circuit` on its circuits for one run of the arithmetic. Medians and ranges
of three runs on 32 otherwise idle AMD EPYC vCPUs **without AVX-512 IFMA**, at the default `max_error`. The cluster ran each task twice.

| | Target | XGBoost | LightGBM |
|---|---|---|---|
| Conversion and two compilations, s | 10 | 0.65 (0.59 to 0.72) | 0.83 (0.68 to 1.40) |
| One record, one run, core-s | 0.2 | 0.12 (0.11 to 0.14) | 0.17 (0.16 to 0.22) |
| One record, all servers | | 0.37 (0.33 to 0.41) | 0.63 (0.54 to 0.67) |
| 8,192 records, one run, records per core-s | 700 | **409** (399 to 442) | **197** (177 to 201) |
| 8,192 records, all servers | | 149 (134 to 156) | 52 (50 to 57) |
| Uploaded keys, MB | | 76 | 149 |

Those figures precede the shorter trees and faster kernels. At 61f1cf47, `measure_compiler circuit --parameters auto --count 3` gave these processor times for the models of
[`national`](national.md), on a busy machine, for AVX2 with `KEYLEASE_INSTRUCTION_SET`. They are of one run without the protection, which doubles a large batch's time.

| Median and range | Target | XGBoost | LightGBM |
|---|---|---|---|
| One record with IFMA, core-ms | 200 | 40 (40 to 41) | 67 (56 to 68) |
| One record with AVX2, core-ms | 200 | 90 (87 to 92) | 160 (159 to 161) |
| 8,192 records with IFMA, records per core-s | 700 | 1,017 (869 to 1,043) | 1,205 (1,171 to 1,449) |
| 8,192 records with AVX2, records per core-s | 700 | **576** (576 to 579) | 744 (735 to 793) |

**XGBoost misses the target for large batches with AVX2.** NTTs take 46% of that time, and key products 10%.

On the 7,874 patients of flchain, one job of 256 records took 12 s with default XGBoost, 70 s with default CatBoost and 1,881 s with a default forest of
125,776 splits, on a busy machine and with two runs per task. The forest converted in 5 s, and its key selection took about 50 s and 3 GB in the client.

That selection has since grown, but not through the [paired grid](paired-grid.md). `SelectKeys` for this forest took 154 CPU-s and 6.4 GB at 9d579c04, before the paired grid, and 157 CPU-s and 6.6 GB at c3f64f87,
in one simultaneous run each on an overloaded machine. One compiler takes 74 CPU-s and 3.6 GB for 13 batch sizes, of which the grid has 11 s. `SelectKeys` then repeats the search with the selected keys, to check that
they serve every size. In an 8 s profile, glibc's allocator had about 60% of the time. The commit that caused the growth is not known.

## Not solved

- **A chunk must fit one message.** With 100 features and 500 trees, 4 or 8 features share a ciphertext, so 8,192 records take an estimated 175 core-s
  instead of about 35. A chunk that spans parts would remove that.
- **A batch of a few hundred records** costs as much as a full chunk of columns.
- **A default forest's columns block its small jobs on a cluster of one worker.** A job of 3 records stayed queued for over 7 minutes beside one of 256, which computed on one of 32 threads (M). Their tasks need 0.72 and
  2.45 GB, and the default workspace budget of 4 GB leaves 2.94 GB to tasks (C). That suffices for [the rule for bulk tasks](national.md#bulk-tasks-and-memory) to hold the short one back, but **it is not the only cause**.
  With a workspace budget of 5 GB, which leaves 3.77 GB (C), the job also stayed queued for the 120 s observed, and the reason is unknown. Alone it took 69 s at first, and then 7.3 s (M). If it were dispatched, the worker's plan cache
  would probably block it next: the catalog already held 308 MB, and plans get a sixteenth of the workspace budget.
- **The default `AdaBoostRegressor`** on ten features: its median needs more than 60,000 leaves from 20 trees on. Comparing the sum of real weights under
  encryption has no provable gap. The limit rose from 1,024 to 16,384 leaves. Later, [the client took the median](../bugs/compiler/listed-steps-refused.md#the-median-on-the-client).
- **Columns still run twice**, unless they are [long](column-checks.md). Nine repeated jobs of 12 trees took 5.2 to 5.7 core-s each, while those of one record fell to 0.08 under the linear check (M).
- A chunk of the grid that holds one record has no known answer, like any full chunk.

## Options that the prototypes rejected

For XGBoost and 8,192 records, against 15.7 core-s and 9.3 kB per record on a shared Xeon:

| Option | Result |
|---|---|
| One thermometer bit per threshold | 9.7 s, 70 kB (M). The compiler takes it for small models |
| Two digits | 16.5 s, 15.1 kB (M). The compiler takes it where four need a larger ring |
| Eight digits | 17.3 s, 8.3 kB (M), and twice the bound |
| No sharing between trees | 24.0 s, but 1.0 GB instead of 1.7 (M) |
| Path sums in columns | 15,300 relinearizations (C) against 1,264 (M) |
| One matrix for one record | 4,096 plaintexts (C) against 386 (M) |

A third layout, the **sequence**, gave each lane consecutive leaves, one per ciphertext, and took 7.4 core-s for 100 records where columns took
18.3 (M). It had no derived bound, needs 108 MB of keys of its own, and is about as fast as the present grid on 100 records. It is not built.

## Peers (P)

From abstracts and summaries. None gives a batch figure for 100 trees.

| System | Result |
|---|---|
| LCPDTE (ePrint 2026/1263) | 8 trees of depth 8: 21 records per second, in batches |
| Level Up (arXiv 2309.06496) | One tree of 1,000 nodes: under 2 s |
| Kangaroo (arXiv 2509.03123), interactive | 969 trees, 411,825 nodes: 60 ms per tree |

Concrete ML scored 0.036 records per second on 20 trees (M, [model-conversion](model-conversion.md)).

## Libraries

XGBoost 3.2 stores the categories `x`, `yé`, `z` as the four bytes of `xyé`, with offsets that count characters. Its own predictions then depend on
the order of a frame's categories. Such a model is refused, because no circuit can follow it.

## Rules in 0.5.0

A `tree_ensemble` has two layouts of its own, which use the same instructions and the same verifier. Each batch size takes the one with the least
estimated time, or the grid if no worker has the memory for columns. The passes above compile the rest of the circuit in columns, from the trees' outputs and their verified errors.

| Layout | Suits | Inputs | Evaluation |
|---|---|---|---|
| Grid | Up to about 64 records of a large model, under `auto`, with up to 31 conditions per leaf | Shuffled copies of the result of each distinct comparison, [two per lane](paired-grid.md) | Each lane is a leaf. Two sparse matrices count the splits at which a record leaves its path, and a polynomial maps 0 to 1 and other counts to 0 |
| Columns | Larger batches, fixed sets, statistics of a batch | Each feature's rank among its thresholds, as 1, 2 or 4 digits in thermometer code, with one ciphertext per bit | Each slot is a record. A comparison is one product, and is shared between trees as far as memory allows. Subtrees of height 3 take one relinearization |

In columns, 8 features share each ciphertext if the batch leaves room, or more to keep a chunk within 120 MB. That divides
the records per chunk: a model of more than about 40 features is slower per record. A grid of a large model holds one record per chunk, and so
no known answer. The columns are one stage with all their keys, and a stage of the grid has the keys of one matrix.
