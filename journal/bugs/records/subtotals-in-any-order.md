# Subtotals entered a cohort's sum unless each stood beside its group

**Found by** a tester, who built 31 tables with summaries as pandas users do, and passed each in seven ways.

**How it showed.** `pd.concat([frame, frame.groupby("ward").sum()])` gave twice the cohort's sum, in every client, without a message. So did
that block above the records, and shuffled subtotals. One subtotal among groups without any, and a total in the middle, also entered the sum.

**Cause.** Without a summary label, a row counted only if it was the first or last one, or if the whole table alternated between groups and their sums.

## Options

| Option | Verdict |
|---|---|
| Search all subsets of rows | Exponential, and some subset of a large table always matches |
| Refuse every row that has the sums of its neighbours or its group | Doses such as 25, 25, 50, 100 do that by chance |
| Compare a few kinds of groups, and refuse only what chance does not explain | Chosen |

## Fix

`SubtotalCheck` compares a group's largest row with its other rows, for the table and for each cell of the first four text columns. That needs no
order. It also compares each row with those directly above it, and a leading or trailing block with the rest. A match has a probability by chance,
from the values' greatest common divisor and from how often rows repeat. The matches of one kind refuse the table if their joint probability, corrected for
the count of comparisons, is at most 0.002.

The ordinary tables are 9,300 random ones, of 10 distributions and 8 to 3,000 rows, and 510 columns and tables of statsmodels' data sets, sorted and not.
The others have 40 records in 4 wards, from 5 distributions, 100 times each.

| Version | Ordinary random, refused | Public, refused | Block | Block without wards | Shuffled | One subtotal | Total in the middle |
|---|---|---|---|---|---|---|---|
| Before | 13 | 2 | 0% | 0% | 0% | 0% | 0% |
| Each match as likely as a repeated row | 31 | 2 | 80% | 40% | 80% | 41% | 40% |
| Four times that, over the count of addends per summary | 17 | 2 | 100% | 78% | 100% | 66% | 80% |

The first version refused 4 of 30 large tables of hours / 24, whose digits look precise. It also missed a total of 40 integers, because it ignored that
such a sum ranges over 40 records. The second one at first refused four public columns without any value, through an unsigned count of -1.

The whole check took 0.7 core-seconds per million rows of three columns before, and takes 1.2 to 1.8 now, on a loaded machine. Only statistics pay for it.

**Test.** `test_subtotals_in_any_order_enter_no_statistic` fails without the fix.

## Rounded subtotals, and those without a group's name

Three cases stayed open as a known issue: a subtotal of a few small integers, rounded subtotals apart from their records, and shuffled ones without their wards.

| Option | Verdict |
|---|---|
| Require identifiers or a declared record count for every statistic | It refuses every array and every program of the released manual. A count that is taken from the table includes the subtotal |
| Lower the threshold of evidence | 3, 5, 4, 12 matches by chance about once in four comparisons |
| Where the records have identifiers, require one of every row | Chosen. It reads no value, so size, order and rounding do not matter |
| Without identifiers, use the evidence that was ignored | Chosen too: near matches, the largest rows as a block, and the gap below them |

I had [rejected identifiers](../../decisions/summary-rows.md) because a subtotal has one too, such as `North`. It does not have one of the records' form. `IdentifierCheck` counts
the forms of a column, in any order, and refuses a cell without a digit, a phrase, or `P1P2P3`, which is pandas' sum of strings. `P2b` stays a patient.

`SubtotalCheck` now admits the error that rounding explains, and counts its width against the match. It also compares the largest rows with the rest, which needs neither
order nor names, and a grand total with a third of the table's sum. A match of the largest row is likelier to be a sum the further that row is above the next one.

Refused, of 500 tables each: 40 records in 4 wards from 5 distributions, with subtotals that were computed before rounding to one decimal. Each cell has before and after.

| Subtotals | Values only | With wards | With wards and identifiers |
|---|---|---|---|
| A block below the records | 10%, 99% | 84%, 100% | 84%, 100% |
| Shuffled | 0%, 87% | 83%, 100% | 83%, 100% |
| Shuffled, with a grand total | 5%, 99% | 84%, 100% | 87%, 100% |
| One, below its records | 7%, 29% | 17%, 81% | 17%, 100% |
| One, apart from them | 0%, 0% | 17%, 81% | 100%, 100% |

Of 8,400 ordinary random tables, of 10 distributions and 8 to 1,000 rows, 6 were refused before and 7 are now. Of statsmodels' 510, it is 2 both times.

## Negative values, unread columns and pseudonyms

I listed the evidence that a table can hold, and built a table for each kind. Three kinds were ignored, so even a grand total of negative values entered the sum.

- `SubtotalCheck` looked for a summary among the largest rows. It now ranks rows by magnitude. With values of both signs it also compares the first and last rows of each group, and each run of up to 64 rows above a row.
- A subtotal also sums columns that the circuit does not read. Each of the first four now joins the read columns in a check of its own, so one that is not summed, such as a year, hides nothing.
- UUIDs and digests have no common form, but one size. Their changing forms also marked ordinary rows, which refused 5% to 7% of clean tables.

Refused, of 40 tables each, with 40 records in 4 wards, before and after:

| Values | Clean | Grand total | Each ward's subtotal | One subtotal, below its records |
|---|---|---|---|---|
| Negative, two decimals | 0%, 0% | 0%, 100% | 0%, 100% | 0%, 100% |
| Both signs, three decimals | 0%, 0% | 42%, 95% | 70%, 100% | 27%, 30% |
| Both signs, two columns of one decimal | 0%, 0% | 37%, 100% | 70%, 100% | 37%, 85% |
| 0 or 1, beside unread ages and weights | 0%, 0% | 100%, 100% | 0%, 100% | 0%, 100% |
| 0 to 5, beside UUIDs | 7%, 0% | 100%, 100% | 100%, 100% | 7%, 100% |
| 0 to 5, alone | 0%, 0% | 100%, 100% | 100%, 100% | 0%, 0% |

I first assumed that a sum of k signed values spreads as the root of k, which found 92% in the second row's last cell. But the differences of a time series telescope: that version refused 30 of 4,800 ordinary random tables
and 35 of 344 columns of statsmodels' data sets and their differences. Without the assumption it is 0 and 2, as before the change. Three columns of signed values take 0.9 core-seconds per million rows, up from 0.6.

**Tests.** `test_a_subtotal_of_negative_values_enters_no_statistic` and `test_unread_columns_and_pseudonyms_show_a_subtotal_of_small_integers` fail without the fix.

## What no check can decide

The table `A,3 A,5 A,4 A,12 B,7 B,2 B,9` is six patients and a subtotal, and it is seven patients. Both users declare the same circuit and send the same bytes, so any
check gives both the same answer: to refuse the first is to refuse the second, whose file is clean. The same holds for one large value in an array, since some subset of 40 records
has almost any sum. The expected failure demanded that refusal, while `test_records_that_add_up_by_chance_enter_a_statistic` demands that 25, 25, 50, 100 is read.
So the manual states an input rule, and the two declarations that enforce it: identifiers, and a range that fits one record. Between certainty and chance, as in the table's last two rows,
the threshold keeps refusals of ordinary tables near one in a thousand.

So a subtotal enters a sum only if all of these hold: it has no summary label, it is within the declared range, the records have no identifiers or it has one of their form, and chance explains its match with
a probability above 0.002. To bound time and memory, that match is sought in eight columns, among the kinds of groups above, and not in arbitrary subsets of rows.

**Cost.** A patient without an identifier, among others that have one, needs `--no-summary-rows`. A subtotal that is labelled like a patient, as `W1` is among `P1` and `P2`, is left to its values.

**Tests.** `RefusesARowWithoutAnIdentifierWhateverItsValues`, `test_rounded_subtotals_apart_from_their_records_enter_no_statistic` and
`test_a_subtotal_of_small_integers_needs_an_identifier_or_a_range` fail without the fix. The last replaces the expected failure, on the same table.
