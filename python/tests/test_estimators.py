"""Converted models against scikit-learn's own predictions. No cluster runs."""

import numpy as np
import pytest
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


def test_multiclass_classifier_gives_logits_on_request():
    model = make_pipeline(StandardScaler(), LogisticRegression()).fit(FEATURES, CLASSES)
    assert_converts(model, "logit", model.decision_function(FEATURES), logits=True)
    with pytest.raises(keylease.InvalidCircuitError, match="3 classes"):
        keylease.convert_sklearn(model, "model", samples=FEATURES)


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
