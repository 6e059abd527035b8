"""Backups of stores that are too full for job records and audit events."""

import shutil
from pathlib import Path

from isolated_cluster import Cluster, run_command, run_in_namespaces, run_shell
from test_store_disks import (
    RECORDS,
    check_result,
    fill_disks,
    list_audit_events,
    make_circuit,
    run_job,
    start_on_small_disks,
)


def save_backup(cluster: Cluster) -> None:
    output = run_command("cluster", "backup", cluster.directory, "--output", "backup")
    assert output["preserved_backups"] == []
    run_command("cluster", "verify-backup", "backup")


def restore_to_empty_disks(cluster: Cluster, data_directories: list[Path], backup: str) -> None:
    run_command("cluster", "down", cluster.directory)
    for directory in data_directories:
        run_shell(f"umount {directory} && mount -t tmpfs -o size=64m tmpfs {directory}")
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
