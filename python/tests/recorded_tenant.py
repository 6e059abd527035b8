"""A tenant under load, which records what the cluster has acknowledged and checks it later."""

import collections
import dataclasses
import random
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from hosted_cluster import TIMEOUT_S, HostedCluster

import keylease

CIRCUIT = {
    "name": "offset",
    "max_error": 0.001,
    "inputs": [{"name": "x", "length": 1, "min": 0, "max": 1}],
    "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 1}],
    "outputs": ["y"],
}


@dataclasses.dataclass(frozen=True)
class JobSets:
    """The identifiers of acknowledged results and deletions. Other jobs may or may not exist."""

    saved: frozenset[str] = frozenset()
    deleted: frozenset[str] = frozenset()


class RecordedTenant:
    def __init__(self, cluster: HostedCluster, name: str, home: Path) -> None:
        self.cluster, self.name, self.home = cluster, name, home
        self.generator = random.Random(str(home))
        self.inputs: dict[str, list[float]] = {}
        # Only the load replaces it while that runs, so a read gives one instant's sets.
        self.jobs = JobSets()
        self.generation = 0
        self.is_stopping = threading.Event()
        self.pool = ThreadPoolExecutor(8)
        self.load: Future[None] | None = None
        self.create()
        self.open_client()

    def open_client(self) -> None:
        self.client = keylease.Client(self.home, thread_count=1, unavailable_timeout=TIMEOUT_S)

    def create(self) -> None:
        arguments = ["tenant", "create", self.name, "--cluster", self.cluster.directory]
        self.cluster.run_with_interruption(*arguments, "--home", self.home)
        self.cluster.run_command("circuit", "register", "offset.json", "--home", self.home)
        self.generate_keys()

    def generate_keys(self) -> None:
        arguments = ["keys", "generate", "--parameters", "model-256", "--home", self.home]
        generation = self.cluster.run_with_interruption(*arguments)["generation"]
        assert generation > self.generation, (generation, self.generation)
        self.generation = generation

    def check_result(self, result: keylease.Result) -> None:
        error = result.values[:, 0] - 1 - self.inputs[result.job_id]
        assert abs(error).max() <= result.error_bound, result.job_id

    def run_job(self) -> None:
        values = [self.generator.random() for _ in range(self.generator.choice([1, 2, 3, 2000]))]
        generation = self.generation
        result = self.client.run("offset", [[value] for value in values], timeout=TIMEOUT_S)
        self.inputs[result.job_id] = values
        self.check_result(result)
        assert result.generation >= generation, (result.generation, generation)
        self.jobs = JobSets(self.jobs.saved | {result.job_id}, self.jobs.deleted)

    def delete_job(self) -> None:
        job_id = self.generator.choice(sorted(self.jobs.saved))
        self.jobs = JobSets(self.jobs.saved - {job_id}, self.jobs.deleted)
        self.client.delete_jobs([job_id])
        self.jobs = JobSets(self.jobs.saved, self.jobs.deleted | {job_id})

    def run_load(self) -> None:
        while not self.is_stopping.wait(0.2):
            self.run_job()
            if self.generator.random() < 0.4:
                self.delete_job()

    def start_load(self) -> None:
        self.is_stopping.clear()
        self.load = self.pool.submit(self.run_load)

    def stop_load(self) -> None:
        """Raise the error of any call of the load, because the procedures promise no outage."""
        self.is_stopping.set()
        if self.load is not None:
            self.load.result()

    def check_jobs(self) -> None:
        """Compare the listing, the results and the audit log with `jobs`. The load must be idle."""
        listed_ids = {status.job_id for status in self.client.list_jobs()}
        assert not self.jobs.saved - listed_ids, (self.name, self.jobs.saved - listed_ids)
        assert not self.jobs.deleted & listed_ids, (self.name, self.jobs.deleted & listed_ids)
        for result in self.pool.map(self.read_result, listed_ids & self.inputs.keys()):
            self.check_result(result)
        for job_id in sorted(self.jobs.deleted)[:10]:
            with pytest.raises(keylease.DeletedError):
                self.read_result(job_id)
        events = self.cluster.run_command("audit", "list", "--home", self.home)["events"]
        counts = collections.Counter((event["action"], event["target"]) for event in events)
        for job_id in self.jobs.saved | self.jobs.deleted:
            assert counts["submit_job", job_id] == 1, (self.name, job_id)
        for job_id in self.jobs.deleted:
            assert counts["delete_job", job_id] == 1, (self.name, job_id)

    def read_result(self, job_id: str) -> keylease.Result:
        return self.client.get_job(job_id).get_result(timeout=TIMEOUT_S)
