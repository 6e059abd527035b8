# W4: an array with its channels last was flattened

**Found by** a review of other projects' bug reports.

**How it showed.** An ONNX model declared (n, 3, 16). Records of (n, 16, 3) were accepted, and 99 of 100 results were wrong. ONNX Runtime refuses them.

**Cause.** A circuit knew only its input's length, and Python flattened any array with that many numbers per record. The converters did the same to `samples`,
which gave each range to the wrong column.

**Fix.** An input may have a `shape`, which `convert_onnx` records and `Input` takes. `flatten_records` is the only place that flattens. It accepts the flat
shape and the declared one, ignoring axes of size 1, which cannot change the order.

**Cost.** A circuit without a `shape`, such as one that an earlier release converted, takes only flat records. Accepting any shape there would have kept the bug
for every stored circuit. A model with equal sizes on two axes cannot be protected by its shape.

**Tests.** `test_records_are_flat_or_have_the_models_shape` and `test_an_input_without_a_shape_takes_only_flat_records`, which failed before.
