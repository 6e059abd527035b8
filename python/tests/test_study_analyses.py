"""Each analysis against SciPy or statsmodels, on the public data sets that statsmodels ships."""

from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pandas as pd
import pytest
import scipy.stats
import statsmodels.api as sm
from numpy.testing import assert_allclose
from study_sites import Sites

import keylease
from keylease import studies

TOLERANCE = 1e-9
FEATURES = {"rate_marriage": (1, 5), "age": (0, 120), "yrs_married": (0, 1e5), "educ": (0, 30)}


@pytest.fixture(scope="module")
def sites(cluster: keylease.LocalCluster) -> Sites:
    return Sites(cluster, 3)


@pytest.fixture(scope="module")
def survey() -> pd.DataFrame:
    frame = sm.datasets.fair.load_pandas().data
    return frame.assign(has_affair=frame["affairs"] > 0)


@pytest.fixture(scope="module")
def transplants() -> pd.DataFrame:
    frame = sm.datasets.heart.load_pandas().data
    groups = pd.cut(frame["age"], [0, 45, 52, 100], labels=["young", "middle", "old"])
    return frame.assign(group=groups.astype(str))


def assert_same_fit(frame: pd.DataFrame, expected: sm.regression.linear_model.OLSResults) -> None:
    assert list(frame.index) == ["const", *FEATURES]
    columns = [expected.params, expected.bse, expected.tvalues, expected.pvalues]
    assert_allclose(frame, np.column_stack([*columns, expected.conf_int()]), rtol=TOLERANCE)


def test_summary_and_histogram_omit_missing_values(sites: Sites, survey: pd.DataFrame) -> None:
    frame = survey.assign(age=survey["age"].mask(survey["children"] == 1), empty=np.nan)
    ranges = FEATURES | {"empty": (-1, 1)}
    summary = sites.run_study(studies.Summary(ranges), frame).to_frame()
    expected = frame[list(ranges)].agg(["count", "mean", "var"]).T
    assert list(summary.index) == list(ranges)
    assert_allclose(summary[["count", "mean", "variance"]], expected, rtol=TOLERANCE)

    histogram = sites.run_study(studies.Histogram("age", 7, (17.5, 42)), frame).to_frame()
    counts, edges = np.histogram(frame["age"].dropna(), 7, (17.5, 42))
    assert list(histogram["count"]) == list(counts)
    assert list(histogram["upper"]) == list(edges[1:])


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
@pytest.mark.parametrize(
    ("bins", "limits"), [(10, (0, 1)), (2, (0.7, 0.9)), ([0, 0.1, 0.3, 0.7, 0.9, 1], None)]
)
def test_a_histogram_equals_numpys_for_every_dtype(
    sites: Sites, dtype: type, bins: int | list[float], limits: tuple[float, float] | None
) -> None:
    first, last = (round(10 * limit) for limit in limits or (0, 1))
    values = (np.random.default_rng(1).integers(first, last + 1, 300) / 10).astype(dtype)
    frame = pd.DataFrame({"weight": 70.0, "x": values})
    histogram = sites.run_study(studies.Histogram("x", bins, limits), frame).to_frame()
    assert list(histogram["count"]) == list(np.histogram(values, bins, limits)[0])


def test_an_unresolved_column_is_reported_beside_the_others(
    sites: Sites, survey: pd.DataFrame, caplog: pytest.LogCaptureFixture
) -> None:
    frame = survey[::20].assign(moles=1e-27 * survey["age"])
    summary = sites.run_study(studies.Summary({"age": (0, 120), "moles": (0, 1)}), frame)
    expected = [[frame["age"].mean(), frame["age"].var()], [np.nan, np.nan]]
    assert_allclose(summary.to_frame()[["mean", "variance"]], expected, rtol=TOLERANCE)
    assert '"moles" vary too little' in caplog.text


def test_survival_curves_and_log_rank(
    sites: Sites, transplants: pd.DataFrame, tmp_path: Path
) -> None:
    by = {"group": ["young", "middle", "old", "absent"]}
    result = sites.run_study(studies.KaplanMeier("survival", "censors", 1800, by), transplants)
    frame = result.to_frame()
    assert frame[frame["group"] == "absent"]["survival"].isna().all()
    for group, rows in transplants.groupby("group"):
        data = scipy.stats.CensoredData.right_censored(rows["survival"], rows["censors"] == 0)
        curve = frame[frame["group"] == group]
        expected = scipy.stats.ecdf(data).sf.evaluate(np.arange(1801))
        assert_allclose(curve["survival"], expected, rtol=TOLERANCE)
    result.save_plot(tmp_path / "plot.svg")
    assert len(ElementTree.parse(tmp_path / "plot.svg").findall("{*}polyline")) == 4

    test = sites.run_study(studies.LogRank("survival", "censors", 1800, by), transplants)
    statistic, p_value = sm.duration.survdiff(
        transplants["survival"], transplants["censors"], transplants["group"]
    )
    assert_allclose(test.to_frame().iloc[0], [statistic, 2, p_value], rtol=TOLERANCE)
    assert test.to_details_frame()["observed"].sum() == transplants["censors"].sum()


@pytest.mark.parametrize("row_count", [12, 6366])
def test_linear_fit(sites: Sites, survey: pd.DataFrame, row_count: int) -> None:
    rows = survey[:row_count]
    result = sites.run_study(studies.LinearFit(FEATURES, {"affairs": (0, 100)}), rows)
    expected = sm.OLS(rows["affairs"], sm.add_constant(rows[list(FEATURES)])).fit()
    assert_same_fit(result.to_frame(), expected)
    assert_allclose(
        result.to_details_frame().iloc[0],
        [row_count, expected.rsquared, expected.scale],
        rtol=TOLERANCE,
    )


def test_logistic_fit(sites: Sites, survey: pd.DataFrame) -> None:
    study = sites.create_study(studies.LogisticFit(FEATURES, "has_affair"))
    model = sm.Logit(survey["has_affair"], sm.add_constant(survey[list(FEATURES)]))
    for result in sites.fit_model(study, survey, sites.names):
        assert_same_fit(result.to_frame(), model.fit(disp=False, tol=1e-12))
    assert study.get_status().state == "released"
    # A repetition returns the finished fit, but only for the records that it covers.
    member = sites.join_study(study, sites.names[0])
    rows = pd.concat([survey[:1].assign(age=130), survey[::3]], ignore_index=True)
    assert list(member.fit_model(rows, on_invalid="skip").skipped) == [0]
    with pytest.raises(keylease.AlreadyExistsError, match="other records"):
        member.fit_model(survey[:100])


def test_a_fit_without_a_solution_says_why(sites: Sites, survey: pd.DataFrame) -> None:
    frame = survey[:300].assign(months=12 * survey["age"], is_old=survey["age"] > 30)
    collinear = studies.LinearFit({"age": (0, 120), "months": (0, 1000)}, ("educ", (0, 30)))
    with pytest.raises(keylease.InvalidInputError, match="no unique solution"):
        sites.run_study(collinear, frame)
    study = sites.create_study(studies.LogisticFit({"age": (0, 120)}, "is_old", max_rounds=6))
    with pytest.raises(keylease.InvalidInputError, match="not converged in 6 rounds"):
        sites.fit_model(study, frame, sites.names)


def test_a_range_that_cannot_resolve_its_values_is_refused(
    sites: Sites, survey: pd.DataFrame
) -> None:
    frame = survey.assign(time=1e9 + survey["age"], year=2020)
    for analysis in (
        studies.Summary({"age": (0, 1e15)}),
        studies.Summary({"time": (0, 2e9)}),
        studies.LinearFit({"age": (0, 1e12)}, {"educ": (0, 30)}),
        studies.LinearFit({"age": (0, 120)}, {"educ": (0, 1e12)}),
        studies.LogisticFit({"age": (0, 1e12)}, "has_affair"),
    ):
        with pytest.raises(keylease.InvalidInputError, match="narrower range"):
            sites.run_study(analysis, frame)
    ranges = {"age": (0, 1e9), "time": (1e9, 2e9), "year": (0, 3000)}
    variances = sites.run_study(studies.Summary(ranges), frame).to_frame()["variance"]
    assert_allclose(variances, frame[list(ranges)].var(), rtol=1e-6, atol=1e-9)


@pytest.mark.parametrize(
    ("analysis", "message"),
    [
        (studies.Summary({"moles": (0, 1)}), "vary too little"),
        (studies.Summary({"offset": (0, 2000)}), "vary too little"),
        (studies.Summary({"single": (0, 1e29)}), "vary too little"),
        (studies.LinearFit({"moles": (0, 1)}, {"educ": (0, 30)}), "vary too little"),
        (studies.LinearFit({"age": (0, 120)}, {"near_age": (0, 1e9)}), "residuals"),
        (studies.LinearFit({"age": (0, 1e9)}, {"near_age": (0, 120)}), "residuals"),
        (
            studies.LinearFit({"age": (0, 1e9), "near_age": (0, 1e9)}, {"educ": (0, 30)}),
            "correlated",
        ),
        (studies.LogisticFit({"age": (0, 1e9), "near_age": (0, 1e9)}, "has_affair"), "correlated"),
    ],
)
def test_small_variances_that_rounding_would_change_are_refused(
    sites: Sites, survey: pd.DataFrame, analysis: studies.Analysis, message: str
) -> None:
    rows = survey[::20].reset_index(drop=True)
    frame = rows.assign(
        moles=1e-13 * rows["age"],
        offset=1000 + 2e-7 * rows["age"],
        single=rows["age"][:1],
        near_age=rows["age"] + 1e-3 * np.cos(rows.index),
    )
    study = sites.create_study(analysis)
    sites.contribute_records(study, frame, sites.names)
    sites.sync_holders()
    with pytest.raises(keylease.InvalidInputError, match=message):
        sites.get_result(study, timeout=0)
    sites.network.delete_study(study.name)


def test_constant_columns_and_exact_or_correlated_fits_have_results(
    sites: Sites, survey: pd.DataFrame
) -> None:
    frame = survey[::20].assign(zero=0, dose=0.1, months=12 * survey["age"] + 6)
    summary = sites.run_study(studies.Summary({"zero": (0, 1), "dose": (0, 1000)}), frame)
    assert_allclose(summary.to_frame()[["mean", "variance"]], [[0, 0], [0.1, 0]], rtol=TOLERANCE)

    fit = sites.run_study(studies.LinearFit({"age": (0, 120)}, {"months": (0, 2000)}), frame)
    assert_allclose(fit.to_frame()["coefficient"], [6, 12], rtol=TOLERANCE)
    assert fit.to_frame()[["standard_error", "p_value"]].isna().all(axis=None)

    longley = sm.datasets.longley.load_pandas()
    analysis = studies.LinearFit(dict.fromkeys(longley.exog, (0, 1e6)), {"TOTEMP": (0, 1e6)})
    expected = sm.OLS(longley.endog, sm.add_constant(longley.exog)).fit()
    columns = sites.run_study(analysis, longley.data).to_frame()[["coefficient", "standard_error"]]
    assert_allclose(columns, np.column_stack([expected.params, expected.bse]), rtol=1e-7)


def test_a_fit_names_the_members_of_its_next_round_and_keeps_their_records(
    sites: Sites, survey: pd.DataFrame
) -> None:
    study = sites.create_study(studies.LogisticFit(FEATURES, "has_affair"))
    sites.contribute_records(study, survey, sites.names)
    sites.sync_holders()
    member = sites.join_study(study, sites.names[0])
    status = member.get_status()
    assert (status.state, status.round, status.waiting_for) == ("contributing", 2, sites.names)
    with pytest.raises(keylease.AlreadyExistsError, match="other records"):
        member.contribute_records(survey)
    sites.network.delete_study(study.name)


@pytest.mark.parametrize("correction", [False, True])
@pytest.mark.parametrize("column", ["is_old", "religious", "occupation"])
def test_chi_square(sites: Sites, survey: pd.DataFrame, column: str, correction: bool) -> None:
    rows = survey.assign(is_old=survey["age"] > 30)[::20]
    categories = [0, 1] if column == "is_old" else range(7)
    analysis = studies.ChiSquare("has_affair", {column: categories}, correction)
    expected = scipy.stats.chi2_contingency(
        pd.crosstab(rows["has_affair"], rows[column]), correction
    )
    assert_allclose(
        sites.run_study(analysis, rows).to_frame().iloc[0],
        [expected.statistic, expected.dof, expected.pvalue],
        rtol=TOLERANCE,
    )


def test_allele_test_of_genotypes_with_missing_calls(sites: Sites) -> None:
    random = np.random.default_rng(1)
    names = ["rs1", "rs2", "rs3"]
    frame = pd.DataFrame(random.binomial(2, [0.05, 0.3, 0.6], (900, 3)), columns=names)
    frame = frame.mask(random.random(frame.shape) < 0.1).assign(case=random.integers(0, 2, 900))
    result = sites.run_study(studies.AlleleTest("case", names), frame).to_frame()
    for name in names:
        groups = [frame[name][frame["case"] == case].dropna() for case in (1, 0)]
        table = [[int(group.sum()), int((2 - group).sum())] for group in groups]
        test = scipy.stats.chi2_contingency(table, correction=False)
        odds_ratio = scipy.stats.contingency.odds_ratio(table, kind="sample").statistic
        expected = [*(group.mean() / 2 for group in groups), odds_ratio, *test[:2]]
        assert_allclose(result.loc[name], expected, rtol=TOLERANCE)


def test_invalid_records_and_values_are_refused_before_any_upload(sites: Sites) -> None:
    study = sites.create_study(studies.Summary({"age": (0, 120)}))
    member = sites.join_study(study, sites.names[0])
    with pytest.raises(keylease.InputOutOfRangeError, match="age"):
        member.contribute_records(pd.DataFrame({"age": [50, -1]}))
    with pytest.raises(keylease.InvalidInputError, match="age"):
        member.contribute_records(pd.DataFrame({"years": [50]}))
    with pytest.raises(keylease.InvalidInputError, match="Total"):
        member.contribute_records(pd.DataFrame({"age": [50, 60, 110]}, index=["a", "b", "Total"]))
    with pytest.raises(keylease.InvalidInputError):
        member.contribute_records(pd.DataFrame({"age": []}))
    with pytest.raises(keylease.InvalidArgumentError, match="takes records"):
        member.contribute_values([1])
    assert study.get_status().contributors == []
    skipped = member.contribute_records(pd.DataFrame({"age": [50, 130]}), on_invalid="skip")
    assert list(skipped) == [1]

    totals = sites.join_study(sites.create_study(studies.Totals(2)), sites.names[0])
    for values in ([1], [1, np.nan], [1, 1e12], [1, 1j]):
        with pytest.raises(keylease.KeyleaseError, match="value"):
            totals.contribute_values(values)


def test_invalid_analyses_are_refused() -> None:
    for create, message in [
        (lambda: studies.Summary({"age": (120, 0)}), "greater"),
        (lambda: studies.Summary({"age": 5}), "ranges"),
        (lambda: studies.Summary({"age": (0, np.inf)}), "invalid"),
        (lambda: studies.Histogram("age", 5), "range"),
        (lambda: studies.Histogram("age", [1, 1]), "increasing"),
        (lambda: studies.KaplanMeier("t", "t", 5), '"t"'),
        (lambda: studies.LogRank("t", "e", 5, {"arm": ["A", "A"]}), "repeats"),
        (lambda: studies.Analysis("python"), "must be one of"),
    ]:
        with pytest.raises(keylease.InvalidArgumentError, match=message):
            create()
