# PROM-19: a complex value could not be divided

**Found by** an independent test of the compiler.

**How it showed.** z / 4 was refused with "its argument is complex", while z * 0.25 compiled.

**Cause.** `divide` counted as a real function of both operands. The cleartext reference also dropped the imaginary part
of the dividend, without an error.

**Fix.** A complex dividend is multiplied by the reciprocal of a real constant or value, and the reference keeps both
parts. A complex divisor is still refused, now by that name: its reciprocal is no real function of one variable.

**Cost.** None.

**Tests.** `ComplexDivision.KeepsBothPartsForARealDivisor` and `RefusesAComplexDivisor`.
