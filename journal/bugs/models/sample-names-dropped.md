# W2: the column names of `samples` were dropped

**Found by** a data scientist's trial.

**How it showed.** A model was fitted on an array and converted with a data frame as `samples`. A frame with the same columns in another order got
0.0005 instead of 0.74. scikit-learn reads such a frame by position too, but warns.

**Cause.** `convert_sklearn` took names only from the model. `convert_onnx` had its own rule, which took those of `samples`.

**Fix.** Both converters and `Input.from_samples` use `find_column_names`. Labels that are not all integers are names; before, one label that was
no `str`, such as a tuple of a `MultiIndex`, dropped all of them. LightGBM's own `Column_0`, `Column_1` count as no names.

A `ColumnTransformer` that drops columns removes them from a named circuit. That must not happen here, because the caller's arrays have all columns.

**Cost.** A CSV file for such a circuit needs its header.

**Tests.** `test_the_names_of_samples_are_matched_for_a_model_of_an_array` and the two after it, which failed before.
