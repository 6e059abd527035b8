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
# The longest time for which the cluster may make no progress once all faults are undone.
RECOVERY_TIMEOUT_S = 150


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


def wait_until(condition: Callable[[], object], description: str) -> None:
    """Polls `condition`, and raises TimeoutError after RECOVERY_TIMEOUT_S."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {RECOVERY_TIMEOUT_S} s for {description}")
        time.sleep(0.05)
