"""Seeded random sequences of the procedures of docs/operations.md, interrupted and repeated.

tests/README.md describes the environment variables that select further and longer sequences.
"""

import contextlib
import dataclasses
import json
import os
import random
import re
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from hosted_cluster import DATA_ROOT, TIMEOUT_S, CommandError, HostedCluster
from isolated_cluster import PROGRAM_DIRECTORY, run_command, run_in_namespaces
from recorded_tenant import CIRCUIT, JobSets, RecordedTenant

import keylease

FIRST_SEED, SEED_COUNT = map(int, os.environ.get("KEYLEASE_PROCEDURE_SEEDS", "112,1").split(","))
STEP_COUNT = int(os.environ.get("KEYLEASE_PROCEDURE_COUNT", "7"))
INITIAL_PROGRAM_DIRECTORY = Path(os.environ.get("KEYLEASE_PREVIOUS_PROGRAMS", PROGRAM_DIRECTORY))
UNDO_DIRECTORY = Path("before-restore")
CLUSTER_DIRECTORY_COPY = Path("cluster-copy")
# The changelog requires that the gateways follow the stores and the metadata nodes.
UPGRADE_STAGES = [("metadata", "store", "coordinator", "worker"), ("gateway",)]


@dataclasses.dataclass
class SavedState:
    """What a snapshot, or the directories from before a restore, must return."""

    jobs: dict[RecordedTenant, JobSets]
    nodes: dict[str, dict[str, Any]]
    backup_directory: Path = Path()
    snapshot_id: str = ""


class Operator:
    """Each procedure is a method. `list_procedures` returns those that apply at present."""

    def __init__(self, seed: int) -> None:
        self.generator = random.Random(seed)
        self.cluster = cluster = HostedCluster(seed, INITIAL_PROGRAM_DIRECTORY)
        self.tenants: list[RecordedTenant] = []
        self.home_count = 0
        # Of the deleted tenants and the revoked certificates.
        self.refused_homes: list[Path] = []
        self.snapshots: list[SavedState] = []
        self.state_before_restore: SavedState | None = None
        self.backup_directory = Path("backup-0")
        self.has_rolled_back = False
        self.store_group_count = self.generator.choice([1, 2])
        for role in ("metadata", "metadata", "metadata", "gateway", "worker"):
            cluster.add_node(role)
        for group in range(self.store_group_count):
            cluster.add_store_group(group)
        for shard in range(self.generator.choice([1, 2])):
            cluster.add_shard(shard)
        cluster.deploy_nodes(cluster.nodes)
        Path("offset.json").write_text(json.dumps(CIRCUIT))
        self.create_tenant()
        self.create_tenant()
        self.back_up()
        self.copy_cluster_directory()
        cluster.program_directory = PROGRAM_DIRECTORY
        cluster.wait_until_serving()

    def list_procedures(self) -> list[Callable[[], None]]:
        """A procedure's weight is the number of its occurrences."""
        cluster = self.cluster
        group_count, shard_count = len(cluster.list_store_groups()), len(cluster.list_shards())
        weights = {
            self.back_up: 5,
            self.expire_backup: 1,
            self.restore: 5,
            self.undo_restore: 4 * (self.state_before_restore is not None),
            self.create_tenant: 2 * (len(self.tenants) < 3),
            self.delete_tenant: 2 * (len(self.tenants) > 1),
            self.move_tenant: 3 * (shard_count > 1),
            self.rotate_keys: 2,
            self.revoke_certificate: 1,
            self.add_store_group: 2 * (group_count < 3),
            self.remove_store_group: 3 * (group_count > 1),
            self.add_shard: 2 * (shard_count < 3),
            self.remove_shard: 3 * (shard_count > 1),
            self.replace_worker_or_gateway: 2,
            self.replace_disk: 3,
            self.change_metadata_node_count: 1,
            self.recover_cluster_directory: 2,
            self.restart_cluster: 1,
            self.recover_from_lost_metadata: 1,
            self.renew_certificates: 1,
            self.revoke_node: 1,
            self.rotate_authority: 1,
            self.upgrade_nodes: 12 if self.list_old_nodes() else 1,
        }
        return [procedure for procedure, weight in weights.items() for _ in range(weight)]

    def run_procedure(self, procedure: Callable[[], None]) -> None:
        print(time.strftime("%T"), procedure.__name__, flush=True)
        procedure()
        self.cluster.wait_until_serving()
        with self.pause_load():
            self.check_tenants()

    def run_cluster_command(self, name: str, *arguments: object) -> Any:
        print("  cluster", name, *arguments, flush=True)
        return self.cluster.run_with_interruption(
            "cluster", name, self.cluster.directory, *arguments
        )

    def run_tenant_command(self, *arguments: object) -> Any:
        print("  tenant", *arguments, flush=True)
        return self.cluster.run_with_interruption(
            "tenant", *arguments, "--cluster", self.cluster.directory
        )

    @contextlib.contextmanager
    def pause_load(self) -> Iterator[None]:
        for tenant in self.tenants:
            tenant.stop_load()
        yield
        for tenant in self.tenants:
            tenant.start_load()

    def make_home_path(self) -> Path:
        self.home_count += 1
        return Path(f"home-{self.home_count}")

    def get_state(self) -> SavedState:
        return SavedState({tenant: tenant.jobs for tenant in self.tenants}, {**self.cluster.nodes})

    def check_tenants(self) -> None:
        for tenant in self.tenants:
            tenant.check_jobs()
        for home in self.refused_homes:
            with pytest.raises(CommandError, match=r"PERMISSION_DENIED|UNAUTHENTICATED"):
                self.cluster.run_command("job", "list", "--home", home)

    def return_to_state(self, state: SavedState) -> None:
        """The tenants' steps after a restore or its undoing."""
        for tenant in self.tenants:
            tenant.jobs = state.jobs.get(tenant, JobSets())
            if tenant not in state.jobs:
                tenant.create()
        self.check_tenants()
        for tenant in self.tenants:
            try:
                tenant.run_job()
            except keylease.StaleGenerationError:
                tenant.generate_keys()

    def back_up(self) -> None:
        state = self.get_state()
        try:
            report = self.run_cluster_command("backup", "--output", self.backup_directory)
        except CommandError as error:
            if not self.has_rolled_back or "cannot add a snapshot" not in str(error):
                raise
            self.backup_directory = Path(f"backup-{len(list(Path().glob('backup-*')))}")
            self.has_rolled_back = False
            self.back_up()
            return
        assert not report["losses"], report
        self.has_rolled_back = False
        for tenant, jobs in state.jobs.items():
            state.jobs[tenant] = JobSets(jobs.saved & tenant.jobs.saved, jobs.deleted)
        state.backup_directory, state.snapshot_id = self.backup_directory, report["snapshot_id"]
        self.snapshots.append(state)

    def expire_backup(self) -> None:
        # A killed backup may have added a snapshot, so only the newest is certain to stay.
        newest = self.snapshots[-1]
        self.cluster.run_with_interruption(
            "cluster", "expire-backup", newest.backup_directory, "--keep", 1
        )
        self.cluster.run_command("cluster", "verify-backup", newest.backup_directory)
        self.snapshots = [
            snapshot
            for snapshot in self.snapshots
            if snapshot is newest or snapshot.backup_directory != newest.backup_directory
        ]

    def restore(self) -> None:
        cluster = self.cluster
        snapshot = self.generator.choice([*self.snapshots, self.snapshots[-1]])
        for node in snapshot.nodes.values():
            if node.get("shard", 0) not in cluster.list_shards():
                cluster.deploy_nodes(cluster.add_shard(node["shard"]))
        with self.pause_load():
            shutil.rmtree(UNDO_DIRECTORY, ignore_errors=True)
            self.state_before_restore = self.get_state()
            cluster.move_data(UNDO_DIRECTORY)
            self.refill_cluster(snapshot)

    def refill_cluster(self, snapshot: SavedState) -> None:
        """The steps of a restore that follow the removal of the data."""
        cluster = self.cluster
        cluster.start_nodes(cluster.list_names("metadata", "store", "coordinator", "worker"))
        options = ["--input", snapshot.backup_directory, "--snapshot", snapshot.snapshot_id]
        try:
            self.run_cluster_command("restore", *options)
        except CommandError as error:
            # The killed attempt may have finished. Otherwise `cluster init` refuses.
            if "has data of its own" not in str(error):
                raise
        cluster.start_nodes(cluster.list_names("gateway"))
        cluster.initialize()
        self.has_rolled_back |= snapshot is not self.snapshots[-1]
        self.return_to_state(snapshot)

    def change_metadata_node_count(self) -> None:
        cluster = self.cluster
        with self.pause_load():
            self.back_up()
            shutil.rmtree(UNDO_DIRECTORY, ignore_errors=True)
            self.state_before_restore = None
            cluster.move_data(UNDO_DIRECTORY)
            (cluster.directory / "initialized").unlink()
            if names := cluster.list_names("metadata")[3:]:
                cluster.nodes = {
                    name: cluster.nodes[name] for name in cluster.nodes if name not in names
                }
            else:
                cluster.add_node("metadata")
                cluster.add_node("metadata")
            cluster.install_nodes(cluster.nodes)
            self.refill_cluster(self.snapshots[-1])
        self.copy_cluster_directory()

    def copy_cluster_directory(self) -> None:
        shutil.rmtree(CLUSTER_DIRECTORY_COPY, ignore_errors=True)
        shutil.copytree(self.cluster.directory, CLUSTER_DIRECTORY_COPY)
        self.copied_store_groups = self.cluster.list_store_groups()
        self.copied_shards = self.cluster.list_shards()

    def recover_cluster_directory(self) -> None:
        shutil.rmtree(self.cluster.directory)
        shutil.copytree(CLUSTER_DIRECTORY_COPY, self.cluster.directory)
        self.run_cluster_command("renew-certificates")
        for group in self.copied_store_groups:
            if group not in self.cluster.list_store_groups():
                self.run_cluster_command("decommission", "--store-group", group)
        for shard in self.copied_shards:
            if shard not in self.cluster.list_shards():
                self.run_cluster_command("decommission", "--shard", shard)
        self.cluster.deploy_nodes([])

    def undo_restore(self) -> None:
        cluster, state = self.cluster, self.state_before_restore
        assert state is not None
        with self.pause_load():
            cluster.move_data(Path("undone"))
            shutil.rmtree("undone")
            for path in UNDO_DIRECTORY.iterdir():
                path.rename(DATA_ROOT / path.name)
            cluster.start_nodes(cluster.nodes)
            self.add_named_nodes(state.nodes)
            cluster.initialize()
            self.state_before_restore, self.has_rolled_back = None, True
            self.return_to_state(state)

    def add_named_nodes(self, earlier_nodes: dict[str, dict[str, Any]]) -> None:
        """Add again the store groups and shards that the refusals of `cluster init` name."""
        cluster = self.cluster
        deadline = time.monotonic() + TIMEOUT_S
        arguments = ["cluster", "init", cluster.directory, "--timeout", 10]
        while error := run_command(*arguments, check=False).get("error"):
            print("  ", error, flush=True)
            assert time.monotonic() < deadline
            words = set(re.findall(r"[\w-]+", error["message"]))
            shards = cluster.list_shards()
            named_nodes = {
                name: node
                for name, node in earlier_nodes.items()
                if (node["role"] == "store" and name in words and name not in cluster.nodes)
                or (node.get("shard", 0) not in shards and f"shard-{node['shard']}" in words)
            }
            cluster.nodes |= named_nodes
            cluster.install_nodes(named_nodes)
            cluster.start_nodes(named_nodes)

    def create_tenant(self) -> None:
        # The name of a deleted tenant is used again.
        name = min({"north", "south", "west"} - {tenant.name for tenant in self.tenants})
        self.tenants.append(tenant := RecordedTenant(self.cluster, name, self.make_home_path()))
        for _ in range(5):
            tenant.run_job()
        tenant.delete_job()
        tenant.start_load()

    def delete_tenant(self) -> None:
        tenant = self.tenants.pop(self.generator.randrange(len(self.tenants)))
        tenant.stop_load()
        self.run_tenant_command("delete", tenant.name, "--yes")
        self.refused_homes.append(tenant.home)

    def move_tenant(self) -> None:
        shard = self.generator.choice(self.cluster.list_shards())
        self.run_tenant_command("move", self.generator.choice(self.tenants).name, "--shard", shard)

    def rotate_keys(self) -> None:
        self.generator.choice(self.tenants).generate_keys()

    def revoke_certificate(self) -> None:
        tenant = self.generator.choice(self.tenants)
        home = self.make_home_path()
        serial = self.run_tenant_command("issue-certificate", tenant.name, "--home", home)["serial"]
        self.run_tenant_command("revoke", tenant.name, "--serial", serial)
        self.refused_homes.append(home)

    def add_store_group(self) -> None:
        self.cluster.deploy_nodes(self.cluster.add_store_group(self.store_group_count))
        self.store_group_count += 1

    def remove_store_group(self, group: int | None = None) -> None:
        group = group or self.generator.choice(self.cluster.list_store_groups()[1:])
        report = self.run_cluster_command("decommission", "--store-group", group)
        self.cluster.store_group_successors[group] = report["successor"]
        self.cluster.remove_nodes(self.cluster.list_names("store", store_group=group))

    def add_shard(self) -> None:
        shard = min({1, 2} - set(self.cluster.list_shards()))
        self.cluster.deploy_nodes(self.cluster.add_shard(shard))

    def remove_shard(self) -> None:
        shard = self.generator.choice(self.cluster.list_shards()[1:])
        self.run_cluster_command("decommission", "--shard", shard)
        self.cluster.remove_nodes(self.cluster.list_names("coordinator", shard=shard))

    def replace_worker_or_gateway(self) -> None:
        cluster, role = self.cluster, self.generator.choice(["worker", "gateway"])
        # The first gateway stays, because the homes of revoked certificates learn no other.
        old_names = cluster.list_names(role)[role == "gateway" :]
        cluster.deploy_nodes([cluster.add_node(role)])
        if role == "worker":
            self.run_cluster_command("drain", old_names[0])
        cluster.remove_nodes(old_names)
        cluster.initialize()

    def replace_disk(self) -> None:
        name = self.generator.choice(self.cluster.list_names("store", "metadata", "coordinator"))
        print("  ", name)
        self.cluster.stop_nodes([name])
        shutil.rmtree(DATA_ROOT / name)
        self.cluster.start_nodes([name])

    def restart_cluster(self) -> None:
        self.cluster.restart_nodes(list(self.cluster.nodes))

    def recover_from_lost_metadata(self) -> None:
        cluster = self.cluster
        with self.pause_load():
            # A backup makes the stores' copies current. The last seconds may be lost otherwise.
            self.back_up()
            names = cluster.list_names("metadata")
            cluster.stop_nodes(names)
            for name in names:
                shutil.rmtree(DATA_ROOT / name)
            cluster.start_nodes(names)
            (cluster.directory / "initialized").unlink()
            cluster.initialize()
            self.check_tenants()

    def renew_certificates(self) -> None:
        self.run_cluster_command("renew-certificates")
        self.cluster.copy_credentials(self.cluster.nodes, "identity.pem")

    def revoke_node(self) -> None:
        cluster = self.cluster
        name = self.generator.choice(list(cluster.nodes))
        report = self.run_cluster_command("revoke-node", name)
        cluster.distribute_credentials(sorted(report["pending_nodes"], key=name.__ne__))
        cluster.wait_until_serving()

    def rotate_authority(self) -> None:
        # Nothing that the former authority has signed connects any longer.
        self.refused_homes.clear()
        deadline = time.monotonic() + 2 * TIMEOUT_S
        # An interrupted call may complete the rotation, and its repetition then begins another.
        while (report := self.run_cluster_command("rotate-authority"))["stage"] != "complete":
            assert time.monotonic() < deadline, report
            self.cluster.wait_until_serving()
            self.cluster.distribute_credentials(report["pending_nodes"])
            if report["pending_tenant_certificates"]:
                with self.pause_load():
                    for tenant in self.tenants:
                        self.run_tenant_command(
                            "issue-certificate", tenant.name, "--home", tenant.home
                        )
                        tenant.open_client()
            for certificate in report["pending_tenant_certificates"]:
                name, serial = certificate.split("/")
                self.run_tenant_command("revoke", name, "--serial", serial)
        self.copy_cluster_directory()

    def list_old_nodes(self) -> list[str]:
        """Return the nodes of the previous release that may be upgraded next."""
        directories = self.cluster.host_program_directories
        for roles in UPGRADE_STAGES:
            names = self.cluster.list_names(*roles)
            if old_names := [name for name in names if directories[name] != PROGRAM_DIRECTORY]:
                return old_names
        return []

    def upgrade_nodes(self) -> None:
        """Continue the rolling upgrade with up to three nodes, and finish it after the last."""
        names = self.list_old_nodes()
        for name in self.generator.sample(names, min(3, len(names))):
            print("  ", name)
            self.cluster.host_program_directories[name] = PROGRAM_DIRECTORY
            self.cluster.restart_nodes([name])
            self.cluster.initialize()
        if not self.list_old_nodes():
            self.run_cluster_command("upgrade", "--timeout", TIMEOUT_S)


@run_in_namespaces
def run_sequence() -> None:
    operator = Operator(FIRST_SEED)
    for _ in range(STEP_COUNT):
        operator.run_procedure(operator.generator.choice(operator.list_procedures()))
    while operator.list_old_nodes():
        operator.upgrade_nodes()
    # No sequence may leave a cluster that cannot be backed up.
    operator.run_procedure(operator.back_up)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_procedures_compose(seed, monkeypatch):
    monkeypatch.setenv("KEYLEASE_PROCEDURE_SEEDS", f"{seed},1")
    run_sequence()


@run_in_namespaces
def test_old_cluster_directory_learns_of_removed_shards_and_store_groups() -> None:
    operator = Operator(seed=2)
    operator.add_shard()
    operator.copy_cluster_directory()
    operator.remove_shard()
    group = operator.store_group_count
    operator.add_store_group()
    operator.remove_store_group(group)
    operator.add_store_group()
    operator.run_procedure(operator.recover_cluster_directory)
    operator.run_procedure(operator.restore)
