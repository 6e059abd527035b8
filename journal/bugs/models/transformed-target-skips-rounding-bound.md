# A target transformed by `log1p` skipped the bound on float32 rounding (F12)

**Found by** a tester of the fixes.

**How it showed.** `TransformedTargetRegressor(XGBRegressor(), func=np.log1p, inverse_func=np.expm1)` converted at 0.001, and differed from its circuit by 0.0014 on records in range.

**Cause.** A circuit counted as a network, whose rounding is only sampled, if it had any operation outside a short list. `expm1` ends in a subtraction. Polynomial features,
`FunctionTransformer` and one-versus-rest probabilities were exempt in the same way.

**Fix.** Only a multilayer perceptron or an ONNX graph with a hidden layer is exempt, and not if it ends in an exponential with constants after it.

Intervals gave one-versus-rest probabilities a bound of 45, or none, because they divide by a sum of sigmoids that can be tiny. That quotient is the softmax of the sigmoids' logarithms,
so its error is at most half of the logits'. The same models now have bounds of 4e-6 to 3e-5.

**Cost.** These models [may need a larger `max_error`](rounding-bound-refuses-default-models.md). The tester's needs 0.2.

**Tests.** `test_bound_covers_a_transformed_target` and `test_bound_is_never_replaced_by_the_measured_deviation` failed without the fix. `test_bound_covers_normalized_sigmoids` checks the quotient's bound.
