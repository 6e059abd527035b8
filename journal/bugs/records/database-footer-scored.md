# W6: a database client's rule or footer was scored as a patient

**Found by** an independent test of the clients.

**How it showed.** For a circuit of one categorical column with an `unknown` code, psql's output ` sex⏎-----⏎ F⏎ X⏎ M⏎(3 rows)`
gave five scores. The rule came first, so each patient got the previous one's.

**Cause.** In such a table every line is a valid record. The check for headings exempts it on purpose, because there an unknown category
is all that a patient has. With several columns the same lines were refused for their cell count, so no such export could be read.

## Options

| Option | Verdict |
|---|---|
| Refuse every such line | Safe, but these are ordinary exports with one reading |
| Skip such a line wherever it is | Exports also write `-`, `--` and `---` for a missing value. Skipping that record shifts every later one, which is the same bug |
| Skip it only where it can shift nobody | Chosen |
| Compare the footer's count with the records | It would refuse an export that was filtered afterward. The count only identifies a footer in a language that the word list lacks |

## Fix

`ClassifyQueryLine` recognizes rules and footers, unless a cell is a declared category. They take the path of an empty row, whose rule
already existed: skipped and reported above the header, below the last record, with `--id-column`, or if the row has another cell count
than the records. Otherwise the row is a record without values, which is invalid. Two cases are added:

- A rule with a junction, such as `+---+`, is no cell's value, and is skipped anywhere.
- A plain rule directly below the header is skipped. If another one lies between records, both may be patients, and the file is refused.

The layout is inferred without these lines, so the aligned tables of psql, mysql and sqlite are now read with the delimiter `|`.
sqlite's box mode is refused by name: by position, `│ F │` was an unknown category.

A rule needs three dashes. I first wanted to accept as many as the label has, because `sqlcmd -W` prints `-` below a column `K`. But that is also
a first patient without a potassium value, who would have been dropped.

## Real clients

I ran the output of sqlite3 in 6 modes and of psql in 9 styles, with one and two columns. One of the 30 was still misread: psql's Unicode line style has a rule of `─`, which
is now a rule too. Of the others, 18 gave the right scores, and 11 were refused with their cause, mostly for aligning columns with spaces or box-drawing characters.
The samples of mysql, sqlcmd, Oracle and Db2 in the test are from memory.

**Cost.** A first or last patient whose only cells are `---` is skipped and reported, if no other has them. The rule below a single label of one or two characters
is an invalid record. Oracle's header on each page is still refused as a second header.

**Tests.** The first four of `tests/cli/query_output_test.cc`, and `TextColumnTest.ADatabaseClientsRuleAndFooterAreNoUnknownCategories`, fail without the fix.

## Further footers

A tester tried 29 more exports, from memory. Ten lines were still scored as an extra last patient, mostly because their count follows a word: `COPY 2`,
`Total rows: 2`, `Fetched 2 row(s)`, and psql's and sqlcmd's in Russian. Nine are now footers, and `SkipsTheRulesAndFootersOfEachClient` fails without that.
A bare `2 rows` stayed a possible category, and another client's footer was scored.

## Footers that no list has

Adding strings could not end the kind, so there are now two layers.

- `IsQueryFooter` knows forms instead of clients: a number before a word for rows, such a word with a colon and a number, and a label with an elapsed time. These are skipped and reported.
- A footer in any other language states the count of the records above it, or follows another footer. If an unknown category that is alone in its row does either, and no
  record with a declared category or a second cell follows, the file is refused. Skipping it could drop a patient with `Type 2` in the third row.

**Rejected.** Refusing every last unknown category, which is an ordinary patient.

**Cost.** An undeclared category such as `2 records` is a footer. A last line without a count or a time, after no footer, is the same bytes as a patient's unknown category, and
appears in `unknown_category_counts`. The samples of the further clients are from memory.

**Tests.** `RefusesALastUnknownCategoryThatMayBeAFooter` and the new cases of `SkipsTheRulesAndFootersOfEachClient` fail without the fix. `NeverShiftsARecordThatResemblesThem` had
required that `2 records` is scored, and now has `Row 7`.

## Footers without a count

I ran real clients on one column, with their timers, statistics, transactions and errors: sqlite3 (86 outputs), DuckDB (33), psql (57) and mysql (33). 13 of the 209 still
gave extra patients: `COMMIT`, `VACUUM`, `DISCARD ALL`, error messages, and 30 lines of sqlite's `.stats`. sqlcmd, SQL*Plus and Db2 need servers that I could not run.

| Option | Verdict |
|---|---|
| Add these strings | The fourth such round |
| Refuse every last unknown category | `F`, `M`, `X` is an ordinary file |
| Skip a doubtful line | It may be a patient |
| Accept a last unknown category only if it resembles the records | Chosen. An incomplete list then costs a refusal instead of an answer, except for single words |

`FooterCheck` looks at the unknown categories below the last row that is certainly a record. One is refused if it has a space, punctuation or a script that no record above has, or any of those
after a rule or an empty line. A text that occurs above, or that a footer counts, is a record. I first refused `Not stated` too, which an existing test caught.
Of the 209 outputs, 108 now give the right scores, up from 88, and 101 are refused with their cause.

**Cost.** A last patient with an unknown phrase, below records of one word, needs `--no-summary-rows`.

**What no check can decide.** An unlisted message with no count that has the records' form, such as `Fertig` below `F` and `M`, is the same bytes as a patient. It gets
the last output row, shifts nobody, and appears in `unknown_category_counts`.

**Tests.** `RefusesAnUnlistedFooterWithoutACount` fails without the fix. Three older cases ended in an unknown phrase, and now have a similar record above it or a record below it.
