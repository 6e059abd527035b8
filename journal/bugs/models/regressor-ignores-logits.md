# F76: a regressor ignored `logits=True`

**Found by** a tester of the converters.

**How it showed.** XGBoost's default Cox model hit the compiler's work limit, and with `logits=True` its output was still the hazard.

**Cause.** Only classifiers and lifelines had their link removed. The hazard's range is very wide: on a similar fit, the trees' greatest leaves summed to 48.

**Fix.** `logits=True` removes a regressor's final exponential or sigmoid, and is refused if one remains inside.

The hazard itself [now compiles too](default-cox-exceeds-work-limit.md).

**Cost.** A program that passed `logits=True` to such a regressor gets `logit` instead of `prediction`.

**Test.** `test_logits_of_a_regressor_precede_its_link` fails on 0.5.0.
