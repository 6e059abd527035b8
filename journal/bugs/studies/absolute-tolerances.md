# Tiny values were truncated, and a constant column refused a summary (F21, F78)

**Found by** a tester of the studies.

| Case | Cause | Fix |
|---|---|---|
| A `totals` of 3·10^-22 gave 2.978·10^-22 | Words have a resolution of 2^-80 | The member refuses a value that this changes by more than a relative 10^-6, before any upload |
| Values near 10^-26 in 0 to 1 had mean and variance 0 | They were truncated to zero, and a zero sum passed for a constant column | Only zero is encoded as zero, and the exemption needs a zero sum of squares |
| One value of 250,000 refused the whole summary | A limit of 10^-9 in the column's unit | The limit is relative, and an unresolved column gets NaN and a warning beside the others |
| A histogram of `float32` tenths counted 66, 0, 74, 0 | For a count of bins, NumPy rounds the edges to the values' dtype | With equal bins, a value that is a rounded edge counts as that edge |

Without the absolute limit, the relative one of 10^-12 would have given 250,000 ± 0.1 in a range of 10^12 the variance 0, where 0.5.0 refused. It is now 10^-15, or a standard deviation of about 4·10^-8 of the mean.

Wider words or an exact test for constancy would change the size of a contribution, which the study's definition and the members of 0.5.0 fix. Exact totals only, which every double above 4·10^-9 gives, would refuse ordinary residuals near 10^-16.

**Tests.** The three of `RoundingTest`, `test_a_histogram_equals_numpys_for_every_dtype` and `test_an_unresolved_column_is_reported_beside_the_others` failed without the fix.

**Cost.** `contribute_values` refuses most magnitudes between 0 and 10^-18. A member of 0.5.0 still truncates.

**Remains.** NumPy counts differently for `bins=10` and for the same edges from `linspace`. A definition has only the edges, and 0.5.0 refuses one with another field, so both count as the former.
