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

## What stays open

Chance explains one subtotal of a few small integers, such as 3, 5, 4 and 12, so it still enters the sum. So do subtotals in a block whose cells were
rounded afterward, and shuffled ones in an array without their wards. Only an explicit declaration of which rows are records would end the kind.

**Tests.** `test_subtotals_in_any_order_enter_no_statistic` fails without the fix. `test_one_unlabelled_subtotal_of_small_integers_enters_no_statistic` is the expected failure.
