# The variance of a complex value was the mean of its squares

**Found by** an independent test of the clients.

**How it showed.** `np.var` of `[1j, -1j, 0]` decrypted to -0.667, where NumPy gives 0.667. `var_records` did the same.

**Cause.** Both squared the deviations, instead of multiplying them by their conjugates.

**Fix.** They conjugate a value that depends on a complex input. The output stays complex, with an imaginary part of 0.
`np.std` of such a value is still refused, because `sqrt` takes only real ones. Circuits of real values are unchanged.

**Cost.** A conjugation key for those circuits.

**Test.** `test_variance_of_complex_values_is_that_of_their_magnitudes` in `test_tracing.py` fails without the fix.
