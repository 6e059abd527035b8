"""On records of a narrow dtype, a circuit agrees with its model or refuses them."""

import json

import numpy as np
import pandas as pd
import pytest
import statsmodels.formula.api as smf
from sklearn.compose import make_column_transformer
from sklearn.ensemble import GradientBoostingRegressor
from sklearn.impute import SimpleImputer
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    FunctionTransformer,
    PolynomialFeatures,
    SplineTransformer,
    StandardScaler,
)

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

GENERATOR = np.random.default_rng(0)
SAMPLES = pd.DataFrame(GENERATOR.integers(20, 110, (200, 2)), columns=["a", "b"], dtype=float)
OUTCOMES = SAMPLES["a"] * 3 - SAMPLES["b"] ** 2 / 20 + GENERATOR.normal(size=200)
NARROW_DTYPES = ["float16", "int8", "uint8", "int16", "uint16", "uint32"]


def fit_pipeline(*steps, samples=SAMPLES):
    return make_pipeline(*steps, Ridge()).fit(samples, OUTCOMES)


def fit_formula(formula):
    return smf.ols(f"outcome ~ {formula}", SAMPLES.assign(outcome=OUTCOMES)).fit()


# With the dtypes that the circuit must accept, besides the wide ones.
MODELS = {
    "linear": (fit_pipeline, NARROW_DTYPES),
    "trees": (
        lambda: GradientBoostingRegressor(n_estimators=3).fit(SAMPLES, OUTCOMES),
        NARROW_DTYPES,
    ),
    "scaler": (lambda: fit_pipeline(StandardScaler()), NARROW_DTYPES[1:]),
    "imputer": (lambda: fit_pipeline(SimpleImputer()), NARROW_DTYPES[1:]),
    "polynomial": (lambda: fit_pipeline(PolynomialFeatures()), NARROW_DTYPES[1:]),
    "spline": (lambda: fit_pipeline(SplineTransformer()), NARROW_DTYPES[1:]),
    "square": (lambda: fit_pipeline(FunctionTransformer(np.square)), ["uint16", "uint32"]),
    "log1p": (lambda: fit_pipeline(FunctionTransformer(np.log1p)), ["uint32"]),
    "two_functions": (
        lambda: fit_pipeline(FunctionTransformer(np.abs), FunctionTransformer(np.square)),
        ["uint16", "uint32"],
    ),
    "imputed_log1p": (
        lambda: fit_pipeline(SimpleImputer(strategy="median"), FunctionTransformer(np.log1p)),
        NARROW_DTYPES[1:],
    ),
    "one_column": (
        lambda: fit_pipeline(
            make_column_transformer((FunctionTransformer(np.sqrt), ["b"]), remainder="passthrough")
        ),
        ["uint32"],
    ),
    "formula_power": (lambda: fit_formula("a + I(b ** 3)"), ["uint32"]),
    "formula_difference": (lambda: fit_formula("I((a - b) / 2)"), ["int16"]),
    "formula_center": (lambda: fit_formula("center(a) + standardize(b) + a:b"), NARROW_DTYPES[1:]),
    "formula_log": (lambda: fit_formula("a + np.log(b)"), ["uint32"]),
}


@pytest.mark.parametrize("name", MODELS)
def test_circuit_agrees_with_its_model_or_refuses_the_dtype(name):
    fit_model, accepted_dtypes = MODELS[name]
    model = fit_model()
    circuit = keylease.convert_sklearn(model, "model", samples=SAMPLES)
    source_error = json.loads(circuit.json_text)["source_error"]
    for dtype in [*NARROW_DTYPES, "int32", "int64", "float64"]:
        for records in (SAMPLES.astype(dtype), SAMPLES.astype({"b": dtype})):
            try:
                actual = circuit.evaluate(records)["prediction"][:, 0]
            except keylease.InvalidInputError:
                assert dtype in set(NARROW_DTYPES) - set(accepted_dtypes)
                continue
            np.testing.assert_allclose(
                actual, model.predict(records), 0, source_error, err_msg=dtype
            )


def test_job_refuses_float16_unless_the_samples_had_it(client):
    records = SAMPLES.to_numpy()
    model = make_pipeline(StandardScaler(), Ridge()).fit(records, OUTCOMES / 1000)
    narrow_records = records.astype(np.float16)
    for name, samples in (("wide", records), ("narrow", narrow_records)):
        circuit = keylease.convert_sklearn(model, name, samples=samples, max_error=0.05)
        client.register_circuit(circuit)
    client.generate_keys()
    result = client.run("narrow", narrow_records)
    np.testing.assert_allclose(result.values[:, 0], model.predict(narrow_records), 0, 0.05)
    with pytest.raises(keylease.InvalidInputError, match="a column of float16"):
        client.run("wide", narrow_records)
