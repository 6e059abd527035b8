"""Survival studies against lifelines, on the recidivism data of Rossi et al. that it ships."""

import numpy as np
from lifelines import KaplanMeierFitter
from lifelines.datasets import load_rossi
from lifelines.statistics import multivariate_logrank_test
from numpy.testing import assert_allclose
from study_sites import Sites

import keylease
from keylease import studies


def test_kaplan_meier_and_log_rank(cluster: keylease.LocalCluster) -> None:
    sites = Sites(cluster, 4)
    frame = load_rossi()
    curve = sites.run_study(studies.KaplanMeier("week", "arrest", 52), frame).to_frame()
    fitter = KaplanMeierFitter().fit(frame["week"], frame["arrest"], timeline=np.arange(53))
    expected = np.column_stack([fitter.survival_function_, fitter.confidence_interval_])
    assert_allclose(curve[["survival", "lower", "upper"]], expected, rtol=1e-9)

    frame["convictions"] = frame["prio"].clip(upper=3)
    for column, categories in (("fin", [0, 1]), ("convictions", range(4))):
        analysis = studies.LogRank("week", "arrest", 52, {column: categories})
        test = multivariate_logrank_test(frame["week"], frame[column], frame["arrest"])
        assert_allclose(
            sites.run_study(analysis, frame).to_frame().iloc[0],
            [test.test_statistic, test.degrees_of_freedom, test.p_value],
            rtol=1e-9,
        )
