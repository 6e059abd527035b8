# Bounding a float32 model's rounding

## Problem

A circuit computes exactly, and XGBoost, ONNX Runtime and float32 pipelines do not. Their distance was measured on some records, and [a steep link exceeded it](../bugs/models/float32-rounding-sampled.md).

## Options

| Option | Verdict |
|---|---|
| Measure before the link, and multiply by its slope | Still a sample. Not built |
| A probabilistic bound, proportional to the root of the term count | By calculation 2.5 times smaller for 100 trees, but it assumes independent errors, and trees add the same leaves to many records. Not built |
| Analyse the finished circuit | Linear steps are folded there, so a scaler's cancellation is invisible |
| **Propagate intervals and worst-case errors through the model's own steps** | Chosen. The builder lists the steps, and `rounding.py` evaluates them once the ranges are known |

## Numbers

Default options on 3,000 synthetic records of 5 columns, and the examples. The deviation is the largest on the compared records.

| Model | Deviation | Bound |
|---|---|---|
| Scaler and logistic regression in float32 | 1.1e-7 | 2.2e-6 |
| `XGBClassifier`, 100 and 1,000 trees | 1.9e-7, 6.0e-7 | 1.8e-5, 1.6e-4 |
| `XGBRegressor`, targets around 1 and around 100 | 3.9e-6, 8.2e-5 | 6.9e-5, 1.1e-3 |
| `MLPClassifier` in float32 | 1.1e-7 | 3.6e-5 |
| The convolutional and ECG examples | 3.4e-6, 3.5e-7 | 2.9e-4, 1.3e-3 |
| A network with GELU in its tanh form | 2.1e-7 | 2.5e-3 |
| A network with layer normalization | 2.6e-7 | Infinite |

The guess that intervals would be useless for every network was wrong: both examples fit within a quarter of their `max_error`. Layer normalization does not, because an interval cannot
keep its variance from zero. Such networks keep the measured deviation. The conversions' times did not change measurably.

## The exponential

The first bound for XGBoost's Poisson model was 65, at predictions below 8. The range of its score was the sum of each tree's greatest leaf, and those leaves exclude each other.
`tree_maximum.py` now searches for the maximum by branch and bound, in about 0.7 s.

| Objective, columns | Sum of greatest leaves | Search | Greatest score of a record | Least `max_error` |
|---|---|---|---|---|
| Poisson, 5 | 15.0 | 2.6 | 2.0 | 0.001 |
| Gamma, 5 | 11.6 | 3.1 | 2.6 | 0.0032 |
| Poisson, 15 | 13.8 | 8.3 | 2.0 | 0.27 |
| Poisson, 45 | 10.6 | 8.4 | 2.3 | 0.29 |

With many columns the search stops at its limit, and the cost is real. `logits=True` avoids the exponential.

## When the bound exceeds the default

The bound first had to fit in half of `max_error`, which [refused 17 ordinary models](../bugs/models/rounding-bound-refuses-default-models.md).

| Option | Result |
|---|---|
| Bound each partial sum by its greatest terms. In any order, the k-th smallest has at most k + 1 | Chosen. Bounds of linear models fall by up to 35%, and 3 of the 17 fit |
| Let the bound take 80% instead of 50% | Chosen. 8 more fit, also with an explicit 0.001, and all of them compile |
| Raise a `max_error` that the caller left out | Chosen. 4 more convert, at 0.003 to 0.005, and so do four regressors that 0.5.0 refused |
| Raise it without a limit | A probability within 0.04, or a count within 200, is useless. The limit is 1% of the range from the 5th to the 95th percentile of the outputs, and at least 0.01 |
| Tighter partial sums for trees | Not built. For predictions near 130, the least possible worst case is 7.6e-4, and the bound is 1.2e-3 |
| Return to the measured deviation | That is the wrong answer which the bound fixed |

## Deeper networks

A network whose bound exceeds a quarter of `max_error` still has only its measured deviation. [A prototype](../prototypes/network_rounding_bound.py) tried to close that with a tighter bound. It takes the ranges from linear relaxations of
the ReLUs, and multiplies each unit's error by its interval Jacobian, in which weights of opposite signs cancel. These are float32 `MLPClassifier`s on the breast cancer data and on the digits, after 100 epochs:

| Hidden layers | Intervals | Prototype | The same at 20 corners of the ranges |
|---|---|---|---|
| 100 | 3.2e-4, 4.1e-4 | 3.0e-4, 3.9e-4 | 0.9e-4, 1.7e-4 |
| 2 × 64 | 2.2e-3, 2.3e-3 | 1.7e-3, 1.6e-3 | 2.1e-4, 3.3e-4 |
| 3 × 64 | 0.017, 0.014 | 0.010, 0.0074 | 5.4e-4, 6.1e-4 |
| 5 × 64 | 0.59, 0.45 | 0.28, 0.19 | 1.5e-3, 1.2e-3 |

It gains a factor of at most 2.4, and brings no network under the 0.0025 that a `max_error` of 0.01 allows. The loss is in not knowing which units are active together. An exact answer includes deciding whether a given unit is ever active,
which is NP-complete, since a pair of large cancelling weights can follow that unit. So the only complete fix found is to refuse these networks, although even the worst order of their sums stays below 0.002 at the corners. They stay accepted.

## Assumptions

An elementary function is within 8 unit roundoffs: relative for the exponential, and for the sigmoid absolute in ONNX Runtime and relative elsewhere. A matrix product may add in any order, and trees in any order of
adjacent runs. Rounding in float64 is left to the measured deviation.
