# Padded categories and column names of a model never matched a file

Found by an independent test of the clients.

## Symptom

A model had learned a category that ends in a no-break space. On its own training file, the command line scored 43 of 60
records as unknown. A model with the column `"cost "` could read no CSV file.

## Cause

The CSV reader trimmed cells and labels, but the circuit's names were not trimmed, and its categories only of ASCII spaces.

## Fix

Both sides are compared after `NormalizeText`, in every client.

## Cost

None.

## Test

`TextColumnTest.NamesAndCategoriesOfTheCircuitMayBePadded` and `ColumnMatchingTest.IgnoresSurroundingSpacesAndTheNormalForm`.
