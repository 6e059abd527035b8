# A computed cutoff ties in the plan, but not in the reference

A wrong answer, which 0.5.0 gives too for the first circuit. **Found by** a tester of [the fix for wide columns](cutoffs-on-wide-columns-refused.md).

| Circuit, at a resolution of 0.1 | Record | NumPy | `Circuit.evaluate` | Encrypted |
|---|---|---|---|---|
| `a > b + (256.2 - 255.8)` on 1 to 384 | (1.4, 1) | 1 | 1 | 0 |
| `((a - b) / 7 / 0.2).sum_records() >= (256.8 - 255.2) / 7 / 0.2` on 1 to 261 | (2.6, 1) | 0 | 0 | 1 |

`run --check` reports `VERIFICATION_FAILED` for both. With a rounded cutoff, the encrypted result equals the reference.

**Cause,** from reading the code. The reference's tolerance follows each record's terms (`ComparisonOperand::operator+`), so it ties large records only. The plan ties every record with that exact operand.
[`RoundCutoffs`](../../decisions/ties.md#a-cutoff-with-larger-errors-than-some-records) removed that disagreement, but `MakeCandidate` covered no comparison of two operands.
For a statistic, the search drew two random records, and missed the small ones.

**First fix.** The search for ties now covers a comparison of two operands that depends on an `add` or `subtract` of a rounded constant. If the reference gives one difference two results, the circuit is refused.
An incomplete search also takes the line on which all other values are nearest to zero. `RoundCutoffs` then replaces the statistic's cutoff, so the reference gives 1 at (2.6, 1), as the plan does.
NumPy still gives 0 there: records with one exact operand get one result, which doubles give for (256.8, 255.2).

| Tried or considered | Outcome |
|---|---|
| Search only if an operand is itself the sum with the constant | `a * 2 > (b + c) * 2` and `a > b + c + 0.1 - 0.1` stayed wrong |
| Search `a - b > c` instead | Rejected by reasoning. Its ties are narrower, so it would refuse circuits that are right |
| Count a rounded `bias` too | Not built. It adds the search to comparisons of fitted models' scores, and the effect on those was not measured |

In 90 random cutoffs of six formulas, the reference gave tied records two results in 3 circuits. Two of them are now refused, and one has a single result. The other 87 are still accepted.

That left two wrong answers. The first circuit gave 0 instead of 1 if its cutoff was the `bias` of an `affine` node. And the statistic's 1 at (2.6, 1) is the result neither of NumPy nor of exact arithmetic.

**Second fix.** [A computed constant ties only if doubles agree for every tied record](../../decisions/ties.md#doubles-agree-for-every-tied-record). The search covers a rounded addend, bias or factor anywhere in either operand.
`RoundCutoffs` is deleted, since each circuit that it changed is now refused. That also ends a mismatch in `keylease-bench`, which had never applied it to its expected rows.

**Third fix.** Another tester found `(a * (256.4 - 254.4) >= b) & (a > 22) & (a < 27)` wrong at (25, 50), and `a * a >= b * (1025.4 - 1021.4)` at (6, 9). There the reference has no tie at all, but the plan had one, because its tolerance is
relative to the whole range. The search now also notes an operand that is no tie but within 1e-13 of the greatest terms. Unless an exact lattice decides that comparison, it is refused.
`test_a_cutoff_that_only_the_plan_would_tie_is_refused` failed for both before. Beyond about 30,000 combinations the search is a sample. It refuses three more of the survey's 1,831 cutoffs, each one double beside an integer.

**Fourth fix.** A tester of the third found `(np.minimum(a, 8.3 - 5.3) <= b) & (a > 22) & (a < 27)` to be 1 at (23, 3), where NumPy and the reference give 0. The search took only constants of listed operations.
`HasRoundedConstant` now takes every number of any node below a comparison: constants, weights, coefficients, knots, exponents and domains.
That did not refuse `np.interp(a, [0, 8.3 - 5.3], [0, 3]) >= b`, since the compiler does not know how a program rounds an interpolation. The Python package now compares those ties with NumPy, as it does for `log`.
The cases `minimum`, `maximum` and `knot` of the same test failed before.

**Tests.** In `test_ties.py`, `test_a_cutoff_in_the_bias_of_an_operand_is_refused`, `test_a_computed_cutoff_of_a_statistic_is_refused` and `test_a_computed_threshold_gives_numpys_results_or_is_refused` failed before the second fix.
The last replaces a test that admitted any result which NumPy gives one of the tied records. In `Ties`, `OfACutoffOnTwoColumnsAgreeWithDoublesOrAreRefused` and `OfADistanceHoldOnBothSidesOfTheCenterOrAreRefused` replace four tests
that required those ties, and `OfALongSumOfDecimalsAreRefused` is new.

**Cost.** A comparison with a computed constant takes a search for ties, whose budget is about 0.2 s. 0.5.0 accepts circuits that are now refused.
