"""Starts this build on the data that each released version wrote."""

import contextlib
import json
import os
import shutil
import subprocess
import time
import unittest

from archives import (
    ARCHIVE_DIRECTORY,
    check_result,
    check_stored_results,
    extract_archive,
    get_selected_archive,
    read_jobs_by_tenant,
    read_json,
)
from commands import TENANTS, list_input_options

# The backups of the other archives have no snapshots, and count as snapshot 000000.
SNAPSHOT_IDS_BY_ARCHIVE = {
    "73fdfa6f.tar.xz": ["000001"],
    "73fdfa6f-restored.tar.xz": ["000001", "000002"],
}


def list_set_aside_nodes(commands, role=""):
    paths = commands.directory.glob(f"cluster/data/{role}*/set-aside")
    return sorted(path.parent.name for path in paths)


def list_set_aside_store_data(commands):
    """Unlike the list of nodes, this changes when a store sets data aside a second time."""
    return sorted(commands.directory.glob("cluster/data/store*/set-aside/*"))


def has_content(path):
    with contextlib.suppress(FileNotFoundError):
        return bool(path.read_bytes().strip(b"\0"))
    return False


class ReleasedDataTest(unittest.TestCase):
    def check_tenant(self, commands, tenant, jobs):
        parameters, circuits = TENANTS[tenant]
        home = ["--home", tenant]
        listed_ids = [job["job_id"] for job in commands.run("job", "list", *home)["jobs"]]
        assert listed_ids == sorted(job_id for ids in jobs["finished"].values() for job_id in ids)
        refusal = commands.run("submit", f"{tenant}-deleted.batch", *home, expect_success=False)
        assert refusal["error"]["code"] == "DELETED", refusal
        for circuit in circuits:
            job_id = commands.run("submit", f"{circuit}.batch", *home)["job_id"]
            check_result(commands, tenant, circuit, "job", "result", job_id)
        # The stored keys serve new plans, and the stored results outlive their generation.
        for key_command in [["status"], ["extend"], ["generate", "--parameters", parameters]]:
            commands.run("keys", *key_command, *home)
            for circuit in circuits:
                options = list_input_options(circuit)
                check_result(commands, tenant, circuit, "run", circuit, *options)
                for job_id in jobs["finished"][circuit]:
                    check_result(commands, tenant, circuit, "job", "result", job_id)

    def test_results_batches_and_keys_of_every_release_work(self):
        with extract_archive(get_selected_archive()) as commands:
            set_aside_paths = list_set_aside_store_data(commands)
            commands.run("cluster", "up", "cluster")
            for tenant, jobs in read_jobs_by_tenant(commands).items():
                self.check_tenant(commands, tenant, jobs)
            assert list_set_aside_store_data(commands) == set_aside_paths

    def test_an_upgrade_needs_every_node_and_lasts(self):
        with extract_archive(get_selected_archive()) as commands:
            commands.run("cluster", "up", "cluster")
            status = commands.run("cluster", "status", "cluster")
            first_version = 2 if get_selected_archive().name.startswith("73fdfa6f") else 1
            assert status["cluster_version"] == first_version
            (version,) = {node["newest_cluster_version"] for node in status["nodes"]}

            commands.run("cluster", "down", "cluster", "gateway-1")
            arguments = ["cluster", "upgrade", "cluster", "--timeout=1"]
            error = commands.run(*arguments, expect_success=False)["error"]
            assert error["code"] == "UNAVAILABLE"
            assert "gateway-1" in error["message"]
            commands.run("cluster", "up", "cluster")
            for previous_version in (first_version, version):
                report = commands.run("cluster", "upgrade", "cluster")
                assert report["previous_cluster_version"] == previous_version
                assert report["cluster_version"] == version

            commands.run("cluster", "down", "cluster")
            assert commands.run("cluster", "status", "cluster")["cluster_version"] is None
            commands.run("cluster", "up", "cluster")
            assert commands.run("cluster", "status", "cluster")["cluster_version"] == version
            check_stored_results(commands)

    def test_an_index_that_does_not_open_at_the_upgrade_is_repaired_in_place(self):
        with extract_archive(get_selected_archive()) as commands:
            set_aside_paths = list_set_aside_store_data(commands)
            index_directory = commands.directory / "cluster/data/store-0/index"
            (index_directory / "CURRENT").unlink()
            # A disk with the same index as its peers would need no history.
            for log_path in index_directory.glob("*.log"):
                os.truncate(log_path, log_path.stat().st_size // 2)
            commands.run("cluster", "up", "cluster")
            check_stored_results(commands)
            assert list_set_aside_store_data(commands) == set_aside_paths


class OldDiskTest(unittest.TestCase):
    """Release 2e55e21 recorded no history on its disks."""

    def test_disks_of_an_earlier_release_are_set_aside_after_a_restore(self):
        old_nodes = ["metadata-2", "store-0"]
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = data_directory.rename(commands.directory / "old")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            commands.run("cluster", "down", "cluster")
            for name in old_nodes:
                shutil.rmtree(data_directory / name)
                (old_directory / name).rename(data_directory / name)
            commands.run("cluster", "up", "cluster")
            check_stored_results(commands)
            assert list_set_aside_nodes(commands) == old_nodes

            segments = list(data_directory.glob("store-0/set-aside/*/segments/*"))
            assert any(map(has_content, segments))
            for tenant in TENANTS:
                commands.run("tenant", "delete", tenant, "--cluster=cluster", "--yes")
            deadline = time.monotonic() + 60
            while any(map(has_content, segments)):
                assert time.monotonic() < deadline, "set-aside/ keeps data of the deleted tenants"
                time.sleep(0.2)

    def test_an_upgrade_waits_until_unidentified_set_aside_data_is_claimed_or_removed(self):
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = data_directory.rename(commands.directory / "old")
            (commands.directory / "cluster/initialized").unlink()
            commands.run("cluster", "up", "cluster")
            commands.run("cluster", "down", "cluster")
            # The new cluster shares no object with these disks.
            names = ["store-0/set-aside/000000", "store-1/set-aside/000000"]
            for name in names:
                (data_directory / name).parent.mkdir()
                (old_directory / name.split("/")[0]).rename(data_directory / name)
            commands.run("cluster", "up", "cluster")

            def upgrade(*options):
                report = commands.run(
                    "cluster", "upgrade", "cluster", *options, expect_success=False
                )
                return report["error"]["code"], report["error"]["message"]

            assert ", ".join(names) in upgrade()[1]
            code, message = upgrade("--claim=store-0/000000")
            assert code == "INVALID_ARGUMENT", message
            code, message = upgrade("--claim=store-2/set-aside/000000")
            assert code == "NOT_FOUND", message
            code, message = upgrade("--claim", names[0])
            assert (code, [name in message for name in names]) == (
                "FAILED_PRECONDITION",
                [False, True],
            )
            shutil.rmtree(data_directory / names[1])
            commands.run("cluster", "upgrade", "cluster", "--claim", names[0])

    def test_a_restore_can_be_undone_after_a_store_group_was_added(self):
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = data_directory.rename(commands.directory / "old")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            commands.run("cluster", "up", "cluster", "--store-groups=2")
            commands.run("cluster", "down", "cluster")
            for path in old_directory.iterdir():
                shutil.rmtree(data_directory / path.name, ignore_errors=True)
                path.rename(data_directory / path.name)
            commands.run("cluster", "up", "cluster")
            assert list_set_aside_nodes(commands) == ["store-3", "store-4", "store-5"]
            commands.run("cluster", "upgrade", "cluster")
            check_stored_results(commands)

    def test_no_backup_mixes_a_group_from_after_the_upgrade_with_metadata_from_before(self):
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = shutil.copytree(data_directory, commands.directory / "old")
            commands.run("cluster", "up", "cluster", "--store-groups=2")
            commands.run("cluster", "down", "cluster")
            for path in old_directory.iterdir():
                shutil.rmtree(data_directory / path.name)
                path.rename(data_directory / path.name)
            # Unlike `up`, this stamps nothing.
            names = [path.name for path in (commands.directory / "cluster/nodes").iterdir()]
            commands.run("cluster", "start", "cluster", *names)
            backup = ["cluster", "backup", "cluster", "--output=mixed"]
            refusal = commands.run(*backup, expect_success=False)
            assert "from before an upgrade" in refusal["error"]["message"], refusal
            commands.run("cluster", "up", "cluster")
            commands.run(*backup)
            assert not list_set_aside_nodes(commands, role="store")

    def test_metadata_from_before_the_upgrade_is_refused_beside_restored_stores(self):
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = data_directory.rename(commands.directory / "old")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            commands.run("cluster", "down", "cluster")
            for path in old_directory.glob("metadata-*"):
                shutil.rmtree(data_directory / path.name)
                path.rename(data_directory / path.name)
            commands.run("cluster", "up", "cluster", "--timeout=1", expect_success=False)
            deadline = time.monotonic() + 60
            while "from before an upgrade" not in str(commands.run("cluster", "status", "cluster")):
                assert time.monotonic() < deadline, "no coordinator refuses the metadata"
                time.sleep(0.2)

            commands.run("cluster", "down", "cluster")
            for path in data_directory.glob("metadata-*"):
                shutil.rmtree(path)
            (commands.directory / "cluster/initialized").unlink()
            commands.run("cluster", "up", "cluster")
            check_stored_results(commands)

    def test_an_upgrade_sets_aside_a_metadata_disk_from_before_a_restore(self):
        with extract_archive(ARCHIVE_DIRECTORY / "2e55e21.tar.xz") as commands:
            data_directory = commands.directory / "cluster/data"
            old_directory = data_directory.rename(commands.directory / "old")
            # What 2e55e21 wrote for `cluster restore` and `cluster down`.
            restored_path = ARCHIVE_DIRECTORY / "restored/2e55e21-data.tar.xz"
            subprocess.run(["tar", "-xf", restored_path], cwd=commands.directory, check=True)
            shutil.rmtree(data_directory / "metadata-2")
            (old_directory / "metadata-2").rename(data_directory / "metadata-2")
            commands.run("cluster", "up", "cluster")
            check_stored_results(commands)
            assert list_set_aside_nodes(commands) == ["metadata-2"]


def copy_as_remote_directory(commands):
    """Creates `remote` for several hosts, whose commands need no node, and returns its topology."""
    ignored = shutil.ignore_patterns("data", "initialized")
    shutil.copytree(commands.directory / "cluster", commands.directory / "remote", ignore=ignored)
    topology = read_json(commands, "cluster/topology.json")
    topology["data_root"] = str(commands.directory / "data")
    (commands.directory / "remote/topology.json").write_text(json.dumps(topology))
    return topology


class OldCertificateTest(unittest.TestCase):
    def test_no_later_command_hides_an_unknown_serial_from_a_revocation(self):
        for step in ("none", "renewal", "replacement", "removal"):
            with self.subTest(step), extract_archive(get_selected_archive()) as commands:
                topology = copy_as_remote_directory(commands)
                (commands.directory / "remote/nodes/coordinator-1/identity.pem").unlink()
                if step == "renewal":
                    commands.run("cluster", "renew-certificates", "remote")
                if step == "removal":
                    topology["nodes"] = [
                        node for node in topology["nodes"] if node["name"] != "coordinator-1"
                    ]
                if step in ("replacement", "removal"):
                    (commands.directory / "topology.json").write_text(json.dumps(topology))
                    commands.run("cluster", "configure", "remote", "--topology=topology.json")
                revoke = ["cluster", "revoke-node", "remote"]
                for _ in range(2):
                    error = commands.run(*revoke, "coordinator-1", expect_success=False)["error"]
                    assert error["code"] == "FAILED_PRECONDITION", error
                    assert "lacks its certificate" in error["message"], error
                    commands.run(*revoke, "coordinator-0")

    def test_a_revocation_is_complete_once_the_unknown_certificate_is_back(self):
        with extract_archive(get_selected_archive()) as commands:
            path = commands.directory / "cluster/nodes/coordinator-1/identity.pem"
            moved_path = path.rename(commands.directory / "identity.pem")
            revoke = ["cluster", "revoke-node", "cluster", "coordinator-1"]
            commands.run(*revoke, expect_success=False)
            moved_path.replace(path)
            serials = commands.run(*revoke)["revoked_serials"]
            assert {len(serial) for serial in serials} == {16}


class ReleasedBackupTest(unittest.TestCase):
    def test_backups_of_every_release_restore(self):
        with extract_archive(get_selected_archive()) as commands:
            shutil.rmtree(commands.directory / "cluster/data")
            commands.run("cluster", "verify-backup", "backup")
            commands.run("cluster", "restore", "cluster", "--input=backup")
            for tenant in TENANTS:
                shutil.rmtree(commands.directory / tenant / "secrets")
                options = [f"--input={tenant}-key-backup", "--home", tenant]
                commands.run("keys", "restore", *options)
                commands.run("keys", "verify", *options)
            check_stored_results(commands)
            for tenant, (parameters, circuits) in TENANTS.items():
                commands.run("keys", "generate", "--parameters", parameters, "--home", tenant)
                options = list_input_options(circuits[0])
                check_result(commands, tenant, circuits[0], "run", circuits[0], *options)

    def test_backups_of_every_release_can_be_updated(self):
        with extract_archive(get_selected_archive()) as commands:
            commands.run("cluster", "up", "cluster")
            commands.run("cluster", "backup", "cluster", "--output=backup")
            earlier_ids = SNAPSHOT_IDS_BY_ARCHIVE.get(get_selected_archive().name, ["000000"])
            for snapshot_id in earlier_ids:
                commands.run("cluster", "verify-backup", "backup", "--snapshot", snapshot_id)
            expiry = commands.run("cluster", "expire-backup", "backup", "--keep=1")
            assert expiry["removed_snapshot_ids"] == earlier_ids
            commands.run("cluster", "verify-backup", "backup")
            for tenant in TENANTS:
                commands.run("keys", "backup", f"--output={tenant}-key-backup", "--home", tenant)
