"""Writes a release's archives: a stopped cluster, tenant homes, batches and backups.

Run it with that release's programs. The archives' certificates and secrets protect nothing.

    python3 fixture.py create PROGRAM_DIRECTORY RELEASE.tar.xz
    python3 fixture.py create-restored PROGRAM_DIRECTORY RELEASE-restored.tar.xz
    python3 fixture.py create-undone PROGRAM_DIRECTORY RELEASE-undone.tar.xz
    python3 fixture.py create-plans PROGRAM_DIRECTORY RELEASE-plans.tar.xz
    python3 fixture.py upgrade PROGRAM_DIRECTORY EARLIER-to-RELEASE.tar.xz EARLIER.tar.xz
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import earlier_plan_fixture
import lifecycle_fixture
import undone_restore_fixture
from commands import (
    CERTIFICATE_DAYS,
    TENANTS,
    Commands,
    create_tenant,
    describe_circuit,
    list_input_options,
    write_records,
)


def populate_tenant(commands, tenant):
    """Returns the identifiers of each circuit's finished jobs, and of one deleted job."""
    parameters, circuits = TENANTS[tenant]
    home = ["--home", tenant]
    create_tenant(commands, tenant)
    commands.run("keys", "add-target", "partner", *home)
    for circuit in circuits:
        (commands.directory / f"{circuit}.json").write_text(json.dumps(describe_circuit(circuit)))
        commands.run("circuit", "register", f"{circuit}.json", *home)
    finished = {circuit: [] for circuit in circuits}
    for _ in range(2):
        commands.run("keys", "generate", "--parameters", parameters, *home)
        for circuit in circuits:
            options = [circuit, *list_input_options(circuit), *home]
            finished[circuit].append(commands.run("run", *options, "--output=result.csv")["job_id"])
            commands.run("encrypt", *options, f"--output={circuit}.batch")
    deleted_batch = f"{tenant}-deleted.batch"
    deleted = commands.run("encrypt", *options, "--output", deleted_batch)["job_id"]
    commands.run("submit", deleted_batch, *home)
    commands.run("job", "delete", deleted, *home)
    commands.run("keys", "backup", f"--output={tenant}-key-backup", *home)
    return {"finished": finished, "deleted": deleted}


def create_cluster(commands, is_restored=False):
    directory = commands.directory
    write_records(directory)
    options = "--workers=1 --worker-threads=2 --key-budget=256MB --allow-insecure-parameters"
    commands.run("cluster", "up", "cluster", "--shards=2", *options.split())
    commands.run("cluster", "renew-certificates", "cluster", "--days", CERTIFICATE_DAYS)
    jobs = {tenant: populate_tenant(commands, tenant) for tenant in TENANTS}
    (directory / "jobs.json").write_text(json.dumps(jobs))
    lifecycle = lifecycle_fixture.populate_before_backup(commands)
    # The replacement of a revoked certificate has the default validity.
    commands.run("cluster", "renew-certificates", "cluster", "--days", CERTIFICATE_DAYS)
    commands.run("cluster", "down", "cluster")
    commands.run("cluster", "up", "cluster")
    lifecycle["reports_before_backup"] = lifecycle_fixture.read_reports(commands)
    commands.run("cluster", "backup", "cluster", "--output=backup")
    if is_restored:
        lifecycle_fixture.restore_with_later_changes(commands, lifecycle)
    lifecycle_fixture.populate_before_stop(commands, lifecycle)
    (directory / "lifecycle.json").write_text(json.dumps(lifecycle))


def upgrade_cluster(commands, earlier_archive_path):
    """Keeps the content of an earlier release's archive, in the formats of this one."""
    command = ["tar", "--extract", "--file", earlier_archive_path, "-C", commands.directory]
    subprocess.run(command, check=True)
    commands.run("cluster", "up", "cluster")
    commands.run("cluster", "backup", "cluster", "--output=backup")


def filter_member(member):
    is_disposable = Path(member.name).match("*.tmp") or member.name.endswith("reserve")
    return None if is_disposable or "/logs/" in member.name else member


def main(action, *arguments):
    populate_directory = {
        "create": create_cluster,
        "create-restored": lambda commands: create_cluster(commands, is_restored=True),
        "create-undone": undone_restore_fixture.create_cluster,
        "create-plans": earlier_plan_fixture.create_cluster,
        "upgrade": upgrade_cluster,
    }[action]
    write_archive(populate_directory, *arguments)


def write_archive(populate_directory, program_directory, archive_path, *arguments):
    with tempfile.TemporaryDirectory() as directory:
        commands = Commands(program_directory, Path(directory))
        try:
            populate_directory(commands, *arguments)
        finally:
            commands.run("cluster", "down", "cluster")
        with tarfile.open(archive_path, "w:xz", preset=9) as archive:
            archive.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    main(*sys.argv[1:])
