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

## `AdaBoostRegressor`

It predicts the weighted median of its trees. That compares a sum of real weights with half of their total, without a gap, so no
polynomial keeps an error bound.

**Fix for small ensembles.** The median is constant between thresholds, so `median_tree.py` merges the trees into one. It drops the branches
that a region cannot reach, and stops where the medians of the least and the greatest reachable leaves agree. Where a sum of weights ties with
half of the total, it splits until every tree is decided, and then rounds as scikit-learn does.

These are scikit-learn 1.9's diabetes data, at `max_error` 0.1. Boosting often stops before `n_estimators`.

| Features | `n_estimators` (fitted) | Depth | Merged leaves | Keys |
|---|---|---|---|---|
| 1 | 50 (14) | 3 | 40 | 17 MB |
| 2 | 50 (8) | 3 | 136 | 1.5 GB |
| 3 | 5 | 3 | 167 | 1.8 GB |
| 10 | 50 (26) | 1 | 370 | 330 MB |
| 10 | 5 | 3 | 378 | 218 MB |
| 10 | 10 | 2 | 612 | 330 MB |
| 3 | 10 | 3 | 624 | 4.3 GB |
| 3 | 14 | 3 | 1,253 | Over the limit on compilation |
| 10 | 7 | 3 | 1,516 | Over the limit on compilation |
| 5 | 10 | 3 | 1,829 | Over the limit on padded weights |
| 3 | 50 (24) | 3 | 3,719 | Over the limit on padded weights |
| 10 | 10 | 3 | About 12,000 | Not compiled |
| 10 | 50 | 3 | Over 30,000 | Not compiled |

More than 1,024 leaves are therefore refused, which took less than a second. The ensemble of 378 leaves ran on a cluster within its bound.

An independent test on synthetic data, where boosting does not stop early, found less: the default ensemble on two features was refused 39 times of 41,
and 5 trees on 10 features 36 of 40. Six of 11 trees with 481 to 1,007 leaves converted, but the compiler refused them by its limit on work; the smallest had 735.
No leaf count separates the two, so the manual gives these sizes. All 369 random models that converted matched `predict`.

**Failed attempt.** Splitting at the threshold with the most weight, instead of a feature's median one, changed the leaf count by less than 10%,
and made the tree up to four levels deeper.

**Tests.** `test_median_tree.py` compares every region with `predict`, also with tied weights and leaves.

### The median on the client

That left the default ensemble on ten features refused, and we took the missing gap for the end of the matter. But the gap is missing only for a comparison on the workers. A weighted median moves by no more than its
values do, whatever the weights. So the workers return each tree's prediction within `max_error`, and the client takes the median as a [final link](../../decisions/final-link-on-client.md), the operation `weighted_median`.

- That bound needs sums of weights that do not depend on their order, because noise reorders equal predictions. The weights are rounded to integers of 50 bits.
- scikit-learn's sums do depend on it, so the two can differ where a sum is within about 1e-15 of half of the total. With boosting's real weights we saw no such record, but nothing excludes one. Equal weights tie often, so such an ensemble stays refused beyond the merged tree's limit.
- The holder of the secret learns all trees' predictions and weights, and no step can follow. A merged tree that fits is therefore still preferred.

The default ensemble on 20 features converted in 2 s, with 14 MB of keys. Jobs of 1, 100 and 3,000 records took 2 s each on a busy machine, with a largest error of 0.0007 at `max_error` 0.001.

**Tests.** `test_client_takes_the_median_of_a_default_ensemble_of_ten_features` replaces the expected failure. `FinalStepsTest.AWeightedMedianErrsByNoMoreThanItsValues` has ties of values and of sums.
