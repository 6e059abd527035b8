# A comparison of `sum_records` was refused if the input could be negative

**Found by** an independent test of the clients.

**How it showed.** `change.sum_records() > 0`, for a `change` of -1, 0 or 1, was refused with the advice to declare a resolution that it had.

**Cause.** The sum's lattice adds any multiple of the least value to any sum of offsets, so for a negative least value it extends above the
sum's range. Every other lattice is restricted to its range. The function's table then had points outside the polynomial's domain.

**Fix.** This lattice is restricted too.

**Cost.** None is known.

**Test.** `BatchSum.AComparisonAcceptsNegativeInputs`, which fails without the fix.
