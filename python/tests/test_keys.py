"""Rotation in two steps, wards, and the files of a home."""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pandas as pd
import pytest

import keylease
from keylease import Circuit, Home, Input

PRODUCT = Circuit.from_outputs(
    "product", Input("x", 1, minimum=0, maximum=4) * Input("y", 1, minimum=0, maximum=4)
).allow_public_key()
FRAME = pd.DataFrame([[1.0], [3.0]], ["ann", "bob"])


@pytest.fixture
def holder(client):
    client.register_circuit(PRODUCT)
    client.generate_keys("model-256")
    return client


def test_a_prepared_secret_is_distributed_before_its_activation(holder, tmp_path):
    second = keylease.Client(shutil.copytree(holder.home, tmp_path / "second"))
    assert holder.generate_keys(prepare=True).generation == 2
    status = second.get_key_status()
    assert (status.generation, status.can_decrypt) == (1, True)
    assert (status.prepared_generation, status.has_prepared_secret) == (2, False)

    secret_count = Home(holder.home).back_up_secrets(tmp_path / "backup")
    assert Home(second.home).restore_secrets(tmp_path / "backup") == secret_count
    assert Home(second.home).verify_secrets(tmp_path / "backup") == secret_count
    assert holder.activate_keys().generation == 2
    result = second.run("product", {"x": FRAME, "y": FRAME})
    assert result["output"].ravel() == pytest.approx([1, 9], abs=result.error_bound)


def test_an_interrupted_activation_can_be_repeated_after_its_acknowledgment(holder, tmp_path):
    def interrupt_activation(*_):
        raise InterruptedError

    holder.generate_keys(prepare=True)
    second = keylease.Client(shutil.copytree(holder.home, tmp_path / "second"))
    with pytest.raises(InterruptedError):
        keylease.Client(holder.home, progress=interrupt_activation).activate_keys()
    # Stands in for a commit that the service completes after the interruption.
    second.activate_keys()
    assert holder.activate_keys().generation == 2
    with pytest.raises(keylease.KeyleaseError, match="no newer one is prepared"):
        holder.activate_keys()


def test_a_ward_and_the_key_holder_contribute_to_one_labelled_job(holder, tmp_path):
    holder.create_ward(tmp_path / "ward", share_certificate=True)
    ward = keylease.Client(tmp_path / "ward")
    status = ward.get_key_status()
    assert (status.can_encrypt, status.can_decrypt) == (True, False)
    parts = [ward.encrypt("product", {"x": FRAME}), holder.encrypt("product", {"y": FRAME})]
    job = ward.submit_batch(keylease.EncryptedBatch.merge(parts))
    with pytest.raises(keylease.MissingKeyError):
        job.get_result()
    frame = holder.get_job(job.job_id).get_result(index=FRAME.index).to_frame()
    assert frame["output"].to_dict() == pytest.approx({"ann": 1, "bob": 9}, abs=0.001)


def test_protected_secrets_need_the_passphrase(holder, monkeypatch):
    Home(holder.home).protect_secrets("correct")
    assert "passphrase" in holder.get_key_status().problem
    monkeypatch.setenv("KEYLEASE_PASSPHRASE_COMMAND", "echo correct")
    assert holder.get_key_status().can_decrypt


def test_a_certificate_is_renewed_from_a_signing_request(cluster, tmp_path):
    client = cluster.create_tenant("requester")
    home = Home(client.home)
    (tmp_path / "request").write_text(home.request_certificate())
    command = [Path(sys.executable).with_name("keylease"), "tenant", "issue-certificate"]
    options = ["--cluster", cluster.directory, "--request", "request", "--home", "reply"]
    subprocess.run([*command, "requester", *options, "--days", "2"], cwd=tmp_path, check=True)
    assert home.install_certificate(tmp_path / "reply").serial == home.read_certificate().serial
    assert home.read_certificate().expiry_unix_seconds < time.time() + 3 * 86400
    assert keylease.Client(client.home).list_jobs() == []


@pytest.mark.parametrize("parameters", ["small", "auto"])
def test_circuit_that_compiles_only_for_an_unknown_batch_size_gets_keys(client, parameters):
    is_auto = parameters == "auto"
    nodes = [] if is_auto else [{"name": "square", "op": "multiply", "inputs": ["x", "x"]}]
    nodes.append({"name": "y", "op": "sum_records", "inputs": ["x" if is_auto else "square"]})
    description = {
        "name": "cohort",
        "max_error": 7.5e-9 if is_auto else 0.003,
        "max_records": 1000 if is_auto else 10_000,
        "inputs": [{"name": "x", "length": 300, "min": 0, "max": 100}],
        "nodes": nodes,
        "outputs": ["y"],
    }
    client.register_circuit(Circuit(json.dumps(description)))
    assert not client.generate_keys(parameters).skipped_circuit_errors
    assert client.generate_keys(immediate=True).generation == 2
    for record_count in (1, 70):
        result = client.run("cohort", [[1.0] * 300] * record_count)
        assert abs(result.values - record_count).max() <= result.error_bound
        assert result.error_bound <= description["max_error"]


def test_registration_under_keys_of_steps_advises_to_extend_them(client, caplog):
    x = keylease.Input("x", length=4, minimum=-1, maximum=1)
    circuit = keylease.Circuit.from_outputs("norm", keylease.sigmoid((x * x).sum()))
    client.generate_keys("medium", steps=range(1, 5))
    assert client.register_circuit(circuit)
    assert "faster after extend_keys()" in caplog.text
    caplog.clear()
    client.extend_keys()
    assert client.register_circuit(circuit)
    assert not caplog.text
