# W5: codes and other spellings were scored as unknown categories

**Found by** a review of other projects' bug reports: REDCap exports either labels or codes.

**How it showed.** A model had learned `Never`, `Former` and `Current`. On the export with 1, 2 and 3, all 100 results were wrong, and `--check` passed.
scikit-learn raises an error. `NEVER` and full-width letters were unknown too, as was a line of dashes (W6).

**Cause.** Unknown was the default, with a growing list of exceptions for numbers and Booleans. Nothing told the user that it had applied.

**Fix.** `CellConverter::IsUnknownCategory` admits a text only if it has a letter or digit, shares no spelling key with a category, and is no number or Boolean
in a column without such categories. The key folds case, width, accents, invisible characters and inner separators with utf8proc. It replaces the rule for Booleans.
A sign at an end counts, so `HER2` is no spelling of `HER2-`, and a number keeps its point. Matching such a cell instead would differ from the model.

A first row with such a cell then looked like a header, because it was no valid record. It is refused as ambiguous.

**Counts.** No rule can recognize every wrong export, so each result counts its unknown categories by column.

| Where a later process gets them | Verdict |
|---|---|
| Encrypted in the job's header | Every host has them, but every job record grows, by 8 bytes per column if it is not to leak |
| In the batch file | For one record, that is a cleartext fact about a patient |
| Bound as row labels | Changes the HMAC of idempotent requests, and a host without the file could not read the result |
| In the label file, unbound | Chosen. Elsewhere the counts are None, never a false zero |

An imputer's indicator was an encoding with `unknown`, so it would have counted every age. Its numeric marker is now an interval, and an encoding
that gives all categories one code is not counted.

**Tests.** `python/tests/test_unknown_categories.py`, all of which failed before; `test_client_agreement.py`; and three cases of `TextColumnTest`.
Two tests had asserted that `Groß` and `FORMER` are unknown beside `groß` and `Former`. They now assert the refusal.

## A padded category was scored although the model refuses it

**How it showed.** An XGBoost model raises an error for `"ICU "`, but its circuit gave the score of `"ICU"`. So did those of `OneHotEncoder`, `OrdinalEncoder` and an ONNX graph.

**Cause.** With `exact_text`, a padded text was invalid only if the score of an unknown category differed. For a model without one, `DiffersFromUnknownCategory` returned false on purpose,
since no other score competed. That also let the text `"NA"` be imputed.

**Fix.** A refusal is a different answer too. Every converter sets `exact_text` in one function, and C++ and Python share `CellConverter`. In a CSV file the spaces around a cell remain syntax, as the released
manual says: aligned exports have them in every cell.

**Test.** `python/tests/test_category_spellings.py` tries 8 spellings in 6 containers on 10 kinds of model. Five of the kinds failed without the fix; the statsmodels formula was added afterward.

Of 42 variants of a file of categories, as people type them, one was misread: `ICU.` was an unknown category. The spelling key now drops a final period, and that case of
`test_a_code_a_symbol_or_another_spelling_is_no_unknown_category` fails without it.
