# A `dict` of nullable columns with missing values was refused as `samples`

**Found by** following a lead of an independent test, which suspected wrong answers for nullable `Float32` samples that have missing values and omit a
dropped column.

**How it showed.** The suspicion did not hold: 18 such pipelines of scalers, imputers and selectors before XGBoost and LightGBM agreed with their
models to 2e-6, with and without the column, and refused records of other dtypes. As a `dict` of series, the same samples gave a `ModelError`.

**Cause.** The columns of a mapping became NumPy arrays, in which `pd.NA` is an object.

**Fix.** A nullable column keeps its dtype.

**Cost.** None.

**Test.** `test_nullable_samples_with_missing_values_may_omit_a_dropped_column` in `test_record_dtypes.py` fails for `dict` without the fix.
