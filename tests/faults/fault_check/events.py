"""Event files: one JSON object per line, timed on CLOCK_MONOTONIC."""

import json
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Event = dict[str, Any]

CLIENT_HISTORY_NAME = "history.jsonl"
INJECTOR_LOG_NAME = "injector.jsonl"
COMMAND_LOG_NAME = "commands.jsonl"
# The longest time for which the cluster may make no progress once all faults are undone.
RECOVERY_TIMEOUT_S = 150
# The longest time in which the healthy nodes must take over from a faulty one, while it is faulty.
SERVICE_TIMEOUT_S = 60
# The longest time from the next use of a corrupt key or constant in a worker to its repair.
MEMORY_REPAIR_TIMEOUT_S = 60


class EventLog:
    """Appends the fault injector's actions and measurements to a file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def append_event(self, operation: str, **fields: Any) -> None:
        line = json.dumps({"operation": operation, "end": time.monotonic(), **fields})
        with self._lock:
            self._file.write(line + "\n")


def read_events(path: Path) -> list[Event]:
    """Returns the complete lines of `path`, or nothing if it does not exist."""
    if not path.exists():
        return []
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def wait_until(
    condition: Callable[[], object], description: str, timeout_s: float = RECOVERY_TIMEOUT_S
) -> None:
    """Polls `condition`, and raises TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {description}")
        time.sleep(0.05)
