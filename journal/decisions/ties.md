# What a tie is

**Problem.** Three definitions disagreed ([F2 and F3](../bugs/compiler/small-thresholds-taken-for-ties.md), [F4](../bugs/compiler/tree-threshold-past-multiple.md)). The manual said a relative 1e-12, the
reference added an absolute floor, and the compiler added its own uncertainty. Some tolerance seemed necessary, because 3 × 0.1 exceeds 0.3 in doubles, and 0.1 + 0.2 − 0.3 is not 0.

| Option | Outcome |
|---|---|
| Remove the floor, keep a relative 1e-12 | Rejected by reasoning. `age > nextafter(65, 0)` stays wrong, and the tie of `0.1a + 0.2b - 0.3c > 0` is lost |
| Refuse wherever the compiler's uncertainty exceeds the tolerance | Rejected by reasoning. It refuses `x > 100` on a range of 1e9, and most ratios, which are right today |
| Rational arithmetic | Needs a library of big numbers, because an epsilon in a sum overflows 128-bit fractions |
| **Read each number as the decimal or simple fraction that it stands for, and compute with 113 bits** | Chosen. Rounding errors are then 2^-27 of the distance between doubles or less, even after a cancellation |

**The definition.** A double with up to 12 digits is that decimal, and one that equals a fraction with parts up to 100,000 is that fraction. Any other is *rounded*. Fifteen digits would not do: about one
computed double in twenty prints that short. Sums, products, quotients, kinks and statistics of multiples and unrounded numbers are *exact*, and tie only if they round to the same double. Other operands tie
within a relative 1e-14, and their terms cancel within it.

**A wrong first version.** It compared every exact operand with the threshold's double. That breaks `creatinine / 88.4 > 147 / 88.4` at 147: the threshold carries the rounding error that the operand has in NumPy, so NumPy
and 0.5.0 both see a tie. A rounded threshold or addend is therefore compared without a tolerance only with a value that doubles compute without an error: an input, or sums and products of multiples of 2^-10. `Exactness` tracks
this per element, and does not depend on the record.

**A wrong second one.** That tolerance made `a / b > nextafter(1, 0)` false at a = b, against both NumPy and exact arithmetic. But `x * 0.1 >= 3 * 0.1` has the same form, and wants the tie. So a threshold just beside a decimal
of up to 9 digits, on the side where a tie would change the result, admits no tie, and the circuit is refused if it has one.

**In the compiler.** `AlignThresholds` derives an offset and a step for each exact value. If the step is at least 2^-36 of the terms' magnitude, a threshold beside a point moves half-way between two points. One at a point moves
only if the analysis in doubles cannot decide it, so that [plans keep their keys](earlier-plans.md). That analysis takes the remaining comparisons, of quotients and functions, and has three outcomes:

| The nearest point is | Result |
|---|---|
| Within 1e-14, and the difference's constant term is not lost in the uncertainty | A tie |
| Further than 1e-12 plus the uncertainty | Distinct |
| Between | Refused. 0.5.0 took it for a tie, so the refusal also finds its affected plans |

**Measurements.** 1,500 random comparisons of 23 formulas on two columns, with thresholds at a value, one double beside it, or 2e-16 to 1e-9 beside it, were evaluated on every valid record:

| | 0.5.0 | Now |
|---|---|---|
| An accepted plan differs from the reference | 5 | 0. The comparison with the written circuit refused one |
| It agrees with the reference, but not with NumPy | 104 | 28, of which 23 have the threshold at a value, where NumPy's own rounding decides |
| Refused | 179 | 190, of which 10 were right before. None of those 10 has its threshold at a value |

**A wrong third one.** The tolerance was relative to the threshold, but [a centered cutoff](../bugs/compiler/centered-cutoff-misses-tie.md) has the errors of its terms. The measurements above had no threshold that
was computed by a cancellation.

| Option | Outcome |
|---|---|
| A tolerance relative to the terms' magnitude over the whole range | Rejected by reasoning. A wide range would widen ties, as in F2 |
| Let an evaluation in doubles decide | Rejected by reasoning. The Python package writes `x / 0.4` as `x * 2.5`, so the circuit does not determine NumPy's roundings, and records with equal sums would differ |
| **2^-50 of the magnitude of each record's terms** | Chosen. A value below 1,024 such tolerances never ties that way, so an epsilon stays distinct from 0 |

The compiler does not model that magnitude a second time. If the operand depends on one input element, `EnumerateTies` evaluates the reference on each of its values. A tie beside a decimal is then admitted if doubles give its
result too, with each ambiguous factor read both as a product and as a quotient. Other operands near such a threshold go to the analysis in doubles, which ties or refuses. Of the 364 cutoffs of a survey with seven formulas,
312 agree with NumPy on every valid record. The other 52 are cubes, which 0.5.0 refuses too. The price is that `x / 10 >= nextafter(0.3, 1)` ties at 3, because it is the same circuit as `x * 0.1 >= 3 * 0.1`.

That still refused 15 of 240 random standardized cutoffs on two columns, wide ranges, vectors and distances, which 0.5.0 gets right. So one record's doubles now confirm a tie for all records, and on an exact lattice a
threshold beside a decimal ties if the subtraction of a center of twice its size explains the offset. Two refusals are left, whose cutoff or center is itself a rounding error beside a multiple. None of the 240 is wrong.

## Doubles confirm every tie

That version [still refused cutoffs on two columns, and had two wrong answers](../bugs/compiler/remaining-ties.md). The aim was that a plan decides as the written formula does in float64, or refuses.

Taken literally, that refuses nearly every comparison of a sum of decimals: `a - b >= 0.1` is true for (1.3, 1.2) and false for (0.6, 0.5) in doubles, and the workers see only 0.1. So the rule is that **records with one exact operand get
one result, which doubles give for at least one of them**. A threshold that is itself a short decimal is compared exactly, as documented, so 3 × 0.1 still equals 0.3.

| Part | Method |
|---|---|
| Several columns | The reference evaluates every combination of up to 16 elements, within its budget of about 30,000 records |
| More combinations, or a statistic | Up to 512 bisections along one column for a minimum of the distance from the threshold, which also finds the ties of `abs(a - b)`. A statistic gets two records. The threshold then becomes the tie's exact value |
| `f(x) - f(cutoff) >= 0` | The same, with the subtracted constant as the threshold |
| Confirmation | Required beside a decimal as before, and now wherever the operations round alike in every program. `x / 88.4 >= nextafter(7 / 88.4, 1)` was a tie, and is refused |
| Product or quotient | Below a rounded threshold, the tracer writes `divide`, and a product as a diagonal `affine`. A `multiply` by 0.1 stays ambiguous, so at the double after a decimal every reading must confirm it |
| A record beside its multiple | The plan lists the values beyond the threshold. If the operand is computed, only a multiple's nearest double and its product are valid |

| Tried or considered | Outcome |
|---|---|
| A product as a `polynomial` of degree 1 | 13 of the survey's percentages, such as `(a / b - 1) * 100`, were refused by the later analysis, 8 of them newly. With `affine` none is |
| Always trace `divide` | Rejected by reasoning. It changes the digest of every circuit with a division, and takes linear ones through the approximation of functions |
| Count the columns' magnitudes as the center of a lattice | Not built. It covers no quotient or logarithm, and admits a tie that no record confirms |
| Refuse every record that is not a multiple's nearest double | Rejected. `counts * 0.1` is ordinary input, and LightGBM's threshold of 1e-35 would refuse it in every such column |

A threshold that is one double beside a value of `log`, `exp` or a long sum, and not beside a decimal, still ties, because libraries round those differently. Only comparisons with a lattice, and trees, restrict records.

**What remains.** Where the threshold and the constant term are both 0, there is no scale, and a point within the uncertainty is a tie. An offset that is hidden in a matrix's bias or inside a function can be lost there.
The [comparison with the written circuit](plan-comparison.md) then refuses the plan if its samples reach that point, which is not certain for a threshold on several columns.

## A cutoff with larger errors than some records

`a - b > 398.08 - 398.04` [was still refused](../bugs/compiler/cutoffs-on-wide-columns-refused.md). The first guess was that the search missed the records that confirm the tie. It found them, but it also found (0.04, 0),
whose terms are too small to explain the cutoff's error of 3.6e-14. The reference thus gave one exact operand two results, which no plan can.

| Option | Outcome |
|---|---|
| Admit an unconfirmed tie after an incomplete search | Not built. It follows from the wrong guess, and the reference would still have two results |
| Infer the terms' magnitude from the threshold's trailing zero bits | Rejected by reasoning. A float32 threshold has 29 of them, so it needs a cap from each operand's range, and it changes circuits that are right today |
| **Replace the cutoff with the exact operand, if doubles give exactly the cutoff for a record with that operand** | Chosen. It changes only circuits that were refused. An intended offset, such as 0.2 + 1e-14, is almost never such a value, and stays refused |

The replacement is part of the circuit's definition, so the plan comparison, `Circuit.evaluate` and `--check` apply it too. The exact operand must be a short decimal or a simple fraction.

| Refused | 0.5.0 | Before | Now |
|---|---|---|---|
| 160 random cutoffs of `a - b`, `(a - b) / 0.4` and `abs(a - b)`, on 1,000 to 50,000 values per column | 39 | 85 | The same 39, all of `abs(a - b)` |
| The tester's 224 cutoffs of 28 formulas | Not run again | 14 | 8, all of a BMI |

In both surveys, `Circuit.evaluate` gave the expected result on every sampled record of each accepted circuit.

## Doubles agree for every tied record

The last two versions gave `a - b >= 1.3 - 1.2` the result 1 at (0.6, 0.5), where both NumPy and exact arithmetic give 0. They asked only that doubles give the tie's result for one record, and that is
[a wrong answer](../bugs/compiler/cutoff-ties-only-in-the-plan.md) for the others. The workers see only the difference, so no plan can give two results.

| Option | Outcome |
|---|---|
| Compare a computed cutoff exactly | Rejected by reasoning. The circuit is then silently 0 at (1.3, 1.2), against NumPy and 0.5.0 |
| Let the client refuse the records that NumPy decides otherwise | Rejected by reasoning. They are ordinary records, a subscriber lacks the circuit, and a statistic has no such record |
| Refuse only a tie that contradicts both NumPy and exact arithmetic | Not built. It keeps about half of these circuits, but they still differ from NumPy, and the sign of a rounding error selects them |
| **Refuse if doubles contradict the tie for any record** | Chosen. Short decimals and simple fractions are still compared exactly, so the remedy is to round the constant |

`RoundCutoffs` is gone with that: a cutoff whose error exceeds that of small records always has such a record.

The compiler's doubles must be the user's, or it would refuse correct circuits. Three cases needed care:

| Operand | Rule |
|---|---|
| A sum in an unknown order, such as a matrix product | Refused only if doubles give the tied records two results. A fitted score whose cutoff is one patient's score stays accepted |
| A product with a column of 0 and 1 | Not refused for two results. The tracer writes `np.where(s, 1.1, 1.3)` as `s * (1.1 - 1.3) + 1.3`, whose errors NumPy does not have |
| A sum of decimals over a batch, or over more than 16 columns | No search reaches its ties, and its errors depend on the order. Refused if a computed constant puts a point of its lattice within 1e-14 of the terms' magnitude from the threshold |

### The tracer asks NumPy

For [`log`, `exp` and `**`](../bugs/compiler/threshold-beside-a-function.md), only the user's NumPy knows the doubles. The tracer evaluates the written calls on every combination of the columns' values, and compares
the circuit with them near the threshold. The first version drew random records from a larger grid, and missed 7 of the survey's isolated ties, such as one BMI among 6.7 million pairs. It now also bisects along the longest column.

**Measurements.** 1,831 random computed cutoffs of 32 formulas on five pairs of ranges, two in five moved by one double. `Circuit.evaluate` was compared with NumPy on the tied records.

| | Before | Traced now | The same JSON without the tracer's check |
|---|---|---|---|
| Equal to NumPy | 1,319 | 1,318 | 1,319 |
| Different | 333 | 0 | 206 |
| Refused | 179 | 513 | 306 |

The one newly refused circuit that had counted as equal has two tied values of a column, of which the survey's subsample seems to have kept one. Of the 206, 182 have a function, a reciprocal or a selection by a comparison.
The other 24 have a threshold that was moved by one double, and the search missed their record or could not reproduce its rounding.
