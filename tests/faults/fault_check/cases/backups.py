"""A backup under load and faults, and its restore onto empty disks after the audit."""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_check.testbed import STORES, Testbed, replace_leader


def interrupt_backup(testbed: Testbed) -> None:
    """Afterwards keys change and tenants are created and deleted, so that the backup is old."""
    cluster, administration = testbed.cluster, testbed.administration

    def back_up_cluster() -> None:
        administration.commands.run_command(
            *("cluster backup", cluster.directory, "--output", administration.backup_directory),
            promise="G11",
        )

    with administration.run_lifecycles(), ThreadPoolExecutor() as executor:
        backup = executor.submit(back_up_cluster)
        replace_leader(testbed, "kill_during_backup")
        time.sleep(testbed.generator.uniform(0, 4))
        store = testbed.generator.choice(STORES)
        testbed.record_fault("kill_during_backup", store)
        cluster.restart_nodes([store])
        backup.result()
    testbed.load.run_step("regenerate_keys", tenant="tenant-0", immediate=False)


def restore_backup(testbed: Testbed) -> None:
    """Follows the manual's steps for several hosts. Does nothing without a backup."""
    cluster, administration = testbed.cluster, testbed.administration
    if not administration.backup_directory.exists():
        return
    gateways = cluster.select_nodes("gateway")
    old_store = testbed.generator.choice(STORES)
    with cluster.kill_nodes(gateways):
        with cluster.kill_nodes([name for name in cluster.node_names if name not in gateways]):
            cluster.log.append_event("empty_cluster")
            cluster.disks[old_store].save_snapshot()
            for disk in cluster.disks.values():
                disk.delete_files()
        cluster.run_operator_command("restore", "--input", administration.backup_directory)
    cluster.run_operator_command("init")
    # Its tombstones and later jobs must reach neither its peers nor a tenant.
    with cluster.kill_nodes([old_store]):
        cluster.disks[old_store].restore_snapshot()
    cluster.wait_until_serving()
    administration.repeat_removal_checks(is_restored=True)
    administration.record_audit_log("audit_log")
    testbed.load.audit_restored_jobs()
