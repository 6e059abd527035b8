# Three comparisons that the fix of centered cutoffs left wrong or refused

**Found by** a tester of [that fix](centered-cutoff-misses-tie.md), and for the third by [its author](record-below-its-own-double.md).

| How it showed | Cause |
|---|---|
| `a - b >= 1.3 - 1.2` was refused, with the advice to declare a resolution that it had. So were 46 of 283 surveyed circuits that 0.5.0 evaluates correctly | `EnumerateTies` covered one input element |
| `x / 10 >= np.nextafter(0.3, 1)` was 1 at 3, as in 0.5.0 | The tracer wrote a quotient as a product, and any reading could confirm a tie |
| `age > np.nextafter(65, 0)` was 1 for a record equal to that threshold | The client rounds a record to its multiple, and knew no thresholds |

**Fix.** A tie needs a record for which the written formula gives its result in doubles, and a record is valid only on its multiple's side of every threshold. See [ties](../../decisions/ties.md#doubles-confirm-every-tie).
All 46 circuits compile, and none of the survey's 429 is wrong. `Circuit.evaluate` refuses the same circuits and records as a job.

**Tests.** In `Ties`, `OfAComputedCutoffOnTwoColumnsSurviveTheCancellation`, `ARecordThatAThresholdSeparatesFromItsMultipleIsRefused` and `ThatRoundingErrorsWouldDecideAreRefused` failed before the fix. The last has its case
`x * 0.1 >= 3 * 0.1` again. `test_ties.py` compares seven formulas with NumPy at each of their values and at the doubles beside them.

**Cost.** A rounded threshold on several columns takes up to 50 million further work units. A traced formula with a rounded threshold and a constant factor or divisor gets another digest. A plan with a threshold beside a multiple has
the new field `snap_restrictions`, which clients of 0.5.0 ignore.
