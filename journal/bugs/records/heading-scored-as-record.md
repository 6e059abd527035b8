# A heading or a note in a CSV file was imputed and scored

**Found by** an independent test of the clients.

**How it showed.** pandas writes the row `patient_id,,` below the header of a pivoted frame. A model with an imputer returned four
scores for three patients, each one row too late.

**Cause.** Only a wholly empty row was doubtful. Without preprocessing, such a row is an invalid record, which had hidden the gap.

**Fix.** If the circuit accepts a record of empty cells, `HeadingRowCheck` refuses a row without a number or a read cell in three
cases: it directly follows a header of several rows, its first cell lacks the one form that all rows with values share, or that
cell has a space and theirs have none. The last covers random identifiers, which have many forms.

**Rejected.** Refusing every row without values: `P4,,` is a patient whom the model scores.

**Cost.** A patient without values whose identifier stands out needs `--no-summary-rows`. A heading that looks like the records'
first cells cannot be told from such a patient and is still a record.

**Tests.** `RefusesHeadingsAndNotesThatWouldBeImputed` in `tests/cli/summary_row_test.cc` fails without the fix. The next test
covers what must still be read.

## Only the first cell was compared

**Found by** an independent test of the fix above.

**How it showed.** `O'Brien,P2,1961-03-04,,` refused the whole file, which was a regression. `0,Ward A,,` beside a row index,
`Ward A,NA,NA`, and the index name below a merged header were still scored.

**Cause.** The check took the first cell for the label, any number for a record's, and only an empty cell for a missing value.

**Fix.** One rule covers the first eight unread columns and the identifier: a row without values is a record if any of its cells,
apart from a row index, resembles those of its column. Missing values count as empty, and an apostrophe or hyphen within a word as
a letter. A label without a digit directly below what may be a merged header is refused.

**Cost.** A heading is a record if its row index has a label that pandas and R do not
give. `1,Mary Ann,,` among names of one word is refused, as it is without the index.

**Tests.** The new cases of both tests above fail without the fix.

## One similar cell was enough

**Found by** an independent test of that second fix. `Exported,2024-05-01,,` below birth dates and `Printed by,Sam Hill,,` below names
were scored, which was a regression.

**Fix.** The row is a record if its identifier resembles the records', or if every cell does. Without `--id-column`, an identifier
is one word of letters and digits.

**Cost.** A patient without values is refused if an unusual cell stands beside no usual identifier, as in `P2b,NA,NA` among `P1` and
`P3`. That cannot be told from a heading such as `Ward2b`, so the error names the row and `--no-summary-rows`.

**Test.** Three more cases of `RefusesHeadingsAndNotesThatWouldBeImputed`, which fails without the fix.

## A number made any row a record

**Found by** the tests above, for a renamed row index, and by reading the code, for `Ward,7,,`.

**How it showed.** `1,Ward A,,` was scored below the header `row,id,hba1c,ldl`. The index of a filtered frame also hid a
[row of means](subtotal-rows.md).

**Cause.** A number in an unread column counted as proof of a record, unless its label was on a list. Three fixes had extended
that list or added a test of the values, although a row index and a column of patients' numbers can have the same bytes.

**Fix.** The first column, and the first after a labelled index, proves nothing unless `--id-column` names it. A number in another
column does not excuse an unusual word to its left.

**Rejected.** Distrusting only the values that an appended row usually gets, such as 0 or the maximum plus one. The latter is also the
usual number of a last patient, and `frame.loc[999]` gives any other.

**Cost.** Without `--id-column`, two more files are refused if the patients have plain numbers: one whose first or last patient has the
mean in every column of numbers, and one with a patient who has no value and an unusual text.

**Tests.** `ARenamedRowIndexHidesNoHeadingOrMeans` and two more cases of `RefusesHeadingsAndNotesThatWouldBeImputed` fail without the fix.

An independent test of that fix found that `18,M,,,no show` refused a file, and that an index in the last column still hid the means. After a
leading number, only the next text and any code are now compared. For the means, one column of distinct integers in any position proves nothing.
Both cases are in the tests, and fail without the change.
