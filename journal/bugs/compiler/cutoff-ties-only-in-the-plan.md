# A computed cutoff ties in the plan, but not in the reference

**Partly fixed.** A wrong answer, which 0.5.0 gives too for the first circuit. **Found by** a tester of [the fix for wide columns](cutoffs-on-wide-columns-refused.md).

| Circuit, at a resolution of 0.1 | Record | NumPy | `Circuit.evaluate` | Encrypted |
|---|---|---|---|---|
| `a > b + (256.2 - 255.8)` on 1 to 384 | (1.4, 1) | 1 | 1 | 0 |
| `((a - b) / 7 / 0.2).sum_records() >= (256.8 - 255.2) / 7 / 0.2` on 1 to 261 | (2.6, 1) | 0 | 0 | 1 |

`run --check` reports `VERIFICATION_FAILED` for both. With a rounded cutoff, the encrypted result equals the reference.

**Cause,** from reading the code. The reference's tolerance follows each record's terms (`ComparisonOperand::operator+`), so it ties large records only. The plan ties every record with that exact operand.
[`RoundCutoffs`](../../decisions/ties.md#a-cutoff-with-larger-errors-than-some-records) removes that disagreement, but `MakeCandidate` covered no comparison of two operands.
For a statistic, the search drew two random records, and missed the small ones.

**Fix.** The search for ties now covers a comparison of two operands that depends on an `add` or `subtract` of a rounded constant. If the reference gives one difference two results, the circuit is refused.
An incomplete search also takes the line on which all other values are nearest to zero. `RoundCutoffs` then replaces the statistic's cutoff, so the reference gives 1 at (2.6, 1), as the plan does.
NumPy still gives 0 there: records with one exact operand get one result, which doubles give for (256.8, 255.2).

| Tried or considered | Outcome |
|---|---|
| Search only if an operand is itself the sum with the constant | `a * 2 > (b + c) * 2` and `a > b + c + 0.1 - 0.1` stayed wrong |
| Search `a - b > c` instead | Rejected by reasoning. Its ties are narrower, so it would refuse circuits that are right |
| Count a rounded `bias` too | Not built. It adds the search to comparisons of fitted models' scores, and the effect on those was not measured |

In 90 random cutoffs of six formulas, the reference gave tied records two results in 3 circuits. Two of them are now refused, and one has a single result. The other 87 are still accepted.

**Still open.** The first circuit gives 0 instead of 1 if its cutoff is the `bias` of an `affine` node. `python/tests/test_known_tie_issues.py` is a strict expected failure for it.

**Tests.** `test_an_added_cutoff_that_ties_for_only_some_records_is_refused` and `test_a_cutoff_of_a_statistic_ties_with_small_records` failed before the fix.

**Cost.** Such a comparison of two operands takes a search for ties, whose budget is about 0.2 s. 0.5.0 accepts circuits that are now refused.
