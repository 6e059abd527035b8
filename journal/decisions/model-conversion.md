# Converting models, and what the client may do to a record

## Problem

16 of 34 scikit-learn models were refused, and there was no ONNX import. Missing values and categories had to be
prepared outside, so the command line and Python read different files. Forests written as polynomials changed 8 and 23 of
532 labels.

## Where preprocessing runs

| Option | Verdict |
|---|---|
| In Python, by calling the model's own transformers | The command line cannot read the raw file, and a pickle travels with the circuit |
| In each reader, which hands elements to the encryptor | A C++ caller that forgets it has raw values taken as ranks, silently where they are small integers |
| **In the encryptor, around every record source** | Chosen. No path reaches encryption without it |

Records stay arrays of doubles, so the spool, the scorer and NumPy's buffers are unchanged. A reader only replaces a
text by its index among the column's categories. A cell that is no number becomes infinity, which is invalid
everywhere. It must not become NaN, or `high` would be imputed.

## How a model is read

The earlier converter probed the model at n + 1 points, which works only for affine maps. Now each step maps a list of
symbolic features to another. A feature is a function of one column, or a linear combination of encrypted elements, so
adjacent linear steps fold into one matrix before the compiler sees them. scikit-learn and ONNX share the features, the
trees and the final comparison with the model.

Probing remains where it honours options for free: an encoder's codes come from its `transform`, and ONNX's reshaping
operators run on arrays of indexes in ONNX's reference evaluator. Convolution and pooling are written out, because
probing them takes one run per input element.

## Exact trees

[tree-ensembles](tree-ensembles.md) supersedes the products of paths and the second ranking below. Commit b65e0cf8 has them.

scikit-learn compares `float32(x) <= threshold`. Comparing doubles changed a held-out comparison in 7 of 30 forests.
Rounding thresholds down to float32 fixes that only without a scaler. Instead each threshold is moved to the raw column by
bisection over the doubles, through the model's own operations in their own precision. One method then covers scalers,
float32, XGBoost's `<` and histogram boosting's doubles, and the client compares plain doubles.

skl2onnx's `Scaler` multiplies by a reciprocal where scikit-learn divides. That alone changed the output of 2 to 4 of
400 held-out records, by up to 0.27. The first test blamed the converter; it agrees with ONNX Runtime on all of them. A
circuit follows the model that it was given. For scikit-learn that is the model on float64 records.

A missing value takes an existing rank if every split routes it like that rank. Otherwise the feature is ranked twice, once
for the splits that send it left and once for the others. The first design gave it one more rank instead, which made a split
the difference of two steps. Its interval is then [-1, 1] or [0, 2], each product of a path widens that, and histogram
boosting with its default 100 trees did not fit any ring. Sets of categories are still sums of steps.

| Form of a tree of depth d, calculated | Levels | Interval range of the sum |
|---|---|---|
| Nested `right + c (left - right)` | d - 1 | Triples with each level |
| **A product per left turn, in a balanced tree** | log2 d | The sum of the differences; every product stays in [0, 1] |

The order of the elements decides the rotation keys. With each level packed densely and equal comparisons shared, the
matrices between levels have every diagonal. With each tree at one offset in all levels, they are banded. Plans for one
record of the breast cancer data, with the compiler's estimate:

| Model | Dense: keys, core-ms | Banded |
|---|---|---|
| Forest, 20 trees of depth 5 | 1,983 MB, 664 | 1,370 MB, 392 |
| Boosting, 100 trees | 3,316 MB, 1,961 | 1,041 MB, 834 |
| Histogram boosting, 30 trees | 5,629 MB, 3,534 | 2,448 MB, 1,526 |
| Forest, 100 full trees | Over the limit on compilation | 1,933 MB, 1,385 |

## Default ranges

The margin stays 0.25. Over 300 splits of three data sets it admitted 98.5 to 99.9% of held-out records, and for a ReLU
network 0.5 and 1 cost 2 and 3 more levels. `on_invalid="skip"` scores the rest. Ranks and categories need no range at all.
A margin stops short of a logarithm's pole, at a power of two, so that the range does not give the least sample.

## Cost of the examples

`bench/measure_models.py`, on a local cluster with two workers. Each figure is the CPU time of all servers for one job, the
median of three after a first job, with the worst in parentheses. The 32 cores were shared, at a load average of about 120,
and the times are 2 to 5 times the compiler's estimates. Every result was within its bound.

| Example | 1 record, core-s | 10,000 records, core-s | Records per core-second | Target |
|---|---|---|---|---|
| Framingham | 0.80 (1.22) | 0.90 (0.93) | 11,100 | 10,000 |
| NEWS2 | 0.99 (1.18) | 1.06 (1.10) | 9,400 | 5,000 |
| Forest, 20 trees of depth 3 | 0.51 (0.54) | 2.49 (3.30) | 4,000 | 3,000 |
| ASCVD | 1.99 (2.20) | 1.43 (1.83) | 7,000 | |
| CKD-EPI | 1.54 (1.58) | 1.89 (2.09) | 5,300 | |
| MELD | 1.76 (2.00) | 2.06 (2.55) | 4,900 | |
| Boosting, 30 trees | 1.31 (2.57) | 6.01 (6.13) | 1,660 | |
| ReLU network (8, 4) on 4 features | 3.92 (4.61) | 10.1 (11.1) | 990 | |
| Convolutional network, one job each | 1.59 | 273 | 37 | |

The worst gap to the design's calculation was boosting. It missed the column layout, so 10,000 records took 79 chunks and an
estimated 42 core-s, against 2.2 calculated. In columns the estimate is 2.3. Boosting with 100 trees still misses that
layout. The convolutional network is the slowest, but its estimate, 121 core-s, is the calculated cost of 144 ReLUs of high degree.

A ReLU network (24, 12) on all 30 features also ran within its bound, but takes 5.3 GB of keys, so the example is smaller.

Concrete ML 1.9.0 ran the same forest configuration on the same four cores, at its default 6 bits, some 45 minutes earlier. One
record took 17 to 26 s, and a batch of four 111 s and 291 core-s, which is 0.036 records a second. It changed 2 of 143 held-out
labels, and probabilities by up to 0.21. Here one record took 0.53 s and 10,000 took 2.1 s, client included, which is 4,700 a
second, within 0.01. Concrete ML was not run on a larger batch: its time per record did not fall from one record to four.

By calculation, these need bootstrapping at `max_error` 0.01: three hidden ReLU layers (42 levels), two without regularization,
two convolutional ReLU layers, and an encrypted softmax of ten classes after a network.

## Refused

Isotonic calibration is a staircase with near-vertical steps on a continuous score, so no gap separates them. Bins and
`Binarizer` are comparisons, which the client may not make. A tree after PCA has no resolution.

## Checked outside the test suite

Six PyTorch 2.16 networks (residual, batch-normalized, one-dimensional, `padding="same"`, max pooling, 28 x 28), from both
exporters and with fixed and dynamic batches, agreed with PyTorch within 1.5e-7, with and without ONNX Runtime. GELU, and
Softplus from the newer exporter, are refused. The Cox tests ran with lifelines 0.30 and scikit-survival 0.28; they have
an environment of their own, because lifelines holds pandas below 3.

## Rules in 0.5.0

| Declaration | Effect on records |
|---|---|
| `samples` | They give the ranges, which categories and the features of trees do not need. The column names of a table are matched, also if the model was fitted on an array; they must then be in the model's order |
| `minimum`, `maximum` | They replace `samples`, and are enforced in every column of numbers, except for the model's own categories and markers. A `dict` may omit the columns that need no range |
| The shape of an ONNX model's only input | An array has that shape or is flat. Channels in another position are refused |
| An ONNX input of integers | A fraction, or a number that its type cannot hold, is invalid |

A model's answers can depend on the form of its records, so the circuit follows the model on the container and dtype of
`samples`. Without them, that is a dense table of float64, unless a fitted step shows float32.

| Records | Circuit |
|---|---|
| float32 | Rounds each cell as the model does, also from a CSV file. Where a comparison would differ, a circuit for float64 refuses float32 records, and one for float32 refuses numbers with more digits. The columns of a scaler, imputer or selector must then also have the common dtype of the samples: float32 stays float32 beside int16, but not beside int32. It must also be in the same kind of container, such as Polars or nullable columns, and not in a list of rows |
| Categorical columns of numbers | XGBoost and LightGBM read other forms as codes, so a frame's or an array's column is categorical exactly if that of the samples is |
| Integers | Refused if an imputer would cast its fill value to their dtype, or if LightGBM would round them otherwise than the samples |
| Sparse | Zeros are missing values to XGBoost. So it needs `samples` in the container on which it was fitted, unless it has the feature names and types of a data frame, or an earlier step determines the container. An ONNX graph reads every zero as 0 |
| None, or a null of Polars or Arrow | A category of its own if the model has learned one. If the model would read it as an unknown text, and NaN otherwise, it is invalid |
| `pd.NA` | A missing value. It is invalid in a text column in which the model distinguishes None from NaN |

| Model | Rules |
|---|---|
| XGBoost, LightGBM, CatBoost | The objective's link is the identity, exponential, sigmoid or softmax. Linear leaves are refused |
| A `Booster` | The circuit computes its `predict`, so XGBoost's takes all trees, also after early stopping. `multi:softmax` gives probabilities |
| Categorical features of XGBoost and LightGBM | They need `samples`, with the dtype `category` or as codes. An unknown category is invalid for XGBoost, and missing for LightGBM. XGBoost's texts must be ASCII, and stored by 3.1 or later |
| CatBoost's `cat_features` | Refused. Put an encoder before the model |
| `AdaBoostRegressor` | Its trees are merged into one of up to 16,384 leaves. Beyond that, the client decrypts each tree's prediction and takes the median, so no step may follow |

Without `missing` or `unknown`, such a record is invalid. Each result counts the cells that were scored as `unknown`, in
`unknown_category_counts`. In every client, these cells of a text column are invalid, never unknown:

| Cell | Example |
|---|---|
| Another spelling of a category, in letter case, width, accents, invisible characters, separators or a final period | `NON-SMOKER` for `Non smoker`, `E119` for `E11.9` |
| Another spelling of a category's number | `38` for `038`, `2.0` or `2,0` for `2`, `1,000` for `1000` |
| A number or Boolean, if no category is one | The codes `1` and `2` for `Never` and `Former` |
| With `exact_text`, any number or Boolean of Python or C++, because the model refuses it | `3` |
| No letter or digit, a database client's footer, or not correctly decoded UTF-8 | `---`, `(3 rows)` |
