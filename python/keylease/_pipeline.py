"""What the two forms of `run_many` share: copies of the batches, their keys and their window."""

import asyncio
import copy
import functools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Generic, TypeAlias, TypeVar

from keylease._core import Plan, ValueLayout, claim_network
from keylease._records import ConvertedInputs, Inputs, OnInvalid, convert_job_inputs
from keylease.errors import (
    DeletedError,
    InvalidArgumentError,
    InvalidInputError,
    MissingKeyError,
    NotFoundError,
)

# A text, to which each batch appends "/" and its index, or a function of the batch.
BatchKeys: TypeAlias = str | Callable[[Any], str] | None

# Records are kept until their result is read, because a new generation needs them again.
_MAX_WINDOW_BYTES = 128 << 20
_MIN_WINDOW_SIZE = 2

_Pending = TypeVar("_Pending", bound=Future[Any] | asyncio.Task[Any])


def iterate_until_error(batches: Iterable[Inputs]) -> Iterator["Inputs | Exception"]:
    """Yield each batch, and then the exception with which `batches` ends, if any."""
    try:
        # Unlike `yield from`, this does not close the caller's generator when the iteration ends.
        for inputs in batches:  # noqa: UP028
            yield inputs
    except Exception as error:
        yield error


def unwrap_batch(inputs: "Inputs | Exception") -> Inputs:
    """Return a batch of `iterate_until_error`, or raise its exception."""
    if isinstance(inputs, Exception):
        raise inputs
    return inputs


class Pipeline(Generic[_Pending]):
    """The batches in flight, oldest first, each represented by a pending result."""

    def __init__(
        self,
        get_plan: Callable[[str | None], Plan],
        list_job_plans: Callable[[], list[Plan]],
        max_in_flight: int,
        on_invalid: OnInvalid,
        keys: BatchKeys,
        may_have_summary_rows: bool,
    ) -> None:
        if max_in_flight < 1:
            raise InvalidArgumentError(f"max_in_flight is {max_in_flight}, expected at least 1")
        self._get_plan = get_plan
        self._list_job_plans = functools.cache(list_job_plans)
        self._plan: Plan | None = None
        self._layouts: list[ValueLayout] = []
        self._max_in_flight = max_in_flight
        self._on_invalid = on_invalid
        self._keys = keys
        self._may_have_summary_rows = may_have_summary_rows
        self._batch_count = 0
        self._window: deque[tuple[_Pending, int]] = deque()
        self._byte_count = 0

    def __len__(self) -> int:
        return len(self._window)

    def load_plan(self, idempotency_key: str | None) -> Plan:
        """Return the plan of all batches. If the circuit no longer runs, the key's job has it."""
        if self._plan is None:
            self._plan = self._get_plan(idempotency_key)
            self._layouts = self._plan.inputs
        return self._plan

    def prepare_batch(self, inputs: Inputs) -> tuple[Plan, ConvertedInputs, str | None]:
        """Return the plan, a copy of the batch, whose arrays may be reused, and its key."""
        key: str | None = None
        if self._keys is not None:
            key = (
                self._keys(inputs) if callable(self._keys) else f"{self._keys}/{self._batch_count}"
            )
        try:
            plan = self.load_plan(key)
        except (NotFoundError, MissingKeyError) as error:
            if key is None or self._on_invalid != "skip" or isinstance(error, DeletedError):
                raise
            # A batch without a valid record has no job, but the circuit's other jobs have plans.
            for job_plan in self._list_job_plans():
                with suppress(InvalidInputError):
                    records = self._convert_batch(inputs, job_plan, job_plan.inputs)
                    if not records.needs_job:
                        return job_plan, records, key
            raise
        return plan, self._convert_batch(inputs, plan, self._layouts), key

    def _convert_batch(
        self, inputs: Inputs, plan: Plan, layouts: list[ValueLayout]
    ) -> ConvertedInputs:
        records = convert_job_inputs(
            inputs,
            layouts,
            self._on_invalid,
            requires_valid_record=plan.is_per_batch,
            summary_plan=plan if self._may_have_summary_rows else None,
        )
        return copy.deepcopy(records)

    def append(self, pending: _Pending, records: ConvertedInputs) -> None:
        byte_count = sum(matrix.nbytes for matrix in records.matrices.values())
        self._window.append((pending, byte_count))
        self._byte_count += byte_count
        self._batch_count += 1

    def has_due_result(self) -> bool:
        """Return whether the oldest result is ready, or must be awaited before the next batch."""
        return (
            len(self) >= self._max_in_flight
            or (len(self) >= _MIN_WINDOW_SIZE and self._byte_count >= _MAX_WINDOW_BYTES)
            or (len(self) > 0 and self._window[0][0].done())
        )

    def pop_oldest(self) -> _Pending:
        # In a forked child, no thread would finish it.
        claim_network()
        pending, byte_count = self._window.popleft()
        self._byte_count -= byte_count
        return pending
