"""A tenant's connection to a cluster."""

import copy
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeAlias

from keylease import _core
from keylease._core import EncryptedBatch, JobStatus, KeyReport, Parameters, Plan
from keylease._records import Floats, Inputs, convert_inputs, get_row_labels
from keylease.circuit import Circuit, resolve_parameters
from keylease.errors import CancelledError, InvalidArgumentError, PlanMismatchError
from keylease.result import Result
from keylease.seal import LockedSealSecret, SealSecret

if TYPE_CHECKING:
    import pandas as pd

# Takes the phase, such as "encrypting", the completed count and the total count.
ProgressCallback: TypeAlias = Callable[[str, int, int], object]
_RowLabels: TypeAlias = "pd.Index[Any] | None"


class Client:
    """Registers circuits, manages keys and runs jobs. Thread-safe; it releases the GIL.

    A `circuit` argument is the name of a registered circuit, or a `Circuit`, which the client
    registers at its first use. `inputs` is an array or data frame with one row per record, or a
    mapping of input names to those.
    """

    def __init__(
        self,
        home: str | os.PathLike[str] | None = None,
        *,
        seal_secret: SealSecret | None = None,
        progress: ProgressCallback | None = None,
        unavailable_timeout: float = 30,
        overloaded_timeout: float = 300,
        thread_count: int = 0,
    ) -> None:
        """Open a tenant's home directory. The connection is made at first use.

        Args:
            home: The directory from `keylease tenant create`. The default is `$KEYLEASE_HOME`.
            seal_secret: Encrypts and decrypts instead of the keyring. The attribute of this name
                can be assigned later.
            progress: Called during long operations. An exception from it stops the operation.
            unavailable_timeout: Seconds for which a request is repeated while no gateway serves it.
            overloaded_timeout: Seconds for which a request is repeated under backpressure.
            thread_count: For key generation, encryption and decryption. Zero means one per CPU.
        """
        home = home or os.environ.get("KEYLEASE_HOME")
        if not home:
            raise InvalidArgumentError("pass a tenant's home directory, or set KEYLEASE_HOME")
        self.home = Path(home)
        self.seal_secret = seal_secret
        self.progress = progress
        self._thread_count = thread_count
        self._seal_lock = threading.Lock()
        self._registered_names: set[str] = set()
        self._open_connection: _core.Client | None = _core.Client.open(
            home,
            timedelta(seconds=unavailable_timeout),
            timedelta(seconds=overloaded_timeout),
            thread_count,
        )

    def close(self) -> None:
        """End the calls in progress with `CancelledError`. Accepted jobs continue."""
        connection, self._open_connection = self._open_connection, None
        if connection is not None:
            connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def register_circuit(self, circuit: Circuit) -> None:
        """Register `circuit`, replacing one of the same name."""
        self._connection.register_circuit(circuit.json_text)
        self._registered_names.add(circuit.name)

    def get_circuit(self, name: str) -> Circuit:
        """Return a registered circuit."""
        return Circuit(self._connection.get_circuit(name))

    def get_plan(self, circuit: Circuit | str) -> Plan:
        """Return the plan that a job would run with the current keys."""
        if isinstance(circuit, str):
            return self._connection.get_plan(circuit)
        # Another process may have replaced the circuit, and its plan must not run in place of this.
        if circuit.name in self._registered_names:
            plan = self._connection.get_plan(circuit.name)
            if circuit.is_source_of(plan):
                return plan
        self.register_circuit(circuit)
        plan = self._connection.get_plan(circuit.name)
        if not circuit.is_source_of(plan):
            raise PlanMismatchError(
                f"circuit {circuit.name!r} was replaced concurrently; try again"
            )
        return plan

    def generate_keys(
        self,
        parameters: str | Parameters,
        *,
        steps: Iterable[int] | None = None,
        immediate: bool = False,
    ) -> KeyReport:
        """Create the next key generation, and return once it is acknowledged.

        Args:
            parameters: "small", "medium", "full", or custom `Parameters`.
            steps: Whole keys for these rotations, in slots, and for relinearization. By default,
                the key slices that the registered circuits need.
            immediate: Fails the previous generation's jobs instead of letting them finish.
        """
        return self._connection.generate_keys(
            resolve_parameters(parameters),
            None if steps is None else list(steps),
            immediate,
            self._make_callbacks(),
        )

    def extend_keys(self) -> KeyReport:
        """Add the keys that newly registered circuits lack to the current generation."""
        return self._connection.extend_keys(self._make_callbacks())

    def add_target(self, name: str) -> None:
        """Create a named secret for `switch_key` outputs."""
        self._connection.add_target(name)

    def list_seal_steps(self, parameters: str | Parameters, *, extend: bool = False) -> list[int]:
        """Return the steps to pass to SEAL's `create_galois_keys` for the registered circuits.

        As in SEAL, step 0 means conjugation. With `extend`, only what the current keys lack.
        """
        return self._connection.list_seal_steps(resolve_parameters(parameters), extend)

    def import_seal_keys(
        self,
        parameters: str | Parameters,
        saved_keys: Iterable[bytes],
        *,
        extend: bool = False,
        immediate: bool = False,
    ) -> KeyReport:
        """Check SEAL's keys through `seal_secret`, and make them the next generation.

        Args:
            parameters: Those of the SEAL context.
            saved_keys: Saved `RelinKeys` and any number of saved `GaloisKeys`.
            extend: Adds to the current generation, which must have the same secret key.
            immediate: Fails the previous generation's jobs instead of letting them finish.
        """
        if self.seal_secret is None:
            raise InvalidArgumentError("set seal_secret first: the keys are checked through it")
        return self._connection.import_seal_keys(
            resolve_parameters(parameters),
            list(saved_keys),
            extend,
            immediate,
            self._make_callbacks(),
        )

    def run(self, circuit: Circuit | str, inputs: Inputs) -> Result:
        """Encrypt, submit, wait, and return the decrypted and verified result."""
        callbacks = self._make_callbacks()
        batch = self._prepare_batch(self.get_plan(circuit), inputs, callbacks)
        encrypted_result = self._connection.submit_and_wait(batch, callbacks)
        return self._decrypt(encrypted_result, get_row_labels(inputs), callbacks)

    def run_many(
        self, circuit: Circuit | str, batches: Iterable[Inputs], *, max_in_flight: int = 64
    ) -> Iterator[Result]:
        """Run one job per element of `batches`, several at a time, and yield results in order.

        The first failed job raises its error. Later jobs that were submitted keep running.
        """
        if max_in_flight < 1:
            raise InvalidArgumentError(f"max_in_flight is {max_in_flight}, expected at least 1")
        plan = self.get_plan(circuit)
        is_stopped = threading.Event()

        def check_stopped(*_progress: object) -> None:
            if is_stopped.is_set():
                raise CancelledError("the iteration has ended")

        def start_job(matrices: dict[str, Floats]) -> _core.PendingJob:
            callbacks = self._make_callbacks(check_stopped)
            batch = self._connection.encrypt(plan, matrices, callbacks, False)
            return self._connection.start_job(_core.load_batch(batch, callbacks))

        def finish_job(job: Future[_core.PendingJob], row_labels: _RowLabels) -> Result:
            callbacks = self._make_callbacks(check_stopped)
            return self._decrypt(job.result().take_result(callbacks), row_labels, callbacks)

        # Separate pools, so that threads that wait for results never delay encryption.
        starters, finishers = (ThreadPoolExecutor(self._thread_count or None) for _ in range(2))
        results: deque[Future[Result]] = deque()
        try:
            for inputs in batches:
                # Copied, because `batches` may reuse its arrays.
                matrices = copy.deepcopy(convert_inputs(inputs, plan.inputs))
                job = starters.submit(start_job, matrices)
                results.append(finishers.submit(finish_job, job, get_row_labels(inputs)))
                if len(results) == max_in_flight:
                    yield results.popleft().result()
            while results:
                yield results.popleft().result()
        finally:
            is_stopped.set()
            starters.shutdown(cancel_futures=True)
            finishers.shutdown(cancel_futures=True)

    def submit(self, circuit: Circuit | str, inputs: Inputs) -> "Job":
        """Encrypt and submit, and return once the job is accepted."""
        callbacks = self._make_callbacks()
        batch = self._prepare_batch(self.get_plan(circuit), inputs, callbacks)
        return Job(self, self._connection.submit(batch, callbacks).job_id, get_row_labels(inputs))

    def encrypt(self, circuit: Circuit | str, inputs: Inputs) -> EncryptedBatch:
        """Encrypt some or all inputs of a job. `EncryptedBatch.merge` joins partial batches."""
        callbacks = self._make_callbacks()
        batch = self._prepare_batch(
            self.get_plan(circuit), inputs, callbacks, allow_missing_inputs=True
        )
        return _core.load_batch(batch, callbacks)

    def submit_batch(self, batch: EncryptedBatch) -> "Job":
        """Submit `batch`. Submitting it again returns the same job."""
        return Job(self, self._connection.submit(batch, self._make_callbacks()).job_id)

    def get_job(self, job_id: str) -> "Job":
        """Return a handle for a job that any process of this tenant submitted."""
        return Job(self, job_id)

    def list_jobs(self) -> list[JobStatus]:
        """Return the tenant's jobs in order of creation."""
        return self._connection.list_jobs()

    def delete_jobs(self, job_ids: Iterable[str]) -> None:
        """Delete jobs and their results, cancelling unfinished ones."""
        self._connection.delete_jobs(list(job_ids))

    @property
    def _connection(self) -> _core.Client:
        connection = self._open_connection
        if connection is None:
            raise CancelledError("the client is closed")
        return connection

    def _make_callbacks(self, progress: ProgressCallback | None = None) -> _core.Callbacks:
        secret = self.seal_secret
        return _core.Callbacks(
            progress or self.progress,
            None if secret is None else LockedSealSecret(secret, self._seal_lock),
        )

    def _prepare_batch(
        self,
        plan: Plan,
        inputs: Inputs,
        callbacks: _core.Callbacks,
        *,
        allow_missing_inputs: bool = False,
    ) -> _core.Batch:
        matrices = convert_inputs(inputs, plan.inputs)
        return self._connection.encrypt(plan, matrices, callbacks, allow_missing_inputs)

    def _decrypt(
        self,
        encrypted_result: _core.EncryptedResult,
        row_labels: _RowLabels,
        callbacks: _core.Callbacks,
    ) -> Result:
        plan, values = self._connection.decrypt(encrypted_result, callbacks)
        return Result(encrypted_result.status, plan, values, row_labels)


class Job:
    """An accepted job. It continues if this object or its process ends."""

    def __init__(self, client: Client, job_id: str, row_labels: _RowLabels = None) -> None:
        self._client = client
        self._row_labels = row_labels
        self.job_id = job_id

    def get_result(self, timeout: float | None = None) -> Result:
        """Wait for up to `timeout` seconds, and return the decrypted and verified result."""
        callbacks = self._client._make_callbacks()
        encrypted_result = self._client._connection.wait(
            self.job_id,
            None if timeout is None else timedelta(seconds=timeout),
            callbacks,
        )
        return self._client._decrypt(encrypted_result, self._row_labels, callbacks)

    def get_status(self) -> JobStatus:
        """Return the job's current state."""
        return self._client._connection.get_job_status(self.job_id)

    def cancel(self) -> JobStatus:
        """Cancel the job, and return its outcome: the earlier one if it had finished."""
        return self._client._connection.cancel_job(self.job_id)

    def delete(self) -> None:
        """Delete the job and its result."""
        self._client.delete_jobs([self.job_id])

    def __repr__(self) -> str:
        return f"<keylease.Job {self.job_id}>"
