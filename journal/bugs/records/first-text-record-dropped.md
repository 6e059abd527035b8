# A first record without numbers was dropped

Found by an independent test of the clients.

## Symptom

A model fitted on an array has no `columns`. In a file without a header, its first record `F,` was skipped as a title,
and `sepsis,urgent` was taken for the header. Every score was one row too high, with exit code 0.

## Cause

Only cells that look like numbers made a row a record. The reader did not know the circuit's preprocessing.

## Fix

A row that has a category in its column, or is a valid record, is never a title. It is a record if all its cells are
categories or missing, and otherwise the error asks for `--header` or `--no-header`. Above a header, a row with a category
is refused.

## Cost

If every column of an input without `columns` accepts unknown categories, its header is a valid record too, and needs
`--header`.

## Test

`TextColumnTest.ARecordWithoutNumbersIsNoTitle`, `ARecordOfCategoriesIsNoHeader` and `ARecordOfUnknownCategoriesMayBeAHeader`.
