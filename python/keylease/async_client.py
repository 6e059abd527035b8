"""`Client` for asyncio."""

import asyncio
import functools
import os
from collections.abc import (
    AsyncGenerator,
    AsyncIterable,
    AsyncIterator,
    Callable,
    Coroutine,
    Iterable,
)
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from keylease import _core
from keylease._async_call import AsyncCall, open_call
from keylease._core import Plan
from keylease._deadline import Deadline
from keylease._pipeline import BatchKeys, Pipeline, iterate_until_error, unwrap_batch
from keylease._records import ConvertedInputs, Inputs, OnInvalid
from keylease.batch import EncryptedBatch
from keylease.circuit import Circuit
from keylease.client import Client, ProgressCallback
from keylease.errors import DeadlineExceededError
from keylease.job import Job
from keylease.result import Result, create_skipped_result
from keylease.scorer import Scorer
from keylease.seal import SealSecrets

_Parameters = ParamSpec("_Parameters")
_Value = TypeVar("_Value")


def _make_coroutine(
    method: Callable[Concatenate[Any, _Parameters], _Value],
) -> Callable[Concatenate[Any, _Parameters], Coroutine[Any, Any, _Value]]:
    """Turn a method of the blocking class into one step of the class that wraps it."""

    @functools.wraps(method)
    async def call_method(self: Any, /, *arguments: Any, **options: Any) -> _Value:
        async with open_call(self._executor, options.get("timeout")) as call:
            return await call.run_step(method, self._blocking, *arguments, **options)

    return call_method


class AsyncClient:
    """`Client`'s methods as coroutines. Cancelling one, or its timeout, cancels its work.

    A few shared threads encrypt, decrypt and make the short calls. A job in flight holds none.
    """

    def __init__(self, home: str | os.PathLike[str] | None = None, **options: Any) -> None:
        """Take the arguments of `Client`."""
        self._blocking = Client(home, **options)
        self._executor = ThreadPoolExecutor(
            min(32, len(os.sched_getaffinity(0)) + 4), thread_name_prefix="keylease"
        )
        self.home = self._blocking.home

    @property
    def seal_secret(self) -> SealSecrets | None:
        """As `Client.seal_secret`. It can be assigned."""
        return self._blocking.seal_secret

    @seal_secret.setter
    def seal_secret(self, seal_secret: SealSecrets | None) -> None:
        self._blocking.seal_secret = seal_secret

    @property
    def may_have_summary_rows(self) -> bool:
        """As `Client.may_have_summary_rows`. It can be assigned."""
        return self._blocking.may_have_summary_rows

    @may_have_summary_rows.setter
    def may_have_summary_rows(self, may_have_summary_rows: bool) -> None:
        self._blocking.may_have_summary_rows = may_have_summary_rows

    @property
    def progress(self) -> ProgressCallback | None:
        """As `Client.progress`. It can be assigned."""
        return self._blocking.progress

    @progress.setter
    def progress(self, progress: ProgressCallback | None) -> None:
        self._blocking.progress = progress

    async def close(self) -> None:
        """End the calls in progress with `CancelledError`. Accepted jobs continue."""
        await asyncio.to_thread(self._blocking.close)
        self._executor.shutdown(wait=False)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    register_circuit = _make_coroutine(Client.register_circuit)
    get_circuit = _make_coroutine(Client.get_circuit)
    delete_circuit = _make_coroutine(Client.delete_circuit)
    list_catalog = _make_coroutine(Client.list_catalog)
    subscribe_circuit = _make_coroutine(Client.subscribe_circuit)
    get_plan = _make_coroutine(Client.get_plan)
    generate_keys = _make_coroutine(Client.generate_keys)
    activate_keys = _make_coroutine(Client.activate_keys)
    get_key_status = _make_coroutine(Client.get_key_status)
    create_ward = _make_coroutine(Client.create_ward)
    extend_keys = _make_coroutine(Client.extend_keys)
    add_target = _make_coroutine(Client.add_target)
    delete_target = _make_coroutine(Client.delete_target)
    list_seal_steps = _make_coroutine(Client.list_seal_steps)
    import_seal_keys = _make_coroutine(Client.import_seal_keys)
    encrypt = _make_coroutine(Client.encrypt)
    list_jobs = _make_coroutine(Client.list_jobs)
    delete_jobs = _make_coroutine(Client.delete_jobs)

    async def run(
        self,
        circuit: Circuit | str,
        inputs: Inputs,
        *,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: str | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Encrypt, submit, wait, and return the decrypted and verified result."""

        def convert_records() -> tuple[Plan, ConvertedInputs]:
            plan = self._blocking._get_request_plan(circuit, idempotency_key)
            return plan, self._blocking._convert_inputs(
                inputs, plan, on_invalid, requires_valid_record=plan.is_per_batch
            )

        async with open_call(self._executor, timeout) as call:
            plan, records = await call.run_step(convert_records)
            return await self._run_records(call, plan, records, idempotency_key)

    async def run_many(
        self,
        circuit: Circuit | str,
        batches: Iterable[Inputs] | AsyncIterable[Inputs],
        *,
        max_in_flight: int = 64,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: BatchKeys = None,
        timeout: float | None = None,
    ) -> AsyncGenerator[Result, None]:
        """As `Client.run_many`, but the jobs in flight are cancelled when the iteration ends."""
        deadline = Deadline(timeout)

        def get_plan(key: str | None) -> Plan:
            client = self._blocking
            return client._connection.track_plan(client._get_request_plan(circuit, key))

        pipeline = Pipeline[asyncio.Task[Result]](
            get_plan,
            lambda: self._blocking._list_keyed_job_plans(circuit),
            max_in_flight,
            on_invalid,
            idempotency_key,
            self.may_have_summary_rows,
        )
        if idempotency_key is None:
            async with open_call(self._executor, timeout) as call:
                await call.run_step(pipeline.load_plan, None)

        async def run_batch(plan: Plan, records: ConvertedInputs, key: str | None) -> Result:
            async with open_call(self._executor, deadline.get_remaining_seconds()) as call:
                return await self._run_records(call, plan, records, key)

        try:
            async for inputs in _iterate_batches(batches, deadline):
                try:
                    batch = unwrap_batch(inputs)
                    async with open_call(self._executor, deadline.get_remaining_seconds()) as call:
                        plan, records, key = await call.run_step(pipeline.prepare_batch, batch)
                except Exception:
                    while pipeline:
                        yield await pipeline.pop_oldest()
                    raise
                pipeline.append(asyncio.create_task(run_batch(plan, records, key)), records)
                while pipeline.has_due_result():
                    yield await pipeline.pop_oldest()
            while pipeline:
                yield await pipeline.pop_oldest()
        finally:
            tasks = [pipeline.pop_oldest() for _ in range(len(pipeline))]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def create_scorer(
        self, circuit: Circuit | str, *, timeout: float | None = None
    ) -> "AsyncScorer":
        """As `Client.create_scorer`."""
        async with open_call(self._executor, timeout) as call:
            return AsyncScorer(self, await call.run_step(self._blocking.create_scorer, circuit))

    async def submit(
        self,
        circuit: Circuit | str,
        inputs: Inputs,
        *,
        timeout: float | None = None,
        **options: Any,
    ) -> "AsyncJob":
        """As `Client.submit`."""

        def cancel_job(job: Job) -> None:
            if options.get("idempotency_key") is None:
                job.cancel()

        async with open_call(self._executor, timeout) as call:
            job = await call.run_step_with_rollback(
                lambda: self._blocking.submit(circuit, inputs, **options), cancel_job
            )
            return AsyncJob(self, job)

    async def submit_batch(
        self, batch: EncryptedBatch, *, timeout: float | None = None
    ) -> "AsyncJob":
        """As `Client.submit_batch`."""
        async with open_call(self._executor, timeout) as call:
            return AsyncJob(self, await call.run_step(self._blocking.submit_batch, batch))

    def get_job(self, job_id: str) -> "AsyncJob":
        """As `Client.get_job`."""
        return AsyncJob(self, self._blocking.get_job(job_id))

    async def _run_records(
        self, call: AsyncCall, plan: Plan, records: ConvertedInputs, idempotency_key: str | None
    ) -> Result:
        if not records.needs_job:
            return create_skipped_result(plan, records)
        client = self._blocking
        callbacks = client._make_callbacks()

        def start_job() -> tuple[_core.Submission, _core.PendingJob]:
            submission = client._create_submission(plan, records, idempotency_key)
            return submission, submission.start(callbacks, call.signal)

        submission, job = await call.run_step(start_job)
        while True:
            await call.wait_for_signal()
            if encrypted_result := submission.finish_attempt(job, callbacks):
                return await call.run_step(
                    client._decrypt, encrypted_result, records.get_summary(), callbacks
                )
            job = await call.run_step(submission.start, callbacks, call.signal)


class AsyncJob:
    """`Job`'s methods as coroutines. Cancelling a wait leaves the job running."""

    def __init__(self, client: AsyncClient, job: Job) -> None:
        """Use `AsyncClient.submit` or `AsyncClient.get_job`."""
        self._executor = client._executor
        self._blocking = job

    @property
    def job_id(self) -> str:
        """As `Job.job_id`."""
        return self._blocking.job_id

    @job_id.setter
    def job_id(self, job_id: str) -> None:
        self._blocking.job_id = job_id

    get_status = _make_coroutine(Job.get_status)
    cancel = _make_coroutine(Job.cancel)
    delete = _make_coroutine(Job.delete)

    async def get_result(
        self,
        timeout: float | None = None,
        *,
        index: Iterable[object] | None = None,
        inputs: "Inputs | None" = None,
    ) -> Result:
        """As `Job.get_result`."""
        job = self._blocking
        async with open_call(self._executor, timeout or None) as call:
            if timeout == 0:
                return await call.run_step(job.get_result, 0, index=index, inputs=inputs)
            callbacks = job._client._make_callbacks()
            pending = await call.run_step(
                _core.PendingJob.start_wait, job._client._connection, self.job_id, call.signal
            )
            await call.wait_for_signal()
            return await call.run_step(
                job._decrypt, pending.take_result(callbacks), index, inputs, callbacks
            )

    def __repr__(self) -> str:
        return f"<keylease.AsyncJob {self.job_id}>"


class AsyncScorer:
    """`Scorer` for coroutines. Share it between tasks."""

    def __init__(self, client: AsyncClient, scorer: Scorer) -> None:
        """Use `AsyncClient.create_scorer`."""
        self._client = client._blocking
        self._executor = client._executor
        self._blocking = scorer

    async def score(self, record: Inputs, *, timeout: float | None = None) -> Result:
        """Return a result with one row: the outputs of `record`. Its job is deleted."""
        connection = self._client._connection
        records = self._blocking._convert_record(record)
        async with open_call(self._executor, timeout) as call:
            scoring = self._blocking._scorer.start_call(connection, records.matrices, call.signal)
            try:
                await call.wait_for_signal()
                while not scoring.is_completed():
                    await call.run_step(
                        scoring.run_step, connection, self._client._make_callbacks()
                    )
                    await call.wait_for_signal()
                return Result(
                    *scoring.get_result(), records.row_index, {}, records.unknown_category_counts
                )
            finally:
                scoring.leave()


async def _iterate_batches(
    batches: Iterable[Inputs] | AsyncIterable[Inputs], deadline: Deadline
) -> AsyncIterator["Inputs | Exception"]:
    """Yield each batch, and an error if `batches` raises one or `deadline` passes during a wait."""
    if not isinstance(batches, AsyncIterable):
        for inputs in iterate_until_error(batches):
            yield inputs
        return
    iterator = aiter(batches)
    while True:
        timeout = asyncio.timeout(deadline.get_remaining_seconds())
        try:
            async with timeout:
                inputs = await anext(iterator)
        except StopAsyncIteration:
            return
        except Exception as error:
            message = "the call's timeout has expired in the wait for a batch"
            yield DeadlineExceededError(message) if timeout.expired() else error
            return
        yield inputs
