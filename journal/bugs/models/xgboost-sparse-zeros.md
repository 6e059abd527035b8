# WRONG-1: the zeros of a sparse matrix are missing to XGBoost, but were 0 to the circuit

**Found by** an independent test of the Python client.

**How it showed.** Behind a default `ColumnTransformer` with a `OneHotEncoder`, 91 of 200 probabilities were wrong.

**Cause.** The converter knew nothing of the data that flows between steps, and its check records held no 0.

**Fix.** The samples, or generated records, now pass through the fitted steps beside the features, so each step sees its
real container and dtype. If XGBoost gets a sparse matrix, the cells whose feature is 0 take the missing direction,
through the new `intervals` of an input's `preprocessing`. Sparse `samples` are accepted. A matrix that stores zeros is
refused, because a dense record cannot say which zeros are stored. The converter also compares circuit and model on up
to 10,000 samples.

**Cost.** Conversion runs the model on the samples. A plan with `intervals` has format version 4, which older clients
refuse; other plans keep their version, and stored ones open unchanged. A model that was fitted directly on a sparse
matrix does not record that, so it needs sparse `samples`.

**Tests.** In `test_conversion_fidelity.py`, the two tests of sparse matrices and
`test_circuit_is_compared_with_the_model_on_the_samples`; `test_conversion_differential.py`.
