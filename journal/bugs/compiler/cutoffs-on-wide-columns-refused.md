# Computed cutoffs on wide columns were refused

**Found by** a tester of [the fix of the remaining ties](remaining-ties.md). 0.5.0 runs these circuits.

| How it showed | Cause | Fix |
|---|---|---|
| `a - b > 398.08 - 398.04` on 0 to 500 was "a rounding error away" | A tie's tolerance follows each record's terms. So the reference tied (398.08, 398.04) but not (0.04, 0), and the workers see 0.04 for both | `RoundCutoffs` replaces the cutoff with 0.04, if doubles give exactly that cutoff for a record with this difference |
| `(a - b) - (12.5 - 9.1) >= 0` on 0 to 300 was "arbitrarily close" | An incomplete search looked for the lattice of the whole difference, which the rounded subtrahend hides | It takes the lattice of `a - b`, and shifts it |

See [ties](../../decisions/ties.md#a-cutoff-with-larger-errors-than-some-records).

**Tests.** `Ties.OfACutoffOnWideColumnsHoldForEveryRecordWithItsDifference`, `Ties.ARoundedCutoffKeepsItsEarlierPlans` and `test_a_cutoff_ties_with_records_that_have_smaller_rounding_errors` failed before the fix.
The test that demanded the refusal of `a - b >= 80.3 - 80.1` now demands it for the next double and for 0.2 + 1e-14, which no record gives.

**Cost.** Such a circuit takes four searches for ties instead of one. `Circuit.evaluate` and `--check` take one more for any circuit with a rounded threshold, once. A search takes up to about 0.4 s.
