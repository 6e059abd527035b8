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

## Refused

Isotonic calibration is a staircase with near-vertical steps on a continuous score, so no gap separates them. Bins and
`Binarizer` are comparisons, which the client may not make. A tree after PCA has no resolution.

## Checked outside the test suite

Six PyTorch 2.16 networks (residual, batch-normalized, one-dimensional, `padding="same"`, max pooling, 28 x 28), from both
exporters and with fixed and dynamic batches, agreed with PyTorch within 1.5e-7, with and without ONNX Runtime. GELU, and
Softplus from the newer exporter, are refused. The Cox tests ran with lifelines 0.30 and scikit-survival 0.28; they are
skipped where those are absent, because lifelines holds pandas below 3.
