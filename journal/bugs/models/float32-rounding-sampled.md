# F12: a model's float32 rounding was only sampled

**Found by** a tester of the converters.

**How it showed.** Isotonic calibration of XGBoost, or of a float32 logistic regression, exceeded the bound by up to 13 times on a few records.

**Cause.** `source_error` was four times the largest deviation on the compared records. The calibration has segments 1e-6 wide with slopes of 50,000, which those records miss.
An exponential link has the same weakness, and so has a float64 scaler that gets float32 records.

**Fix.** `source_error` is at least a worst-case bound on the model's rounding, for the whole range. [bounding-model-rounding](../../decisions/bounding-model-rounding.md) has the method and its numbers.
A circuit for float64 also covers float32 records if that takes at most a tenth of `max_error`, and otherwise refuses them.

**Cost.** Some models need a larger `max_error`, which the refusal names: an isotonic calibration of a float32 score, XGBoost with an exponential link, and its regressions of values around 100 or more.
None of the tester's 40 isotonic fits converts at 0.001 any more; 20 of them had exceeded it. 36 similar fits needed 0.002 to 0.16, and XGBoost with five folds 0.014 to 0.036.
Circuits of float32 models, and of pipelines with a scaler or imputer, may get another digest when they are converted again.

The default [now rises to fit](rounding-bound-refuses-default-models.md) most of these.

**Tests.** `test_model_rounding.py` switches the measured deviation off, and checks the bound alone on new records. All of its cases fail on 0.5.0. With that switch, 920 cases of
`test_conversion_differential.py` passed too.

**Open.** If the bound for a model with hidden layers exceeds a quarter of `max_error`, its rounding is still sampled, unless it ends in an exponential or isotonic link. Refusing those would
refuse layer normalization, whose bound is infinite, and default networks of three layers. [A tighter bound](../../decisions/bounding-model-rounding.md#deeper-networks) did not change that. `test_known_conversion_issues.py` has a network that exceeds its `source_error` between the compared records.
