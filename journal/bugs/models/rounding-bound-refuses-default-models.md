# The bound on float32 rounding refused ordinary models (a regression of F12's fix)

**Found by** a tester of the fixes.

**How it showed.** 17 of 83 models that the tester tried converted with 0.5.0 at the default `max_error`, and no longer did. Among them were a scaler with `Ridge` on float32 records and
`XGBRegressor` with predictions around 60. The refusal advised `logits=True` or a sigmoid calibration also for models without a link.

**Cause.** [F12's bound](float32-rounding-sampled.md) had to fit in half of 0.001, whatever the scale of the outputs. It is a worst case: 100 additions near 130 can err by 0.0008 in any analysis.

**Fix.** [bounding-model-rounding](../../decisions/bounding-model-rounding.md#when-the-bound-exceeds-the-default) has the options and their numbers.

- The bound on a sum follows the magnitudes of its partial sums, and the bound may take 80% of `max_error`.
- Without a `max_error`, the converter raises the default to twice the bound, rounded up to one digit. The limit is 0.01, or 1% of the outputs' spread if that is more. An explicit one is never exceeded.
- A refusal names a `max_error` that fits, and a link's remedy only for a model with that link.

**Cost.** A circuit can state a larger `max_error` than with 0.5.0, and its results scatter within that. Converting a float32 model again can change its digest.

**Tests.** In `test_model_rounding.py`, `test_default_max_error_fits_the_rounding`, `test_rounding_may_take_most_of_max_error`, `test_bound_on_a_sum_covers_every_order_of_its_terms` and
`test_default_max_error_never_makes_the_result_useless` failed without the fix.

**Open.** 15 of the 17 convert again. The others are an isotonic calibration of XGBoost in five folds, which needs 0.04, and a Poisson network in float32, which needs 200. Logistic regression on
495 polynomial features in float32 needs 0.03, and XGBoost with an exponential link can need more than the limit too. Such isotonic models do exceed 0.001. The other bounds are probably loose, but
intervals do not tighten them. `test_known_conversion_issues.py` has all four.
