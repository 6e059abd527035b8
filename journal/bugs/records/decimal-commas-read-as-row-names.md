# Decimal commas read as R's row names

Found by an independent test of the client, which saw it once.

## Symptom

`"id","age","bmi"` over rows such as `"1001",61,27,5` was read with age 27 and BMI 5.

## Cause

R's `write.table` also gives each row one more cell than the header, and the reader assumed that.

## Fix

With commas as the delimiter, the first cell is a row name only if some row cannot have a decimal comma: it has an unquoted
decimal point, or no two adjacent cells that would join into a number. Otherwise the error names both readings.

## Cost

The first fix refused every table of only integers from `write.table(sep = ",")`, and no option read it, as an
independent test of the converters' and records' fixes found. It is now read if its rows count from 1 and the header's
first column is an input, which R would not quote. Otherwise it needs `--decimal-separator .`. `write.csv` is not affected.

## Test

`TextColumnTest.UnquotedDecimalCommasAreNoRowNames` and `RowNamesOfRMayPrecedeIntegers`.
