"""An archive with the data directories of a cluster with several store groups, at three times.

- `before/`: before a restore, with jobs that the backup lacks.
- `after/`: after that restore, with other jobs, and with a third group and its tenants.
- `undone/`: `before/` with that third group, after the release has added it again.
"""

import json
import shutil

from commands import CERTIFICATE_DAYS, describe_circuit, list_input_options, write_records

CIRCUIT = "shifted"


def create_tenant(commands, tenant):
    shutil.rmtree(commands.directory / tenant, ignore_errors=True)
    commands.run("tenant", "create", tenant, "--cluster=cluster", "--home", tenant)
    arguments = [tenant, "--cluster=cluster", "--home", tenant, "--days", CERTIFICATE_DAYS]
    commands.run("tenant", "issue-certificate", *arguments)


def create_tenant_with_keys(commands, tenant):
    create_tenant(commands, tenant)
    commands.run("circuit", "register", f"{CIRCUIT}.json", "--home", tenant)
    commands.run("keys", "generate", "--parameters=model-256", "--home", tenant)


def run_jobs(commands, tenants):
    for tenant in 3 * tenants:
        options = [*list_input_options(CIRCUIT), "--output=result.csv", "--home", tenant]
        commands.run("run", CIRCUIT, *options)


def move_data(commands, name):
    """The backup makes the coordinators write the jobs' records to the stores."""
    commands.run("cluster", "backup", "cluster", "--output=flush", expect_success=name != "undone")
    shutil.rmtree(commands.directory / "flush")
    commands.run("cluster", "down", "cluster")
    (commands.directory / "cluster/data").rename(commands.directory / name)


def create_cluster(commands):
    directory = commands.directory
    write_records(directory)
    (directory / f"{CIRCUIT}.json").write_text(json.dumps(describe_circuit(CIRCUIT)))
    options = "--workers=1 --worker-threads=2 --key-budget=256MB --allow-insecure-parameters"
    commands.run("cluster", "up", "cluster", "--store-groups=2", *options.split())
    tenants = ["north", "south"]
    for tenant in tenants:
        create_tenant_with_keys(commands, tenant)
    run_jobs(commands, tenants)
    commands.run("cluster", "backup", "cluster", "--output=backup")
    run_jobs(commands, tenants)
    move_data(commands, "before")

    commands.run("cluster", "restore", "cluster", "--input=backup")
    run_jobs(commands, tenants)
    commands.run("cluster", "up", "cluster", "--store-groups=3")
    later_tenants = [f"later-{index}" for index in range(6)]
    for tenant in later_tenants:
        create_tenant_with_keys(commands, tenant)
    run_jobs(commands, later_tenants)
    move_data(commands, "after")

    shutil.copytree(directory / "before", directory / "cluster/data")
    for name in ("store-6", "store-7", "store-8"):
        shutil.copytree(directory / "after" / name, directory / "cluster/data" / name)
    commands.run("cluster", "up", "cluster")
    for tenant in later_tenants:
        create_tenant(commands, tenant)
    move_data(commands, "undone")
    commands.run("cluster", "renew-certificates", "cluster", "--days", CERTIFICATE_DAYS)
    shutil.rmtree(directory / "backup")
