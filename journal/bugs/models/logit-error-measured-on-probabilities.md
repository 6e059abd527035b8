# WRONG-20: with `logits=True`, the conversion error was measured on probabilities

**Found by** an independent test of the converters.

**How it showed.** For a rare outcome, 55 of 100 logits exceeded the bound, by up to 11 times.

**Cause.** The outputs were replaced after the comparison.

**Fix.** The final circuit is compared: for ONNX with the graph without its link, and for scikit-learn with the
logarithms of `predict_proba`, less their rounding error. The reported model is now refused at `max_error` 0.001,
because its float32 input moves its logits by 0.011.

**Cost.** Such a model needs a larger `max_error`.

**Tests.** `test_conversion_error_of_logits_is_measured_on_logits`, in `test_conversion_fidelity.py` and
`test_onnx_semantics.py`.
