# WRONG-24: snapping an input to its resolution was outside the error bound

**Found by** an independent test of the compiler.

**How it showed.** With resolution 0.1, y = 1000 x and `max_error` 1e-6, x = 37.29999995 gave 37300, 50 times the bound.
`--check` compared with the snapped value, and passed.

**Cause.** The client replaced any value within a millionth of the resolution by the multiple, and the compiler charged
nothing for it.

**Fix.** The client snaps only what rounding explains: at most 1e-13 of the range's magnitude, and no more than a
comparison counts as a tie. Other values are invalid. Both verifiers charge that distance as floating-point error of the
input. Stored plans lack the charge, but get the narrower tolerance too.

**Rejected.** Charging the whole millionth would refuse circuits that compile today, and no charge covers a comparison:
37.29999995 would still count as at least 37.3.

**Cost.** A value such as float32's 1.2, which is 5e-8 from its multiple of 0.1, is now refused with the advice to round
it. Most float32 values were refused before. A circuit with a resolution and a `max_error` near 1e-13 of its values may
be refused.

**Tests.** `Resolution.TheErrorBoundCoversTheSnappingOfInputs` and `PreprocessingTest.ValuesAreSnappedToTheirResolution`.
The latter required that 0.20000001 become 0.2, which is this bug; it now requires a refusal.
