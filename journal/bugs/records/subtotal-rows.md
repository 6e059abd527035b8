# Subtotal rows counted as patients

WRONG-5. Found by two independent tests, of the client and of the journal's open items.

## Symptom

A subtotal for each ward, or a sum and a mean below the table, doubled a cohort's `sum_records`, with exit code 0.

## Cause

Apart from a word list for the first cell, the check kept only the last row's finding. It stopped at the first marked
row, and stopped summing at the first label of another form or after 20,000 records.

## Fix

`SummaryRowCheck` looks at the values of every row, and the word list is unchanged. A row is *marked* if a text cell
differs from the first record's by being a summary word, empty, or of another form. The file is refused if

- a marked row has the exact sums of at least three records above it, or two under a summary word;
- every row that a column marks is a sum or mean of the rows above it, has one exact sum, or follows such a row;
- a summary word marks only the last rows of the table, or of each group of rows with the same first cell;
- whatever the labels, the table splits into groups with their exact sums above or below them, or its first or last row
  is a grand total. This needs four positive addends, and sums that are not one-digit integers.

The first version let an empty group match a row of zeros, and so refused ordinary tables of 0 and 1.

An unmarked total of fewer than four records is not detected. For unmarked means, see the last section.

## Cost

Each number is parsed twice in every file; before, only in the first 20,000 records. `encrypt` of a million records of
four columns was no slower: 1.7 and 1.9 s of user time, against 2.3 and 2.4 s, on a loaded machine. A small table whose records add up
by chance is refused, and `--no-summary-rows` reads it.

## Test

`tests/cli/summary_row_test.cc`, which also requires that 300 random ordinary tables are read.

## Second test

Found by an independent test of the converters' and records' fixes. The first two were regressions.

| How it showed | Cause | Fix |
|---|---|---|
| A last row `NULL,1550`, as SQL's `ROLLUP` writes it, doubled a sum | Missing values and numbers never marked a row | Only a number in a column that starts with a measurement is exempt |
| 7 of 30 files of temperatures with one empty ward were refused | One marked row near the running mean sufficed | Within a table, and without a summary word, means count only if their estimated chance is at most 3%, given the column's range |
| A table that ends in several `Total knee replacement` records, or in empty first cells, was refused | Any final run of such rows was a footer | A run is records if it starts with no aggregate and goes on with an identifier of its own, such as `P17` in a column without repetitions, or with another empty cell and no aggregate |
| `W1,Total,110.7` above its group doubled a sum | A summary word in the first record disabled the column's marker | Such a label is refused if it starts each of several groups, or if its row aggregates all others |
| `W1,Median,45` after a row index was a patient | Groups were looked for in the first column only | Any of the first four columns to the left of the label may define them |

**Cost.** One or two means of a narrow column, within a table and without a summary word, pass as records. A table that
ends in one record labelled `Total ...`, or in several without identifiers, is still refused, because a summary looks the
same. Each column of identifiers keeps up to 4,096 hashes.

**Tests.** In `summary_row_test.cc`, from `RefusesASummaryWhoseLabelIsAMissingValueOrANumber` to
`ReadsRecordsThatResembleSummaries`.

## Unmarked means

**How it showed.** A last row `45.25` below `60`, `51`, `40` and `30` was a patient, as were the means of several columns
without any label, or under a word that looks like a surname. A mean below an unmarked sum also hid that sum.

**Cause.** Means counted only in marked rows, because one record in a hundred is within 0.5% of the mean.

**Fix.** A real mean is much nearer: it is exact to its last digit, in every column. `MeanRowCheck` estimates how likely a
record is to match as well, from that digit and the median distance of a column's first 64 values. A value that one of
those has counts for nothing, and one with more digits than all of them for more. It refuses

- a first or last row with a probability of at most 1 in 1,000, or a tenth of that if up to three rows follow;
- a table of groups that each end in their means, if all together are that unlikely;
- a sum and a mean in adjacent rows at the end.

**No fix is possible** for a mean that is rounded like the records of one or two narrow columns. `45` below `60`, `50`, `40`
and `30` is also an ordinary file.

**Cost.** Up to 256 numbers per column. The test of 5,000 random tables of one column allows two refusals.

**Tests.** `RefusesUnmarkedMeans` and the next two tests of `summary_row_test.cc` fail without the fix.

## An imputed record was taken for the means

**Found by** an independent test of the check for unmarked means.

**How it showed.** After `fillna(frame.mean())`, a file was refused because its last patient had the mean in the one column that
the circuit read.

**Cause.** The check saw only the circuit's columns.

**Fix.** It also follows up to four other columns of numbers. A row is a record if one of them has a number that is not that
column's mean, sum or count. A column that starts with 0 or 1 is left out, because row numbers continue in a summary.

**Cost.** Up to four more cells of a row are parsed. A row without such a number still needs `--no-summary-rows`, and a row of
means with a code of its own in such a column is read as a record.

**Test.** `OtherColumnsTellAnImputedRecordFromMeans` in `tests/cli/summary_row_test.cc`.

## The row index of a sorted frame hid the means

**Found by** an independent test of the fix above, which had caused it.

**How it showed.** After `sort_values`, a row of means was summed as a patient: 1345.04 instead of 1289.

**Cause.** The index no longer started with 0 or 1, so the summary's own index counted as a record's value.

**Fix.** A column is also left out if it has a label that pandas or R gives to a row index, such as none, `Unnamed: 0` or `index`.

**Cost.** An imputed last record whose only other number is such an index needs `--no-summary-rows`.

**Test.** `TheRowIndexOfASortedFrameDoesNotHideMeans` in `tests/cli/summary_row_test.cc` fails without the fix.

## A row index under another label hid the means

**Found by** an independent test of the fix above: with `index_label="row"`, 23 patients got 24 scores.

**Cause.** Only a fixed list of labels marked a row index.

**Fix.** If an unread column of n rows has the sum of the row numbers, its values 0 and n + 1 do not mark a record.

**Cost.** None beyond that above. The index of a filtered frame under such a label still looks like patients' numbers.

**Test.** The same test, with the labels `row` and `Zeile`, fails without the fix.
