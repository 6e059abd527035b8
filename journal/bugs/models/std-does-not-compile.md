# F74: no circuit with `np.std` compiled

**Found by** a tester of the converters.

**How it showed.** "The argument of sqrt spans [-0.000219499, 367.361], but must not be negative", for every length and range.

**Cause.** The tracer squared by a `polynomial`, whose range in the compiler ends slightly below zero. The only test evaluated it in the clear.

**Fix.** `np.std` multiplies the deviations by themselves, and the compiler knows that product to be a square. `x ** 2` keeps its form, because another would change the digest
of every formula that has it. So `np.sqrt(np.mean(d ** 2))` still needs `np.square(d)` if `d` can be zero.

**Cost.** None.

**Test.** `test_numpy_functions.py` runs each function of the manual under encryption. Its case `std` fails on 0.5.0.
