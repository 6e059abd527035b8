"""Converted models against scikit-learn's own predictions. No cluster runs."""

import json

import numpy as np
import pytest
import sklearn.pipeline
from sklearn.compose import make_column_transformer
from sklearn.datasets import load_wine
from sklearn.decomposition import PCA
from sklearn.linear_model import Lasso, LinearRegression, LogisticRegression, Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    MaxAbsScaler,
    MinMaxScaler,
    Normalizer,
    RobustScaler,
    StandardScaler,
)

import keylease

FEATURES, CLASSES = load_wine(return_X_y=True, as_frame=True)
IS_FIRST_CLASS = CLASSES == 0


def assert_converts(model, output_name, expected, **options):
    circuit = keylease.convert_sklearn(model, "model", samples=FEATURES, **options)
    actual = circuit.evaluate(FEATURES.iloc[:, ::-1])[output_name]
    np.testing.assert_allclose(actual, np.reshape(expected, actual.shape), atol=1e-9)


@pytest.mark.parametrize(
    "model",
    [
        StandardScaler(),
        StandardScaler(with_mean=False),
        MinMaxScaler((-2, 3)),
        MaxAbsScaler(),
        RobustScaler(),
        PCA(3, whiten=True),
        make_pipeline(StandardScaler(), "passthrough", make_pipeline(PCA(4), MinMaxScaler())),
        make_column_transformer((StandardScaler(), ["hue", "ash"]), (PCA(1), ["proline", "ash"])),
    ],
    ids=repr,
)
def test_transformer(model):
    assert_converts(model.fit(FEATURES), "transformed", model.transform(FEATURES))


@pytest.mark.parametrize(
    "model",
    [LinearRegression(), Lasso(), make_pipeline(StandardScaler(), PCA(5), Ridge())],
    ids=repr,
)
@pytest.mark.parametrize("targets", [CLASSES, np.column_stack([CLASSES, IS_FIRST_CLASS])])
def test_regressor(model, targets):
    assert_converts(model.fit(FEATURES, targets), "prediction", model.predict(FEATURES))


def test_binary_classifier_gives_the_probability_of_the_second_class():
    model = make_pipeline(StandardScaler(), LogisticRegression()).fit(FEATURES, IS_FIRST_CLASS)
    assert_converts(model, "probability", model.predict_proba(FEATURES)[:, 1])


def test_multiclass_classifier_gives_probabilities_or_logits():
    model = make_pipeline(StandardScaler(), LogisticRegression()).fit(FEATURES, CLASSES)
    assert_converts(model, "logit", model.decision_function(FEATURES), logits=True)
    assert_converts(model, "probability", model.predict_proba(FEATURES))


def test_ranges_from_the_caller():
    records = FEATURES.to_numpy()
    model = LinearRegression().fit(records, CLASSES)
    circuit = keylease.convert_sklearn(model, "model", minimum=0, maximum=records.max(axis=0))
    np.testing.assert_allclose(
        circuit.evaluate(records)["prediction"][:, 0], model.predict(records)
    )


@pytest.mark.parametrize(
    ("model", "options", "message"),
    [
        (Normalizer().fit(FEATURES), {"samples": FEATURES}, "cannot convert Normalizer"),
        (MinMaxScaler(clip=True).fit(FEATURES), {"samples": FEATURES}, "clip=True"),
        (Ridge(), {"samples": FEATURES}, "not fitted"),
        (PCA().fit(FEATURES), {"minimum": 0}, "both minimum and maximum"),
        (PCA().fit(FEATURES), {"minimum": 0, "maximum": [1, 2]}, "2 columns, expected 13"),
    ],
)
def test_unconvertible_model_is_refused(model, options, message):
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_sklearn(model, "model", **options)


class Pipeline(sklearn.pipeline.Pipeline):
    def predict_proba(self, records):
        return super().predict_proba(records) * [1, 0.1]


def test_classifier_with_its_own_probability_is_refused():
    steps = [("scale", StandardScaler()), ("classify", LogisticRegression())]
    with pytest.raises(keylease.InvalidCircuitError, match="no subclass"):
        keylease.convert_sklearn(
            Pipeline(steps).fit(FEATURES, IS_FIRST_CLASS), "m", samples=FEATURES
        )
    model = sklearn.pipeline.Pipeline(steps).fit(FEATURES, IS_FIRST_CLASS)
    predict_proba = model[-1].predict_proba
    model[-1].predict_proba = lambda records: predict_proba(records) * [1, 0.1]
    with pytest.raises(keylease.InvalidCircuitError, match="differs from the model"):
        keylease.convert_sklearn(model, "model", samples=FEATURES)


def test_pipeline_may_start_with_passthrough():
    selector = make_column_transformer((StandardScaler(), ["hue"]), remainder="passthrough")
    model = make_pipeline("passthrough", selector, Ridge()).fit(FEATURES, CLASSES)
    assert_converts(model, "prediction", model.predict(FEATURES))


def test_dropped_columns_are_not_inputs():
    patients = FEATURES.assign(
        record_number=range(7_654_321, 7_654_321 + len(FEATURES)), note="text"
    )
    inner = make_column_transformer((StandardScaler(), [0]))
    selector = make_column_transformer(
        (inner, ["hue", "record_number"]), ("passthrough", ["ash"]), ("drop", ["note"])
    )
    model = make_pipeline(selector, Ridge()).fit(patients, CLASSES)
    for ranges in ({"samples": patients}, {"minimum": 0, "maximum": patients.max()}):
        circuit = keylease.convert_sklearn(model, "model", **ranges)
        assert json.loads(circuit.json_text)["inputs"][0]["columns"] == ["ash", "hue"]
        actual = circuit.evaluate(patients)["prediction"][:, 0]
        np.testing.assert_allclose(actual, model.predict(patients), atol=1e-9)


def test_dropped_column_of_an_array_keeps_its_position_but_not_its_range(client):
    records = np.column_stack([7_654_321 + np.arange(len(FEATURES)), FEATURES["hue"]])
    model = make_pipeline(make_column_transformer((StandardScaler(), [1])), Ridge())
    circuit = keylease.convert_sklearn(model.fit(records, CLASSES), "model", samples=records)
    assert "7654" not in circuit.json_text
    client.register_circuit(circuit)
    client.generate_keys("model-512")
    result = client.run(circuit, records)
    np.testing.assert_allclose(result.values[:, 0], model.predict(records), atol=result.error_bound)


def test_sampled_ranges_do_not_determine_the_extreme_samples():
    for generator in map(np.random.default_rng, range(50)):
        samples = generator.normal(
            generator.normal(0, 1000), 10 ** generator.uniform(-3, 3), (30, 1)
        )
        x = keylease.Input.from_samples("x", samples, margin=0)
        width = np.ptp(samples)
        assert samples.min() - width / 10 <= x.minimum < samples.min()
        assert samples.max() < x.maximum <= samples.max() + width / 10


def test_stated_bound_includes_the_conversion():
    model = Ridge().fit(FEATURES, CLASSES)
    predict = model.predict
    model.predict = lambda records: predict(records) + 2e-4 * np.sin(records["proline"])
    circuit = keylease.convert_sklearn(model, "model", samples=FEATURES, max_error=1)
    deviation = abs(circuit.evaluate(FEATURES)["prediction"][:, 0] - model.predict(FEATURES)).max()
    assert 1e-4 < deviation <= json.loads(circuit.json_text)["source_error"]
    assert circuit.compile("small").error_bound <= 1
