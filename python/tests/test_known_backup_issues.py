"""Expected failures for the known issues of backups. See test_known_issues.py."""

from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_store_disks import check_result, fill_disks, make_circuit, run_job, start_on_small_disks


@mark_known_issue("full-stores-block-backup", strict=True)
@run_in_namespaces
def test_backup_of_full_stores_succeeds_after_a_read() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    client = cluster.create_tenant("hospital")
    client.register_circuit(make_circuit("first"))
    client.generate_keys()
    job_id = run_job(client, "first")
    # Moves the job and the audit events to the stores.
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    fill_disks(data_directories[1:])
    if HAS_TRIGGER:
        check_result(client, job_id)
    with detect_symptom(RuntimeError, message="have not written their records"):
        run_command("cluster", "backup", cluster.directory, "--output", "backup")
