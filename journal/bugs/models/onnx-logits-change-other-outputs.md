# `logits=True` changed other outputs of an ONNX network

**Found by** a tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `expected_cost = sigmoid(z) * cost` became `z * cost`: -31.35 for 0.155 | The link's node was edited for all of its readers, and the circuit was compared with the edited graph | Each output gets a copy of its last nodes without the link. Other outputs are compared with the model as it was given |
| Several outputs were renamed to internal tensors, and those of one link collapsed | An output took the name of its link's input | They keep their names |
| `Concat(Sigmoid(z), linear)` was named `logit` with its sigmoid applied | Links were removed only if all parts had one, but one linear part sufficed for the name | An output with a link on only some parts is refused |
| A column of the samples with an input's name was matched by position | Only models of scalar inputs had their names checked | It must be at that input's position |
| An output named `x` was refused | The circuit's input has that name | The input is then `x_input` |

**Cost.** Programs that read an output under an internal tensor's name must use its own.

**Tests.** `test_onnx_outputs.py`. All of its cases fail on 0.5.0.
