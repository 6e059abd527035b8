"""Backups of stores that are too full for job records and audit events."""

import shutil
from pathlib import Path

import numpy as np
from isolated_cluster import Cluster, run_command, run_in_namespaces, run_shell
from test_store_disks import (
    RECORDS,
    check_result,
    fill_disks,
    fill_disks_with_circuits,
    list_audit_events,
    make_circuit,
    run_job,
    start_on_small_disks,
)

from keylease.studies import Consortium, Totals


def save_backup(cluster: Cluster) -> None:
    output = run_command("cluster", "backup", cluster.directory, "--output", "backup")
    assert output["preserved_backups"] == []
    run_command("cluster", "verify-backup", "backup")


def restore_to_empty_disks(
    cluster: Cluster, data_directories: list[Path], backup: str, filler: bytes = b""
) -> None:
    run_command("cluster", "down", cluster.directory)
    for directory in data_directories:
        run_shell(f"umount {directory} && mount -t tmpfs -o size=64m tmpfs {directory}")
        if filler:
            (directory / "filler").write_bytes(filler)
    for directory in (cluster.directory / "data").glob("metadata-*"):
        shutil.rmtree(directory)
    run_command("cluster", "restore", cluster.directory, "--input", backup)


@run_in_namespaces
def test_backup_has_the_jobs_and_audit_events_that_full_stores_refuse() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    client.register_circuit(make_circuit("first"))
    client.generate_keys()
    job_id = run_job(client, "first")
    deleted_job_id = run_job(client, "first")
    save_backup(cluster)
    workers = [node["name"] for node in cluster.list_nodes("worker")]
    run_command("cluster", "down", cluster.directory, *workers)
    cancelled_job = client.submit("first", RECORDS)
    fill_disks(data_directories)
    cancelled_job.cancel()
    check_result(client, job_id)
    client.delete_jobs([deleted_job_id])
    audit_events = list_audit_events(cluster)
    save_backup(cluster)
    shutil.copytree("backup", "backup-of-full-stores")
    # The block of the same refused events gets another name.
    save_backup(cluster)

    # One store then keeps a copy of each refused object, and finally all have space.
    for directories in (data_directories[:1], data_directories[1:]):
        for directory in directories:
            (directory / "filler").unlink()
        check_result(client, job_id)
        save_backup(cluster)

    for backup in ("backup-of-full-stores", "backup"):
        restore_to_empty_disks(cluster, data_directories, backup)
        assert {job.job_id for job in client.list_jobs()} == {job_id, cancelled_job.job_id}
        check_result(client, job_id)
        run_command("cluster", "backup", cluster.directory, "--output", backup)
        assert audit_events <= list_audit_events(cluster)
        usage = run_command("tenant", "usage", "--cluster", cluster.directory)
        assert usage["tenants"][0]["job_count"] == 3


@run_in_namespaces
def test_backup_succeeds_with_a_full_and_a_stopped_store() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    client.register_circuit(make_circuit("first"))
    client.generate_keys()
    job_id = run_job(client, "first")
    save_backup(cluster)
    workers = [node["name"] for node in cluster.list_nodes("worker")]
    run_command("cluster", "down", cluster.directory, *workers)
    cancelled_job = client.submit("first", RECORDS)
    fill_disks(data_directories[1:])
    run_command("cluster", "down", cluster.directory, "store-1")
    cancelled_job.cancel()
    check_result(client, job_id)
    audit_events = list_audit_events(cluster)
    save_backup(cluster)

    restore_to_empty_disks(cluster, data_directories, "backup")
    assert {job.job_id for job in client.list_jobs()} == {job_id, cancelled_job.job_id}
    check_result(client, job_id)
    assert audit_events <= list_audit_events(cluster)
    save_backup(cluster)


def contribute_to_study(cluster: Cluster, length: int) -> None:
    """Store one payload of `length` totals for the consortium `network`."""
    names = ["site0", "site1", "site2"]
    sites = [cluster.create_tenant(name) for name in names]
    for name in names:
        run_command("member", "init", "--name", name, "--home", name)
    aggregator = cluster.create_tenant("network")
    for name in names:
        run_command(
            *("tenant", "issue-certificate", "network", "--role", "member"),
            *("--cluster", cluster.directory, "--home", f"{name}/consortia/network"),
        )
    consortium = Consortium(aggregator, {name: Path(name, "member.json") for name in names})
    consortium.generate_keys(names, 2)
    for site in 2 * sites:
        site.sync_studies()
    study = consortium.create_study("totals", Totals(length), min_members=3)
    sites[0].join_study("totals", digest=study.digest).contribute_values(np.ones(length))


@run_in_namespaces
def test_backup_of_full_stores_with_a_study_restores_to_disks_of_the_same_size() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    # Its circuits precede the study in the backup.
    client = cluster.create_tenant("hospital")
    contribute_to_study(cluster, length=100_000)
    # A study may not use the last 8 MiB, and circuits the last 4 MiB.
    filler, circuit_count = fill_disks_with_circuits(client, data_directories)
    save_backup(cluster)

    restore_to_empty_disks(cluster, data_directories, "backup", filler)
    assert len(run_command("circuit", "list", "--home", "hospital")["circuits"]) == circuit_count
    assert len(run_command("study", "status", "totals", "--home", "network")["waiting_for"]) == 2
