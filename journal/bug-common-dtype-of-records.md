# The dtype check accepted records that the model compares in another precision

**Found by** an independent test of the clients (B1, MOD-5, MOD-7).

| How it showed | Cause | Fix |
|---|---|---|
| Samples of int8 and float32, records of int64 and float32: 167 of 2,000 wrong | A scaler computes in its columns' common dtype, but each column was checked alone, and only if a tree read it | `dtype_groups` records each such step's columns and their common dtype |
| An imputer before histogram boosting, with float32 records: 348 wrong | The imputer rounds its value to the records' dtype, and a threshold equalled that value | float32 is refused if a split separates an imputed value from its float32 |
| A Polars `Int16` frame with a null did not convert | The samples had the dtype of their array, float32, and the records that of their column | Both have the column's |

**Rejected.** Refusing float32 after every imputer. Most trees round their features anyway.

**Cost.** One more optional field in circuits and plans. The model must be converted again.

**Tests.** In `test_record_dtypes.py`, these fail without the fix: `test_scaler_before_trees_accepts_only_the_common_dtype_of_the_samples`,
`test_imputed_value_at_a_threshold_needs_the_precision_of_the_samples` and `test_samples_may_have_a_null_among_narrow_integers`.
