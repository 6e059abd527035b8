# An XGBoost model of a sparse matrix converted as a dense one without `samples`

What remained of WRONG-1.

**Found by** the fix of WRONG-1, and measured by an independent test of the converters' fixes: 491 of 600 scores differed.

**How it showed.** XGBoost was fitted on a sparse matrix, directly or behind steps that keep it sparse, and converted without
`samples`. The circuit agreed with `model.predict` of dense records, and not with that of sparse ones.

**Cause.** XGBoost takes a sparse matrix's zeros for missing values, and the fitted model does not record its container.

**Fix.** Without `samples`, such a model converts only in these cases, and is otherwise refused with a message that names
`samples`.

- It has the feature names and the feature types of a data frame. Both can be set by hand, and that counts as a statement
  that its records are frames.
- It follows a step that rejects sparse matrices, or whose output has one container whatever its input. The column names of
  a pipeline prove nothing, because scikit-learn turns a frame of sparse columns into a sparse matrix.
- It sends a zero and a missing value the same way at every split.

No threshold or default direction excludes a sparse matrix: one that stores every entry of an array gives that array's trees.

**Failed attempt.** The first fix read the trees for what XGBoost's split search implies (`evaluate_splits.h`,
`quantile.cc` and `updater_colmaker.cc` of its source). The first row that applies decides.

| The model | Conversion |
|---|---|
| Has feature names and types, so it was fitted on a frame | Dense |
| Follows a step that rejects sparse matrices, or whose output is always dense | Dense |
| Sends a zero and a missing value the same way at every split | Both are the same |
| Has a threshold of 0. Those of `hist` and `approx` are stored values | Dense |
| Has a default direction that only missing values cause: left, or right with `exact` | Refused, naming `samples` |
| Has a split of all values from the missing ones, at twice the maximum plus 1e-5, or near 0 with `exact` | Refused |
| Shows no missing value | Dense |

The sparse answer can never be chosen from the model alone: an array with NaN in place of the zeros gives the same trees.

A split at twice the maximum is certain only if that has few digits. Otherwise it looks like the only cut of a continuous
feature. The rules below were tried on 1,500 random tables, each fitted as an array and as a sparse matrix, with 3, 8 or 50
trees. Without such a rule, 36 sparse models converted wrongly, and 13 dense ones were refused.

| Also refuse if such splits | Wrong | Dense refused |
|---|---|---|
| Exist | 3 | 378 |
| Are a root | 4 | 119 |
| Are most roots | 12 | 54 |
| Are a third of all splits (chosen) | 5 | 56, of which 34 have three trees |

It was chosen because the documents said that trees need no samples. It missed a model whose zeros resemble a feature's highest
values. An independent test of it found two more ways to a wrong answer (574 and 559 of 600 scores): feature names that were
set after the fit, and `save_model`, which drops the `tree_method` on which the rules depended. The latter also made it refuse
dense models.

**The same kind.** LightGBM reads an omitted zero as 0, and `zero_as_missing` is refused. An ONNX graph takes only dense
tensors, and the circuit agrees with ONNX Runtime on one that was exported from a sparse XGBoost model. That graph itself
differs from the model, unless its caller passes NaN for the zeros.

**Cost.** Most XGBoost models of a NumPy array need `samples`, and so do those behind steps that only pass a matrix on, such
as `SimpleImputer`. They converted without them before.

**Tests.** In `test_conversion_fidelity.py`, those that end in `requires_samples`, and
`test_xgboost_of_a_matrix_converts_only_with_samples`. Those with `converts_without_samples` cover what must still convert.

## Behind a step that selects columns by name

**Found by** an independent test of the fix above: 149 of 300 probabilities exceeded their bound.

**Cause.** The conversion tried only a sparse matrix. Such a step rejects it for its lack of names, which was taken as proof
that the model had been fitted on dense records.

**Fix.** A model with names is also tried on a frame of sparse columns. That alone missed an ensemble whose other member rejects
them, so it is also tried with only those columns sparse that XGBoost reads. The generated records now keep each sparse column of
`samples`; such an ensemble was refused with them before.

**Cost.** More pipelines that only pass their columns on need `samples`.

**Test.** `test_frame_of_sparse_columns_behind_a_selection_by_name_requires_samples` and the next test fail without the fix.
