# Missing values scored as unknown categories

WRONG-6. Found by independent tests of the client and of the Python package.

## Symptom

The cells `""`, `NA` and `NULL` gave `missing` on the command line, and `unknown` in Python and C++.

## Cause

Each client had its own code around `FindCategory`. They also differed in the spaces that they trimmed from cells and labels.

## Fix

All three call `CellConverter`. A number that equals a category's value but not its text, such as 38 for `038`, is
refused instead of unknown.

A converted model compares bytes, so it reads the strings `"NA"` and `"A "` as unknown categories. This conflict was a
lead, and was reproduced. With `exact_text`, a cell on which the two rules give different elements is refused. A CSV file
has no null value and its parser drops the spaces around a cell, so there `NA` stays missing, as in `pandas.read_csv`.

## Cost

Plans have the new field `exact_texts`. A circuit that was converted earlier lacks it until it is converted again, so it
reads the string `"NA"` as missing.

## Test

`python/tests/test_client_agreement.py` gives the same generated tables to the three clients.
`python/tests/test_record_containers.py` covers `exact_text`.
