# Models of older libraries lost their column names or refused missing values

**Found by** an independent test of the clients.

**How it showed.** A LightGBM 4.3 model of a data frame converted without `columns`, so reordered columns changed its scores by 0.40. A forest of
scikit-learn 1.4 refused the missing values of its own training records.

**Cause.** The converter read only attributes of newer releases: `feature_names_in_` and `__sklearn_tags__`.

**Fix.** It also reads `feature_name_` and `_get_tags`.

**Cost.** Such models must be converted again.

**Tests.** `test_lightgbm_without_feature_names_in_still_matches_columns_by_name`, which fails without the fix, and
`test_tags_of_scikit_learn_before_1_6_are_read`. Both imitate the older interface, because the tests install only current releases.

An independent test of the fix found the same wrong scores inside a pipeline, a calibration, voting, one-versus-rest and a
transformed target. The names are now taken from any inner model that gets the records unchanged, and the first test has these cases.
