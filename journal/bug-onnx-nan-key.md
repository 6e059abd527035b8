# An ONNX `LabelEncoder` with the key NaN differed from ONNX Runtime

**Found by** an independent test of the clients, as a lead.

**How it showed.** The conversion failed with "the circuit differs from the model by 6". Only that comparison on sampled records stood between
the difference and a wrong score; no case that escaped it was seen.

**Cause.** The converter gave a missing value the code of the key NaN. ONNX Runtime does so only from version 4 of `ai.onnx.ml`, and otherwise gives the default.

**Fix.** Before version 4, such a model converts, and a missing value in that column is invalid, because the model's author and the runtime disagree about it.

**Cost.** To score missing values, the model must be exported with version 4.

**Test.** `test_nan_is_a_key_of_a_label_encoder_only_from_version_4`.
