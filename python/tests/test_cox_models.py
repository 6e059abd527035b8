"""Converted Cox models against their libraries. They need the dependency group "survival"."""

import numpy as np
import pytest
from lifelines import CoxPHFitter
from patients import HELD_OUT, NUMERIC_COLUMNS, TARGETS, TRAINING, remove_values
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from sksurv.linear_model import CoxnetSurvivalAnalysis, CoxPHSurvivalAnalysis

import keylease

OUTCOMES = {"days": 1 / TARGETS[0], "died": TRAINING["stage"] > 10}
COHORT = TRAINING[NUMERIC_COLUMNS].assign(**OUTCOMES)


@pytest.mark.parametrize("strata", [None, ["smoker"]])
def test_cox_fitter_gives_the_partial_hazard(strata):
    model = CoxPHFitter().fit(COHORT, "days", "died", strata=strata)
    for logits, method in (
        (False, model.predict_partial_hazard),
        (True, model.predict_log_partial_hazard),
    ):
        circuit = keylease.convert_sklearn(model, "cox", samples=COHORT, logits=logits)
        (actual,) = circuit.evaluate(HELD_OUT).values()
        np.testing.assert_allclose(actual[:, 0], method(HELD_OUT))


def test_cox_fitter_runs_encrypted(client):
    model = CoxPHFitter().fit(COHORT, "days", "died")
    circuit = keylease.convert_sklearn(model, "cox", samples=COHORT)
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, COHORT)
    expected = model.predict_partial_hazard(COHORT)
    np.testing.assert_allclose(result.values[:, 0], expected, 0, result.error_bound)


def test_formula_that_derives_columns_is_refused():
    model = CoxPHFitter().fit(COHORT, "days", "died", formula="age * smoker")
    with pytest.raises(keylease.InvalidCircuitError, match="formula that derives columns"):
        keylease.convert_sklearn(model, "cox", samples=COHORT)


@pytest.mark.parametrize("estimator", [CoxPHSurvivalAnalysis, CoxnetSurvivalAnalysis])
def test_survival_pipeline_gives_the_risk_score(client, estimator):
    training, held_out = (
        remove_values(frame, ["glucose", "creatinine", "ward"]) for frame in (TRAINING, HELD_OUT)
    )
    preparation = make_column_transformer(
        (SimpleImputer(), NUMERIC_COLUMNS), (OneHotEncoder(drop="first"), ["ward"])
    )
    outcomes = np.rec.fromarrays([OUTCOMES["died"], OUTCOMES["days"]])
    model = make_pipeline(preparation, estimator()).fit(training, outcomes)
    circuit = keylease.convert_sklearn(model, "cox", samples=training)
    expected = model.predict(held_out)
    np.testing.assert_allclose(circuit.evaluate(held_out)["prediction"][:, 0], expected, atol=1e-9)
    client.register_circuit(circuit)
    client.generate_keys("model-512")
    result = client.run(circuit, training)
    np.testing.assert_allclose(result.values[:, 0], model.predict(training), 0, result.error_bound)
