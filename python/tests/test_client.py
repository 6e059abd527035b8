"""Jobs and keys on a live cluster."""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import isolated_cluster
import numpy as np
import pandas as pd
import pytest

import keylease
from keylease import Circuit, Input

PARAMETERS = "model-512"
X = Input("x", columns=["a", "b", "c"], minimum=-1, maximum=1)
Y = Input("y", columns=["d", "e", "f"], minimum=-1, maximum=1)
SCORE = Circuit.from_outputs("score", {"risk": keylease.sigmoid(X @ [1, -2, 3]), "twice": 2 * X})
PRODUCT = Circuit.from_outputs("product", X * Y)


def make_records(record_count):
    return np.random.default_rng(record_count).uniform(-1, 1, (record_count, 3))


def prepare_keys(client, *circuits):
    for circuit in circuits:
        client.register_circuit(circuit)
    return client.generate_keys(PARAMETERS)


def assert_within_bound(result, circuit, inputs):
    for name, expected in circuit.evaluate(inputs).items():
        assert result[name].shape == expected.shape
        for part in (np.real, np.imag):
            assert abs(part(result[name] - expected)).max() <= result.error_bounds[name] <= 0.001


@pytest.mark.parametrize("record_count", [1, 64, 65, 100_000])
def test_result_is_within_its_bound(client, record_count):
    prepare_keys(client, SCORE)
    records = make_records(record_count)
    assert_within_bound(client.run("score", records), SCORE, records)


def test_data_frame_keeps_its_index_and_feeds_several_inputs(client):
    prepare_keys(client, PRODUCT)
    frame = pd.DataFrame(np.full((2, 6), 0.5), index=["ann", "bob"], columns=list("fedcba"))
    result = client.run(PRODUCT, frame).to_frame()
    assert list(result.index) == ["ann", "bob"]
    np.testing.assert_allclose(result, 0.25, atol=result.attrs["error_bound"])


def test_complex_values_batch_sums_and_key_switching(client):
    spectrum = Input("spectrum", 2, minimum=-1, maximum=1, is_complex=True)
    power = Circuit.from_outputs("power", {"power": spectrum * spectrum.conjugate()})
    total = Circuit.from_outputs("total", X.sum_records().switch_key("archive"), max_records=500)
    client.add_target("archive")
    prepare_keys(client, power, total)
    spectra = make_records(9)[:, :2] + 1j * make_records(9)[:, 1:]
    assert_within_bound(client.run(power, spectra), power, spectra)
    job = client.submit(total, pd.DataFrame(make_records(300), columns=list("abc")))
    assert len(job.get_result().to_frame()) == 1
    for path in (client.home / "secrets").glob("generation-*"):
        path.unlink()
    archived = keylease.Client(client.home).get_job(job.job_id).get_result()
    assert_within_bound(archived, total, make_records(300))


def test_many_jobs_in_flight_return_in_order(client):
    prepare_keys(client, SCORE)
    batches = [make_records(1 + index) for index in range(100)]
    with ThreadPoolExecutor(8) as pool:
        threaded_results = pool.map(lambda records: client.run(SCORE, records), batches)
        results = zip(batches, client.run_many(SCORE, batches), threaded_results, strict=True)
        for records, pipelined_result, threaded_result in results:
            assert_within_bound(pipelined_result, SCORE, records)
            assert_within_bound(threaded_result, SCORE, records)


def test_run_many_copies_reused_arrays_and_raises_errors_in_order(client):
    prepare_keys(client, SCORE)
    values = [*np.linspace(-1, 1, 20), 7]

    def refill_array():
        array = np.empty((1, 3))
        for value in values:
            array[:] = value
            yield array

    results = client.run_many(SCORE, refill_array())
    for value in values[:-1]:
        assert_within_bound(next(results), SCORE, np.full((1, 3), value))
    with pytest.raises(keylease.InputOutOfRangeError):
        next(results)


@pytest.mark.parametrize(
    ("value", "error_class"),
    [(1.5, keylease.InputOutOfRangeError), (pd.NA, keylease.InvalidInputError)],
)
def test_bad_value_is_located_and_nothing_is_submitted(client, value, error_class):
    prepare_keys(client, SCORE)
    frame = pd.DataFrame({"a": [0, 0], "b": [0, value], "c": [0, 0]})
    with pytest.raises(error_class, match='row index 1, column "b"'):
        client.run(SCORE, frame)
    assert client.list_jobs() == []


def test_job_life_cycle(client, tmp_path):
    prepare_keys(client, SCORE)
    client.encrypt(SCORE, make_records(5)).save(tmp_path / "batch")
    batch = keylease.EncryptedBatch.load(tmp_path / "batch")
    job = client.submit_batch(batch)
    assert client.submit_batch(batch).job_id == job.job_id == batch.job_id
    assert_within_bound(job.get_result(timeout=120), SCORE, make_records(5))
    assert job.cancel().state == job.get_status().state == "succeeded"
    assert [(job.circuit_name, job.record_count) for job in client.list_jobs()] == [("score", 5)]
    job.delete()
    with pytest.raises(keylease.NotFoundError):
        job.get_result()


def test_regeneration_refuses_old_batches_and_keeps_old_results(client):
    prepare_keys(client, PRODUCT)
    inputs = {"x": make_records(4), "y": -make_records(4)}
    old_x, old_y = (client.encrypt(PRODUCT, {name: inputs[name]}) for name in "xy")
    job = client.submit_batch(keylease.EncryptedBatch.merge([old_x, old_y]))
    assert client.generate_keys(PARAMETERS).generation == 2
    with pytest.raises(keylease.StaleGenerationError):
        client.submit_batch(keylease.EncryptedBatch.merge([old_y, old_x]))
    with pytest.raises(keylease.MixedGenerationsError):
        keylease.EncryptedBatch.merge([old_x, client.encrypt(PRODUCT, {"y": inputs["y"]})])
    old_result = keylease.Client(client.home).get_job(job.job_id).get_result()
    assert (old_result.generation, client.run(PRODUCT, inputs).generation) == (1, 2)
    assert_within_bound(old_result, PRODUCT, inputs)


def test_new_circuit_needs_extended_keys(client):
    prepare_keys(client)
    with pytest.raises(keylease.MissingKeyError):
        client.run(SCORE, make_records(1))
    assert client.extend_keys().uploaded_key_count > 0
    assert client.extend_keys().uploaded_key_count == 0
    assert_within_bound(client.run(SCORE, make_records(1)), SCORE, make_records(1))


def test_key_report_names_a_circuit_that_does_not_compile(client):
    too_precise = Circuit.from_outputs("too_precise", X * Y, max_error=1e-18)
    (error,) = prepare_keys(client, SCORE, too_precise).skipped_circuit_errors
    assert "too_precise" in error


def test_circuit_object_runs_even_if_its_name_was_reused(client):
    prepare_keys(client, SCORE)
    keylease.Client(client.home).register_circuit(Circuit.from_outputs("score", -X))
    assert_within_bound(client.run(SCORE, make_records(2)), SCORE, make_records(2))


@pytest.fixture
def _default_interrupt_handler():
    # A shell starts background commands with SIGINT ignored, and Python then installs no handler.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.usefixtures("_default_interrupt_handler")
def test_interrupted_key_upload_resumes(client):
    def interrupt_upload(phase, completed_count, total_count):
        if phase == "uploading_keys" and completed_count > total_count / 2:
            signal.raise_signal(signal.SIGINT)

    interrupted_client = keylease.Client(client.home, progress=interrupt_upload, thread_count=1)
    with pytest.raises(KeyboardInterrupt):
        interrupted_client.generate_keys(PARAMETERS, steps=range(1, 10))
    report = client.generate_keys(PARAMETERS, steps=range(1, 10))
    assert (report.generation, report.key_count, report.uploaded_key_count) == (1, 10, 4)
    assert len(list((client.home / "secrets").iterdir())) == 1


def test_one_of_two_concurrent_regenerations_wins(client):
    client.register_circuit(SCORE)

    def regenerate_meanwhile(phase, _completed_count, _total_count):
        if phase == "activating_keys":
            client.generate_keys(PARAMETERS)

    with pytest.raises(keylease.GenerationConflictError):
        keylease.Client(client.home, progress=regenerate_meanwhile).generate_keys(PARAMETERS)
    assert len(list((client.home / "secrets").iterdir())) == 2
    result = client.run(SCORE, make_records(3))
    assert result.generation == 1
    assert_within_bound(result, SCORE, make_records(3))


def run_command(*arguments):
    program = Path(sys.executable).parent / "keylease"
    return json.loads(subprocess.check_output([program, *arguments, "--json"]))


def test_jobs_continue_while_either_gateway_is_paused(cluster, client):
    prepare_keys(client, SCORE)
    nodes = run_command("cluster", "status", cluster.directory)["nodes"]
    gateway_pids = [node["pid"] for node in nodes if node["role"] == "gateway"]
    assert len(gateway_pids) == 2
    for pid in gateway_pids:
        os.kill(pid, signal.SIGSTOP)
        try:
            assert_within_bound(client.run(SCORE, make_records(7)), SCORE, make_records(7))
        finally:
            os.kill(pid, signal.SIGCONT)


def test_command_line_submits_a_batch_from_python(client, tmp_path):
    prepare_keys(client, SCORE)
    client.encrypt(SCORE, make_records(5)).save(tmp_path / "batch")
    job_id = run_command("submit", tmp_path / "batch", "--home", client.home)["job_id"]
    assert_within_bound(client.get_job(job_id).get_result(), SCORE, make_records(5))


def test_closed_client_and_missing_home_raise_typed_errors(client, tmp_path):
    client.close()
    with pytest.raises(keylease.CancelledError):
        client.list_jobs()
    with pytest.raises(keylease.NotFoundError, match="tenant create") as raised:
        keylease.Client(tmp_path)
    assert raised.value.code == "NOT_FOUND"


def test_cluster_in_a_directory_keeps_results_across_restarts(tmp_path):
    options = {"worker_count": 1, "allow_insecure_parameters": True}
    with keylease.LocalCluster(tmp_path / "cluster", **options) as cluster:
        client = cluster.create_tenant("hospital")
        prepare_keys(client, SCORE)
        job_id = client.run(SCORE, make_records(2)).job_id
    with pytest.raises(keylease.UnavailableError):
        keylease.Client(client.home, unavailable_timeout=0.1).list_jobs()
    with keylease.LocalCluster(tmp_path / "cluster", **options) as cluster:
        result = cluster.create_tenant("hospital").get_job(job_id).get_result()
    assert_within_bound(result, SCORE, make_records(2))


@pytest.mark.parametrize("timeout", [9999999999, 2**63 - 1, float("inf")])
def test_very_long_timeout_does_not_overflow(client, timeout):
    prepare_keys(client, SCORE)
    job = client.submit(SCORE, make_records(1))
    assert_within_bound(job.get_result(timeout), SCORE, make_records(1))
    with keylease.Client(
        client.home, unavailable_timeout=timeout, overloaded_timeout=timeout
    ) as other_client:
        assert len(other_client.list_jobs()) == 1


@pytest.mark.parametrize("is_immediate", [False, True])
def test_run_many_of_a_replaced_version_survives_a_rotation(client, is_immediate):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    first_version = keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(x)})
    client.register_circuit(first_version)
    client.generate_keys()

    def generate_batches():
        yield [[0.5]]
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        assert (client.generate_keys(immediate=is_immediate).key_count == 0) == is_immediate
        yield [[0.5]]

    results = list(client.run_many("risk", generate_batches(), max_in_flight=1))
    assert [result.generation for result in results] == [1, 2]
    assert_within_bound(results[1], first_version, [[0.5]])


def test_run_many_survives_a_rotation_while_it_adds_keys(client):
    x = keylease.Input("x", length=16, minimum=0, maximum=1)
    weights = np.random.default_rng(0).random((16, 16)) / 4
    first_version = keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(weights @ x)})
    client.register_circuit(first_version)
    client.generate_keys("medium")
    records = np.zeros((1, 16))

    def activate_during_key_generation():
        # Only the generation of the missing keys takes this much CPU time.
        start_cpu_s, deadline = time.process_time(), time.monotonic() + 60
        while time.process_time() < start_cpu_s + 0.1 and time.monotonic() < deadline:
            time.sleep(0.01)
        client.activate_keys()

    def generate_batches(pool):
        yield records
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        client.generate_keys(immediate=True)
        client.generate_keys(prepare=True)
        activation = pool.submit(activate_during_key_generation)
        yield records
        activation.result()
        yield records

    with keylease.Client(client.home, thread_count=1) as submitter, ThreadPoolExecutor(1) as pool:
        results = list(submitter.run_many("risk", generate_batches(pool), max_in_flight=1))
    assert results[2].generation == 3
    for result in results:
        assert_within_bound(result, first_version, records)


def test_run_many_reports_progress(client):
    prepare_keys(client, SCORE)
    phases = set()
    with keylease.Client(client.home, progress=lambda phase, *_: phases.add(phase)) as submitter:
        list(submitter.run_many(SCORE, [make_records(2000)]))
    assert {"encrypting", "decrypting"} <= phases


def test_input_path_may_contain_an_equals_sign(client, tmp_path):
    prepare_keys(client, SCORE)
    input_path = tmp_path / "date=2024-05-01.csv"
    input_path.write_text("a,b,c\n0,0,0\n")
    output_path = tmp_path / "output.csv"
    run_command(
        "run", SCORE.name, "--input", input_path, "--output", output_path, "--home", client.home
    )
    assert len(output_path.read_text().splitlines()) == 2


def test_input_argument_that_names_two_files_is_refused(client, tmp_path, monkeypatch):
    def run_circuit(argument):
        options = ["--input", argument, "--output", "output.csv", "--home", client.home]
        return isolated_cluster.run_command("run", SCORE.name, *options, check=False)

    prepare_keys(client, SCORE)
    monkeypatch.chdir(tmp_path)
    for directory, record_count in [("1", 1), ("x=1", 2)]:
        Path(directory).mkdir()
        Path(directory, "a.csv").write_text("a,b,c\n" + "0,0,0\n" * record_count)
    assert run_circuit("x=1/a.csv").get("error", {}).get("code") == "INVALID_ARGUMENT"
    assert run_circuit("x=./1/a.csv")["record_count"] == 1
    assert run_circuit("./x=1/a.csv")["record_count"] == 2
    Path("1/a.csv").unlink()
    assert run_circuit("x=1/a.csv")["record_count"] == 2


@pytest.mark.parametrize("number_type", [np.int64, np.uint8, np.float32, np.float16])
def test_timeout_may_be_a_numpy_number(client, number_type, monkeypatch):
    prepare_keys(client, SCORE)
    timeout = number_type(120)
    with keylease.Client(
        client.home, unavailable_timeout=timeout, overloaded_timeout=timeout
    ) as other_client:
        job = other_client.submit(SCORE, make_records(1))
        assert_within_bound(job.get_result(timeout), SCORE, make_records(1))
    # In float32, adding the timeout would not change this time.
    monkeypatch.setattr(time, "monotonic", lambda: 2.0**32)
    assert len(client.list_jobs(timeout=timeout)) == 1


@pytest.mark.filterwarnings("error")
def test_registration_reports_that_the_name_keeps_its_previous_version(client):
    first_version, second_version = (Circuit.from_outputs("risk", y) for y in (X + 1, X**4))
    assert client.register_circuit(first_version) is True
    client.generate_keys()
    with pytest.warns(keylease.PendingVersionWarning, match="'risk'.*extend_keys") as caught:
        assert client.register_circuit(second_version) is False
    assert caught[0].filename == __file__
    assert client.get_plan("risk").circuit_digest == first_version.digest
    client.extend_keys()
    assert client.register_circuit(second_version) is True
