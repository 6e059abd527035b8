# WRONG-19: LightGBM rounds an integer array to float32, and the circuit did not

**Found by** an independent test of the converters.

**How it showed.** With dates such as 20240115, 9 of 200 answers were wrong.

**Cause.** The converter assumed float64.

**Fix.** The features are rounded if the samples reach LightGBM as an integer array. A frame is not rounded.

**Cost.** Without `samples`, a model that was fitted on an array and has a threshold beyond 2^24 is refused.

**Tests.** In `test_conversion_fidelity.py`, `test_lightgbm_rounds_an_array_of_integers`.
