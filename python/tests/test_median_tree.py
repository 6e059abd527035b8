"""The conversion of `AdaBoostRegressor`, to one merged tree, or to a median on the client."""

import itertools

import numpy as np
import pytest
from patients import HELD_OUT, NUMERIC_COLUMNS, TARGETS, TRAINING
from sklearn.compose import TransformedTargetRegressor
from sklearn.datasets import load_diabetes
from sklearn.ensemble import AdaBoostRegressor, VotingRegressor
from sklearn.linear_model import Ridge
from sklearn.tree import DecisionTreeRegressor

import keylease


def list_region_records(model):
    """Return a record at and above each threshold of each feature, in all combinations."""
    axes = []
    for index in range(model.n_features_in_):
        trees = (member.tree_ for member in model.estimators_)
        thresholds = np.unique(np.concatenate([t.threshold[t.feature == index] for t in trees]))
        axes.append([0, *thresholds, *(thresholds + 1e-4)])
    return np.array(list(itertools.product(*axes)))


@pytest.mark.parametrize(
    "weights",
    [None, [1] * 6, [0.1] * 6, [0.1, 0.2, 0.3, 0.3, 0.2, 0.1], [0, 0.7, 0, 0.1, 0.6, 0], [0] * 6],
    ids=str,
)
@pytest.mark.parametrize("has_equal_leaves", [False, True])
def test_median_is_exact_in_every_region_including_ties(weights, has_equal_leaves):
    records = TRAINING[["age", "creatinine", "glucose"]].to_numpy()
    model = AdaBoostRegressor(n_estimators=6, random_state=0).fit(records, TARGETS[0])
    assert len(model.estimators_) == 6
    if weights is not None:
        model.estimator_weights_[:] = weights
    for member in model.estimators_ if has_equal_leaves else ():
        member.tree_.value[:] = member.tree_.value.round(1)
    regions = list_region_records(model)
    actual = keylease.convert_sklearn(model, "model").evaluate(regions)["prediction"][:, 0]
    np.testing.assert_allclose(actual, model.predict(regions), rtol=0, atol=1e-12)


def test_early_stop_leaves_weights_without_trees():
    records = np.arange(40.0).reshape(-1, 1)
    model = AdaBoostRegressor(random_state=0).fit(records, records[:, 0] // 10)
    assert len(model.estimators_) < len(model.estimator_weights_)
    circuit = keylease.convert_sklearn(model, "model")
    np.testing.assert_allclose(
        circuit.evaluate(records)["prediction"][:, 0], model.predict(records)
    )
    with pytest.raises(keylease.InvalidInputError, match="missing"):
        circuit.evaluate([np.nan])


def test_encrypted_median_is_within_the_bound(client):
    model = AdaBoostRegressor(DecisionTreeRegressor(max_depth=2), n_estimators=3, random_state=0)
    model.fit(TRAINING[NUMERIC_COLUMNS], TARGETS[0])
    circuit = keylease.convert_sklearn(model, "model", max_error=0.01)
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, HELD_OUT)
    expected = model.predict(HELD_OUT[NUMERIC_COLUMNS])
    np.testing.assert_allclose(result.values[:, 0], expected, rtol=0, atol=result.error_bound)


def test_client_takes_the_median_of_a_default_ensemble_of_ten_features(client):
    records, targets = load_diabetes(return_X_y=True)
    model = AdaBoostRegressor(random_state=0).fit(records, targets)
    circuit = keylease.convert_sklearn(model, "model", max_error=0.1)
    expected = model.predict(records)
    np.testing.assert_allclose(circuit.evaluate(records)["prediction"][:, 0], expected)
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, records[:40])
    assert result.error_bound <= 0.1
    np.testing.assert_allclose(result.values, expected[:40, None], rtol=0, atol=result.error_bound)
    with pytest.raises(keylease.InvalidCircuitError, match="only the client computes"):
        keylease.convert_sklearn(model, "model", link="server")
    model.estimator_weights_[:] = 1
    with pytest.raises(keylease.InvalidCircuitError, match="more than 16384 leaves"):
        keylease.convert_sklearn(model, "model")


@pytest.mark.parametrize(
    "wrap_model",
    [
        lambda model: TransformedTargetRegressor(model, func=np.log, inverse_func=np.exp),
        lambda model: VotingRegressor([("boosting", model), ("ridge", Ridge())]),
    ],
    ids=["transformed_target", "voting"],
)
def test_refusal_of_a_step_after_the_client_median_names_the_model(wrap_model):
    model = wrap_model(AdaBoostRegressor(random_state=0))
    records, targets = load_diabetes(return_X_y=True)
    with pytest.raises(keylease.InvalidCircuitError, match=r"AdaBoostRegressor.*n_estimators"):
        keylease.convert_sklearn(model.fit(records, targets), "model", samples=records)
