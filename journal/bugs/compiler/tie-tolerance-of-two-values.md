# Two compared values had an absolute tie tolerance

**Found by** an independent test of the compiler, from reading. It reproduced.

**How it showed.** For integers x = y near 1e9, the compiled `greater(x + 0.0001, y)` gave 1. The operands are within a
relative 1e-12, so the documented result, and that of `evaluate`, is 0.

**Cause.** The gap analysis took the tolerance from the constant operand, and used 0 where there was none.

**Fix.** It takes the magnitudes at which the two operands' ranges meet, per element. A difference within the tolerance
of the largest magnitude must also be a tie at the least one, or else the circuit is refused.

**Cost.** A comparison whose possible difference is a tie only for some operands is now refused. Stored plans are unchanged.

**Tests.** `Resolution.TwoValuesTieWithinARelativeTolerance` and `ADifferenceThatIsATieOnlyForLargeOperandsIsRefused`.
