# An ONNX `LabelEncoder` with the key NaN differed from ONNX Runtime

**Found by** an independent test of the clients, as a lead.

**How it showed.** The conversion failed with "the circuit differs from the model by 6". Only that comparison on sampled records stood between
the difference and a wrong score; no case that escaped it was seen.

**Cause.** The converter gave a missing value the code of the key NaN. ONNX Runtime does so only from version 4 of `ai.onnx.ml`, and otherwise gives the default.

**Fix.** Before version 4, such a model converts, and a missing value in that column is invalid, because the model's author and the runtime disagree about it.

**Cost.** To score missing values, the model needs version 4, which skl2onnx did not write, or an imputer.

**Regression.** An independent test of the fix got a `KeyError` where the default is NaN. `test_label_encoder_may_have_the_default_nan` shows it.

**Test.** `test_nan_is_a_key_of_a_label_encoder_only_from_version_4`.
