"""One call of an `AsyncClient`: its timeout, its cancellation, its steps and its waits."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Executor, Future
from contextlib import asynccontextmanager, suppress
from typing import ParamSpec, TypeVar
from weakref import WeakKeyDictionary

from keylease import _core
from keylease._deadline import Deadline
from keylease.errors import CancelledError, DeadlineExceededError, KeyleaseError

_Parameters = ParamSpec("_Parameters")
_Value = TypeVar("_Value")


class _SignalDispatcher:
    """Sets the events of one event loop when the C++ library raises their signals."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _core.SignalQueue()
        self.signal_ids = itertools.count()
        self.events: dict[int, asyncio.Event] = {}
        loop.add_reader(self.queue.fileno(), self._set_events)

    def _set_events(self) -> None:
        for signal_id in self.queue.take_ids():
            if event := self.events.get(signal_id):
                event.set()


_dispatchers: WeakKeyDictionary[asyncio.AbstractEventLoop, _SignalDispatcher] = WeakKeyDictionary()


class AsyncCall:
    """Runs blocking steps on a shared executor, and waits between them without a thread."""

    def __init__(
        self, executor: Executor, deadline: Deadline, signal: _core.Signal, event: asyncio.Event
    ) -> None:
        self.signal = signal
        self._executor = executor
        self._deadline = deadline
        self._event = event

    async def run_step(
        self,
        step: Callable[_Parameters, _Value],
        /,
        *arguments: _Parameters.args,
        **options: _Parameters.kwargs,
    ) -> _Value:
        return await asyncio.wrap_future(self._start_step(step, *arguments, **options))

    async def run_step_with_rollback(
        self, step: Callable[[], _Value], roll_back: Callable[[_Value], object]
    ) -> _Value:
        """As `run_step`, but if the call ends first, pass a value of `step` to `roll_back`."""

        def start_rollback(finished: Future[_Value]) -> None:
            if not finished.cancelled() and finished.exception() is None:
                with suppress(RuntimeError):
                    self._executor.submit(roll_back, finished.result())

        future = self._start_step(step)
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            future.add_done_callback(start_rollback)
            raise

    def _start_step(
        self,
        step: Callable[_Parameters, _Value],
        /,
        *arguments: _Parameters.args,
        **options: _Parameters.kwargs,
    ) -> Future[_Value]:
        def run_with_deadline() -> _Value:
            with self._deadline.enforce():
                return step(*arguments, **options)

        try:
            return self._executor.submit(run_with_deadline)
        except RuntimeError:
            raise CancelledError("the client is closed") from None

    async def wait_for_signal(self) -> None:
        """Return once `signal` has been raised since the last return."""
        await self._event.wait()
        self._event.clear()


@asynccontextmanager
async def open_call(executor: Executor, timeout: float | None) -> AsyncIterator[AsyncCall]:
    """Return a context whose work in the C++ library is stopped if an exception leaves it."""
    # In a forked child, the executor has no threads.
    _core.claim_network()
    stop_source = _core.StopSource()
    deadline = Deadline(timeout, stop_source)
    loop = asyncio.get_running_loop()
    if (dispatcher := _dispatchers.get(loop)) is None:
        dispatcher = _dispatchers[loop] = _SignalDispatcher(loop)
    signal_id = next(dispatcher.signal_ids)
    event = dispatcher.events[signal_id] = asyncio.Event()
    try:
        async with asyncio.timeout(deadline.get_remaining_seconds()):
            yield AsyncCall(executor, deadline, dispatcher.queue.create_signal(signal_id), event)
    except BaseException as error:
        stop_source.request_stop()
        if isinstance(error, TimeoutError) and not isinstance(error, KeyleaseError):
            raise DeadlineExceededError("the call's timeout has expired") from error
        raise
    finally:
        del dispatcher.events[signal_id]
