# A centered cutoff no longer tied with its record

**Found by** a tester of the fixes, after [F2 and F3](small-thresholds-taken-for-ties.md) were fixed. 0.5.0 was right.

**How it showed.** With a resolution of 0.1, `(t - 36.8) / 0.4 >= (37.2 - 36.8) / 0.4` was 0 at 37.2, and `ph - 7.4 > 7.35 - 7.4` was 1 at 7.35. `Circuit.evaluate` agreed, so the plan comparison saw nothing.
21 of 92 centered or standardized cutoffs were wrong, and many others were refused.

**Cause.** The threshold has the rounding errors of its terms, 37.2 and 36.8, but the tolerance was relative to the threshold, which is 90 times smaller.

**Fix.** The reference carries the magnitude of each value's terms, and a rounded threshold ties within four units in their last place. For an operand of one input element, the compiler takes its ties from the
reference itself, by `EnumerateTies`. See [ties](../../decisions/ties.md).

**Tests.** `Ties.OfACenteredCutoffSurviveTheCancellation` and the seeded `Ties.OfRandomCenteredCutoffsAgreeWithDoubles` failed before the fix. The second also requires that earlier plans of such circuits are accepted.

**Cost.** A circuit with such a threshold takes one evaluation of the reference per value of the input, up to 50 million work units. `x * 0.1 >= 3 * 0.1` compiles again.
