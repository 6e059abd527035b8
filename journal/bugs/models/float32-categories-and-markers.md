# WRONG-9: categories and markers that a model compares in float32 never matched

**Found by** an independent test of the Python client.

**How it showed.** An exported `OrdinalEncoder` of the doses 0.1, 0.2 and 0.4 gave 200 of 200 wrong answers, and the
marker 99.9 gave 22.

**Cause.** The converter dropped the rounding before a test of equality, and the client compared doubles.

**Fix.** The bisection that moves a tree's thresholds to the column now also finds the interval of cells that equal a
category or a marker. The client matches those `intervals`. This covers any increasing step, so an encoder may also
follow a scaler.

**Cost.** Plan format version 4. The client searches an element's intervals linearly.

**Tests.** In `test_conversion_fidelity.py`, `test_float32_categories_and_markers_match_their_decimals`; the cases
`decimal_keys` and `decimal_marker` of `test_onnx_semantics.py`.
