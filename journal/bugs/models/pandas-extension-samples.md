# Nullable and sparse pandas columns failed as `samples`

Regressions of conversions that the manual lists. Found by an independent test of the converters' and records' fixes.

**How it showed.** A forest raised a bare `TypeError` for samples with `pd.NA`. XGBoost and LightGBM were refused with
samples from `pd.get_dummies(sparse=True)`.

**Cause.** `convert_to_dense` cast `pd.NA` to a float. `get_numpy_dtype` mapped a sparse dtype to `object`, so the
generated records had a dtype that the model rejects.

**Fix.** `pd.NA` becomes NaN, and a sparse dtype gives its subtype.

**Cost.** None.

**Tests.** `test_forest_converts_with_nullable_samples` and `test_boosted_trees_convert_with_sparse_columns`.
