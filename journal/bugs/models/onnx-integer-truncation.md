# WRONG-15: ONNX's integer `Cast` and `Div` did not truncate

**Found by** an independent test of the converters.

**How it showed.** With `int(hba1c)` before an encoder, 27 of 30 answers were wrong, and with `age / 10` before a tree
those for 56 to 59.

**Cause.** The converter tracked no element types, and relied on check records that held only categories and thresholds.

**Fix.** It tracks each tensor's type, and accepts a list of attributes and types per operator. Truncation is an
increasing step, so it is exact before encoders and trees, and is refused elsewhere. `OneHotEncoder` truncates reals
too, which was wrong in the same way. Casts to Booleans, narrower integers and float16, and arithmetic that may wrap
around, are refused by name.

**Cost.** A graph with such a cast is refused even where the cast changes no value.

**Tests.** In `test_onnx_semantics.py`, `test_graph_agrees_with_onnx_runtime` and
`test_unsupported_type_or_attribute_is_refused_by_name`.
