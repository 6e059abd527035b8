# `HER2+` read from `HER2-`

WRONG-22. Found by an independent test of the client.

## Symptom

A table with `HER2 +` and `HER2-` gave the input `HER2+` the values of `HER2-`.

## Cause

R's name for the column, `HER2.`, was matched loosely, where `.` equals `-`.

## Fix

R's name must match exactly, apart from letter case. An inexact match must also keep the name's signs: `+`, `<`, `>`, a
minus that joins no words, and a final `%` or `#`. R writes both `HER2+` and `HER2-` as `HER2.`, so that matches neither.

## Cost

A file from R with such a column needs `check.names = FALSE`.

## Test

`ColumnMatchingTest.NeverReadsAColumnWithAnotherSign` and `python/tests/test_client_agreement.py`.
