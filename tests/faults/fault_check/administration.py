"""The operator's traffic: tenants' lifecycles, and reads of the audit log and the usage."""

import contextlib
import random
from collections.abc import Callable
from pathlib import Path

from fault_check.commands import CommandRunner, repeat_in_background
from fault_check.lifecycle import Lifecycle

# Every such tenant stays. The others are deleted, and the next one has the same name.
KEPT_TENANT_PERIOD = 3
# The load's busiest tenant, and one whose tombstones merge.
LISTED_TENANTS = ("tenant-0", "merging-0")


class Administration:
    def __init__(self, commands: CommandRunner, output_directory: Path, seed: int) -> None:
        self.commands = commands
        self.backup_directory = output_directory / "backup"
        self._directory = output_directory / "lifecycles"
        self._homes_directory = output_directory / "homes"
        self._generator = random.Random(seed)
        self._lifecycles: list[Lifecycle] = []

    def run_lifecycle(self) -> None:
        name_index, deletion_count = divmod(len(self._lifecycles), KEPT_TENANT_PERIOD)
        name = f"clinic-{name_index}"
        label = f"{name}~{deletion_count + 1}" if deletion_count > 0 else name
        directory = self._directory / str(len(self._lifecycles))
        lifecycle = Lifecycle(self.commands, directory, label, self._generator)
        self._lifecycles.append(lifecycle)
        lifecycle.run_commands()
        self.record_audit_log("audit_excerpt", "--tenant", name)
        if deletion_count < KEPT_TENANT_PERIOD - 1:
            lifecycle.delete_tenant()

    def run_lifecycles(self) -> contextlib.AbstractContextManager[None]:
        """Runs them one after another during the block, and completes the last one."""
        return repeat_in_background(self.run_lifecycle)

    def record_audit_log(self, operation: str, *options: str) -> None:
        commands = self.commands
        output = commands.run_command("audit list", *commands.cluster_option, *options)
        commands.log.append_event(operation, events=output["events"])

    def repeat_removal_checks(self, *, is_restored: bool = False) -> None:
        for lifecycle in self._lifecycles:
            if is_restored:
                lifecycle.recreate_missing_tenant()
            for check in lifecycle.removal_checks:
                check()

    def compare_state_listings(self, tenant: str) -> None:
        """Requires that no job of `tenant` is submitted, finishes or is deleted meanwhile."""

        def list_jobs(*options: str) -> list[tuple[str, str]]:
            home = self._homes_directory / tenant
            output = self.commands.run_command("job list", "--home", home, *options)
            return [(job["job_id"], job["state"]) for job in output["jobs"]]

        jobs = list_jobs()
        for state in ("failed", "cancelled"):
            self.commands.record_comparison(
                "G3",
                f"job list --state {state} of {tenant}",
                list_jobs("--state", state),
                [job for job in jobs if job[1] == state],
            )

    def audit_cluster(self, audit_jobs: Callable[[], None]) -> None:
        """`audit_jobs` must end all other traffic, so that the log and the usage are final."""
        audit_jobs()
        for tenant in LISTED_TENANTS:
            self.compare_state_listings(tenant)
        self.repeat_removal_checks()
        for lifecycle in self._lifecycles:
            for check in lifecycle.job_checks:
                check()
        self.record_audit_log("audit_log")
        usage = self.commands.run_command("tenant usage", *self.commands.cluster_option)
        self.commands.log.append_event("usage", tenants=usage["tenants"] + usage["deleted_tenants"])
