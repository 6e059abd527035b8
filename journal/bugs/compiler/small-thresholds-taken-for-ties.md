# F2 and F3: a comparison took a small threshold for a tie

**Found by** a tester of wrong answers, with the formulas that users write instead of `==`.

**How it showed.** F2: on timestamps in seconds, `discharge - admission < 1e-6` was 0 for a same-day stay, although `Circuit.evaluate` gave 1. F3:
`abs(stage - 3) < eps` was never true, in the plan and in the reference.

**Cause.** The gap analysis counted a point as a tie if it was within the tolerance plus its own bound on rounding errors, which grows with the range. The tolerance had an
absolute floor of 1e-12, which the manual did not state and the reference shared. Its relative part moved thresholds too: `age > nextafter(65, 0)` was 0 at 65.

**Fix.** [One definition of a tie](../../decisions/ties.md). `AlignThresholds` decides in 113-bit arithmetic on which side each possible value lies, and moves the threshold
half-way between two values, so the analyses in doubles see no tie. For operands with rounding errors, the computed point decides and its uncertainty does not; a point that is
neither a tie nor distinct refuses the circuit.

**Tests.** `Ties.AWideRangeDoesNotMakeASmallThresholdATie`, `ANonzeroThresholdIsNoTieWithZero`, `AStatisticIsNoTieWithASmallThreshold`,
`AThresholdAtOrBesideAMultipleIsComparedAsWritten` and `ThatRoundingErrorsWouldDecideAreRefused` fail on 0.5.0. Three older tests asserted the old tolerance, and now assert the
exact result: `x + 1e-4 > y` near 1e9, `x + 1e-10 > y` up to 1,000, and `exp(x) > [1e-16, 2e-16]`, which were a tie or refused.

**Cost.** A few circuits are now refused, such as `log(x) >= eps` where x can be 1. The reference computes the operands of comparisons a second time, in software.
