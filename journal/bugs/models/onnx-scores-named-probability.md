# WRONG-11: raw scores were named `probability`, and one of two was lost

**Found by** an independent test of the converters.

**How it showed.** A network that returns logits and their `ArgMax` gave its second logit alone. `LinearSVC` gave a
`probability` of -0.9.

**Cause.** Any output of labels was taken as proof that the other output has probabilities.

**Fix.** An output is `probability` only if it is a distribution on all check records, or one sigmoid. The raw scores of
a classical model are `logit`. Any other output keeps its name and all its elements.

**Cost.** Those outputs change their names when the model is converted again.

**Tests.** In `test_onnx_semantics.py`, `test_labels_do_not_make_scores_probabilities` and
`test_scores_of_an_exported_classifier_are_named_logit`.
