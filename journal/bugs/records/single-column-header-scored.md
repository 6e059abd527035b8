# The header `0` of one unnamed column was scored as a patient

**Found by** an independent test of the clients.

**How it showed.** `pd.Series(values).to_csv(index=False)` writes the header `0`. For an input of one element without `columns`, four patients
got five scores, each beside the next patient, and their mean was 57.1 instead of 71.4.

**Cause.** A first row that numbers its columns was refused as ambiguous only if it had several cells.

**Fix.** The single cell `0` is refused too, and `--header` or `--no-header` decides.

**Rejected.** Refusing only if 0 is invalid or a later cell has a fraction. A column of flags or counts would still be shifted.

**Cost.** A file of one column that has no header and starts with `0` needs `--no-header`.

**Test.** `TableReaderTest.RefusesTheNumberOfOneUnnamedColumn`.

## Other numbered headers

**Found by** an independent test of that fix. The header was still scored if `0` or `0,1` were also text categories, such as cancer stages, and so was
`2,3,4,5` from `frame.iloc[:, 2:]`.

**Fix.** The check precedes that of the categories. Three or more ascending integers are refused if they are consecutive, or if no other of the first
1,000 rows has only integers. Two are refused if both hold. An empty first cell, which heads a data frame's index, is ignored.

**Cost.** A first record such as `54,120,200`, above only rows with a fraction or an empty cell, needs `--no-header`.

**Limit.** Any other row of numbers, such as the header `3` of one selected column, cannot be told from a record.

**Tests.** `RefusesTheNumbersOfSelectedColumns` and `RefusesColumnNumbersThatAreCategories`.
