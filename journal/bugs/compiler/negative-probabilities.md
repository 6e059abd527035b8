# W7: probabilities were negative

**Found by** a data scientist's trial.

**How it showed.** For death within 30 days on flchain, 42% of the probabilities were negative at `max_error` 0.01. scikit-learn's metrics refuse those.

**Cause.** The polynomial's error and the added noise take all of `max_error`, and nothing clamped the result.

**Options.**

| Limits | Verdict |
|---|---|
| The plan's intervals | They serve the result checks, and exceed the exact range by the approximation's error. Enough for circuits without functions, and for stored plans of those |
| A rule for `sigmoid` | Misses `relu`, a root, a point score and every later function |
| The exact function's range, from the affine forms of `FuseFunctions` | Chosen, with a quarter of a compilation's work at most |
| The model's own range | Added as `output_ranges`, because intervals cannot prove that a sum of leaves, or a quotient of probabilities, is at most 1 |

`OutputFinisher` rounds the limits inward to the grid, so a result is still a multiple of it. A value that moves there ends closer to the exact result, or
within one step of it. The clamp is applied after the noise, so it reveals nothing more.

Clamping biases a sum of small probabilities. The converters avoid that with the [link on the client](../../decisions/final-link-on-client.md), where the error is relative.

**Tests.** `test_results_stay_within_the_functions_range` and `test_a_trees_probabilities_are_from_0_to_1`, which failed before.
