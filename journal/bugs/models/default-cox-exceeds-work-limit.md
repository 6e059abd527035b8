# XGBoost's default Cox model does not compile without `logits=True` (part of F76)

**Found by** a tester of the converters, in 7 of 7 attempts with `max_error` from 0.01 to 100.

**How it shows.** The model converts. Compiling it ends at the work limit after 20 to 75 s, and the message names no remedy. Trees of depth 4 with a learning rate of 0.1 compile.

**Cause,** guessed. The exponential's range is that of the sum of all trees' extreme leaves, and each failed attempt compiles the trees again.

**Open.** No fix was tried. [`logits=True`](regressor-ignores-logits.md) avoids the exponential.

**Test.** `test_default_cox_model_of_xgboost_compiles` expects the failure.
