"""What a second host needs: a key backup, and the input of a job that skipped records."""

import fcntl
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from isolated_cluster import PROGRAM_DIRECTORY
from test_node_faults import wait_until

import keylease

CIRCUIT = keylease.Circuit.from_outputs(
    "twice", 2 * keylease.Input("x", columns=["x"], minimum=0, maximum=100)
)


def test_inputs_supply_the_labels_of_a_job_with_skipped_records(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    values = pd.Series([1.0, np.nan, 3.0], index=["ann", "bob", "cat"], name="x")
    job_id = client.submit(CIRCUIT, values, on_invalid="skip").job_id
    shutil.rmtree(client.home / "identifiers")
    job = client.get_job(job_id)
    frame = job.get_result(inputs=values).to_frame()
    assert list(frame.index) == ["ann", "bob", "cat"]
    np.testing.assert_allclose(frame.iloc[:, 0], [2, np.nan, 6], atol=0.01)
    with pytest.raises(keylease.InvalidInputError, match="differ"):
        job.get_result(inputs=pd.Series([np.nan, 1.0, 3.0], index=values.index, name="x"))


def set_up_target_holder(client, directory):
    """Return a circuit with a switched output, and a client that has only its target's secret."""
    x = keylease.Input("x", columns=["x"], minimum=0, maximum=100)
    circuit = keylease.Circuit.from_outputs("shared", (2 * x).switch_key("registry"))
    client.add_target("registry")
    client.register_circuit(circuit)
    client.generate_keys()
    ignore = shutil.ignore_patterns("generation-*.key", "home.seed")
    return circuit, keylease.Client(shutil.copytree(client.home, directory, ignore=ignore))


def test_holder_of_a_target_gets_the_skipped_rows(client, tmp_path):
    circuit, holder = set_up_target_holder(client, tmp_path / "holder")
    values = pd.Series([1.0, np.nan, 3.0], index=["ann", "bob", "cat"], name="x")
    job = holder.get_job(client.submit(circuit, values, on_invalid="skip").job_id)
    with pytest.raises(keylease.NotFoundError, match="skipped"):
        job.get_result()
    np.testing.assert_allclose(job.get_result(inputs=values).values[:, 0], 2 * values, atol=0.01)
    job = holder.get_job(client.submit(circuit, values.dropna(), on_invalid="skip").job_id)
    assert len(job.get_result().values) == 2
    assert list(job.get_result(index=["ann", "cat"]).to_frame().index) == ["ann", "cat"]


def test_host_without_the_label_key_refuses_only_jobs_that_may_skip_rows(client, tmp_path):
    circuit, holder = set_up_target_holder(client, tmp_path / "holder")
    (client.home / "secrets/target-registry.key").unlink()
    values = pd.Series([1.0, np.nan, 3.0], index=["ann", "bob", "cat"], name="x")
    # Without the key, nothing may tell whether a row was skipped.
    for records in (values.dropna(), values):
        job = holder.get_job(client.submit(circuit, records, on_invalid="skip").job_id)
        with pytest.raises(keylease.NotFoundError, match="skipped"):
            job.get_result()
    assert len(holder.get_job(client.submit(circuit, values[:1]).job_id).get_result().values) == 1
    shutil.copytree(client.home / "identifiers", holder.home / "identifiers", dirs_exist_ok=True)
    np.testing.assert_allclose(job.get_result().values[:, 0], 2 * values, atol=0.01)


def test_saved_labels_show_that_no_numbered_row_was_skipped(client, tmp_path):
    circuit, holder = set_up_target_holder(client, tmp_path / "holder")
    (client.home / "secrets/target-registry.key").unlink()
    job = client.submit(circuit, pd.DataFrame({"x": [1.0, 3.0]}), on_invalid="skip")
    shutil.copytree(client.home / "identifiers", holder.home / "identifiers", dirs_exist_ok=True)
    result = holder.get_job(job.job_id).get_result()
    np.testing.assert_allclose(result.values[:, 0], [2, 6], atol=0.01)


def test_labels_are_not_bound_under_an_outdated_target(client, tmp_path):
    circuit, _ = set_up_target_holder(client, tmp_path / "holder")
    writer = keylease.Client(shutil.copytree(client.home, tmp_path / "writer"))
    writer.add_target("other")
    (writer.home / "secrets/target-other.key").replace(writer.home / "secrets/target-registry.key")
    values = pd.Series([1.0, 3.0], index=["ann", "cat"], name="x")
    # The second submission uses the cached target_secret_key_id.
    for _ in range(2):
        job = client.get_job(writer.submit(circuit, values).job_id)
        assert list(job.get_result(index=values.index).to_frame().index) == ["ann", "cat"]


def create_protected_keys(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    subprocess.run(
        [Path(sys.executable).parent / "keylease", "keys", "protect", "--home", client.home],
        env={**os.environ, "KEYLEASE_PASSPHRASE": "first"},
        check=True,
    )


@pytest.mark.parametrize(
    ("first_command", "later_command", "delay_s"),
    # The last delay exceeds kMaxCommandAge.
    [("false", "echo first", 1), ("echo outdated", "echo first", 1), ("echo first", "false", 61)],
)
def test_call_uses_only_the_right_output_of_an_earlier_passphrase_command(
    client, tmp_path, monkeypatch, first_command, later_command, delay_s
):
    create_protected_keys(client)
    monkeypatch.setenv(
        "KEYLEASE_PASSPHRASE_COMMAND",
        f"cd {tmp_path}; if [ -e started ]; then {later_command}; exit; fi; touch started; "
        f"timeout 120 sh -c 'until [ -e ready ]; do sleep 0.1; done'; {first_command}",
    )
    scorer = client.create_scorer(CIRCUIT)
    while not (tmp_path / "started").exists():
        with pytest.raises(keylease.DeadlineExceededError):
            scorer.score([1], timeout=0.5)
    (tmp_path / "ready").touch()
    time.sleep(delay_s)
    assert abs(scorer.score([1]).values[0, 0] - 2) <= 0.01


def test_timeout_ends_the_wait_for_the_passphrase_command(client, tmp_path, monkeypatch):
    create_protected_keys(client)
    monkeypatch.setenv(
        "KEYLEASE_PASSPHRASE_COMMAND",
        f"cd {tmp_path}; echo >> starts; timeout 40 sh -c 'until [ -e ready ]; do sleep 0.1; done';"
        " touch finished; echo first",
    )
    scorer = client.create_scorer(CIRCUIT)
    with ThreadPoolExecutor(1) as pool:
        unlimited_call = pool.submit(scorer.score, [1])
        wait_until((tmp_path / "starts").exists, timeout_s=60)
        with pytest.raises(keylease.DeadlineExceededError):
            scorer.score([1], timeout=0.5)
        client.get_plan(CIRCUIT)
        assert not (tmp_path / "finished").exists()
        (tmp_path / "ready").touch()
        assert abs(unlimited_call.result().values[0, 0] - 2) <= 0.01
    assert (tmp_path / "starts").read_text() == "\n"


def test_timeout_ends_the_wait_for_the_lock_of_the_secrets(client):
    with ThreadPoolExecutor(1) as pool, (client.home / "secrets.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with pytest.raises(keylease.DeadlineExceededError):
            pool.submit(client.generate_keys, timeout=2).result(timeout=30)
    assert client.generate_keys(timeout=60).generation == 1


def test_backup_passphrase_opens_a_backup_of_another_home(client, tmp_path):
    client.generate_keys()
    program = Path(sys.executable).parent / "keylease"
    for arguments in (["protect"], ["backup", "--output", tmp_path / "backup"]):
        subprocess.run(
            [program, "keys", *arguments, "--home", client.home],
            env={**os.environ, "KEYLEASE_PASSPHRASE": "first"},
            check=True,
        )
    home = keylease.Home(tmp_path / "second")
    with pytest.raises(keylease.KeyleaseError, match="backup_passphrase"):
        home.restore_secrets(tmp_path / "backup")
    assert home.restore_secrets(tmp_path / "backup", backup_passphrase="first") == 1


def run_key_command(home, passphrase, *arguments, check=True):
    return subprocess.run(
        [PROGRAM_DIRECTORY / "keylease", "keys", *arguments, "--home", home],
        env={**os.environ, "KEYLEASE_PASSPHRASE": passphrase},
        stderr=subprocess.PIPE,
        text=True,
        check=check,
    )


@pytest.mark.parametrize("removes_passphrase", [False, True])
def test_error_names_why_a_backup_needs_its_own_passphrase(client, tmp_path, removes_passphrase):
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    for home in [client.home, second_home]:
        run_key_command(home, "first", "protect")
    backup = ["backup", "--output", tmp_path / "backup"]
    run_key_command(client.home if removes_passphrase else second_home, "first", *backup)
    if removes_passphrase:
        run_key_command(client.home, "first", "protect", "--remove")
    run_key_command(client.home, "first", "protect", "--new-passphrase-command", "echo second")
    option = "--backup-passphrase-command"
    for passphrase, options, expected_message in [
        ("second", [], "under another passphrase than the configured one, and the home has no key"),
        ("second", [option, "echo third"], "neither the backup passphrase nor the configured one"),
        ("third", [], f'the passphrase is wrong for encrypted file "{client.home}'),
    ]:
        process = run_key_command(client.home, passphrase, *backup, *options, check=False)
        assert expected_message in process.stderr
    run_key_command(client.home, "second", *backup, option, "echo first")
    run_key_command(client.home, "second", *backup)


def read_files(*directories):
    paths = [path for directory in directories for path in directory.rglob("*")]
    return {path: path.read_bytes() for path in paths if path.is_file()}


def test_backup_of_another_tenant_is_refused(cluster, client, tmp_path):
    other_client = cluster.create_tenant(f"other-{client.home.name}")
    for generating_client in (client, other_client, other_client):
        generating_client.generate_keys()
    backup_directory = tmp_path / "backup"
    keylease.Home(other_client.home).back_up_secrets(backup_directory)
    home = keylease.Home(client.home)
    files = read_files(client.home, other_client.home, backup_directory)
    for call in (home.restore_secrets, home.back_up_secrets, home.verify_secrets):
        for directory in (backup_directory, other_client.home):
            with pytest.raises(keylease.KeyMismatchError, match=other_client.home.name):
                call(directory)
    assert read_files(client.home, other_client.home, backup_directory) == files
    assert client.run(CIRCUIT, [1.0]).generation == 1
    # A home without a certificate has no tenant yet, and neither has an earlier release's backup.
    assert keylease.Home(tmp_path / "new").restore_secrets(backup_directory) == 2
    (backup_directory / "tenant-name").unlink()
    assert keylease.Home(other_client.home).restore_secrets(backup_directory) == 2


def test_other_outputs_stay_readable_after_the_deletion_of_a_target(client, tmp_path):
    x = keylease.Input("x", columns=["x"], minimum=0, maximum=100)
    shared = {"shared": (x + 1).switch_key("registry")}
    outputs_by_name = {"mixed": shared | {"own": 2 * x}, "shared": shared}
    client.add_target("registry")
    for name, outputs in outputs_by_name.items():
        client.register_circuit(keylease.Circuit.from_outputs(name, outputs))
    client.generate_keys()
    expected, shared_result = (client.run(name, [1.0, 2.0]) for name in outputs_by_name)
    ignore = shutil.ignore_patterns("target-*.key")
    other_home = shutil.copytree(client.home, tmp_path / "other", ignore=ignore)
    with keylease.Client(other_home) as other_client, pytest.raises(keylease.MissingKeyError):
        other_client.get_job(shared_result.job_id).get_result()
    for name in outputs_by_name:
        client.delete_circuit(name)
    client.delete_target("registry")

    result = client.get_job(expected.job_id).get_result()
    # The added noise must be the same too.
    np.testing.assert_array_equal(result["own"], expected["own"])
    assert np.isnan(result["shared"]).all()
    command = [PROGRAM_DIRECTORY / "keylease", "job", "result", expected.job_id, "--output", "-"]
    lines = subprocess.check_output([*command, "--home", client.home], text=True).splitlines()
    assert [line.split(",")[0] for line in lines[1:]] == ["", ""]
    with pytest.raises(keylease.MissingKeyError):
        client.get_job(shared_result.job_id).get_result()


@pytest.mark.parametrize("reuses_name", [False, True])
def test_a_target_that_this_host_did_not_delete_is_reported_missing(
    client, tmp_path, caplog, reuses_name
):
    x = keylease.Input("x", columns=["x"], minimum=0, maximum=100)
    client.add_target("registry")
    if reuses_name:
        client.delete_target("registry")
        client.add_target("registry")
    outputs = {"shared": (x + 1).switch_key("registry"), "own": 2 * x}
    client.register_circuit(keylease.Circuit.from_outputs("mixed", outputs))
    client.generate_keys()
    job_id = client.run("mixed", [1.0]).job_id
    ignore = shutil.ignore_patterns("target-*.key")
    with keylease.Client(shutil.copytree(client.home, tmp_path / "other", ignore=ignore)) as other:
        if not reuses_name:
            other.generate_keys(immediate=True)
        result = other.get_job(job_id).get_result()
    assert 'lacks the secret of target "registry"' in result.unreadable_outputs["shared"]
    assert "output 'shared' is NaN" in caplog.text


def run_job_with_target(client):
    """Return a result of a deleted circuit, with one output under the target "registry"."""
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    outputs = {"shared": (x + 1).switch_key("registry"), "own": 2 * x}
    client.add_target("registry")
    client.register_circuit(keylease.Circuit.from_outputs("mixed", outputs))
    client.generate_keys()
    result = client.run("mixed", [0.5])
    client.delete_circuit("mixed")
    return result


def check_own_output(home, expected):
    with keylease.Client(home) as reader:
        result = reader.get_job(expected.job_id).get_result()
    np.testing.assert_array_equal(result["own"], expected["own"])
    assert np.isnan(result["shared"]).all()


def test_other_outputs_stay_readable_after_a_target_name_is_reused(client):
    expected = run_job_with_target(client)
    client.delete_target("registry")
    client.add_target("registry")
    check_own_output(client.home, expected)


@pytest.mark.parametrize("is_immediate", [False, True])
def test_other_outputs_stay_readable_in_a_restored_home(client, tmp_path, is_immediate):
    second_home = shutil.copytree(client.home, tmp_path / "second")
    expected = run_job_with_target(client)
    client.generate_keys(immediate=is_immediate)
    client.delete_target("registry")
    keylease.Home(client.home).back_up_secrets(tmp_path / "backup")
    keylease.Home(second_home).restore_secrets(tmp_path / "backup")
    check_own_output(second_home, expected)


def test_other_outputs_stay_readable_on_every_host_without_the_target(client, tmp_path):
    expected = run_job_with_target(client)
    ignore = shutil.ignore_patterns("target-*.key")
    homes = [shutil.copytree(client.home, tmp_path / name, ignore=ignore) for name in "ab"]
    with keylease.Client(homes[0]) as other_client:
        other_client.delete_target("registry")
    for home in homes:
        check_own_output(home, expected)
    np.testing.assert_array_equal(
        client.get_job(expected.job_id).get_result().values, expected.values
    )


def test_the_deletion_of_a_protected_target_needs_the_passphrase(client, monkeypatch):
    expected = run_job_with_target(client)
    client.generate_keys()
    monkeypatch.setenv("KEYLEASE_PASSPHRASE", "passphrase")
    program = [PROGRAM_DIRECTORY / "keylease", "keys"]
    subprocess.run([*program, "protect", "--home", client.home], check=True)
    command = [*program, "delete-target", "registry", "--yes", "--home", client.home]
    with monkeypatch.context() as context:
        context.delenv("KEYLEASE_PASSPHRASE")
        process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "a passphrase is required" in process.stderr
    assert [path.name for path in client.home.glob("secrets/target-*")] == ["target-registry.key"]
    subprocess.run(command, check=True)
    check_own_output(client.home, expected)
