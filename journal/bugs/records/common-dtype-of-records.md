# The dtype check accepted records that the model compares in another precision

**Found by** an independent test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Samples of int8 and float32, records of int64 and float32: 167 of 2,000 wrong | A scaler computes in its columns' common dtype, but each column was checked alone, and only if a tree read it | `dtype_groups` records each such step's columns and their common dtype |
| An imputer before histogram boosting, with float32 records: 348 wrong | The imputer rounds its value to the records' dtype, and a threshold equalled that value | float32 is refused if a split separates an imputed value from its float32 |
| A Polars `Int16` frame with a null did not convert | The samples had the dtype of their array, float32, and the records that of their column | Both have the column's |

**Rejected.** Refusing float32 after every imputer. Most trees round their features anyway.

**Cost.** One more optional field in circuits and plans. The model must be converted again.

**Tests.** In `test_record_dtypes.py`, these fail without the fix: `test_scaler_before_trees_accepts_only_the_common_dtype_of_the_samples`,
`test_imputed_value_at_a_threshold_needs_the_precision_of_the_samples` and `test_samples_may_have_a_null_among_narrow_integers`.

## Second test

**Found by** an independent test of the fix.

| How it showed | Fix |
|---|---|
| Trees for float16 samples rounded float32 records: 55 of 2,000 wrong. A regression | A float16 column is a group of its own |
| Trees for float32 refused int8 columns, and the same values as Python numbers. A regression | `requires_float32` tests the values. The groups decide the dtype |
| pandas samples, and the same float32 values in Polars, nullable columns or a list of rows: 114 wrong | Those containers have a common dtype of their own |
| Samples without a dropped column were rebuilt with NumPy's dtypes: 70 wrong | The column is added to the samples' own frame |
| The check omitted selectors, and encoders of float32 categories | Both are included |

**Cost.** A model with a scaler before trees takes float32 records only in the samples' kind of container, and never as a list of rows.
Two tests passed float64 records in place of a CSV file, and now remove the dtype checks first. One that expected Polars records to
agree with pandas samples now expects the refusal.

**Tests.** `test_samples_without_a_dropped_column_keep_their_container` and the next four fail without the fix.

A third independent test found 11 of 300 wrong scores behind a selector, which widens nullable columns but not Polars'. Each container now
has its own name in `dtype`. `test_float32_samples_of_polars_refuse_other_containers` fails without that.
