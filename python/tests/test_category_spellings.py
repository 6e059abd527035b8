"""No converted model scores a text as a category that the original model reads otherwise."""

import lightgbm
import pandas as pd
import polars as pl
import pytest
import skl2onnx
import statsmodels.formula.api as smf
import xgboost
from patients import SEVERITY, TRAINING
from skl2onnx.common.data_types import FloatTensorType, StringTensorType
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingRegressor
from sklearn.impute import SimpleImputer
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, OrdinalEncoder, TargetEncoder

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

TEXTS = pd.DataFrame({"ward": TRAINING["ward"].astype(object), "age": TRAINING["age"]})
CATEGORIES = TEXTS.astype({"ward": "category"})
TARGETS = SEVERITY + 5 * (TEXTS["ward"] == "ICU")
OPTIONS = {"n_estimators": 3, "max_depth": 2, "n_jobs": 1}
SPELLINGS = ["ICU ", " ICU", "ICU\t", "ICU\n", "ICU\u00a0", "icu", "NA", ""]


def make_model(*steps):
    columns = make_column_transformer((make_pipeline(*steps), ["ward"]), ("passthrough", ["age"]))
    return make_pipeline(columns, Ridge())


def convert_model(model, samples=TEXTS):
    return keylease.convert_sklearn(model.fit(samples, TARGETS), "model", samples=samples)


def convert_formula():
    result = smf.ols("y ~ C(ward) + age", TEXTS.assign(y=TARGETS)).fit()
    return keylease.convert_sklearn(result, "model", samples=TEXTS)


def convert_graph():
    types = [("ward", StringTensorType([None, 1])), ("age", FloatTensorType([None, 1]))]
    model = make_model(OneHotEncoder()).fit(TEXTS, TARGETS)
    graph = skl2onnx.convert_sklearn(model, initial_types=types)
    return keylease.convert_onnx(graph, "model", samples=TEXTS)


CONVERTERS = {
    "one_hot": lambda: convert_model(make_model(OneHotEncoder())),
    "ignore": lambda: convert_model(make_model(OneHotEncoder(handle_unknown="ignore"))),
    "imputer": lambda: convert_model(
        make_model(SimpleImputer(strategy="most_frequent"), OneHotEncoder())
    ),
    "ordinal": lambda: convert_model(make_model(OrdinalEncoder())),
    "target": lambda: convert_model(make_model(TargetEncoder())),
    "histogram": lambda: convert_model(HistGradientBoostingRegressor(max_iter=3), CATEGORIES),
    "xgboost": lambda: convert_model(
        xgboost.XGBRegressor(enable_categorical=True, **OPTIONS), CATEGORIES
    ),
    "lightgbm": lambda: convert_model(lightgbm.LGBMRegressor(verbosity=-1, **OPTIONS), CATEGORIES),
    "formula": convert_formula,
    "onnx": convert_graph,
}


@pytest.mark.parametrize("converter", CONVERTERS)
def test_another_spelling_gets_a_refusal_or_the_score_of_an_unknown_category(converter):
    circuit = CONVERTERS[converter]()

    def list_scores(cell):
        """Return one per container, or None for a refusal."""
        columns = {"ward": [cell], "age": [50.0]}
        frame = pd.DataFrame(columns)
        scores = []
        for records in (
            columns,
            frame,
            frame.astype({"ward": "category"}),
            frame.to_dict("records"),
            frame.to_numpy(),
            pl.DataFrame(columns),
        ):
            try:
                (values,) = circuit.evaluate(records).values()
                scores.append(values.item())
            except keylease.InvalidInputError:
                scores.append(None)
        return scores

    unknown_score = list_scores("north")[0]
    assert not {None, unknown_score} & set(list_scores("ICU"))
    for cell in SPELLINGS:
        assert set(list_scores(cell)) <= {None, unknown_score}, repr(cell)
