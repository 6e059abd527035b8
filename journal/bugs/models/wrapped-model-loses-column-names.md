# CatBoost in a scikit-learn wrapper lost its column names

**Found by** a tester of the clients.

**How it showed.** Without a frame of samples, the circuit of `CalibratedClassifierCV(CatBoostClassifier())` matched columns by position. On a frame in another order, 94 of 100 rows were wrong.

**Cause.** Wrappers copy only `feature_names_in_`, and the search among inner models knew only LightGBM's attribute.

**Fix.** One function asks every model that gets the records unchanged, whatever its library. That also converts a `FeatureUnion` that starts with `"drop"`, and a calibrated pipeline that starts with
`"passthrough"`, which were refused as not fitted.

**Cost.** None. Such models must be converted again.

**Test.** `test_wrapper_has_the_column_names_of_its_inner_model`. Six of its seven wrappers fail on 0.5.0.
