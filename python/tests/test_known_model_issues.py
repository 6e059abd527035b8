"""Expected failures for the known issues of README.md that concern converted models.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import numpy as np
from sklearn.datasets import load_diabetes
from sklearn.ensemble import AdaBoostRegressor
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue

import keylease


@mark_known_issue("listed-steps-refused", strict=True)
def test_default_ensemble_of_ten_features_converts():
    records, targets = load_diabetes(return_X_y=True)
    model = AdaBoostRegressor(n_estimators=50 if HAS_TRIGGER else 5, random_state=0)
    model.fit(records, targets)
    with detect_symptom(keylease.InvalidCircuitError, message="more than 16384 leaves"):
        circuit = keylease.convert_sklearn(model, "model", max_error=0.1)
    np.testing.assert_allclose(
        circuit.evaluate(records)["prediction"][:, 0], model.predict(records)
    )
