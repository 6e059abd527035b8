"""Runs the `keylease` command, and records each attempt with the answer that the manual states."""

import contextlib
import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from fault_check.events import COMMAND_LOG_NAME, RECOVERY_TIMEOUT_S, Event, EventLog
from fault_check.history import INDEFINITE_CODES

ANSWER_TIMEOUT_S = 2 * RECOVERY_TIMEOUT_S
RETRY_DELAY_S = 0.2
# P1 permits a job to fail. A repeated `run` then makes another one.
REPEATED_CODES = (*INDEFINITE_CODES, "ATTEMPTS_EXHAUSTED")


@dataclass(frozen=True)
class AuditEntry:
    """An event that a command may cause, and must have caused if it succeeds and `is_required`."""

    tenant_id: str
    certificate: str
    action: str
    # May name fields of the command's output, as in "generation {generation}".
    target: str
    is_required: bool = True

    def describe(self, output: Event) -> Event:
        """The target is None if it depends on an output that the attempt did not give."""
        try:
            return asdict(self) | {"target": self.target.format_map(output)}
        except KeyError:
            return asdict(self) | {"target": None}


class CommandRunner:
    """Thread-safe."""

    def __init__(self, programs: Path, cluster_directory: Path, output_directory: Path) -> None:
        self.cluster_option = ("--cluster", cluster_directory)
        self.log = EventLog(output_directory / COMMAND_LOG_NAME)
        self._program = programs / "keylease"

    def run_attempt(self, name: str, *arguments: object) -> tuple[str, Event]:
        """Returns the code and the output, and records nothing."""
        command = [str(self._program), *name.split(), *map(str, arguments), "--json"]
        process = subprocess.run(
            command, capture_output=True, text=True, timeout=2 * ANSWER_TIMEOUT_S, check=False
        )
        if not process.stdout:
            return f"exit status {process.returncode}", {"error": process.stderr}
        output: Event = json.loads(process.stdout)
        return output["error"]["code"] if "error" in output else "OK", output

    def run_command(
        self,
        name: str,
        *arguments: object,
        promise: str = "G7",
        expected_code: str = "OK",
        code_after_effect: str = "",
        audit_entries: Sequence[AuditEntry] = (),
    ) -> Event:
        """Repeats the command until its answer is final, and returns its output.

        `code_after_effect` is permitted too if an earlier attempt may have taken effect. An
        unexpected answer violates `promise`, and raises RuntimeError if a success was expected.
        """
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        expected_codes = [expected_code]
        while True:
            begin = time.monotonic()
            code, output = self.run_attempt(name, *arguments)
            is_final = code not in REPEATED_CODES or time.monotonic() > deadline
            self.log.append_event(
                "command",
                begin=begin,
                name=name,
                arguments=list(map(str, arguments)),
                code=code,
                error=output.get("error"),
                is_final=is_final,
                expected_codes=expected_codes,
                promise=promise,
                audit_entries=[entry.describe(output) for entry in audit_entries],
            )
            if is_final:
                break
            expected_codes = [expected_code, code_after_effect]
            time.sleep(RETRY_DELAY_S)
        if expected_code == "OK" and code not in expected_codes:
            raise RuntimeError(f"keylease {name} failed: {output}")
        return output

    def record_comparison(
        self, promise: str, description: str, actual: object, expected: object
    ) -> None:
        self.log.append_event(
            "comparison", promise=promise, description=description, actual=actual, expected=expected
        )


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], None]) -> Iterator[None]:
    """Runs `action` at least once. The block's end waits for it, and raises its exception."""
    is_stopped = threading.Event()

    def repeat_action() -> None:
        action()
        while not is_stopped.is_set():
            action()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()
