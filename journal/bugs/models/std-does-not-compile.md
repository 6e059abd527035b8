# F74: no circuit with `np.std` compiled

**Found by** a tester of the converters.

**How it showed.** "The argument of sqrt spans [-0.000219499, 367.361], but must not be negative", for every length and range.

**Cause.** The tracer squared by a `polynomial`, whose range in the compiler ends slightly below zero. The only test evaluated it in the clear.

**Fix.** `np.std` multiplies the deviations by themselves, and the compiler knows that product to be a square. `x ** 2` keeps its form, because another would change the digest
of every formula that has it.

That left `np.sqrt(np.mean(d ** 2))` refused if `d` can be zero. After an argument has left a function's domain, the compiler now repeats its analysis with each even power as a product. Doing that first would change
the plans, and so the keys, of circuits that compile today.

**Cost.** None.

**Test.** `test_numpy_functions.py` runs each function of the manual under encryption. Its case `std` fails on 0.5.0. Its case `root_mean_square` and `test_root_of_even_powers_compiles` failed before the second fix.
