"""Every result row keeps its record's label, on a live cluster."""

import asyncio
import datetime
import pickle
import shutil
import subprocess
import sys
import uuid
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import keylease
from keylease import Circuit, EncryptedBatch, Input

BEFORE, AFTER = (
    Input(name, columns=[name], minimum=0, maximum=200) for name in ("before", "after")
)
TWICE = Circuit.from_outputs("twice", 2 * BEFORE)
CHANGE = Circuit.from_outputs("change", AFTER - BEFORE)
INDEXES = [
    pd.RangeIndex(4),
    pd.Index([10, -1, 2, 2], name="patient"),
    pd.Index(["a,b", "", "é\n", "007"], dtype=object),
    pd.Index(["\udcff", "a", "b", "c"], dtype=object),
    pd.Index([0.1, np.nan, 2, 1e300]),
    pd.CategoricalIndex(list("wxyz")),
    pd.Index(np.array(["2020-01-01", "9999-12-31", "NaT", "1066-10-14"], "datetime64[us]")),
    pd.Index([uuid.UUID(int=number) for number in range(4)]),
    pd.Index([datetime.date(2020, 1, day) for day in range(1, 5)]),
    pd.date_range("2020-03-29", periods=4, freq="90min", tz="Europe/London"),
    pd.to_datetime(["2020-01-01", "2020-01-01 00:00:00.5", None, "1900-05-01"], format="ISO8601"),
    pd.MultiIndex.from_product([["p1", "p2"], [1, 2]], names=["patient", "visit"]),
]


@pytest.fixture
def hospital(client):
    client.register_circuit(TWICE)
    client.register_circuit(CHANGE)
    client.generate_keys("model-512")
    return client


def make_patients(index, seed=0):
    values = np.random.default_rng(seed).uniform(0, 200, (len(index), 2))
    return pd.DataFrame(values, index, ["before", "after"])


def assert_rows(result, expected):
    frame = result.to_frame()
    assert frame.index.names == expected.index.names
    assert frame.index.astype(object).equals(expected.index.astype(object))
    np.testing.assert_allclose(frame.iloc[:, 0], expected, atol=result.error_bound)


def list_saved_labels(client):
    return sorted(path.name for path in client.home.glob("identifiers/*"))


def test_every_path_returns_the_submitted_index(hospital, tmp_path):
    other_client = keylease.Client(hospital.home)
    for seed, index in enumerate(INDEXES):
        patients = make_patients(index, seed)
        if seed > 0:
            patients = patients.sample(frac=1, random_state=seed)
        hospital.encrypt(TWICE, patients).save(tmp_path / "batch")
        results = [
            hospital.run(TWICE, patients["before"]),
            *hospital.run_many(TWICE, [patients]),
            hospital.submit_batch(hospital.encrypt(TWICE, patients)).get_result(),
            other_client.submit_batch(EncryptedBatch.load(tmp_path / "batch")).get_result(),
            other_client.get_job(hospital.submit(TWICE, patients).job_id).get_result(),
        ]
        for result in results:
            assert_rows(pickle.loads(pickle.dumps(result)), 2 * patients["before"])


def test_merge_requires_the_same_labels_in_the_same_order(hospital):
    for seed, index in enumerate(INDEXES):
        patients = make_patients(index, seed)
        before, after, reversed_after = (
            pickle.loads(pickle.dumps(hospital.encrypt(CHANGE, {series.name: series})))
            for series in (patients["before"], patients["after"], patients["after"].iloc[::-1])
        )
        with pytest.raises(keylease.InvalidInputError, match="different row labels"):
            EncryptedBatch.merge([before, reversed_after])
        job = hospital.submit_batch(EncryptedBatch.merge([before, after]))
        assert_rows(job.get_result(), patients["after"] - patients["before"])


def test_merge_refuses_the_rows_that_run_refuses(hospital):
    def merge_inputs(before, after):
        batches = [
            pickle.loads(pickle.dumps(hospital.encrypt(CHANGE, {name: rows}, on_invalid="skip")))
            for name, rows in (("before", before), ("after", after))
        ]
        return EncryptedBatch.merge(batches)

    skipping, short = [1, np.nan, 3, 4], [10, 20, 30]
    for before, after in ((skipping, short), (short, skipping), (pd.Series(skipping), short)):
        with pytest.raises(keylease.InvalidInputError, match="different record counts"):
            hospital.run(CHANGE, {"before": before, "after": after}, on_invalid="skip")
        with pytest.raises(keylease.InvalidInputError, match="different record counts"):
            merge_inputs(before, after)
    with pytest.raises(keylease.InvalidInputError, match="skipped different rows"):
        merge_inputs(skipping, [10, 20, np.nan, 40])
    for before, after in ((skipping, [10, np.nan, 30, 40]), (pd.Series([1, 2, 3]), short)):
        result = hospital.submit_batch(merge_inputs(before, after)).get_result()
        np.testing.assert_allclose(result.values[:, 0], np.subtract(after, before), atol=0.001)


def test_merge_with_a_new_input_is_a_new_job(hospital):
    before = hospital.encrypt(CHANGE, {"before": [1, 2]})
    for value in (10, 50):
        merged = EncryptedBatch.merge([before, hospital.encrypt(CHANGE, {"after": [value] * 2})])
        result = hospital.submit_batch(merged).get_result()
        np.testing.assert_allclose(result.values[:, 0], [value - 1, value - 2], atol=0.001)


def test_missing_or_corrupt_labels_are_refused_until_the_caller_supplies_them(hospital, tmp_path):
    patients = make_patients(pd.Index([1, 2, 0]))
    job_id = hospital.submit(TWICE, patients).job_id
    shutil.copytree(hospital.home, tmp_path / "home", ignore=shutil.ignore_patterns("identifiers"))
    path = hospital.home / "identifiers" / job_id
    path.write_bytes(path.read_bytes().replace(b"120", b"102"))
    for home, message in ((tmp_path / "home", "not saved"), (hospital.home, "corrupt")):
        job = keylease.Client(home).get_job(job_id)
        with pytest.raises(keylease.KeyleaseError, match=message):
            job.get_result().to_frame()
        assert list(job.get_result().to_frame(ignore_index=True).index) == [0, 1, 2]
        with pytest.raises(keylease.InvalidInputError, match="differ"):
            job.get_result(index=[0, 1, 2])
        assert_rows(job.get_result(index=patients.index), 2 * patients["before"])


def test_index_that_text_cannot_restore_is_not_replaced(hospital):
    patients = make_patients(pd.Index([1, "1", None]))
    job = hospital.submit(TWICE, patients)
    assert_rows(job.get_result(), 2 * patients["before"])
    with pytest.raises(keylease.NotFoundError, match="index="):
        hospital.get_job(job.job_id).get_result().to_frame()


def test_labels_are_saved_only_while_they_are_needed(hospital):
    patients = make_patients(pd.Index(["ann-secret", "bob-secret"]))
    hospital.run(TWICE, patients.reset_index())
    hospital.submit(TWICE, patients.reset_index())
    assert list_saved_labels(hospital) == []
    job = hospital.submit(TWICE, patients)
    batch = hospital.encrypt(TWICE, patients)
    assert b"ann-secret" not in pickle.dumps(batch)
    assert list_saved_labels(hospital) == sorted([job.job_id, batch.job_id])
    job.delete()
    assert list_saved_labels(hospital) == [batch.job_id]


def test_running_a_circuit_never_changes_what_its_name_means(hospital):
    thrice = Circuit.from_outputs("twice", 3 * BEFORE)
    hospital.register_circuit(thrice)
    old_result, new_result = hospital.run(TWICE, [10]), hospital.run("twice", [10])
    np.testing.assert_allclose(
        [old_result.values[0, 0], new_result.values[0, 0]], [20, 30], atol=0.001
    )
    digests = [TWICE.digest, thrice.digest]
    assert [old_result.circuit_digest, new_result.circuit_digest] == digests
    assert [job.circuit_digest for job in hospital.list_jobs()] == digests


def test_command_line_and_python_exchange_labels(hospital, tmp_path):
    def run_command(*arguments):
        program = Path(sys.executable).parent / "keylease"
        subprocess.run([program, *arguments, "--home", hospital.home], cwd=tmp_path, check=True)

    (tmp_path / "in.csv").write_text("id,before\np1,999\np2,10\np3,\np4,\np5,20\np6,999\n")
    options = ["--id-column", "id", "--on-invalid", "skip", "--output", "batch"]
    run_command("encrypt", "twice", "--input", "in.csv", *options)
    result = hospital.submit_batch(EncryptedBatch.load(tmp_path / "batch")).get_result()
    assert_rows(
        result, pd.read_csv(tmp_path / "in.csv", index_col="id")["before"].replace(999, np.nan) * 2
    )
    assert list(result.skipped) == [0, 2, 3, 5]

    patients = make_patients(pd.Index([1, 2, 0], name="patient"))
    job = hospital.submit(TWICE, patients)
    run_command("job", "result", job.job_id, "--output", "out.csv")
    assert_rows(job.get_result(), pd.read_csv(tmp_path / "out.csv", index_col="patient")["output"])


@pytest.mark.parametrize("rotates_keys", [False, True])
def test_keyed_submission_saves_the_labels_of_an_existing_job(hospital, rotates_keys):
    patients = make_patients(pd.Index(["ann", "bob"]))
    job_id = hospital.run(TWICE, patients, idempotency_key="monday").job_id
    shutil.rmtree(hospital.home / "identifiers")
    if rotates_keys:
        hospital.generate_keys(allow_insecure_parameters=True)
    for _ in range(2):
        assert hospital.submit(TWICE, patients, idempotency_key="monday").job_id == job_id
        assert list_saved_labels(hospital) == [job_id]
    assert_rows(hospital.get_job(job_id).get_result(), 2 * patients["before"])


def test_labels_of_an_unaccepted_batch_do_not_hide_those_of_the_job(hospital):
    patients = make_patients(pd.Index(["ann", "bob"]))
    hospital.encrypt(TWICE, patients, idempotency_key="monday")
    hospital.generate_keys(allow_insecure_parameters=True)
    hospital.run(TWICE, patients, idempotency_key="monday")
    shutil.rmtree(hospital.home / "identifiers/alternatives")
    job_id = hospital.submit(TWICE, patients, idempotency_key="monday").job_id
    assert_rows(hospital.get_job(job_id).get_result(), 2 * patients["before"])


def test_run_and_run_many_save_labels_until_the_job_is_deleted(hospital):
    patients = make_patients(pd.Index(["ann", "bob"]))

    async def run_calls():
        async with keylease.AsyncClient(hospital.home) as client:
            results = [result async for result in client.run_many(TWICE, [patients])]
            return [*results, await client.run(TWICE, patients)]

    results = [hospital.run(TWICE, patients), *hospital.run_many(TWICE, [patients])]
    job_ids = [result.job_id for result in results + asyncio.run(run_calls())]
    with keylease.Client(hospital.home) as other_client:
        for job_id in job_ids:
            assert_rows(other_client.get_job(job_id).get_result(), 2 * patients["before"])
    hospital.delete_jobs(job_ids)
    assert list_saved_labels(hospital) == []


def test_job_with_an_assigned_identifier_drops_its_labels(hospital):
    job = hospital.submit(TWICE, make_patients(pd.Index(["ann", "bob"])))
    patients = make_patients(pd.Index(["cat", "dan"]), seed=1)
    job.job_id = hospital.submit(TWICE, patients).job_id
    assert_rows(job.get_result(), 2 * patients["before"])
