"""A thread pool that does not keep the interpreter from exiting."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

_Value = TypeVar("_Value")


class DaemonPool:
    """Python joins the threads of a `ThreadPoolExecutor` before `atexit` handlers can stop them.

    Call `shutdown` at the latest from such a handler. One thread at a time may submit.
    """

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._threads: list[threading.Thread] = []
        self._calls: SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._is_shut_down = False

    def submit(self, function: Callable[..., _Value], *arguments: Any) -> Future[_Value]:
        future: Future[_Value] = Future()
        if self._is_shut_down:
            future.cancel()
            return future
        if len(self._threads) < self._max_thread_count:
            thread = threading.Thread(target=self._run_calls, daemon=True)
            thread.start()
            self._threads.append(thread)
        self._calls.put((future, lambda: function(*arguments)))
        return future

    def shutdown(self, *, waits: bool) -> None:
        """Cancel the queued calls. With `waits`, wait for the running ones."""
        self._is_shut_down = True
        for _ in self._threads:
            self._calls.put(None)
        if waits:
            for thread in self._threads:
                thread.join()

    def _run_calls(self) -> None:
        while (call := self._calls.get()) is not None:
            self._run_call(*call)
            # An idle thread must not keep the call's records and result.
            del call

    def _run_call(self, future: Future[Any], function: Callable[[], Any]) -> None:
        if self._is_shut_down:
            future.cancel()
            return
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)
