# WRONG-2: a scaler before trees was converted in float64, although it computes in float32

**Found by** an independent test of the Python client.

**How it showed.** On a float32 frame, `StandardScaler` and XGBoost gave 81 of 200 wrong probabilities.

**Cause.** XGBoost's thresholds are training values, so one unit in the last place sends each tied record the other way.

**Fix.** A scaler is converted in the dtype in which it returns the samples. Classes and releases differ in whether they
round their constants or only their results, so both forms are tried on 256 random records, and the one that is equal
bit for bit is used. The same holds for sparse scaling and `transformer_weights`. The container matters too:
scikit-learn scales a float32 Polars frame in float64. Without samples the dtype comes from the fitted attributes, or is
float64. A circuit for float64 has `rejects_float32` where the dtype decides a comparison, and Python then refuses
float32 records.

**Failed attempt.** `StandardScaler` keeps no trace of its dtype. Inferring it from whether float32 arithmetic can reach
XGBoost's thresholds refused float64 models with few thresholds, and did nothing for trees with midpoints.

**Cost.** Such float32 records used to run, sometimes wrongly. A circuit for float32 rounds every cell to float32, so
that a CSV file gives the frame's answer.

**Tests.** In `test_conversion_fidelity.py`, `test_scaler_before_trees_computes_in_the_dtype_of_the_samples` and the two
tests after it; `test_conversion_differential.py`.

## Second test

Found by an independent test of the converters' and records' fixes.

**How it showed.** A circuit for float64 accepted Polars' `Float32`, and 57 of 600 probabilities were wrong. A circuit for
float32 accepted float64 and integer columns, on which the model computes in float64, with as many wrong. That was a
regression.

**Cause.** The check knew only NumPy's dtypes, and only one direction.

**Fix.** `find_numeric_dtype` covers Polars, Arrow, categorical and sparse columns, and nested lists. The new field
`requires_float32` is the counterpart of `rejects_float32`.

**Cost.** A new optional field in plans. A circuit for float32 with a scaler before trees refuses lists of Python numbers.
A circuit for float64 refuses a Polars `Float32` frame even if its first step would widen it.
`test_scaler_before_trees_computes_in_the_dtype_of_the_samples` used float64 records in place of a CSV file. It now
removes `requires_float32` first, and asserts the same values.

**Tests.** `test_scaler_before_trees_accepts_only_the_precision_of_the_samples` and the test after it, in
`test_record_dtypes.py`.
