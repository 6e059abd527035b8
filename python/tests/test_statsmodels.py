"""Converted results of statsmodels against their own predictions. No cluster runs."""

import numpy as np
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf
from patients import HELD_OUT, NUMERIC_COLUMNS, TARGETS, TRAINING

import keylease

EXOG, HELD_OUT_EXOG = (sm.add_constant(frame[NUMERIC_COLUMNS]) for frame in (TRAINING, HELD_OUT))
OUTCOMES = TARGETS[2].astype(float)
COUNTS = np.random.default_rng(0).negative_binomial(2, 2 / (2 + TARGETS[0]))
LINKS = sm.families.links


def assert_agrees(results, samples, records, output_name, **options):
    circuit = keylease.convert_sklearn(results, "model", samples=samples, margin=1, **options)
    expected = np.asarray(results.predict(records, **({"which": "linear"} if options else {})))
    actual = circuit.evaluate(records)[output_name]
    np.testing.assert_allclose(actual, expected.reshape(len(actual), -1), rtol=0, atol=1e-8)
    return circuit


@pytest.mark.parametrize(
    ("model", "output_name"),
    [
        (sm.Logit(OUTCOMES, EXOG), "probability"),
        (sm.MNLogit(TARGETS[3], EXOG), "probability"),
        (sm.GLM(OUTCOMES, EXOG, sm.families.Binomial()), "probability"),
        (sm.GLM(OUTCOMES, EXOG, sm.families.Binomial(LINKS.CLogLog())), "probability"),
        (sm.GLM(TARGETS[0], EXOG, sm.families.Gamma(LINKS.Log())), "prediction"),
        (sm.GEE(OUTCOMES, EXOG, TRAINING["stage"], family=sm.families.Binomial()), "probability"),
        (sm.Poisson(COUNTS, EXOG), "prediction"),
        (sm.NegativeBinomial(COUNTS, EXOG), "prediction"),
        (sm.OLS(TARGETS[0], EXOG), "prediction"),
        (sm.RLM(TARGETS[0], EXOG), "prediction"),
    ],
    ids=lambda value: type(value).__name__,
)
def test_results_convert_with_their_link(model, output_name):
    results = model.fit()
    circuit = assert_agrees(results, EXOG, HELD_OUT_EXOG, output_name)
    reordered = circuit.evaluate(HELD_OUT_EXOG.iloc[:, ::-1])[output_name]
    np.testing.assert_array_equal(reordered, circuit.evaluate(HELD_OUT_EXOG)[output_name])


def test_an_array_and_the_linear_predictor_convert():
    results = sm.Logit(OUTCOMES, EXOG.to_numpy()).fit()
    assert_agrees(results, EXOG.to_numpy(), HELD_OUT_EXOG.to_numpy(), "logit", logits=True)


@pytest.mark.parametrize(
    "formula",
    [
        "age + ward + C(stage, Treatment(20)) + is_old",
        "age * ward + smoker:glucose + C(stage):ward - 1",
        "np.log(creatinine) + I(age ** 2 / 100) + center(glucose) + standardize(Q('body mass'))",
        "bs(age, df=5, lower_bound=0, upper_bound=120) + cr(glucose, df=4, constraints='center')",
    ],
)
def test_a_formula_takes_the_raw_columns(formula):
    samples, records = (
        frame.assign(is_old=frame["age"] > 70, **{"body mass": frame["glucose"] % 7})
        for frame in (TRAINING, HELD_OUT)
    )
    data = samples.assign(outcome=OUTCOMES)
    results = smf.glm(f"outcome ~ {formula}", data, family=sm.families.Binomial()).fit()
    assert_agrees(results, data, records, "probability")


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (sm.Logit(OUTCOMES, EXOG), "pass the results that its fit method returns"),
        (sm.Probit(OUTCOMES, EXOG).fit(disp=0), "the results of Probit"),
        (sm.GLM(OUTCOMES, EXOG, sm.families.Binomial(LINKS.Probit())).fit(), "the link Probit"),
        (sm.Poisson(COUNTS, EXOG, exposure=TRAINING["age"]).fit(disp=0), "offset or exposure"),
        (smf.ols("glucose ~ np.sin(age)", TRAINING).fit(), r"the term np.sin\(age\)"),
        (smf.ols("glucose ~ I(age > 50)", TRAINING).fit(), r"the term I\(age > 50\)"),
        (smf.ols("glucose ~ I(age - age.mean())", TRAINING).fit(), "differs from the model"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_what_cannot_convert_is_refused_by_name(model, message):
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_sklearn(model, "model", minimum=0, maximum=300)
