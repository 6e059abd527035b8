"""Drives keylease_fault_client, which runs the load and writes the history."""

import contextlib
import itertools
import json
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from fault_check.events import CLIENT_HISTORY_NAME, RECOVERY_TIMEOUT_S, Event, wait_until
from fault_check.network import run_command

STEP_TIMEOUT_S = 2 * RECOVERY_TIMEOUT_S
AUDIT_TIMEOUT_S = 900


class LoadClient:
    def __init__(
        self, programs: Path, cluster_directory: Path, output_directory: Path, seed: int, rate: int
    ) -> None:
        self._program = programs / "keylease_fault_client"
        self._cluster_directory = cluster_directory
        self._homes_directory = output_directory / "homes"
        self._history_path = output_directory / CLIENT_HISTORY_NAME
        self._indexes = itertools.count()
        self._futures: dict[int, Future[Any]] = {}
        options = {"cluster": cluster_directory, "output": output_directory, "seed": seed}
        self._process = subprocess.Popen(
            [self._program, "load", f"--rate={rate}", *(f"--{k}={v}" for k, v in options.items())],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
            start_new_session=True,  # For its own share of the CPU time, like a node.
        )
        threading.Thread(target=self._read_replies, daemon=True).start()

    def _read_replies(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            reply = json.loads(line)
            self._futures.pop(reply["index"]).set_result(reply["value"])
        for future in self._futures.values():
            future.set_exception(RuntimeError("the load generator exited"))

    def start_step(self, step: str, **fields: Any) -> Future[Any]:
        assert self._process.stdin
        index = next(self._indexes)
        future = self._futures[index] = Future[Any]()
        self._process.stdin.write(json.dumps({"index": index, "step": step, **fields}) + "\n")
        return future

    def run_step(self, step: str, **fields: Any) -> Any:
        return self.start_step(step, **fields).result(STEP_TIMEOUT_S)

    def start_submissions(
        self,
        tenant: str,
        circuit: str,
        job_count: int,
        *,
        has_several_parts: bool = False,
        job_timeout_s: int = 0,
        record_count: int = 0,
    ) -> Future[Any]:
        """A `record_count` of 0 draws one for each job. Equal counts select the same plan."""
        return self.start_step(
            "submit_jobs",
            tenant=tenant,
            circuit=circuit,
            job_count=job_count,
            has_several_parts=has_several_parts,
            job_timeout_s=job_timeout_s,
            record_count=record_count,
        )

    def run_jobs(self, tenant: str, circuit: str, job_count: int, **options: Any) -> list[Event]:
        """Takes the options of start_submissions. Returns the tenant's calls meanwhile."""
        with self.collect_calls(tenant) as calls:
            self.start_submissions(tenant, circuit, job_count, **options).result(STEP_TIMEOUT_S)
            self.run_step("wait_for_jobs", tenant=tenant)
        return calls

    @contextlib.contextmanager
    def collect_calls(self, tenant: str) -> Iterator[list[Event]]:
        """Yields a list that has the tenant's calls of the block once the block has ended."""
        offset = self._history_path.stat().st_size
        tenant_calls: list[Event] = []
        yield tenant_calls
        with self._history_path.open("rb") as file:
            file.seek(offset - 1)
            # The first and the last line may be incomplete.
            calls = [json.loads(line) for line in file.readlines()[1:] if line.endswith(b"\n")]
        tenant_calls += [call for call in calls if call["tenant"] == tenant]

    @contextlib.contextmanager
    def reduce_traffic(self, level: str) -> Iterator[None]:
        """`level` is "light", "none", or "idle", which also stops regenerations and retries."""
        self.run_step("set_traffic_level", level=level)
        yield
        self.run_step("set_traffic_level", level="full")

    def get_accepted_count(self) -> int:
        return int(self.run_step("get_accepted_count"))

    def wait_for_progress(self, job_count: int) -> None:
        """Waits until the background traffic has had `job_count` more jobs accepted."""
        expected_count = self.get_accepted_count() + job_count
        wait_until(lambda: self.get_accepted_count() >= expected_count, f"{job_count} more jobs")

    def audit_jobs(self) -> None:
        """Ends the background traffic."""
        self.start_step("audit_jobs").result(AUDIT_TIMEOUT_S)

    def audit_restored_jobs(self) -> None:
        self.start_step("audit_restored_jobs").result(AUDIT_TIMEOUT_S)

    def close(self) -> None:
        assert self._process.stdin
        self._process.stdin.close()
        if (status := self._process.wait(STEP_TIMEOUT_S)) != 0:
            raise RuntimeError(f"the load generator exited with status {status}")

    def _run_search(self, *arguments: object) -> list[Event]:
        return [json.loads(line) for line in run_command(self._program, *arguments).splitlines()]

    def search_secrets(self, locations: list[str]) -> list[Event]:
        return self._run_search("search-secrets", "--homes", self._homes_directory, *locations)

    def substitute_keys(
        self, tenant: str, mismatch: str, locations: list[str], *options: str
    ) -> int:
        """Returns the number of byte strings that were overwritten."""
        reports = self._run_search(
            *("substitute-keys", "--cluster", self._cluster_directory),
            *(
                "--home",
                self._homes_directory / tenant,
                "--mismatch",
                mismatch,
                *options,
                *locations,
            ),
        )
        return sum(sum(report["matches"].values()) for report in reports)

    def sample_cached_bytes(
        self, tenant: str, circuit: str, record_count: int
    ) -> dict[str, list[str]]:
        """Returns hexadecimal samples of "resident_key", "plan_constant" and "encoded_constant"."""
        return self._run_search(
            *("sample-cached-bytes", "--cluster", self._cluster_directory),
            *("--home", self._homes_directory / tenant, "--circuit", circuit),
            *("--records", record_count),
        )[0]

    def search_bytes(self, sample: str, location: object, replacement: str = "") -> int:
        """Counts the matches in a path or in "pid:NUMBER". Both strings are hexadecimal."""
        options = ("--replacement", replacement) if replacement else ()
        report = self._run_search("search-bytes", "--bytes", sample, *options, location)[0]
        return int(report["matches"].get("bytes", 0))
