# Comparing a plan with its circuit as it was written

**Problem.** The verifier proves a bound for the circuit that the rewrites leave, and the known answers come from that circuit too. So four wrong rewrites, [F1](../bugs/compiler/softmax-dropped-behind-link.md),
[F2, F3](../bugs/compiler/small-thresholds-taken-for-ties.md) and [F4](../bugs/compiler/tree-threshold-past-multiple.md), passed every check. The comparison may add a tenth to a compilation, and must refuse no correct plan.

| Option | Outcome |
|---|---|
| Only the known answers, finished by the client's steps | Catches F1. They lie where the outputs change fastest, not at thresholds. Kept as a part |
| Run the plan's instructions on cleartext slots | Not built. It would cover the lowering too, but needs a second executor for bootstraps and coefficients, and a grid of trees takes one record per run |
| Compare every rewrite that the search tries | Not built. It multiplies the cost, and an unused rewrite could refuse a correct plan |
| **Evaluate the last rewritten circuit of the selected plan, and finish its rows with the client's own code** | Chosen |

The search passes plans around without their circuits, so a plan carries `rewrite_number` until it is compared. `FinishRows` moved from the client to the compiler. The parser no longer moves thresholds, and the reference
decides [ties](ties.md) in its own arithmetic. It shares with the compiler only the reading of numbers and the element-wise formulas in `exact_arithmetic.h`.

**Samples.** The ends of the ranges, the values nearest to zero, and random records. For each comparison, a bisection between two samples with different results ends at two adjacent valid records. The sign changes of the
sums before a comparison are searched too, because `abs(x - 137) < eps` holds at one value, which random records miss. One bisection serves all elements of a vector. A statistic's batch is one record with a repetition count,
which is bisected like a column. Each split of a tree is compared by itself, since few records reach a deep one.

**Budget.** A 25th of the compilation's work units. That alone was a mistake: a comparison that is wrongly taken for a constant makes the compilation trivial, and left no budget in the very case of F3. A circuit with a
comparison now gets at least 1,000,000 units.

## Measurements

908 circuits: 898 random ones of 12 families from a tester's generator, the three examples and the benchmark's seven converted models, at one batch size each, under `auto` or `medium`. Thread CPU time on a busy machine, one run.

| | Result |
|---|---|
| Plans that 0.5.0 accepts and the comparison refuses | 0 of 835. Also 0 of 108 plans of the benchmark's generated circuits |
| Comparison over compilation | 0.33% in total; median 1.1% |
| The same for the 496 compilations above 10 ms | At most 9.0% |
| The 345 shorter ones | At most 0.8 ms. That exceeds a tenth for 54 of them, but the process around a compilation takes about 30 ms |
| Comparisons with both results among the samples, whose threshold was bisected | 687 of 687 |
| All compilations, with bounds checks, against 0.5.0 | 169 s against 187 s; other runs gave 139 s for both, so no cost is measurable |
| Plans whose keys differ from 0.5.0's | 0 |

With the fixes of F1 to F4 reverted in the compiler, the comparison refused all 13 circuits of their reports.

**Not covered.** The rewrites that change the inputs' columns, which are digits, repetitions, segments and the nodes beside a tree ensemble, are compared only up to the circuit before them. The client's known answers check
the rest. A threshold on several columns is sampled at up to four places, not at its nearest values. Key selection does not run the comparison.
