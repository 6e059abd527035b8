"""Default boosting models on a cluster, and what is particular to each library."""

import io
import os
import subprocess
import sys
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
import pytest
import xgboost
from catboost import CatBoostClassifier, CatBoostRegressor
from sklearn.calibration import CalibratedClassifierCV

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

GENERATOR = np.random.default_rng(0)
RECORDS = pd.DataFrame(
    {
        "age": GENERATOR.integers(20, 90, 400),
        "lactate": np.where(GENERATOR.random(400) < 0.2, np.nan, GENERATOR.gamma(2, size=400)),
        "ward": pd.Categorical(GENERATOR.choice(["ICU", "east", "west", "north"], 400)),
    }
)
NUMBERS = RECORDS[["age", "lactate"]]
SEVERITY = (
    RECORDS["age"] / 30 + RECORDS["lactate"].fillna(3) + 2 * RECORDS["ward"].isin(["ICU", "west"])
)
LABELS = (SEVERITY + GENERATOR.normal(size=400) > 5).astype(int)
XGBOOST = {"n_jobs": 1, "enable_categorical": True}
LIGHTGBM = {"n_jobs": 1, "verbosity": -1, "min_data_per_group": 5}
CATBOOST = {"thread_count": 1, "verbose": 0, "allow_writing_files": False}


def assert_encrypted_probabilities(client, model, circuit, records):
    result = client.run(circuit, records)
    expected = model.predict_proba(records)[:, 1]
    assert result.error_bound <= 0.001
    np.testing.assert_allclose(result.values[:, 0], expected, 0, result.error_bound)


@pytest.mark.parametrize(
    "model", [xgboost.XGBClassifier(**XGBOOST), lightgbm.LGBMClassifier(**LIGHTGBM)], ids=type
)
def test_default_model_runs_on_one_record_and_on_a_batch(client, model):
    circuit = keylease.convert_sklearn(model.fit(RECORDS, LABELS), "model", samples=RECORDS)
    client.register_circuit(circuit)
    client.generate_keys()
    assert_encrypted_probabilities(client, model, circuit, RECORDS[:1])
    assert_encrypted_probabilities(client, model, circuit, RECORDS)


def test_subscriber_scores_a_csv_file_with_private_trees(cluster, client):
    model = lightgbm.LGBMClassifier(n_estimators=10, **LIGHTGBM).fit(RECORDS, LABELS)
    circuit = keylease.convert_sklearn(model, "private-trees", samples=RECORDS)
    publication = keylease.Catalog(cluster.directory).publish(circuit)
    assert any("thresholds of each split" in sentence for sentence in publication.disclosures)
    client.subscribe_circuit(circuit.name)
    client.generate_keys()
    program = Path(sys.executable).with_name("keylease")
    for records in (RECORDS[:1], RECORDS):
        output = subprocess.check_output(
            [program, "run", circuit.name, "--input", "-", "--output", "-"],
            input=records.to_csv(index=False),
            text=True,
            env=os.environ | {"KEYLEASE_HOME": str(client.home)},
        )
        actual = pd.read_csv(io.StringIO(output))["probability"]
        np.testing.assert_allclose(actual, model.predict_proba(records)[:, 1], 0, 0.001)


def test_calibrated_folds_are_averaged_under_encryption(client):
    model = CalibratedClassifierCV(xgboost.XGBClassifier(n_estimators=10, n_jobs=1), cv=2)
    circuit = keylease.convert_sklearn(model.fit(NUMBERS, LABELS), "model", samples=NUMBERS)
    client.register_circuit(circuit)
    client.generate_keys()
    assert_encrypted_probabilities(client, model, circuit, NUMBERS[:3])


def test_unknown_category_is_treated_as_its_library_treats_it():
    records = RECORDS[:20].assign(ward=pd.Categorical(["new"] * 20))
    model = lightgbm.LGBMRegressor(n_estimators=5, **LIGHTGBM).fit(RECORDS, SEVERITY)
    actual = keylease.convert_sklearn(model, "model", samples=RECORDS).evaluate(records)
    np.testing.assert_allclose(actual["prediction"][:, 0], model.predict(records))
    model = xgboost.XGBRegressor(n_estimators=5, **XGBOOST).fit(RECORDS, SEVERITY)
    with pytest.raises(keylease.InvalidInputError, match="ward"):
        keylease.convert_sklearn(model, "model", samples=RECORDS).evaluate(records)


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_codes_in_an_array_are_truncated_as_the_library_truncates_them(library):
    codes = RECORDS.assign(ward=RECORDS["ward"].cat.codes).to_numpy()
    if library == "xgboost":
        model = xgboost.XGBRegressor(n_estimators=9, feature_types=["q", "q", "c"], **XGBOOST)
        model.fit(codes, SEVERITY)
    else:
        model = lightgbm.LGBMRegressor(n_estimators=9, **LIGHTGBM)
        model.fit(codes, SEVERITY, categorical_feature=[2])
    circuit = keylease.convert_sklearn(model, "model", samples=codes)
    codes[:, 2] = np.resize([-2, -1, -0.5, 0, 0.5, 1, 1.9, 2, 3, 3.5, 4, 70, np.nan], len(codes))
    actual = circuit.evaluate(codes)["prediction"][:, 0]
    np.testing.assert_allclose(actual, model.predict(codes), 0, 1e-5)


@pytest.mark.parametrize(
    "model", [xgboost.XGBRegressor(**XGBOOST), lightgbm.LGBMRegressor(**LIGHTGBM)], ids=type
)
def test_categorical_features_need_samples(model):
    with pytest.raises(keylease.InvalidCircuitError, match=r"categorical features .* samples"):
        keylease.convert_sklearn(model.set_params(n_estimators=2).fit(RECORDS, SEVERITY), "model")


def test_xgboost_categories_beyond_ascii_are_refused():
    records = RECORDS.assign(ward=RECORDS["ward"].cat.rename_categories({"east": "réa"}))
    model = xgboost.XGBRegressor(n_estimators=2, **XGBOOST).fit(records, SEVERITY)
    with pytest.raises(keylease.InvalidCircuitError, match="ASCII"):
        keylease.convert_sklearn(model, "model", samples=records)


def test_booster_after_early_stopping_takes_the_trees_that_it_predicts_with():
    training, validation = (
        xgboost.DMatrix(NUMBERS[rows], LABELS[rows]) for rows in (slice(300), slice(300, None))
    )
    booster = xgboost.train(
        {"objective": "binary:logistic", "nthread": 1},
        training,
        50,
        evals=[(validation, "validation")],
        early_stopping_rounds=3,
        verbose_eval=False,
    )
    assert booster.best_iteration + 1 < booster.num_boosted_rounds()
    circuit = keylease.convert_sklearn(booster, "model", samples=NUMBERS, logits=True)
    expected = booster.predict(xgboost.DMatrix(NUMBERS), output_margin=True)
    np.testing.assert_allclose(circuit.evaluate(NUMBERS)["logit"][:, 0], expected, 0, 1e-5)


def test_booster_of_an_array_takes_columns_by_position():
    records = NUMBERS.to_numpy()
    booster = lightgbm.train(LIGHTGBM, lightgbm.Dataset(records, SEVERITY), 3)
    actual = keylease.convert_sklearn(booster, "model").evaluate(records)["prediction"]
    np.testing.assert_allclose(actual[:, 0], booster.predict(records))


@pytest.mark.parametrize("model", [xgboost.Booster(), CatBoostClassifier()], ids=type)
def test_untrained_model_is_refused(model):
    with pytest.raises(keylease.InvalidCircuitError, match=r"is not (trained|fitted)"):
        keylease.convert_sklearn(model, "model")


def test_unsupported_catboost_model_is_refused_by_name():
    model = CatBoostRegressor(iterations=2, cat_features=["ward"], **CATBOOST)
    with pytest.raises(keylease.InvalidCircuitError, match="cat_features"):
        keylease.convert_sklearn(model.fit(RECORDS, SEVERITY), "model", samples=RECORDS)
    model = CatBoostClassifier(iterations=2, loss_function="MultiClassOneVsAll", **CATBOOST)
    with pytest.raises(keylease.InvalidCircuitError, match="MultiClassOneVsAll"):
        keylease.convert_sklearn(model.fit(NUMBERS, LABELS), "model", samples=NUMBERS)
