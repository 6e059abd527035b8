# A category taken for a header

PROM-9. Found by an independent test of the client.

## Symptom

The record `B,50,smoker` under `id,age,smoker` was refused as a second header, and so was `NA` in the column `Na`.

## Cause

The CSV reader did not know the circuit's categories, and needed only half of the labels to match.

## Fix

The reader's schema has the categories. A row with a number, or with a category that is no label, is a record, and a
category or missing value in its own column does not count as a label.

## Cost

None.

## Test

`TextColumnTest.ACategoryMayEqualItsColumnName`.
