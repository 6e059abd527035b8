# A total that was saved with two decimals doubled a sum

**Found by** an independent test of the clients.

**How it showed.** Of 20 files with a last row `Gesamtsumme` and two decimals, 14 gave twice the cohort's sum.

**Cause.** An [unmarked total](subtotal-rows.md) had to be exact, but the rounded cells do not add up to the rounded total.

**Fix.** A sum of n cells may differ by the unit of their last digit times the root of n + 1, and by at most 0.5%. The table is
partitioned both with and without that tolerance, because it can end a group before its last small record.

**Cost.** A few more small tables add up by chance, and need `--no-summary-rows`.

**Test.** `RefusesSumsThatWereComputedBeforeTheCellsWereRounded` fails without the fix.

## Second test

**Found by** an independent test of the fix.

A total in float32, in six significant digits, or beside a column of small rounded integers still doubled the sum. A sum may now also
differ by a relative 1e-5. A column beyond 0.5%, but within its rounding, neither counts as evidence nor refutes the others. Two more
cases of the same test cover this.

**Cost.** With the first fix, 4 of 800 small tables of one skewed column were refused, against 1 before.
