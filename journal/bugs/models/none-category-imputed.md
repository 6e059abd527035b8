# WRONG-3: None was imputed, although the model had learned it as a category

**Found by** an independent test of the Python client.

**How it showed.** With nulls in a Polars text column, or None in a pandas object column, 38 of 200 probabilities were
wrong.

**Cause.** The converter and the client turned None into NaN. In an array of objects scikit-learn imputes only NaN, and
encodes None separately.

**Fix.** A feature has separate values for NaN and None, and the client passes None as a NaN with a payload. An
element's `null` is the value of None, and of a missing cell in a CSV file, because the training data had that form. If
the model has not learned None and would read it as an unknown category with another answer, `rejects_null` makes it
invalid.

**Cost.** Both fields need plan format version 4. A newly converted imputer before an encoder that ignores unknown
categories refuses None in a text column, which used to be imputed; NaN and CSV files work as before.

**Tests.** In `test_conversion_fidelity.py`, `test_none_is_a_category_if_the_model_has_learned_it`;
`PreprocessingTest.NullCellIsMissingUnlessTheElementDistinguishesIt`.

## `pd.NA`

Found by an independent test of the converters' and records' fixes. An encoder that has learned NaN reads `pd.NA` in a
text column as unknown, but the client scored it as NaN. `pd.NA` is now invalid in a text column that distinguishes
None from NaN. The cost is that a frame from `convert_dtypes()` with missing texts is refused there. The test is
`test_pandas_missing_value_is_refused_where_the_encoder_reads_it_as_unknown`.
