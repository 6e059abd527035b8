# Summary rows are guessed only where they change an answer

## Problem

A test with 3,130 public tables refused 19 for supposed summary rows, and misread none: the endpoint "Overall Survival", the procedure "Total knee replacement",
the diagnosis "ALL", an empty comment in the last row, and a name beside a year that equals the mean. The checks had grown to 1,141 lines through
[repeated fixes](../bugs/records/subtotal-rows.md), each of which traded a missed total against a refused file. No such guess can be complete.

The two errors do not cost the same. If each record gets its own output row, a total that passes gets one meaningless row, and every patient keeps the right
score. In a statistic of the batch it doubles the answer.

## Options

| Option | Verdict |
|---|---|
| Tune the thresholds again | Each earlier round broke the one before |
| Never look at values, and require identifiers or a declared record count for statistics | It removes about 900 lines. But a subtotal has an identifier too, such as `North`, and a count taken from the file includes it |
| Keep the guesses only for statistics of a batch | Chosen |

## Rule

- Every table: a row is refused if its identifier, its row index or its first other cell is, as a whole, a word such as `Total`, `Subtotal`, `Sum`, `Mean` or
  `Average`. `ALL`, `Overall`, `Count`, `Max`, `STD` and `Somme` are diagnoses, endpoints, names or places too, and are not such words. Later columns do not count,
  because `Total` is also the extent of a resection, and `Average` a rating.
- Statistics of a batch: also the phrases, markers, sums and means of `SummaryRowCheck` and `MeanRowCheck`, unchanged.

So no other circuit runs those two classes, but their code stays: each of their cases is a row that would enter a sum.

`HeadingRowCheck` stays for every circuit that imputes. It looks only at rows without any value, and pandas' index-name row, which it refuses, would shift every result.

## Python and C++

They had no check at all, so `frame.loc["Total"] = frame.sum()` doubled a sum. A first fix tested only labels, in Python, on the belief that the check of values needs a
cell's text. It does not: it finds the digits from the number. An unlabelled subtotal then still entered a statistic that the command line refused.

Both checks now are in `src/client/records`, behind `SummaryLayout`, and `CheckProgramSummaries` gives them a program's table. An array that adds up by chance needs a way
out. That is one option of the client, `may_have_summary_rows`, instead of one on each of six methods. Python passes only the first eight columns that no input reads, because
each cell of those becomes a string. `test_summary_rows.py` and `test_clients_agree_on_the_summary_rows_of_a_statistic` failed before.

**Cost.** `Ward A Total` and an unlabelled total now get a score of their own. The five kinds of file above still need `--no-summary-rows` for a statistic.

Of 66 variants of a file with three such labels in its second column, saved or typed in other ways, none was misread by a circuit per record or by a sum. Both refused
the one with a `Total` row.

**Tests.** `SummaryRowTest.ValuesAndPhrasesRefuseOnlyTheInputOfAStatistic` and `TextColumnTest.ASubtotalGetsItsOwnOutputRowButEntersNoSum` fail without the change.
The earlier cases of `summary_row_test.cc` now read the input of a statistic, and expect what they did.

## Which guesses can be deleted

None, without letting a summary into a sum. After [the check of identifiers](../bugs/records/subtotals-in-any-order.md) I expected it and `SubtotalCheck` to cover the older rules,
and switched off 13 parts of `SummaryRowCheck`, one at a time. For 11, a test's summary was then read as a record. For the other two, the sums of a marked row and a grand total in the
first row, I wrote a table that only they refuse, and added it to the tests. The old rules cover tables of a few rows, where chance explains any match and no column proves to have identifiers.

`HeadingRowCheck` also guesses, for circuits with one output per record too. A statistic that imputes needs it, so limiting it to those would delete no code, and would score headings that the released manual promises to refuse.

Variants of the two example files, 65 and 41, and 41 of a statistic's input, were read correctly or refused. One had the wrong cause: a row of units was called a row without an identifier, which
`--on-invalid skip` cannot pass. Such a row is an invalid record again, and `ARowOfUnitsIsAnInvalidRecordInsteadOfASummary` fails without that.

## Rules in 0.5.0

Each row of a statistic's input must be one record. The fourth of `3`, `5`, `4`, `12` is a subtotal or a patient, and nothing in these
cells says which, so sums and means refuse a table only if chance does not explain them. Two declarations exclude a summary whatever its order or rounding:

- **Identifiers.** If most rows have one such as `P17`, or a UUID or another code of one size, a row is refused whose cell there is empty, a word such as `North`, a phrase or
  `P1P2P3`. That column is the one of `--id-column`. Otherwise it is the first with distinct codes or serial numbers among the first four, to the left of the numbers that are read.
- **Ranges.** A sum above the input's `max` is invalid, so declare the greatest value of one record.
