"""Moves a loaded cluster node by node to a later release, back, and forward again."""

import contextlib
import os
import shutil
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archives import check_result
from commands import Commands, list_input_options, write_records
from lifecycle_fixture import CIRCUIT, create_tenant_with_keys

# One for each shard.
TENANTS = ["north", "south"]
TIMEOUT_S = 60
# By node, what its log says if it is too old for its cluster.
REFUSAL_MESSAGES = {
    "coordinator-0": "leader record has format version 5",
    "gateway-0": "this program supports at most cluster version",
    "metadata-0": "this program supports at most 2",
    "store-0": "this program supports at most cluster version",
    "worker-0": "this program supports at most cluster version",
}


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := predicate()):
        assert time.monotonic() < deadline, "the condition does not hold within the timeout"
        time.sleep(0.05)
    return result


class Load:
    """Runs one job of each tenant at a time, and checks its values. A failed job fails the test."""

    def __init__(self, commands, pool):
        self.commands = commands
        self.is_stopped = threading.Event()
        self.job_ids = {tenant: [] for tenant in TENANTS}
        self.runs = [pool.submit(self.run_jobs, tenant) for tenant in TENANTS]

    def run_jobs(self, tenant):
        arguments = ["run", CIRCUIT, *list_input_options(CIRCUIT)]
        while not self.is_stopped.wait(0.1):
            report = check_result(self.commands, tenant, CIRCUIT, *arguments)
            self.job_ids[tenant].append(report["job_id"])

    def wait_for_jobs(self):
        counts = {tenant: len(job_ids) for tenant, job_ids in self.job_ids.items()}

        def has_progress():
            for run in self.runs:
                assert not run.done(), run.exception()
            return all(len(self.job_ids[tenant]) > count for tenant, count in counts.items())

        wait_until(has_progress)


@contextlib.contextmanager
def run_load(commands):
    with ThreadPoolExecutor() as pool:
        load = Load(commands, pool)
        try:
            yield load
        finally:
            load.is_stopped.set()
    for run in load.runs:
        run.result()


def restart_node(release, name):
    release.run("cluster", "down", "cluster", name)
    release.run("cluster", "up", "cluster")


def read_status(release):
    """Returns the cluster version, and the nodes by name."""
    status = release.run("cluster", "status", "cluster")
    return status["cluster_version"], {node["name"]: node for node in status["nodes"]}


def read_versions(release):
    """Uses the first status to which every node has responded."""

    def read_complete_versions():
        cluster_version, nodes = read_status(release)
        versions = {node.get("newest_cluster_version") for node in nodes.values()}
        return None if None in versions else (cluster_version, versions)

    return wait_until(read_complete_versions)


class UpgradeFixture(unittest.TestCase):
    def start_cluster(self, old_program_directory, new_program_directory):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.old = Commands(old_program_directory, directory)
        self.new = Commands(new_program_directory, directory)
        write_records(directory)
        options = "--workers=2 --worker-threads=1 --key-budget=64MB --allow-insecure-parameters"
        self.old.run("cluster", "up", "cluster", "--shards=2", *options.split())
        self.addCleanup(self.old.run, "cluster", "down", "cluster")
        for index, tenant in enumerate(TENANTS):
            create_tenant_with_keys(self.old, tenant)
            self.old.run("tenant", "move", tenant, "--cluster=cluster", f"--shard={index}")


@unittest.skipUnless(
    "KEYLEASE_PREVIOUS_PROGRAMS" in os.environ, "it needs the programs of the previous release"
)
class PreviousReleaseTest(UpgradeFixture):
    def test_nodes_and_clients_of_both_releases_work_together(self):
        self.start_cluster(
            os.environ["KEYLEASE_PREVIOUS_PROGRAMS"], os.environ["KEYLEASE_PROGRAM_DIRECTORY"]
        )
        names = list(read_status(self.old)[1])
        with run_load(self.old) as load:
            # Each pair of roles meets with either as the newer one.
            for release, order in ((self.new, names), (self.old, names), (self.new, names[::-1])):
                for name in order:
                    restart_node(release, name)
                    load.wait_for_jobs()
                    self.new.run("cluster", "backup", "cluster", "--output=backup")
            self.new.run("cluster", "upgrade", "cluster")
        for tenant, job_ids in load.job_ids.items():
            jobs = self.new.run("job", "list", "--home", tenant)["jobs"]
            assert [job["job_id"] for job in jobs] == job_ids
            for job_id in job_ids[::10]:
                check_result(self.new, tenant, CIRCUIT, "job", "result", job_id)
            print(f"{tenant}: {len(job_ids)} jobs")


class RollingUpgradeTest(UpgradeFixture):
    def setUp(self):
        program_directory = Path(os.environ["KEYLEASE_PROGRAM_DIRECTORY"])
        self.start_cluster(program_directory, program_directory / "next-release")

    def check_old_node_is_refused(self, name, message):
        self.new.run("cluster", "down", "cluster", name)
        self.old.run("cluster", "start", "cluster", name)
        log_path = self.old.directory / "cluster/logs" / f"{name}.log"
        wait_until(lambda: message in log_path.read_text())
        assert read_status(self.new)[1][name]["state"] == "recovering"

    def test_a_restore_returns_to_the_version_of_its_snapshot(self):
        data_directory = self.old.directory / "cluster/data"

        def restore_backup(release, **options):
            release.run("cluster", "down", "cluster")
            shutil.rmtree(data_directory, ignore_errors=True)
            return release.run("cluster", "restore", "cluster", "--input=backup", **options)

        version = read_status(self.old)[0]
        self.old.run("cluster", "backup", "cluster", "--output=backup")
        restore_backup(self.new)
        assert read_versions(self.new) == (version, {version + 1})

        self.new.run("cluster", "upgrade", "cluster")
        self.new.run("cluster", "backup", "cluster", "--output=backup")
        error = restore_backup(self.old, expect_success=False)["error"]
        assert f"supports at most {version}" in error["message"], error
        restore_backup(self.new)
        assert read_versions(self.new) == (version + 1, {version + 1})

        # New metadata gets the newest version if every node supports it.
        self.new.run("cluster", "down", "cluster")
        for path in data_directory.glob("metadata-*"):
            shutil.rmtree(path)
        (self.old.directory / "cluster/initialized").unlink()
        self.new.run("cluster", "up", "cluster")
        assert read_versions(self.new) == (version + 1, {version + 1})

    def test_no_job_fails_and_only_the_final_upgrade_ends_the_old_release(self):
        version, nodes = read_status(self.old)
        names = list(nodes)

        def restart_nodes(release, names):
            for name in names:
                restart_node(release, name)
                load.wait_for_jobs()

        with run_load(self.old) as load:
            restart_nodes(self.new, names[:-1])
            error = self.new.run("cluster", "upgrade", "cluster", expect_success=False)["error"]
            assert error["code"] == "FAILED_PRECONDITION"
            assert error["message"].endswith(f"first: {names[-1]}")
            restart_nodes(self.new, names[-1:])
            assert read_versions(self.old) == (version, {version + 1})

            # In this order, each pair of roles also meets with its releases exchanged.
            restart_nodes(self.old, names)
            assert read_versions(self.old) == (version, {version})

            restart_nodes(self.new, reversed(names))
            report = self.new.run("cluster", "upgrade", "cluster")
            assert report == {"cluster_version": version + 1, "previous_cluster_version": version}
            for name, message in REFUSAL_MESSAGES.items():
                self.check_old_node_is_refused(name, message)
                load.wait_for_jobs()
                restart_nodes(self.new, [name])
            # Its log is then the shortest, so it will wait for the others and start no etcd.
            self.new.run("cluster", "down", "cluster", "metadata-0")
            load.wait_for_jobs()
            load.wait_for_jobs()

        # The old release must leave the data intact even if every node has it.
        self.new.run("cluster", "down", "cluster")
        self.old.run("cluster", "start", "cluster", *names)
        for name in ["metadata-0", "metadata-1", "metadata-2"]:
            wait_until(
                lambda name=name: "format version 5" in read_status(self.new)[1][name]["detail"]
            )
        self.new.run("cluster", "down", "cluster")
        self.new.run("cluster", "up", "cluster")
        assert read_versions(self.new) == (version + 1, {version + 1})
        for tenant, job_ids in load.job_ids.items():
            jobs = self.new.run("job", "list", "--home", tenant)["jobs"]
            assert [job["job_id"] for job in jobs] == job_ids
            assert {job["state"] for job in jobs} == {"succeeded"}
            for job_id in job_ids[:: len(job_ids) // 10]:
                check_result(self.new, tenant, CIRCUIT, "job", "result", job_id)
