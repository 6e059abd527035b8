# PROM-10: listed models did not convert

**Found by** independent tests of the Python client and the converters.

**How it showed.** LightGBM with a split at 0 "differed from the model". A text marker, a `uint8` input and a search
that selects "passthrough" raised foreign or false errors.

**Cause.** LightGBM reads a dense feature within 1e-35 of zero as 0 (`c_api.cpp`), and has thresholds at that limit. The
check records had NaN where the imputer has a marker, and left the input type's range. A search's columns were not read
from its best estimator.

**Fix.** Those thresholds move to the end of the zero interval. The check records are cast to the samples' dtypes, and
have no missing cell if the model rejects those. Wrappers are unwrapped. Any error of the original model becomes an
`InvalidCircuitError` that quotes it.

**Cost.** None.

**Tests.** In `test_conversion_fidelity.py`, `test_lightgbm_splits_at_zero`, `test_text_may_mark_a_missing_value` and
`test_search_may_select_passthrough_as_its_first_step`; the case `bytes` of `test_onnx_semantics.py`.
