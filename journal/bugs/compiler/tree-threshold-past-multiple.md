# F4: with a resolution, a tree's threshold moved past a multiple

**Found by** a tester of the arithmetic.

**How it showed.** A split at `nextafter(65, -inf)`, which is how a tree says "at least 65", sent the age 65 left. So did LightGBM's -1e-35 with 0, and any threshold at a resolution
of 1e-13. `run --check` passed.

**Cause.** The parser moved each threshold half-way between two multiples, after adding the tie tolerance. The reference read the parsed circuit, and so had the same thresholds.

**Fix.** The parser keeps thresholds as written, and the reference compares them with the double nearest to the input's multiple. `AlignThresholds` moves them for the plan, without a
tolerance; see [ties](../../decisions/ties.md). Other thresholds move to the same numbers as before.

**Test.** `Ties.ATreeComparesEachMultipleWithTheThresholdAsWritten`, which fails on 0.5.0.

**Cost.** None.
