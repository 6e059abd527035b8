"""Row labels of jobs that another host or another kind of client submitted, on a live cluster."""

import gc
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import keylease
from keylease import Circuit, EncryptedBatch, Input

AGE, BMI = (Input(name, columns=[name], minimum=0, maximum=100) for name in ("age", "bmi"))
SCORE = Circuit.from_outputs("score", AGE + BMI).allow_public_key()
PATIENTS = pd.DataFrame({"age": [50, 60, 70], "bmi": [20, 25, 30]}, ["p7", "p3", "p5"])
TIMES = pd.to_datetime(["2024-01-01 08:00", None, "2023-06-01 10:00"])


@pytest.fixture
def hospital(client):
    client.register_circuit(SCORE)
    client.generate_keys("model-512")
    return client


def run_command(*arguments):
    program = Path(os.environ["KEYLEASE_BUILD_DIRECTORY"]) / "bin/keylease"
    return subprocess.check_output([program, *arguments], text=True)


def list_saved_labels(client):
    return [path.name for path in client.home.glob("identifiers/**/*") if path.is_file()]


def test_labels_of_partial_batches_stay_with_a_job_that_another_host_merged(hospital, tmp_path):
    relay = keylease.Client(shutil.copytree(hospital.home, tmp_path / "relay"))
    hospital.encrypt(SCORE, {"age": PATIENTS[::-1]})
    for name in PATIENTS:
        hospital.encrypt(SCORE, {name: PATIENTS}).save(tmp_path / name)
    batch = EncryptedBatch.merge(EncryptedBatch.load(tmp_path / name) for name in PATIENTS)
    job = hospital.get_job(relay.submit_batch(batch).job_id)
    assert list(job.get_result().to_frame().index) == list(PATIENTS.index)

    hospital.list_jobs()
    assert len(list(hospital.home.glob("identifiers/0*"))) == 3
    hospital.generate_keys()
    # The first submission of a client checks the saved labels for expiry.
    later_job = keylease.Client(hospital.home).submit(SCORE, PATIENTS[:1])
    hospital.list_jobs()
    assert sorted(list_saved_labels(hospital)) == [job.job_id, later_job.job_id]
    assert list(job.get_result().to_frame().index) == list(PATIENTS.index)
    hospital.delete_jobs([job.job_id, later_job.job_id])
    assert not list_saved_labels(hospital)


def test_partial_batches_of_an_earlier_release_keep_their_labels(hospital, tmp_path):
    relay = keylease.Client(shutil.copytree(hospital.home, tmp_path / "relay"))
    batches = [hospital.encrypt(SCORE, {name: PATIENTS}) for name in PATIENTS]
    job = hospital.get_job(relay.submit_batch(EncryptedBatch.merge(batches)).job_id)
    # What remains is what 2e55e21 wrote.
    shutil.rmtree(hospital.home / "identifiers/partial")
    assert list(job.get_result().to_frame().index) == list(PATIENTS.index)
    hospital.list_jobs()
    assert len(list_saved_labels(hospital)) == 2
    hospital.generate_keys()
    hospital.list_jobs()
    assert list_saved_labels(hospital) == [job.job_id]
    assert list(job.get_result().to_frame().index) == list(PATIENTS.index)


def test_a_listing_repairs_corrupt_labels_from_a_partial_batch(hospital):
    batches = [hospital.encrypt(SCORE, {name: PATIENTS}) for name in PATIENTS]
    job_id = hospital.submit_batch(EncryptedBatch.merge(batches)).job_id
    path = hospital.home / "identifiers" / job_id
    path.write_bytes(path.read_bytes()[:-1])
    hospital.generate_keys()
    hospital.list_jobs()
    assert list_saved_labels(hospital) == [job_id]
    assert list(hospital.get_job(job_id).get_result().to_frame().index) == list(PATIENTS.index)


def test_a_deletion_with_an_unknown_job_removes_the_labels_of_an_earlier_release(hospital):
    batches = [hospital.encrypt(SCORE, {name: PATIENTS}) for name in PATIENTS]
    job = hospital.submit_batch(EncryptedBatch.merge(batches))
    # Without its marker, a partial batch's file is like one that 2e55e21 wrote.
    marker_path = next(hospital.home.glob("identifiers/partial/*"))
    (hospital.home / "identifiers" / marker_path.name).replace(
        hospital.home / "identifiers" / job.job_id
    )
    with pytest.raises(keylease.NotFoundError):
        hospital.delete_jobs([job.job_id, "e" * 32])
    assert job.job_id not in list_saved_labels(hospital)


def test_a_dropped_client_does_not_hold_the_gil():
    with keylease.LocalCluster(worker_count=1, allow_insecure_parameters=True) as cluster:
        hospital = cluster.create_tenant("hospital")
        hospital.register_circuit(SCORE)
        hospital.generate_keys("model-512")
        batch = hospital.encrypt(SCORE, PATIENTS)
        hospital.encrypt(SCORE, PATIENTS)
        client = keylease.Client(hospital.home)
        nodes = json.loads(run_command("cluster", "status", cluster.directory, "--json"))["nodes"]
        gateway_pids = [node["pid"] for node in nodes if node["role"] == "gateway"]
        for pid in gateway_pids:
            os.kill(pid, signal.SIGSTOP)
        # This starts a check for expired labels, for which the destructor waits 2 s.
        with pytest.raises(keylease.DeadlineExceededError):
            client.submit_batch(batch, timeout=1)
        tick_times, stop_event = [], threading.Event()

        def record_ticks():
            while not stop_event.wait(0.01):
                tick_times.append(time.monotonic())

        thread = threading.Thread(target=record_ticks)
        thread.start()
        start_time = time.monotonic()
        del client
        gc.collect()
        end_time = time.monotonic()
        stop_event.set()
        thread.join()
        for pid in gateway_pids:
            os.kill(pid, signal.SIGCONT)
        assert end_time - start_time > 1.5
        assert any(start_time + 0.1 < tick < start_time + 1.9 for tick in tick_times)


def test_encrypt_removes_the_labels_of_jobs_that_another_host_deleted(hospital, tmp_path):
    close_timeout_s, path = 2, tmp_path / "in.csv"
    PATIENTS.to_csv(path, index_label="id")
    other_client = keylease.Client(shutil.copytree(hospital.home, tmp_path / "other"))
    job_ids = [hospital.run(SCORE, PATIENTS).job_id for _ in range(15)]
    hospital.close()
    other_client.delete_jobs(job_ids)
    assert sorted(list_saved_labels(hospital)) == sorted(job_ids)
    options = ["--input", f"age={path}", "--input", f"bmi={path}", "--id-column", "id"]
    start_time = time.monotonic()
    run_command("encrypt", "score", *options, "--output", tmp_path / "out", "--home", hospital.home)
    has_timed_out = time.monotonic() - start_time >= close_timeout_s
    assert has_timed_out or set(job_ids).isdisjoint(list_saved_labels(hospital))


def test_either_client_places_the_skipped_rows_of_a_job_without_identifiers(hospital, tmp_path):
    ward, path, batch = tmp_path / "ward", tmp_path / "in.csv", tmp_path / "batch"
    patients = PATIENTS.reset_index(drop=True).assign(bmi=[np.nan, 25, 30])
    patients.to_csv(path, index=False)
    hospital.create_ward(ward, share_certificate=True)
    options = ["--input", f"age={path}", "--input", f"bmi={path}", "--on-invalid", "skip"]
    run_command("encrypt", "score", *options, "--output", batch, "--home", ward)
    job = hospital.get_job(run_command("submit", batch, "--home", ward).strip())
    values = job.get_result(inputs=patients).values[:, 0]
    np.testing.assert_allclose(values, [np.nan, 85, 100], atol=0.01)
    with pytest.raises(keylease.InvalidInputError, match="differ"):
        job.get_result(inputs=patients[::-1].reset_index(drop=True))

    job_id = keylease.Client(ward).submit(SCORE, patients, on_invalid="skip").job_id
    options = ["--labels", path, "--output", tmp_path / "out.csv"]
    run_command("job", "result", job_id, *options, "--home", hospital.home)
    values = pd.read_csv(tmp_path / "out.csv", skip_blank_lines=False)["output"]
    np.testing.assert_allclose(values, [np.nan, 85, 100], atol=0.01)


def test_durations_periods_and_missing_labels_are_restored(hospital):
    for level in (
        TIMES - TIMES[0],
        TIMES.to_period("M"),
        TIMES.to_period("Q"),
        TIMES.to_period("W"),
        TIMES.astype("timestamp[us][pyarrow]"),
        TIMES.tz_localize("Europe/London").astype("timestamp[us, tz=Europe/London][pyarrow]"),
        pd.Index(["p1", None, "7"], dtype="string"),
        pd.Index(["p1", np.nan, "7"]),
        pd.Index([2**60 + 1, None, -3], dtype="Int64"),
    ):
        patients = PATIENTS.set_axis(level)
        job = hospital.get_job(hospital.submit(SCORE, patients).job_id)
        pd.testing.assert_index_equal(job.get_result().to_frame().index, level)


def test_a_label_that_resembles_a_missing_one_is_not_restored_as_missing(hospital):
    patients = PATIENTS.set_axis(pd.Index(["<nan>", np.nan, "p1"], dtype=object))
    job = hospital.get_job(hospital.submit(SCORE, patients).job_id)
    with pytest.raises(keylease.NotFoundError, match="cannot be restored"):
        job.get_result().to_frame()


@pytest.mark.parametrize("method", ["run", "submit", "run_many"])
@pytest.mark.parametrize("record_count", [3, 300_000])
def test_a_call_that_ends_before_its_submission_leaves_no_labels(hospital, method, record_count):
    def interrupt_call(*_progress):
        if list_saved_labels(hospital):
            raise InterruptedError

    patients = pd.DataFrame({"age": 50, "bmi": 20}, pd.RangeIndex(1, record_count + 1, name="id"))
    hospital.progress = interrupt_call
    call = {
        "run": hospital.run,
        "submit": hospital.submit,
        "run_many": lambda name, records: next(hospital.run_many(name, [records])),
    }[method]
    with pytest.raises(InterruptedError):
        call("score", patients)
    assert list_saved_labels(hospital) == []
    assert hospital.list_jobs() == []
