"""The `timeout` argument of a call, and its cancellation."""

import logging
import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from datetime import timedelta

from keylease import _core
from keylease.errors import InvalidArgumentError

# A longer timeout, in seconds, is no limit.
_MAX_TIMEOUT = 1e9


class Deadline:
    """The time `timeout` seconds from now, or no limit for None. `stop_source` ends it early."""

    def __init__(
        self,
        timeout: float | None,
        stop_source: _core.StopSource | None = None,
        *,
        keeps_jobs_on_stop: bool = False,
    ) -> None:
        """With `keeps_jobs_on_stop`, only the timeout cancels the call's jobs."""
        if timeout is not None and not timeout >= 0:
            raise InvalidArgumentError(f"timeout is {timeout}, expected at least 0 seconds")
        # A NumPy number would give its precision to the sum.
        timeout = None if timeout is None else _convert_seconds(timeout)
        self._time = (
            None if timeout is None or timeout > _MAX_TIMEOUT else time.monotonic() + timeout
        )
        self._stop_source = stop_source
        self._keeps_jobs_on_stop = keeps_jobs_on_stop

    def get_remaining_seconds(self) -> float | None:
        return None if self._time is None else max(0.0, self._time - time.monotonic())

    def enforce(self) -> AbstractContextManager[None]:
        """Return a context in which this thread's calls end at the deadline or on Ctrl-C."""
        stops_on_interrupt = (
            threading.current_thread() is threading.main_thread()
            and signal.getsignal(signal.SIGINT) is signal.default_int_handler
        )
        if self._time is None and self._stop_source is None and not stops_on_interrupt:
            return nullcontext()
        return _core.CallScope(
            self.get_remaining_seconds(),
            self._stop_source,
            stops_on_interrupt,
            self._keeps_jobs_on_stop,
        )


def convert_timeout(seconds: float) -> timedelta:
    """Return a duration that is short enough for the clocks of the C++ library."""
    return timedelta(seconds=min(_convert_seconds(seconds), _MAX_TIMEOUT))


@contextmanager
def limit_time(timeout: float | None) -> Iterator[None]:
    """End this thread's calls after `timeout` seconds, and log the secrets that they create."""
    try:
        with Deadline(timeout).enforce():
            yield
    finally:
        for notice in _core.take_new_secret_notices():
            logging.getLogger("keylease").warning("%s", os.fsdecode(notice))


def _convert_seconds(seconds: float) -> float:
    """Return a number of Python for one of NumPy. An `int` may exceed every `float`."""
    return seconds if isinstance(seconds, int) else float(seconds)
