"""Clusters whose stores have full disks."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from isolated_cluster import Cluster, run_command, run_in_namespaces, run_shell

import keylease

RECORDS = np.full((1, 4), 0.5)


def make_circuit(name: str) -> keylease.Circuit:
    x = keylease.Input("x", length=4, minimum=0, maximum=1)
    return keylease.Circuit.from_outputs(name, {"y": x * x})


def run_job(client: keylease.Client, circuit: str) -> str:
    job = client.submit(circuit, RECORDS)
    check_result(client, job.job_id)
    return job.job_id


def check_result(client: keylease.Client, job_id: str) -> None:
    assert client.get_job(job_id).get_result()["y"] == pytest.approx(RECORDS**2, abs=1e-2)


def list_audit_events(cluster: Cluster) -> set[str]:
    log = run_command("audit", "list", "--cluster", cluster.directory, "--tenant", "hospital")
    return {json.dumps(event, sort_keys=True) for event in log["events"]}


def start_on_small_disks(cluster: Cluster) -> list[Path]:
    """Return the data directories of the stores, each of which is a file system of 64 MiB."""
    cluster.start_on_loopback()
    run_command("cluster", "down", cluster.directory)
    data_directories = [cluster.directory / "data" / f"store-{index}" for index in range(3)]
    for directory in data_directories:
        saved_directory = directory.rename(directory.name)
        directory.mkdir()
        run_shell(f"mount -t tmpfs -o size=64m tmpfs {directory}")
        ignore_reserves = shutil.ignore_patterns("*reserve")
        shutil.copytree(saved_directory, directory, dirs_exist_ok=True, ignore=ignore_reserves)
    cluster.start_on_loopback()
    return data_directories


@run_in_namespaces
def test_added_store_group_takes_all_objects_when_the_first_is_full() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    client.register_circuit(make_circuit("first"))
    client.generate_keys()
    job_ids = [run_job(client, "first")]
    cluster.start_on_loopback("--store-groups", 2)
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    for directory in data_directories:
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 2**21))

    for name in ("second", "third"):
        client.register_circuit(make_circuit(name))
    client.generate_keys(immediate=True)
    job_ids += [run_job(client, name) for name in ("first", "second", "third")]
    audit_events = list_audit_events(cluster)
    # A backup first moves the jobs and the audit events to the stores.
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    deleted_job_id = job_ids.pop()
    client.delete_jobs([deleted_job_id])
    client.delete_circuit("third")
    run_command("cluster", "backup", cluster.directory, "--output", "backup")

    run_command("cluster", "down", cluster.directory)
    for directory in data_directories:
        run_shell(f"umount {directory}")
    for pattern in ("store-*", "metadata-*"):
        for directory in (cluster.directory / "data").glob(pattern):
            shutil.rmtree(directory)
    run_command("cluster", "restore", cluster.directory, "--input", "backup")
    assert sorted(job.job_id for job in client.list_jobs()) == sorted(job_ids)
    for job_id in job_ids:
        check_result(client, job_id)
    with pytest.raises(keylease.DeletedError):
        client.get_job(deleted_job_id).get_result()
    assert audit_events <= list_audit_events(cluster)
    run_job(client, "second")


def make_large_circuit(index: int) -> keylease.Circuit:
    x = keylease.Input("x", length=100, minimum=0, maximum=1)
    weights = np.random.default_rng(index).normal(size=(100, 100))
    return keylease.Circuit.from_outputs(f"large{index}", {"y": x @ weights})


def fill_disks_with_circuits(
    client: keylease.Client, data_directories: list[Path]
) -> tuple[bytes, int]:
    """Fill to 8 MiB free with a file and to 5 MiB with circuits; return it and their count."""
    filler = bytes(shutil.disk_usage(data_directories[0]).free - 2**23)
    for directory in data_directories:
        (directory / "filler").write_bytes(filler)
    circuit_count = 0
    while min(shutil.disk_usage(directory).free for directory in data_directories) > 5 * 2**20:
        client.register_circuit(make_large_circuit(circuit_count))
        circuit_count += 1
    return filler, circuit_count


@run_in_namespaces
def test_backup_of_a_full_group_restores_to_disks_of_the_same_size() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    # Its keys follow the circuits of `hospital` in the backup.
    later_client = cluster.create_tenant("ward")
    later_client.register_circuit(make_circuit("first"))
    later_client.generate_keys()
    job_id = run_job(later_client, "first")
    # Keys and results may not use the last 8 MiB, and circuits the last 4 MiB.
    filler, circuit_count = fill_disks_with_circuits(client, data_directories)
    cluster.start_on_loopback("--store-groups", 2)
    run_command("cluster", "backup", cluster.directory, "--output", "backup")

    run_command("cluster", "down", cluster.directory)
    for directory in data_directories:
        run_shell(f"umount {directory} && mount -t tmpfs -o size=64m tmpfs {directory}")
        (directory / "filler").write_bytes(filler)
    for pattern in ("store-[345]", "metadata-*"):
        for directory in (cluster.directory / "data").glob(pattern):
            shutil.rmtree(directory)
    run_command("cluster", "restore", cluster.directory, "--input", "backup")
    assert len(run_command("circuit", "list", "--home", "hospital")["circuits"]) == circuit_count
    check_result(later_client, job_id)


@run_in_namespaces
def test_repeated_restore_fails_until_two_stores_have_space_for_the_results() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    client.register_circuit(make_circuit("first"))
    client.generate_keys()
    job_id = run_job(client, "first")
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    run_command("cluster", "down", cluster.directory)
    for directory in data_directories:
        run_shell(f"umount {directory} && mount -t tmpfs -o size=64m tmpfs {directory}")
    for directory in (cluster.directory / "data").glob("metadata-*"):
        shutil.rmtree(directory)
    # Keys and results may not use the last 8 MiB.
    fillers = [directory / "filler" for directory in data_directories[1:]]
    for filler in fillers:
        filler.write_bytes(bytes(55 * 2**20))

    restore_arguments = ("cluster", "restore", cluster.directory, "--input", "backup")
    for _ in range(4):
        output = run_command(*restore_arguments, check=False)
        assert output.get("error", {}).get("code") == "DISK_FULL", output
        # At their next start, the full stores record the names that store-0 has.
        run_command("cluster", "down", cluster.directory)
    for filler in fillers:
        filler.unlink()
    run_command(*restore_arguments)
    check_result(client, job_id)


def fill_disks(data_directories: list[Path]) -> None:
    """Leave less space than the 4 MiB that only deletions may use."""
    for directory in data_directories:
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 3 * 2**20))


@run_in_namespaces
def test_repeated_key_extension_stores_two_copies_of_a_public_key() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    cluster.create_tenant("hospital")
    circuit = {
        "name": "shift",
        "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
        "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 2}],
        "outputs": ["y"],
        "max_error": 0.01,
    }
    home = ("--home", "hospital")
    Path("shift.json").write_text(json.dumps(circuit))
    run_command("circuit", "register", "shift.json", *home)
    run_command("keys", "generate", "--parameters", "small", *home)
    Path("shift.json").write_text(json.dumps({**circuit, "encryption": "public_key"}))
    run_command("circuit", "register", "shift.json", *home)
    fill_disks(data_directories[1:])
    for _ in range(2):
        output = run_command("keys", "extend", *home, check=False)
        assert output.get("error", {}).get("code") == "DISK_FULL", output
        # At their next start, the full stores record the names that store-0 has.
        run_command("cluster", "down", cluster.directory)
        cluster.start_on_loopback()
    cluster.start_on_loopback("--store-groups", 2)
    run_command("keys", "extend", *home)


@run_in_namespaces
def test_acknowledged_public_key_survives_a_disk_loss() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    cluster.create_tenant("hospital")
    circuit = {
        "name": "shift",
        "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
        "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 2}],
        "outputs": ["y"],
        "max_error": 0.01,
    }
    home = ("--home", "hospital")
    Path("shift.json").write_text(json.dumps(circuit))
    run_command("circuit", "register", "shift.json", *home)
    run_command("keys", "generate", "--parameters", "small", *home)
    create_arguments = ("keys", "create-ward", "ward", "--share-certificate", *home)
    fill_disks(data_directories[1:])
    output = run_command(*create_arguments, check=False)
    assert output.get("error", {}).get("code") == "DISK_FULL", output
    # At their next start, the full stores record the names that store-0 has.
    run_command("cluster", "down", cluster.directory)
    cluster.start_on_loopback()
    os.kill(cluster.list_nodes("store")[2]["pid"], signal.SIGKILL)
    is_acknowledged = "error" not in run_command(*create_arguments, check=False)

    run_command("cluster", "down", cluster.directory)
    run_shell(f"umount {data_directories[0]}")
    for directory in data_directories[1:]:
        (directory / "filler").unlink()
    cluster.start_on_loopback()
    # A name without a copy gives DATA_LOSS until the stores have compared their entries.
    while any(node["state"] != "serving" for node in cluster.list_nodes("store")):
        time.sleep(0.1)
    if not is_acknowledged:
        run_command(*create_arguments)
    status = run_command("keys", "status", "--home", "ward", check=False)
    run_command("keys", "create-ward", "second-ward", "--share-certificate", *home)
    assert run_command("keys", "status", "--home", "ward")["can_encrypt"]
    assert status.get("can_encrypt"), status
