# Two comparisons that the fix of centered cutoffs leaves wrong or refused

**Open.** **Found by** a tester of [that fix](centered-cutoff-misses-tie.md). No further fix was tried.

**A wrong answer.** `x / 10 >= np.nextafter(0.3, 1)` is 1 at 3, as in 0.5.0, where NumPy gives 0. The tracer writes a quotient as a product, so the circuit equals that of `x * 0.1 >= 3 * 0.1`, which is a tie.
`AddOperand` in `tie_enumeration.cc` accepts a tie if any reading confirms it. The tracer should keep the division, or the compiler refuse readings that disagree.
`test_a_quotient_differs_from_the_double_after_its_decimal` is expected to fail.

**A refusal, which is a regression.** Computed cutoffs on two columns or a statistic, such as `a - b >= 1.3 - 1.2`, are refused: 46 of 283 surveyed circuits that 0.5.0 evaluated correctly. `EnumerateTies` covers one element, and
`IsCenteredCutoff` needs a constant center. The message advises declaring the resolution, although rounding the threshold is what works. The columns' own magnitudes should count as the center. It has no test.
