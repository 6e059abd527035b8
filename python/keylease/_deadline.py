"""The `timeout` argument of a call."""

import time
from contextlib import AbstractContextManager, nullcontext

from keylease import _core
from keylease.errors import InvalidArgumentError

# A longer timeout, in seconds, is no limit.
_MAX_TIMEOUT = 1e9


class Deadline:
    """The time `timeout` seconds from now, or no limit for None."""

    def __init__(self, timeout: float | None) -> None:
        if timeout is not None and not timeout >= 0:
            raise InvalidArgumentError(f"timeout is {timeout}, expected at least 0 seconds")
        self._time = (
            None if timeout is None or timeout > _MAX_TIMEOUT else time.monotonic() + timeout
        )

    def enforce(self) -> AbstractContextManager[None]:
        """Return a context in which this thread's calls fail once the deadline has passed."""
        if self._time is None:
            return nullcontext()
        return _core.DeadlineScope(max(0.0, self._time - time.monotonic()))


def limit_time(timeout: float | None) -> AbstractContextManager[None]:
    """Return a context that ends this thread's calls after `timeout` seconds."""
    return Deadline(timeout).enforce()
