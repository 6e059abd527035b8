"""One tenant at `auto` from its creation to its deletion, through the commands of the manual."""

import csv
import json
import random
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from fault_check.commands import AuditEntry, CommandRunner
from fault_check.events import Event

# Starts every row label and idempotency key, so that the audit log can be searched for them.
PATIENT_MARKER = "patient-"
CATALOG_TENANT_ID = "catalog~0"
CIRCUIT_NAME = "risk"
COLUMNS = ["a", "b", "c"]
RECORD_COUNT = 5


@dataclass(frozen=True)
class Home:
    directory: Path
    certificate: str


class Lifecycle:
    def __init__(
        self, commands: CommandRunner, directory: Path, label: str, generator: random.Random
    ) -> None:
        """`label` is NAME, or NAME~N for the Nth tenant of that name."""
        # Commands whose answer must never change: reads of jobs, and refusals of certificates.
        self.job_checks: list[Callable[[], object]] = []
        self.removal_checks: list[Callable[[], object]] = []
        self._commands = commands
        self._directory = directory
        self._label = label
        self._tenant_id = ""
        self._name = label.partition("~")[0]
        self._generator = generator
        self._weights = [generator.uniform(-0.5, 0.5) for _ in COLUMNS]
        self._homes: list[Home] = []
        self._is_deleted = False
        directory.mkdir(parents=True)
        self._records = self._write_records("records.csv")

    def _write_records(self, file_name: str) -> dict[str, list[float]]:
        records = {
            f"{PATIENT_MARKER}{index}": [self._generator.uniform(-1, 1) for _ in COLUMNS]
            for index in range(RECORD_COUNT)
        }
        with (self._directory / file_name).open("w") as file:
            rows = [[label, *values] for label, values in records.items()]
            csv.writer(file).writerows([["id", *COLUMNS], *rows])
        return records

    def _write_circuit(self, name: str) -> Path:
        circuit = {
            "name": name,
            "encryption": "public_key",
            "inputs": [
                {"name": "x", "length": len(COLUMNS), "columns": COLUMNS, "min": -1, "max": 1}
            ],
            "nodes": [
                {
                    "name": "sum",
                    "op": "affine",
                    "inputs": ["x"],
                    "weights": [self._weights],
                    "bias": [0],
                },
                {"name": "square", "op": "multiply", "inputs": ["sum", "sum"]},
            ],
            "outputs": ["square"],
        }
        path = self._directory / f"{name}.json"
        path.write_text(json.dumps(circuit))
        return path

    def _make_entry(
        self, home: Home | None, action: str, target: str, *, is_required: bool = True
    ) -> AuditEntry:
        certificate = home.certificate if home else "operator"
        return AuditEntry(self._label, certificate, action, target, is_required)

    def _run_as_tenant(self, home: Home, name: str, *arguments: object, **options: Any) -> Event:
        return self._commands.run_command(name, *arguments, "--home", home.directory, **options)

    def _run_as_operator(self, name: str, *arguments: object, **options: Any) -> Event:
        commands = self._commands
        return commands.run_command(name, *arguments, *commands.cluster_option, **options)

    def _list_input_options(self, file_name: str = "records.csv") -> list[object]:
        return ["--input", self._directory / file_name, "--id-column", "id"]

    def _issue_certificate(
        self, command: str, home_name: str, *arguments: object, entries: tuple[AuditEntry, ...] = ()
    ) -> Home:
        directory = self._directory / home_name
        output = self._run_as_operator(
            command,
            *(self._name, "--home", directory, *arguments),
            audit_entries=[*entries, self._make_entry(None, "issue_certificate", "{serial}")],
        )
        if not self._tenant_id:
            self._tenant_id = output["tenant_id"]
            self._commands.log.append_event(
                "identify_tenant", tenant=self._label, tenant_id=self._tenant_id
            )
        description = f"the identifier in the {home_name} certificate of {self._label}"
        self._commands.record_comparison("G5", description, output["tenant_id"], self._tenant_id)
        self._homes.append(Home(directory, output["serial"]))
        return self._homes[-1]

    def _decrypt_result(self, home: Home, name: str, *arguments: object, **options: Any) -> Event:
        """Runs a command that writes a result of records.csv, and records its error."""
        path = self._directory / "result.csv"
        job = self._run_as_tenant(home, name, *arguments, "--output", path, **options)
        with path.open() as file:
            values = {row["id"]: float(row["square"]) for row in csv.DictReader(file)}
        path.unlink()
        correct_labels = [
            label
            for label, value in values.items()
            if abs(value - self._compute_expected_value(label)) <= job["error_bound"]
        ]
        description = f"the correct rows of job {job['job_id']}"
        self._commands.record_comparison("P1", description, correct_labels, list(self._records))
        return job

    def _compute_expected_value(self, label: str) -> float:
        return sum(w * x for w, x in zip(self._weights, self._records[label], strict=True)) ** 2

    def _run_job(self, home: Home, circuit_name: str, key: str) -> Event:
        return self._decrypt_result(
            home,
            "run",
            *(circuit_name, *self._list_input_options()),
            *("--idempotency-key", PATIENT_MARKER + key),
            audit_entries=[
                self._make_entry(home, action, "{job_id}")
                for action in ("submit_job", "read_result")
            ],
        )

    def _read_result(self, home: Home, job_id: str) -> None:
        self._decrypt_result(
            *(home, "job result", job_id),
            *("--labels", self._directory / "records.csv", "--id-column", "id"),
            promise="P2",
            audit_entries=[self._make_entry(home, "read_result", job_id)],
        )

    def _expect_refused_run(
        self, home: Home, circuit_name: str, promise: str, code: str, *options: object
    ) -> None:
        self._run_as_tenant(
            *(home, "run", circuit_name, "--output", self._directory / "refused.csv"),
            *(options or self._list_input_options()),
            promise=promise,
            expected_code=code,
        )

    def _encrypt_batch(self, home: Home, file_name: str) -> Path:
        path = self._directory / file_name
        self._run_as_tenant(
            home, "encrypt", CIRCUIT_NAME, *self._list_input_options(), "--output", path
        )
        return path

    def _expect_refused_certificate(self, home: Home, promise: str) -> None:
        check = partial(
            self._run_as_tenant,
            home,
            "job list",
            promise=promise,
            expected_code="PERMISSION_DENIED",
        )
        check()
        self.removal_checks.append(check)

    def _create_tenant(self) -> tuple[Home, Home]:
        """Returns the homes of an administrator and of a ward."""
        creation = self._make_entry(None, "create_tenant", self._name)
        admin = self._issue_certificate("tenant create", "admin", entries=(creation,))
        for command, field in (("job list", "jobs"), ("circuit list", "circuits")):
            entries = self._run_as_tenant(admin, command)[field]
            self._commands.record_comparison("G10", f"the {field} of a new tenant", entries, [])
        self._run_as_tenant(
            *(admin, "circuit register", self._write_circuit(CIRCUIT_NAME)),
            audit_entries=[self._make_entry(admin, "register_circuit", CIRCUIT_NAME)],
        )
        generation = self._make_entry(admin, "generate_keys", "generation {generation}")
        self._run_as_tenant(admin, "keys generate", audit_entries=[generation])
        self._run_as_tenant(admin, "keys create-ward", self._directory / "ward")
        return admin, self._issue_certificate(
            "tenant issue-certificate", "ward", "--role", "submit"
        )

    def _exceed_submit_role(self, admin: Home) -> None:
        """The home has the secrets, so that only the service can refuse."""
        shutil.copytree(admin.directory, self._directory / "submitter")
        home = self._issue_certificate("tenant issue-certificate", "submitter", "--role", "submit")
        for command in (
            ("keys generate",),
            ("circuit register", self._write_circuit("forbidden")),
            ("circuit delete", CIRCUIT_NAME),
            ("audit list",),
        ):
            self._run_as_tenant(home, *command, promise="G5", expected_code="PERMISSION_DENIED")

    def _rotate_keys(self, admin: Home, ward: Home) -> str:
        """Returns a job that the ward submitted while the next generation was prepared."""
        compare = partial(self._commands.record_comparison, "P4")
        prepared = self._run_as_tenant(
            *(admin, "keys generate", "--prepare"),
            audit_entries=[self._make_entry(admin, "change_keys", "generation {generation}")],
        )["generation"]
        stale_batch = self._encrypt_batch(ward, "stale.batch")
        job = self._run_as_tenant(
            *(ward, "submit", self._encrypt_batch(ward, "ward.batch")),
            audit_entries=[self._make_entry(ward, "submit_job", "{job_id}")],
        )
        compare("the generation of a job before the activation", job["generation"], prepared - 1)
        self._run_as_tenant(
            *(admin, "keys activate"),
            code_after_effect="FAILED_PRECONDITION",
            audit_entries=[self._make_entry(admin, "generate_keys", f"generation {prepared}")],
        )
        state = self._run_as_tenant(ward, "job status", job["job_id"])["state"]
        compare("the state of a job after the activation", state, "succeeded")
        self._run_as_tenant(
            ward, "submit", stale_batch, promise="P4", expected_code="STALE_GENERATION"
        )
        generation = self._run_as_tenant(admin, "keys status")["generation"]
        compare("the generation after the activation", generation, prepared)
        return str(job["job_id"])

    def _repeat_idempotent_job(self, admin: Home, job_id: str) -> None:
        repeated_id = self._run_job(admin, CIRCUIT_NAME, "first")["job_id"]
        self._commands.record_comparison("G1", "the job of a repeated key", repeated_id, job_id)
        self._write_records("other.csv")
        key_option = ("--idempotency-key", f"{PATIENT_MARKER}first")
        other_options = (*self._list_input_options("other.csv"), *key_option)
        self._expect_refused_run(admin, CIRCUIT_NAME, "G1", "ALREADY_EXISTS", *other_options)
        self._run_as_tenant(
            admin,
            "job delete",
            job_id,
            audit_entries=[self._make_entry(admin, "delete_job", job_id)],
        )
        options = (*self._list_input_options(), *key_option)
        self._expect_refused_run(admin, CIRCUIT_NAME, "G3", "DELETED", *options)

    def _run_catalog_model(self, admin: Home) -> str:
        """Returns a job of a model that has been withdrawn since."""
        name = f"model-{self._directory.name}"
        make_catalog_entry = partial(AuditEntry, CATALOG_TENANT_ID, "operator")
        self._run_as_operator(
            *("catalog publish", self._write_circuit(name)),
            audit_entries=[
                make_catalog_entry("publish_model", name),
                make_catalog_entry("create_tenant", "", is_required=False),
            ],
        )
        subscription = self._make_entry(admin, "subscribe_circuit", name)
        self._run_as_tenant(admin, "circuit subscribe", name, audit_entries=[subscription])
        job_id = self._run_job(admin, name, "model")["job_id"]
        withdrawal = make_catalog_entry("withdraw_model", name)
        self._run_as_operator("catalog withdraw", name, audit_entries=[withdrawal])
        self._expect_refused_run(admin, name, "G10", "NOT_FOUND")
        return str(job_id)

    def run_commands(self) -> None:
        """Leaves the tenant with two results, a deleted job and circuit, and a revoked ward."""
        admin, ward = self._create_tenant()
        deleted_id = self._run_job(admin, CIRCUIT_NAME, "first")["job_id"]
        self._exceed_submit_role(admin)
        kept_ids = [self._rotate_keys(admin, ward)]
        self._repeat_idempotent_job(admin, deleted_id)
        kept_ids.append(self._run_catalog_model(admin))
        self._run_as_tenant(
            *(admin, "circuit delete", CIRCUIT_NAME),
            code_after_effect="NOT_FOUND",
            audit_entries=[self._make_entry(admin, "delete_circuit", CIRCUIT_NAME)],
        )
        self._run_as_operator(
            *("tenant revoke", self._name, "--serial", ward.certificate),
            audit_entries=[self._make_entry(None, "revoke_certificate", ward.certificate)],
        )
        self._expect_refused_certificate(ward, "G5")
        self.job_checks = [
            *(partial(self._read_result, admin, job_id) for job_id in kept_ids),
            partial(
                self._run_as_tenant,
                admin,
                "job status",
                deleted_id,
                promise="G3",
                expected_code="DELETED",
            ),
            partial(self._expect_refused_run, admin, CIRCUIT_NAME, "G10", "NOT_FOUND"),
        ]
        for check in self.job_checks:
            check()

    def delete_tenant(self) -> None:
        deletion = self._make_entry(None, "delete_tenant", self._name)
        self._run_as_operator("tenant delete", self._name, "--yes", audit_entries=[deletion])
        self.job_checks = []
        self._is_deleted = True
        for home in self._homes:
            self._expect_refused_certificate(home, "G10")

    def recreate_missing_tenant(self) -> None:
        """The manual's step after a restore, for a tenant that is newer than the backup."""
        if self._is_deleted:
            return
        tenants = self._run_as_operator("tenant list")["tenants"]
        if any(tenant["tenant_id"] == self._tenant_id for tenant in tenants):
            return
        self._commands.log.append_event("missing_tenant", tenant=self._label)
        for home in self._homes:
            self._run_as_tenant(home, "job list", promise="G5", expected_code="NOT_FOUND")
        self._run_as_operator("tenant create", self._name, "--home", self._homes[0].directory)
        # Its certificate precedes the restore, and was not revoked.
        self._run_as_tenant(self._homes[-1], "job list", promise="G11")
