# A note in a column of categories was scored as a patient

**Found by** an independent test of the clients.

**How it showed.** With `handle_unknown="ignore"` and an imputer, the footer `Source: export,,` got a score if the first column was `sex`. So
did `--,---` below a header of categories. `F` before an ideographic space was an unknown category.

**Cause.** The [check for headings](heading-scored-as-record.md) took any text in a read column for a value. `TrimCell` had its own list of spaces.

**Fix.** An unknown text is a label, which resembles the records only if one of them has it too. `TrimCell` asks utf8proc.

**No fix is possible** for a circuit of one column of categories, in which a note and an unknown category are the same row.

**Cost.** A patient who has only unknown categories that no other has, and no usual identifier, needs `--no-summary-rows`.

**Tests.** `RefusesANoteThatWouldBeAnUnknownCategory`, and the case with U+3000 in `tests/cli/text_column_test.cc`, fail without the fix.

## Second test

**Found by** an independent test of the fix.

Both were regressions. A learned category that ends in U+3000 was trimmed to another one; such a cell is now read with its spaces.
Known categories filled the 64 remembered texts, so a frequent unknown one looked like a note; only unknown ones are now remembered.
`CategoriesMayDifferOnlyInAUnicodeSpace` and one more case of the test above fail without the fixes.

## A note that is a number

**Found by** following a lead of an independent test. `2024,` below the header `sex,age` was scored, because every number counted as a value.

**Fix.** A number that is no category is a value only if a row with values has a number in that column too, as with diagnosis codes. There, a note and a
patient with an unknown code are the same row.

**Cost.** As above, now also for a patient whose only cell is the column's only unknown number.

**Tests.** `TextColumnTest.ANumericNoteIsNoUnknownCategory` fails without the fix. `RefusesANumericNoteInAColumnOfTexts` also covers what is still read.

## A note in several columns

**Found by** following a lead of an independent test. `Printed by,Sam Hill,` was scored if both columns had `unknown` but no `missing`.

**Cause.** `CanScoreNote`, which enables the check, tried an unknown category in only one column.

**Fix.** It tries one in every column that rejects an empty cell. The cost above now applies to those circuits too.

**Test.** `TextColumnTest.ANoteMayFillSeveralColumnsThatRejectMissingValues` fails without the fix.
