"""The part of an archive that records changes: of tenants, certificates, generations and jobs.

`lifecycle.json` has what the release reported, and later releases must report the same.
"""

import json
import shutil
import time

from commands import CERTIFICATE_DAYS, create_tenant, describe_circuit, list_input_options

CIRCUIT = "shifted"
RETENTION_S = 600_000_000
AUDIT_RETENTION_S = 700_000_000
MAX_JOB_TIMEOUT_S = 86_400
REVOKED_NODE = "gateway-1"
# Each has a certificate that the cluster refuses.
REFUSED_HOMES = ["east-revoked", "west-deleted", "central-revoked", "closed"]
# Those of the active tenants. `east-previous` has the certificate from before a renewal.
ACCEPTED_HOMES = ["east", "east-previous", "east-submit", "west", "central"]


def list_job_options(home):
    return [CIRCUIT, *list_input_options(CIRCUIT), "--home", home]


def issue_certificate(commands, tenant, home, *options):
    arguments = [tenant, "--cluster=cluster", "--home", home, "--days", CERTIFICATE_DAYS, *options]
    return commands.run("tenant", "issue-certificate", *arguments)


def generate_keys(commands, home, *options):
    return commands.run("keys", "generate", "--parameters=model-256", "--home", home, *options)


def create_tenant_with_keys(commands, tenant, *options):
    create_tenant(commands, tenant, *options)
    (commands.directory / f"{CIRCUIT}.json").write_text(json.dumps(describe_circuit(CIRCUIT)))
    commands.run("circuit", "register", f"{CIRCUIT}.json", "--home", tenant)
    generate_keys(commands, tenant)


def run_job(commands, home, *options):
    return commands.run("run", *list_job_options(home), "--output=result.csv", *options)["job_id"]


def submit_batch(commands, name, *options):
    """Leaves the batch in east-NAME.batch."""
    batch_name = f"east-{name}.batch"
    timeout_option = f"--job-timeout={MAX_JOB_TIMEOUT_S}"
    commands.run(
        "encrypt", *list_job_options("east"), "--output", batch_name, timeout_option, *options
    )
    return commands.run("submit", batch_name, "--home=east")["job_id"]


def submit_job_pair(commands, name):
    """Returns the identifiers of a job and of one with the idempotency key `name`."""
    return {
        name: submit_batch(commands, name),
        f"{name}-keyed": submit_batch(commands, f"{name}-keyed", "--idempotency-key", name),
    }


def finish_job_pair(commands, name):
    job_ids = submit_job_pair(commands, name)
    for job_id in job_ids.values():
        commands.run("job", "result", job_id, "--output=result.csv", "--home=east")
    return job_ids


def change_certificates(commands):
    shutil.copytree(commands.directory / "east", commands.directory / "east-previous")
    issue_certificate(commands, "east", "east")
    issue_certificate(commands, "east", "east-submit", "--role=submit")
    serial = issue_certificate(commands, "east", "east-revoked", "--role=admin")["serial"]
    commands.run("tenant", "revoke", "east", "--cluster=cluster", "--serial", serial)

    create_tenant_with_keys(commands, "central")
    shutil.copytree(commands.directory / "central", commands.directory / "central-revoked")
    commands.run("tenant", "revoke", "central", "--cluster=cluster", "--all")
    issue_certificate(commands, "central", "central")

    identity_path = commands.directory / "cluster/nodes" / REVOKED_NODE / "identity.pem"
    shutil.copy(identity_path, commands.directory / "revoked-node-identity.pem")
    commands.run("cluster", "revoke-node", "cluster", REVOKED_NODE)


def recreate_tenant(commands):
    """Returns the identifiers of a job of the deleted tenant, and of its successor."""
    create_tenant_with_keys(commands, "west")
    deleted_tenant_job_id = run_job(commands, "west")
    commands.run("tenant", "delete", "west", "--cluster=cluster", "--yes")
    (commands.directory / "west").rename(commands.directory / "west-deleted")
    create_tenant_with_keys(commands, "west")
    return {"deleted_tenant": deleted_tenant_job_id, "successor": run_job(commands, "west")}


def populate_before_backup(commands):
    """Returns the first entries of lifecycle.json."""
    retention_options = [f"--retention={RETENTION_S}", f"--audit-retention={AUDIT_RETENTION_S}"]
    create_tenant_with_keys(commands, "east", "--weight=2", "--quota=500", *retention_options)
    job_ids = {"retired": run_job(commands, "east")}
    commands.run("encrypt", *list_job_options("east"), "--output=east-stale.batch")
    generate_keys(commands, "east")
    generate_keys(commands, "east", "--immediate")
    job_ids |= finish_job_pair(commands, "archived")
    deleted_job_ids = finish_job_pair(commands, "deleted")
    for job_id in deleted_job_ids.values():
        commands.run("job", "delete", job_id, "--home=east")

    change_certificates(commands)
    west_job_ids = recreate_tenant(commands)
    create_tenant_with_keys(commands, "closed")
    commands.run("tenant", "delete", "closed", "--cluster=cluster", "--yes")
    for shard_index in (0, 1):
        commands.run("tenant", "move", "east", "--cluster=cluster", f"--shard={shard_index}")

    for name in ("risk", "matrix"):
        commands.run("catalog", "publish", f"{name}.json", "--cluster=cluster")
    commands.run("catalog", "withdraw", "matrix", "--cluster=cluster")
    return {"succeeded": job_ids, "deleted": deleted_job_ids, "west": west_job_ids}


def read_reports(commands):
    """Returns what the operator's commands report about the tenants."""
    return {
        "tenants": commands.run("tenant", "list", "--cluster=cluster")["tenants"],
        "usage": commands.run("tenant", "usage", "--cluster=cluster")["tenants"],
        "audit_events": commands.run("audit", "list", "--cluster=cluster")["events"],
    }


def populate_before_stop(commands, lifecycle):
    """Leaves jobs in etcd: open ones, and finished ones that are not archived yet."""
    lifecycle["succeeded"] |= finish_job_pair(commands, "finished")
    commands.run("cluster", "drain", "cluster", "worker-0")
    lifecycle["open"] = submit_job_pair(commands, "open")
    lifecycle["cancelled"] = submit_batch(commands, "cancelled")
    commands.run("job", "cancel", lifecycle["cancelled"], "--home=east")
    commands.run("cluster", "down", "cluster", "worker-0")
    commands.run("cluster", "undrain", "cluster", "worker-0")
    lifecycle["reports"] = read_reports(commands)
    lifecycle["stop_unix_s"] = int(time.time())


def restore_with_later_changes(commands, lifecycle):
    """Restores the backup after changes that must survive that, and leaves `set-aside/` data."""
    lifecycle["generation_before_restore"] = generate_keys(commands, "central")["generation"]
    serial = issue_certificate(commands, "west", "west-revoked")["serial"]
    commands.run("tenant", "revoke", "west", "--cluster=cluster", "--serial", serial)
    create_tenant_with_keys(commands, "late")
    commands.run("cluster", "down", "cluster")

    data_directory = commands.directory / "cluster/data"
    old_directory = data_directory.rename(commands.directory / "old")
    commands.run("cluster", "restore", "cluster", "--input=backup")
    commands.run("cluster", "down", "cluster")
    for name in ("metadata-2", "store-0"):
        shutil.rmtree(data_directory / name)
        (old_directory / name).rename(data_directory / name)
    shutil.rmtree(old_directory)
    commands.run("cluster", "up", "cluster")
    commands.run("cluster", "backup", "cluster", "--output=backup")
