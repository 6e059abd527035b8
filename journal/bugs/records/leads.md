# Leads on records that were not bugs

**A blank line between records is skipped without `--id-column`.** It is, and it is reported. A line without delimiters
cannot be a record of a table with several columns, and pandas and R skip it too. A row of empty cells, or a blank line in
a table of one column, is refused: see `TableReaderTest.SkipsEmptyCellsBetweenRecordsOnlyWithIdentifiers` and
`TableReaderTest.NeverTakesARecordForAHeader`. The manual now says which row is meant.

**`.` (SAS) and `NAN` are scored as unknown categories.** They are, as the manual says: it lists the texts that are
missing. `pandas.read_csv` keeps both as text, so a converted model gives the same answer. Without `unknown`, and in a
column of numbers, they are refused.

**Last records whose cells are all empty are dropped, although the model imputes.** Spreadsheets save such rows below a
table, and they shift no result. They are reported as skipped rows. With `--id-column`, a row with an identifier is scored.

**A LightGBM model of a frame with integer labels refuses a file without a header.** It does, alone or in a wrapper, and the error names
the missing columns. LightGBM stores those labels as the names `0`, `1` and so on, which cannot be told from texts, so the circuit has these
`columns`, as in 2e55e21 with a current LightGBM. Arrays, such frames and a file with that header get the model's scores. Matching by position would
make that header ambiguous instead. A model that is fitted on an array needs no header.

## The sum of two comparisons

In tracing, `(x > 0) + (x > 1)` counts, whereas NumPy adds two Boolean arrays as a logical or. This stays. The manual
of 2e55e21 defines a comparison as "1 or 0" and `+` as arithmetic, so a points score that adds its criteria follows it, and
a logical or would silently change that score. The manual now states the difference, and
a test pinned it. [0.5.1 refuses that sum](../models/booleans-traced-as-numbers.md).
