# WRONG-10: `convert_onnx(logits=True)` returned probabilities named `logit`

**Found by** an independent test of the converters.

**How it showed.** With a `Squeeze` or `Identity` after the sigmoid, 100 of 100 values were probabilities.

**Cause.** Only a link in the last node was removed, and the output was renamed in any case.

**Fix.** The link is found through selections, casts and the nodes that exporters put after it, and is removed from the
graph. The conversion is refused unless the link of the new outputs gives the old ones on the check records. A graph
without a link must end in a linear layer, and must not stay within [0, 1].

**Cost.** One class of a softmax, and a scaled or averaged probability, are refused with `logits=True`.

**Tests.** In `test_onnx_semantics.py`, `test_logits_precede_a_link_that_is_not_the_last_node` and
`test_output_without_logits_is_refused`.
