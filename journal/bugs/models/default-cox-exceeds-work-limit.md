# XGBoost's default Cox model did not compile without `logits=True` (part of F76)

**Found by** a tester of the converters, in 7 of 7 attempts with `max_error` from 0.01 to 100.

**How it showed.** The model converted. Compiling it ended at the work limit after 20 to 75 s, and the message named no remedy.

**Cause.** The compiler takes the exponential's range from the sum of each tree's greatest leaf. In three fits that sum was 32 to 58, while no record can exceed 7.6 to 10.0. No plan has the precision for a slope of e^32, so the
link stayed on the workers, where every attempt failed.

**Fix.** The converter already [searches for the true maximum](../../decisions/bounding-model-rounding.md#the-exponential). If the sum exceeds it by 8 or more, it now puts a clamp at that maximum before a final exponential.
The clamp is an `interpolate` of two knots, which changes no value and which the links of 0.5.0 have too. The same search in the compiler would also serve stored circuits, but would run in every compilation.

**Still needed.** The model's own float32 rounding, times its greatest hazard, exceeds the default `max_error`: the three fits need 0.5, 4 and 0.8, which [the refusal names](rounding-bound-refuses-default-models.md).
With `link="server"`, such a model has no plan.

**Cost.** Converting a float64 ensemble with an exponential link now includes that search, of up to a few seconds. Such a circuit can get another digest.

**Test.** `test_default_cox_model_of_xgboost_runs` replaces the expected failure, and runs the model encrypted at the `max_error` that the refusal names.
