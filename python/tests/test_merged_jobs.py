"""Jobs that share ciphertexts on a live cluster."""

import json
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from isolated_cluster import run_command
from test_seal import TensealSecret

import keylease

JOB_COUNT = 12
COEFFICIENTS = [0, 1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1]
CIRCUIT = {
    "name": "curve",
    "max_error": 0.001,
    "merge_jobs": True,
    "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
    "nodes": [{"name": "y", "op": "polynomial", "inputs": ["x"], "coefficients": COEFFICIENTS}],
    "outputs": ["y"],
}


@pytest.fixture(scope="module")
def cluster():
    with keylease.LocalCluster(worker_count=1, allow_insecure_parameters=True) as running_cluster:
        yield running_cluster


@pytest.fixture
def home(client):
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT)))
    client.generate_keys("model-2048")
    return client.home


def run_queued_jobs(cluster, clients):
    """Queue JOB_COUNT jobs of each client, check their results, and return their merged counts."""
    generator = np.random.default_rng(1)
    run_command("cluster", "drain", cluster.directory, "worker-0")
    submitted = []
    for client in clients * JOB_COUNT:
        records = generator.uniform(-1, 1, (generator.integers(1, 5), 1))
        submitted.append((client, client.submit("curve", records), records))
    run_command("cluster", "undrain", cluster.directory, "worker-0")
    counts = []
    for client, job, records in submitted:
        result = job.get_result(timeout=120)
        expected = np.polynomial.polynomial.polyval(records, COEFFICIENTS)
        np.testing.assert_allclose(result["y"], expected, atol=result.error_bounds["y"], rtol=0)
        report = run_command("job", "status", job.job_id, "--home", client.home)
        counts.append(report["tasks"][-1]["merged_job_count"])
    return counts


def test_queued_jobs_merge_unless_their_client_forbids_it(cluster, home):
    clients = [keylease.Client(home), keylease.Client(home, merge_jobs=False)]
    counts = run_queued_jobs(cluster, clients)
    assert max(counts[0::2]) >= JOB_COUNT / 2
    assert counts[1::2] == [1] * JOB_COUNT


def test_client_json_turns_merging_off_unless_the_option_overrides_it(cluster, home):
    config = json.loads((home / "client.json").read_text())
    (home / "client.json").write_text(json.dumps({**config, "merge_jobs": False}))
    clients = [keylease.Client(home), keylease.Client(home, merge_jobs=True)]
    counts = run_queued_jobs(cluster, clients)
    assert counts[0::2] == [1] * JOB_COUNT
    assert max(counts[1::2]) > 1


def test_jobs_of_two_certificates_never_merge(cluster, home, tmp_path):
    other_home = tmp_path / "other"
    shutil.copytree(home, other_home)
    tenant_id = json.loads((home / "client.json").read_text())["tenant"]
    run_command(
        "tenant",
        "issue-certificate",
        tenant_id,
        "--cluster",
        cluster.directory,
        "--home",
        other_home,
    )
    counts = run_queued_jobs(cluster, [keylease.Client(home), keylease.Client(other_home)])
    assert 1 < max(counts) <= JOB_COUNT


def test_a_submitter_cannot_merge_the_batches_of_a_client_that_forbids_it(cluster, home, tmp_path):
    encryptor, submitter = keylease.Client(home, merge_jobs=False), keylease.Client(home)

    def submit(name, records):
        encryptor.encrypt(name, records).save(tmp_path / "batch")
        return submitter.submit_batch(keylease.EncryptedBatch.load(tmp_path / "batch"))

    relay = SimpleNamespace(home=home, submit=submit)
    assert run_queued_jobs(cluster, [relay]) == [1] * JOB_COUNT


def test_one_certificate_merges_only_the_jobs_of_one_home_seed(cluster, home, tmp_path):
    other_home = shutil.copytree(home, tmp_path / "other")
    (other_home / "home.seed").unlink()
    counts = run_queued_jobs(cluster, [keylease.Client(home), keylease.Client(other_home)])
    assert 1 < max(counts) <= JOB_COUNT


def test_the_jobs_of_short_lived_clients_merge(cluster, home):
    def submit(name, records):
        with keylease.Client(home) as client:
            return reader.get_job(client.submit(name, records).job_id)

    reader = keylease.Client(home)
    assert max(run_queued_jobs(cluster, [SimpleNamespace(home=home, submit=submit)])) > 1


def test_a_wards_saved_batches_merge(cluster, client, tmp_path):
    circuit = keylease.Circuit(json.dumps(CIRCUIT)).allow_public_key()
    client.register_circuit(circuit)
    client.generate_keys("model-2048")
    client.create_ward(tmp_path / "ward", share_certificate=True)
    ward = keylease.Client(tmp_path / "ward")

    def submit(name, records):
        ward.encrypt(name, records).save(tmp_path / "batch")
        job = ward.submit_batch(keylease.EncryptedBatch.load(tmp_path / "batch"))
        return client.get_job(job.job_id)

    submitter = SimpleNamespace(home=client.home, submit=submit)
    assert max(run_queued_jobs(cluster, [submitter])) >= JOB_COUNT / 2
    assert not (ward.home / "home.seed").exists()


def test_jobs_merge_under_a_secret_in_seal(cluster, client, tmp_path):
    parameters = keylease.Parameters.from_name("medium")
    client.seal_secret = TensealSecret(parameters, tmp_path)
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT)))
    keys = client.seal_secret.create_keys(client.list_seal_steps(parameters))
    client.import_seal_keys(parameters, keys)
    assert max(run_queued_jobs(cluster, [client])) >= JOB_COUNT / 2


def test_override_merging_selects_the_plan(tmp_path):
    for merge_jobs, expected_count in ((False, 1), (True, 64)):
        keylease.Circuit(json.dumps(CIRCUIT)).override_merging(merge_jobs).save(tmp_path / "c.json")
        report = run_command("circuit", "compile", tmp_path / "c.json", "--records", 1)
        assert report["max_merged_job_count"] == expected_count


def test_merge_jobs_must_be_a_boolean(client):
    with pytest.raises(keylease.InvalidArgumentError, match="merge_jobs"):
        keylease.Client(client.home, merge_jobs="false")


def make_wide_circuit(width, layer_count, **fields):
    """Return layers that each mix 13 of `width` elements, and a function that evaluates them."""
    weights = sum(np.roll(np.eye(width), 3 * offset**2, axis=1) for offset in range(13)) / 13
    entries = [
        [int(row), int(column), weights[row, column]] for row, column in np.argwhere(weights)
    ]
    layer = [
        {"op": "affine", "row_count": width, "entries": entries},
        {"op": "polynomial", "coefficients": [0, 1.5, 0, -0.5]},
    ]
    nodes = [
        {**node, "name": f"n{index + 1}", "inputs": [f"n{index}"]}
        for index, node in enumerate(layer * layer_count)
    ]
    document = {
        "name": "wide",
        "max_error": 0.001,
        "inputs": [{"name": "n0", "length": width, "min": -1, "max": 1}],
        "nodes": nodes,
        "outputs": [nodes[-1]["name"]],
        **fields,
    }

    def evaluate(records):
        for _ in range(layer_count):
            records = np.polynomial.polynomial.polyval(records @ weights.T, [0, 1.5, 0, -0.5])
        return records

    return keylease.Circuit(json.dumps(document)), evaluate


def run_wide_jobs(cluster, client, evaluate, shapes):
    """Queue a job of each shape, check its result, and return their merged counts."""
    generator = np.random.default_rng(1)
    batches = [generator.uniform(-1, 1, shape) for shape in shapes]
    run_command("cluster", "drain", cluster.directory, "worker-0")
    jobs = [client.submit("wide", records) for records in batches]
    run_command("cluster", "undrain", cluster.directory, "worker-0")
    counts = []
    for job, records in zip(jobs, batches, strict=True):
        result = job.get_result(timeout=300)
        (name,) = result.error_bounds
        np.testing.assert_allclose(result[name], evaluate(records), atol=0.001, rtol=0)
        report = run_command("job", "status", job.job_id, "--home", client.home)
        counts.append(report["tasks"][-1]["merged_job_count"])
    return counts


def test_wide_jobs_merge_in_the_real_ring(cluster, client):
    circuit, evaluate = make_wide_circuit(256, 5)
    client.register_circuit(circuit)
    client.generate_keys()
    counts = run_wide_jobs(
        cluster, client, evaluate, [(64, 256), (37, 256), (1, 256), (9, 256), (200, 256)]
    )
    assert "real-32768" in str(client.get_plan("wide"))
    assert max(counts) > 1


def test_wide_jobs_merge_by_selection_under_a_secret_in_seal(cluster, client, tmp_path):
    parameters = keylease.Parameters.from_name("medium")
    client.seal_secret = TensealSecret(parameters, tmp_path)
    circuit, evaluate = make_wide_circuit(128, 1, merge_jobs=True)
    client.register_circuit(circuit)
    keys = client.seal_secret.create_keys(client.list_seal_steps(parameters))
    client.import_seal_keys(parameters, keys)
    assert max(run_wide_jobs(cluster, client, evaluate, [(5, 128), (9, 128), (1, 128)] * 2)) > 1
