# Several steps that the manual lists did not convert

**Found by** an independent test of the clients.

**How it showed.** `XGBRFClassifier`, `MultiTaskLassoCV`, `AdaBoostRegressor` and `TransformedTargetRegressor` with a `transformer` were refused by
name. `np.sqrt` after `MinMaxScaler` failed for about half of the sample sets.

**Cause.** The classes were not in the converter's tables. The square root's domain ends at the least sample, and a limit that rounding had
put above that sample was ignored.

**Fix.** The forests and the cross-validated linear models use their families' converters. A target's transformer may be a scaler or a
`FunctionTransformer`. A range starts at the least sample if the domain's limit equals it up to rounding.

**Cost.** None is known.

**Tests.** New cases in `test_sklearn_models.py`, which fail without the fix.

**Open.** `AdaBoostRegressor` predicts the weighted median of its trees. That compares a sum of real weights with half of their total, without
a gap, so no polynomial keeps an error bound. Enumerating the trees' combinations is exponential. Neither was built.
`test_adaptive_boosting_regressor` expects the refusal.
