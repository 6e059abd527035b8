# A diagnosis code decided the decimal separator

WRONG-23. Found by an independent test of the client.

## Symptom

With the ICD-9 code `401.9` in an ignored column, a count of `1.250` beside `980` was read as 1.25. The same happened with
tabs, and with the code in a column of categories.

## Cause

Any cell that looked like a number counted as proof of the separator.

## Fix

Only a column that is read as numbers settles it. Other columns can make a value ambiguous, but never certain.

`--decimal-separator` could select only the reading 1.25, although the manual says that it decides. With the option, the
other separator now groups thousands.

## Cost

A file whose only proof is in an ignored column needs `--decimal-separator` if a column mixes `1.250` with integers.

## Test

`TextColumnTest.CodesNeverSettleTheDecimalSeparator` and `TextColumnTest.TheDecimalSeparatorOptionSelectsEitherReading`.
