# A function of a quotient became a second division

**Found by** a tester of [the fix of the remaining ties](remaining-ties.md), which caused it. No release has it.

**How it showed.** `weight / (height / 100) ** 2 >= 100 / 3` flagged every patient: its BMI was 2,251 for 11.8, on a cluster and in `Circuit.evaluate`. It took any element-wise function directly after a division by a
constant, below a threshold of over 12 digits.

**Cause.** That fix gave `Node` the attribute `divisors`, and wrote `divide` for a node that had it. `map_elements` built its node as a copy of the operand's, and reset only the attributes that it knew.
The comparison with the written circuit could not see it, because the written circuit was already wrong.

**Fix.** The divisors are among the operation's `fields`, which no other operation receives. `_derive_node` constructs a new operation from the shape and the names alone, so a future attribute gets its default.
Those were the only two copies with another operation. The other eight keep the operation, the operands and the fields, and change only names, the scalar flag or the Boolean flags.

**Tests.** In `test_tracing_differential.py`, the random formulas now have constant factors and divisors, and each ends below a threshold of 16 digits. A further test applies every unary function to a quotient.
`test_ties.py` has two functions of quotients. Those eight tests failed before the fix.

**Cost.** None.
