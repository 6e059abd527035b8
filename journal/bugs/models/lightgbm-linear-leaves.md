# WRONG-18: LightGBM's linear leaves became constants

**Found by** an independent test of the converters.

**How it showed.** With a weak fit, 7 of the 100 highest values exceeded the bound.

**Cause.** `leaf_coeff` was ignored, and the check records lay at the thresholds.

**Fix.** `linear_tree` is refused by name. Its leaves need encrypted features with ranges, which converted trees do not
have.

**Cost.** None.

**Tests.** In `test_conversion_fidelity.py`, `test_unsupported_boosting_option_is_refused_by_name`.
