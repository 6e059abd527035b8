# A computed fraction of a count tied with a sum

A wrong answer. **Found by** a tester of [the fixes for computed cutoffs](cutoff-ties-only-in-the-plan.md).

`x.sum_records() > x.count_records() * (1 - 0.8)` gave 0 for 2 of 10 records. NumPy gives 1, and so does exact arithmetic on the doubles. Two matrix products of one record's 14 flags had the same error.

**Cause.** The search for ties gives a statistic two records, and the first tie needs five. `CheckLongSums` covers addends but no factors.
For the record, the search does not trust doubles, because a product with binary columns may stand for `np.where`.

**Fix.** `CheckComputedFactors` replaces each factor or weight that is within a relative 1e-13 of a fraction of integers up to 10,000 by that fraction. If the operands' exact lattice then has a tie,
the circuit is refused, unless the search covered every input with known terms.

| Tried or considered | Outcome |
|---|---|
| Refuse any such factor in a statistic | Not built. It misses the record, and refuses a threshold half-way between two values |
| Accept after any complete search | The 14 flags stayed wrong |
| Only factors beside a decimal | Replaced by a continued fraction, which also covers `1 - 4 / 7` |

**Cost.** The check does not ask on which side doubles fall, so it also refuses some comparisons that were right. Rounding the factor is the remedy.

**Still open.** A function such as `sqrt` between the count and the comparison leaves no lattice, so that tie stays. `test_known_tie_issues.py` has the expected failure. A factor beside a fraction of larger integers is not recognized either.

**Test.** The four forms of `test_a_computed_fraction_of_a_count_is_refused` failed before.
