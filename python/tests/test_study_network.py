"""Studies with 3 of 7 holders and absent parties. `make study-check` runs them at full size."""

import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import scipy.stats
import statsmodels.api as sm
from isolated_cluster import PROGRAM_DIRECTORY
from numpy.testing import assert_allclose
from study_sites import TIMEOUT_S, Sites

import keylease
from keylease import studies

HOME_COUNT = int(os.environ.get("KEYLEASE_STUDY_HOME_COUNT", "12"))
IS_FULL_SIZE = HOME_COUNT >= 40
PATIENT_COUNT = 400_000 if IS_FULL_SIZE else 3_000
VARIANT_COUNT = 1_000_000 if IS_FULL_SIZE else 1_000
MIN_MEMBERS = HOME_COUNT // 4


@pytest.fixture
def sites(cluster: keylease.LocalCluster) -> Iterator[Sites]:
    sites = Sites(cluster, HOME_COUNT, holder_count=7, threshold=3)
    yield sites
    for client in sites.clients.values():
        client.close()


@contextmanager
def measure_duration(label: str, limit_s: float) -> Iterator[None]:
    """Only the full size has a time limit, because CI shares its machine."""
    start_time = time.monotonic()
    yield
    duration_s = time.monotonic() - start_time
    print(f"\n{label}: {duration_s:.1f} s")
    assert duration_s <= limit_s or not IS_FULL_SIZE


def test_three_studies_with_two_holders_absent(sites: Sites) -> None:
    random = np.random.default_rng(1)
    present_holders = sites.holders[2:]
    patients = pd.DataFrame(random.uniform(-1, 1, (PATIENT_COUNT, 30))).add_prefix("x")
    features = dict.fromkeys(patients, (-1, 1))
    risks = scipy.special.expit(patients @ np.cos(np.arange(30)))
    patients["sepsis"] = random.random(PATIENT_COUNT) < risks
    patients["arm"] = random.choice(["A", "B"], PATIENT_COUNT)
    event_days = random.exponential(2000, PATIENT_COUNT).round()
    patients["days"] = np.minimum(event_days, random.integers(0, 3651, PATIENT_COUNT))
    patients["died"] = patients["days"] == event_days
    # The absent holders do not contribute either, so that they take no step of the fit.
    members = sites.names[2:]

    with measure_duration("Survival curve", 30):
        analysis = studies.KaplanMeier("days", "died", 3650, {"arm": ["A", "B"]})
        study = sites.create_study(analysis, MIN_MEMBERS)
        sites.contribute_records(study, patients, members)
        sites.network.close_study(study.name)
        sites.sync_holders(present_holders)
        curves = sites.get_result(study).to_frame()
    for arm, rows in patients.groupby("arm"):
        data = scipy.stats.CensoredData.right_censored(rows["days"], ~rows["died"])
        expected = scipy.stats.ecdf(data).sf.evaluate(np.arange(3651))
        assert_allclose(curves[curves["arm"] == arm]["survival"], expected, rtol=1e-9)

    with measure_duration("Logistic fit", 300):
        study = sites.create_study(studies.LogisticFit(features, "sepsis"), MIN_MEMBERS)
        results = sites.fit_model(study, patients, members)
    fit = sm.Logit(patients["sepsis"], sm.add_constant(patients[list(features)])).fit(disp=False)
    for result in results:
        assert result.contributors == members
        columns = result.to_frame()[["coefficient", "standard_error"]]
        assert_allclose(columns, np.column_stack([fit.params, fit.bse]), rtol=1e-9)

    def make_counts(name: str) -> np.ndarray:
        return np.random.default_rng(sites.names.index(name)).integers(1, 5000, (VARIANT_COUNT, 4))

    def contribute_counts(name: str) -> None:
        sites.join_study(study, name).contribute_values(make_counts(name))

    with measure_duration("Allele test", 300), ThreadPoolExecutor(4) as pool:
        study = sites.create_study(studies.AlleleTest(variant_count=VARIANT_COUNT), MIN_MEMBERS)
        list(pool.map(contribute_counts, members))
        sites.network.close_study(study.name)
        sites.sync_holders(present_holders)
        tests = sites.get_result(study).to_frame()
    tables = sum(map(make_counts, members)).reshape(-1, 2, 2).astype(float)
    expected = tables.sum(2, keepdims=True) * tables.sum(1, keepdims=True)
    expected /= tables.sum((1, 2), keepdims=True)
    statistics = ((tables - expected) ** 2 / expected).sum((1, 2))
    assert_allclose(tests["statistic"], statistics, rtol=1e-9, atol=1e-12)
    assert_allclose(tests["p_value"], scipy.stats.chi2.sf(statistics, 1), rtol=1e-9, atol=1e-300)


def test_absent_parties_overlap_and_a_replaced_holder(
    sites: Sites, caplog: pytest.LogCaptureFixture
) -> None:
    ages = pd.DataFrame({"age": np.random.default_rng(2).uniform(0, 100, 50 * HOME_COUNT)})

    def start_study(names: list[str], *, allow_overlap: bool = False) -> studies.Study:
        study = sites.create_study(studies.Summary({"age": (0, 120)}), MIN_MEMBERS)
        sites.contribute_records(study, ages, names)
        if names != sites.names:
            assert study.get_status().waiting_for == sorted(set(sites.names) - set(names))
        sites.network.close_study(study.name, allow_overlap=allow_overlap)
        return study

    def check_result(study: studies.Study) -> None:
        mean = sites.get_result(study).to_frame().loc["age", "mean"]
        assert mean == pytest.approx(ages["age"].mean(), rel=1e-12)

    study = start_study(sites.names[:-MIN_MEMBERS])
    sites.sync_holders(sites.holders[3:])
    status = study.get_status()
    assert (status.state, status.waiting_for) == ("approving", sites.holders[:3])
    with pytest.raises(keylease.DeadlineExceededError, match="from site00, site01, site02"):
        sites.get_result(study, timeout=0)
    sites.sync_holders(sites.holders[2:])
    check_result(study)

    with pytest.raises(keylease.KeyleaseError, match="only site00;"):
        start_study(sites.names[1:-MIN_MEMBERS])

    # The first holder loses everything but its certificates, and returns with a new identity.
    home = sites.clients[sites.names[0]].home
    for directory in ("secrets", "studies"):
        shutil.rmtree(home / directory)
    keylease.Home(home).initialize_member()
    assert sites.network.generate_keys(sites.holders) == 2
    sites.sync_holders()
    study = start_study(sites.names, allow_overlap=True)
    sites.sync_holders()
    assert f"refused study {study.name}" in caplog.text
    assert list(study.get_status().refusals) == sites.holders
    other = start_study(sites.names[1:], allow_overlap=True)
    with pytest.raises(keylease.InvalidArgumentError, match="name the one"):
        sites.clients[sites.holders[0]].sync_studies(allow_overlap=True)
    sites.network.delete_study(other.name)
    assert sites.clients[sites.holders[0]].sync_studies(allow_overlap=True) == 1
    for name in 2 * sites.holders[:5]:
        sites.clients[name].sync_studies(study.name, allow_overlap=True)
    check_result(study)


def test_a_home_in_two_consortia(cluster: keylease.LocalCluster) -> None:
    sites = Sites(cluster, 3)
    other = cluster.create_consortium(
        f"{sites.name}-other", members=sites.clients, holders=sites.holders, threshold=2
    )
    site = sites.clients[sites.names[0]]
    digests = [
        network.create_study("sum", studies.Totals(1), min_members=3).digest
        for network in (sites.network, other)
    ]
    with pytest.raises(keylease.InvalidArgumentError, match="several consortia"):
        site.get_study("sum")
    assert site.get_study("sum", consortium=sites.name).digest == digests[0]
    for client in sites.clients.values():
        client.join_study("sum", digest=digests[1]).contribute_values([-0.125])
    sites.sync_holders()
    assert list(site.get_study("sum").get_result(60).to_frame()["total"]) == [-0.375]
    site.close()
    with pytest.raises(keylease.CancelledError):
        site.sync_studies()


def test_concurrent_fits_finish(cluster: keylease.LocalCluster, tmp_path: Path) -> None:
    sites = Sites(cluster, 5, holder_count=5, threshold=3)
    generator = np.random.default_rng(0)
    patients = pd.DataFrame({"age": generator.integers(30, 90, 500)})
    patients["died"] = (generator.random(500) < patients["age"] / 120).astype(int)
    fits = [sites.create_study(studies.LogisticFit({"age": (0, 120)}, "died")) for _ in range(8)]
    commands = []
    for index, name in enumerate(sites.names):
        patients[index::5].to_csv(tmp_path / name, index=False)
        options = ["--input", tmp_path / name, "--home", sites.clients[name].home]
        for fit in fits:
            sites.join_study(fit, name)
            commands.append(
                [PROGRAM_DIRECTORY / "keylease", "study", "contribute", fit.name, *options]
            )

    def run_member(command: list[str | Path]) -> None:
        subprocess.run(command, check=True, timeout=TIMEOUT_S)

    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(run_member, commands))
    expected = sm.Logit(patients["died"], sm.add_constant(patients["age"])).fit(disp=False)
    for fit in fits:
        assert_allclose(sites.get_result(fit).to_frame()["coefficient"], expected.params, rtol=1e-6)


def test_a_holder_list_is_corrected_after_a_handover_beside_a_lost_holder(
    cluster: keylease.LocalCluster,
) -> None:
    sites = Sites(cluster, 5)
    first, second, _lost, mistaken, intended = sites.names
    available = [first, second, mistaken, intended]
    sites.network.generate_keys([first, second, mistaken], 2)
    for name in (first, second, mistaken, first):
        sites.clients[name].sync_studies()
    # The lost holder could still hand over to a second list, together with a dishonest one.
    with pytest.raises(keylease.KeyleaseError, match="hand"):
        sites.network.generate_keys([first, second, intended], 2)
    sites.sync_holders(available)
    analysis = studies.Summary({"age": (0, 120)})
    with pytest.raises(keylease.KeyleaseError, match="--allow-overlap"):
        sites.network.create_study("early", analysis, min_members=3, members=available)
    for name in (first, second, mistaken):
        sites.clients[name].sync_studies(allow_overlap=True)
    sites.network.generate_keys([first, second, intended], 2)
    sites.sync_holders(available)
    study = sites.network.create_study("ages", analysis, min_members=3, members=available)
    sites.contribute_records(study, pd.DataFrame({"age": [20, 30, 40, 50]}), available)
    sites.sync_holders([first, second, intended])
    assert sites.get_result(study).to_frame().loc["age", "mean"] == pytest.approx(35)
