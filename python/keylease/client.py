"""A tenant's connection to a cluster."""

import functools
import logging
import os
import threading
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Self, TypeAlias

from keylease import _core
from keylease._core import CatalogModel, JobStatus, KeyReport, KeyStatus, Parameters, Plan
from keylease._daemon_pool import DaemonPool
from keylease._deadline import Deadline, convert_timeout, limit_time
from keylease._pipeline import BatchKeys, Pipeline, iterate_until_error, unwrap_batch
from keylease._records import ConvertedInputs, Inputs, InputSummary, OnInvalid, convert_job_inputs
from keylease._row_labels import LabelTexts, encode_index, is_row_numbering
from keylease.batch import EncryptedBatch
from keylease.catalog import encode_version
from keylease.circuit import Circuit, resolve_parameters
from keylease.errors import (
    CancelledError,
    InvalidArgumentError,
    KeyleaseError,
    PendingVersionWarning,
    make_error,
)
from keylease.job import Job
from keylease.result import Result, create_skipped_result
from keylease.scorer import Scorer
from keylease.seal import LockedSealSecrets, SealSecrets
from keylease.studies.study import Study

# Takes the phase, such as "encrypting", the completed count and the total count.
ProgressCallback: TypeAlias = Callable[[str, int, int], object]


class Client:
    """Registers circuits, manages keys and runs jobs. Thread-safe; it releases the GIL.

    A `circuit` argument is the name of a registered circuit, or a `Circuit`, which runs as that
    version and is registered only if its name is free. `inputs` is an array or table with one row
    per record, or a mapping of input names to those. `timeout` limits the whole of a call, retries
    included, in seconds. With `on_invalid="skip"`, an invalid record gets a row of NaN and an entry
    in `Result.skipped`, instead of raising an error. The same `idempotency_key` and records give
    the same job.
    """

    def __init__(
        self,
        home: str | os.PathLike[str] | None = None,
        *,
        seal_secret: SealSecrets | None = None,
        progress: ProgressCallback | None = None,
        unavailable_timeout: float = 30,
        overloaded_timeout: float = 300,
        thread_count: int = 0,
        may_have_summary_rows: bool = True,
        merge_jobs: bool | None = None,
    ) -> None:
        """Open a tenant's home directory. The connection is made at first use.

        Args:
            home: The directory from `keylease tenant create`. The default is `$KEYLEASE_HOME`.
            seal_secret: Encrypts and decrypts instead of the keyring: one secret, or a mapping of
                generations to theirs. The attribute of this name can be assigned later.
            progress: Called during long operations. An exception from it stops the operation.
            unavailable_timeout: Seconds for which a request is repeated while no gateway serves it.
            overloaded_timeout: Seconds for which a request is repeated under backpressure.
            thread_count: For key generation, encryption and decryption. Zero means one per CPU.
            may_have_summary_rows: Refuses a table with a row that may be a total or a mean. If
                false, every row is a record. The attribute of this name can be assigned later.
            merge_jobs: False keeps this client's jobs out of shared ciphertexts. The default is
                `merge_jobs` in the home's client.json, or else true.
        """
        if merge_jobs is not None and not isinstance(merge_jobs, bool):
            raise InvalidArgumentError(
                f"merge_jobs must be True, False or None, not {merge_jobs!r}"
            )
        home = home or os.environ.get("KEYLEASE_HOME")
        if not home:
            raise InvalidArgumentError("pass a tenant's home directory, or set KEYLEASE_HOME")
        self.home = Path(home)
        self.seal_secret = seal_secret
        self.progress = progress
        self.may_have_summary_rows = may_have_summary_rows
        self._thread_count = thread_count
        self._seal_lock = threading.Lock()
        self._open_connection: _core.Client | None = _core.Client.open(
            home,
            convert_timeout(unavailable_timeout),
            convert_timeout(overloaded_timeout),
            thread_count,
            merge_jobs,
        )
        self._study_client = _core.StudyClient.open(
            home, convert_timeout(unavailable_timeout), convert_timeout(overloaded_timeout)
        )

    def close(self) -> None:
        """End the calls in progress with `CancelledError`. Accepted jobs continue."""
        connection, self._open_connection = self._open_connection, None
        if connection is not None and not _core.is_network_inherited():
            connection.close()
            self._study_client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def register_circuit(self, circuit: Circuit, *, timeout: float | None = None) -> bool:
        """Register `circuit`, and return whether its name now means this version.

        False means that the current keys cannot run it, and that the name runs the previous
        version until `extend_keys` or `generate_keys`. A `PendingVersionWarning` says so too.
        """
        with limit_time(timeout):
            self._connection.register_circuit(circuit.json_text)
            return not self._warn_if_pending(circuit.name, circuit.digest)

    def get_circuit(self, name: str, *, timeout: float | None = None) -> Circuit:
        """Return a registered circuit."""
        with limit_time(timeout):
            return Circuit(self._connection.get_circuit(name))

    def delete_circuit(self, name: str, *, timeout: float | None = None) -> None:
        """Delete a name and its versions. Accepted jobs finish, and results stay readable."""
        with limit_time(timeout):
            _core.delete_circuit(self._connection, name)

    def list_catalog(self, *, timeout: float | None = None) -> list[CatalogModel]:
        """Return the versions of the models that the operator offers."""
        with limit_time(timeout):
            return _core.list_offered_models(self._connection)

    def subscribe_circuit(
        self, name: str, version: int | None = None, *, timeout: float | None = None
    ) -> CatalogModel:
        """Register `version` of a catalog model under its name; by default, the newest.

        As with `register_circuit`, a `PendingVersionWarning` reports that the name runs the
        previous version until `extend_keys` or `generate_keys`.
        """
        with limit_time(timeout):
            model = _core.subscribe_circuit(self._connection, name, encode_version(version))
            self._warn_if_pending(name, model.circuit_digest)
            return model

    def get_plan(self, circuit: Circuit | str, *, timeout: float | None = None) -> Plan:
        """Return the plan that a job would run with the current keys."""
        with limit_time(timeout):
            return self._get_request_plan(circuit, None)

    def generate_keys(
        self,
        parameters: str | Parameters | None = None,
        *,
        steps: Iterable[int] | None = None,
        immediate: bool = False,
        prepare: bool = False,
        discard_prepared: bool = False,
        allow_insecure_parameters: bool = False,
        leave_seal: bool = False,
        timeout: float | None = None,
    ) -> KeyReport:
        """Create the next key generation, and return once it is acknowledged.

        Args:
            parameters: "auto", "small", "medium", "full", or custom `Parameters`. By default,
                those of the current generation, or "auto" for the first.
            steps: Whole keys for these rotations, in slots, and for relinearization. By default,
                the key slices that the registered circuits need.
            immediate: Fails the previous generation's jobs instead of letting them finish.
            prepare: Uploads the keys, but keeps the current generation until `activate_keys`.
            discard_prepared: Discards a prepared generation instead of raising an error.
            allow_insecure_parameters: Accepts custom parameters beyond the security limit.
            leave_seal: Creates the secret in the home although the current one is in SEAL.
        """
        with limit_time(timeout):
            return self._connection.generate_keys(
                parameters,
                None if steps is None else list(steps),
                _core.KeyOptions(
                    immediate=immediate,
                    prepare=prepare,
                    discard_prepared=discard_prepared,
                    allow_insecure_parameters=allow_insecure_parameters,
                    leave_seal=leave_seal,
                ),
                self._make_callbacks(),
            )

    def activate_keys(self, *, timeout: float | None = None) -> KeyReport:
        """Make the prepared generation current, and return once it is acknowledged."""
        with limit_time(timeout):
            return self._connection.activate_keys(self._make_callbacks())

    def get_key_status(self, *, timeout: float | None = None) -> KeyStatus:
        """Return the current and the prepared generation, and what this host can do with them."""
        with limit_time(timeout):
            return self._connection.get_key_status()

    def create_ward(
        self,
        ward_home: str | os.PathLike[str],
        *,
        share_certificate: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Make a home that encrypts with the public key, and cannot decrypt.

        It needs a certificate from the operator, unless `share_certificate` copies this host's.
        """
        with limit_time(timeout):
            self._connection.create_ward(ward_home, share_certificate)

    def extend_keys(self, *, timeout: float | None = None) -> KeyReport:
        """Add the keys that newly registered circuits lack to the current generation."""
        with limit_time(timeout):
            return self._connection.extend_keys(self._make_callbacks())

    def add_target(self, name: str) -> None:
        """Create a named secret for `switch_key` outputs."""
        with limit_time(None):
            self._connection.add_target(name)

    def delete_target(self, name: str, *, timeout: float | None = None) -> bool:
        """Delete a target's secret. Return whether a generation with a key to it was replaced."""
        with limit_time(timeout):
            return self._connection.delete_target(name)

    def list_seal_steps(
        self, parameters: str | Parameters, *, extend: bool = False, timeout: float | None = None
    ) -> list[int]:
        """Return the steps to pass to SEAL's `create_galois_keys` for the registered circuits.

        As in SEAL, step 0 means conjugation. With `extend`, only what the current keys lack.
        The steps also cover the replaced versions that this client's scorers and `run_many` run.
        """
        with limit_time(timeout):
            return self._connection.list_seal_steps(resolve_parameters(parameters), extend)

    def import_seal_keys(
        self,
        parameters: str | Parameters,
        saved_keys: Iterable[bytes],
        *,
        extend: bool = False,
        immediate: bool = False,
        prepare: bool = False,
        discard_prepared: bool = False,
        allow_insecure_parameters: bool = False,
        timeout: float | None = None,
    ) -> KeyReport:
        """Check SEAL's keys through `seal_secret`, and make them the next generation.

        Args:
            parameters: Those of the SEAL context.
            saved_keys: Saved `RelinKeys` and any number of saved `GaloisKeys`.
            extend: Adds to the current generation, which must have the same secret key.
            immediate: Fails the previous generation's jobs instead of letting them finish.
            prepare: Uploads the keys, but keeps the current generation until `activate_keys`.
            discard_prepared: Discards a prepared generation instead of raising an error.
            allow_insecure_parameters: Accepts custom parameters beyond the security limit.
        """
        with limit_time(timeout):
            if self.seal_secret is None:
                raise InvalidArgumentError("set seal_secret first: the keys are checked through it")
            return self._connection.import_seal_keys(
                resolve_parameters(parameters),
                list(saved_keys),
                extend,
                _core.KeyOptions(
                    immediate=immediate,
                    prepare=prepare,
                    discard_prepared=discard_prepared,
                    allow_insecure_parameters=allow_insecure_parameters,
                ),
                self._make_callbacks(),
            )

    def run(
        self,
        circuit: Circuit | str,
        inputs: Inputs,
        *,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: str | None = None,
        timeout: float | None = None,
    ) -> Result:
        """Encrypt, submit, wait, and return the decrypted and verified result."""
        with limit_time(timeout):
            callbacks = self._make_callbacks()
            plan = self._get_request_plan(circuit, idempotency_key)
            records = self._convert_inputs(
                inputs, plan, on_invalid, requires_valid_record=plan.is_per_batch
            )
            if not records.needs_job:
                return create_skipped_result(plan, records)
            submission = self._create_submission(plan, records, idempotency_key)
            encrypted_result = submission.submit_and_wait(callbacks)
            return self._decrypt(encrypted_result, records.get_summary(), callbacks)

    def run_many(
        self,
        circuit: Circuit | str,
        batches: Iterable[Inputs],
        *,
        max_in_flight: int = 64,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: BatchKeys = None,
        timeout: float | None = None,
    ) -> Iterator[Result]:
        """Run one job per element of `batches`, several at a time, and yield results in order.

        The first error follows the results of all earlier batches. Later jobs keep running.
        `idempotency_key` is a function of the batch, or a text to which "/INDEX" is appended.
        """
        stop_source = _core.StopSource()
        deadline = Deadline(timeout, stop_source, keeps_jobs_on_stop=True)

        def get_plan(key: str | None) -> Plan:
            with deadline.enforce():
                return self._connection.track_plan(self._get_request_plan(circuit, key))

        def list_job_plans() -> list[Plan]:
            with deadline.enforce():
                return self._list_keyed_job_plans(circuit)

        pipeline = Pipeline[Future[Result]](
            get_plan,
            list_job_plans,
            max_in_flight,
            on_invalid,
            idempotency_key,
            self.may_have_summary_rows,
        )
        if idempotency_key is None:
            pipeline.load_plan(None)
        is_stopped = threading.Event()

        def check_stopped(phase: str, completed_count: int, total_count: int) -> None:
            if is_stopped.is_set():
                raise CancelledError("the iteration has ended")
            if self.progress is not None:
                self.progress(phase, completed_count, total_count)

        def start_job(submission: _core.Submission) -> _core.PendingJob:
            with deadline.enforce():
                return submission.start(self._make_callbacks(check_stopped), None)

        def finish_job(
            submission: _core.Submission,
            started: Future[_core.PendingJob],
            records: ConvertedInputs,
        ) -> Result:
            callbacks = self._make_callbacks(check_stopped)
            job = started.result()
            while (encrypted := submission.finish_attempt(job, callbacks)) is None:
                job = start_job(submission)
            with deadline.enforce():
                return self._decrypt(encrypted, records.get_summary(), callbacks)

        # Separate pools, so that threads that wait for results never delay encryption.
        thread_count = self._thread_count or len(os.sched_getaffinity(0))
        starters, finishers = DaemonPool(thread_count), DaemonPool(thread_count)
        caller_thread = threading.current_thread()

        def stop_threads() -> None:
            is_stopped.set()
            # In a forked child, the stop callbacks would use the parent's connections.
            if not _core.is_network_inherited():
                stop_source.request_stop()
            # The garbage collector may run this on a thread for which the pools are waiting.
            waits = threading.current_thread() in (caller_thread, threading.main_thread())
            starters.shutdown(waits=waits)
            finishers.shutdown(waits=waits)

        # It also runs at the program's exit, if the iteration is unfinished then.
        finalizer = weakref.finalize(pipeline, stop_threads)
        try:
            for inputs in iterate_until_error(batches):
                try:
                    plan, records, key = pipeline.prepare_batch(unwrap_batch(inputs))
                    submission = (
                        self._create_submission(plan, records, key) if records.needs_job else None
                    )
                except Exception:
                    while pipeline:
                        yield pipeline.pop_oldest().result()
                    raise
                if submission is None:
                    pending = finishers.submit(create_skipped_result, plan, records)
                else:
                    started = starters.submit(start_job, submission)
                    pending = finishers.submit(finish_job, submission, started, records)
                pipeline.append(pending, records)
                while pipeline.has_due_result():
                    yield pipeline.pop_oldest().result()
            while pipeline:
                yield pipeline.pop_oldest().result()
        finally:
            finalizer()

    def create_scorer(self, circuit: Circuit | str, *, timeout: float | None = None) -> Scorer:
        """Return a scorer, which combines concurrent calls of one record each into shared jobs.

        It keeps the version that a name means now. Circuits with `sum_records` are refused.
        """
        with limit_time(timeout):
            return Scorer(self, self.get_plan(circuit))

    def submit(
        self,
        circuit: Circuit | str,
        inputs: Inputs,
        *,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: str | None = None,
        timeout: float | None = None,
    ) -> Job:
        """Encrypt and submit, and return once the job is accepted."""
        with limit_time(timeout):
            plan = self._get_request_plan(circuit, idempotency_key)
            records = self._convert_inputs(inputs, plan, on_invalid)
            submission = self._create_submission(plan, records, idempotency_key)
            status = submission.submit(self._make_callbacks())
            return Job(self, status.job_id, records.get_summary())

    def encrypt(
        self,
        circuit: Circuit | str,
        inputs: Inputs,
        *,
        on_invalid: OnInvalid = "refuse",
        idempotency_key: str | None = None,
        timeout: float | None = None,
    ) -> EncryptedBatch:
        """Encrypt some or all inputs of a job. `EncryptedBatch.merge` joins partial batches."""
        with limit_time(timeout):
            plan = self.get_plan(circuit)
            records = self._convert_inputs(inputs, plan, on_invalid)
            batch = self._create_submission(
                plan, records, idempotency_key, allow_missing_inputs=True
            ).encrypt(self._make_callbacks())
            self._connection.save_labels(batch)
            return EncryptedBatch(batch, records.get_summary())

    def submit_batch(self, batch: EncryptedBatch, *, timeout: float | None = None) -> Job:
        """Submit `batch`. Submitting it again returns the same job."""
        with limit_time(timeout):
            self._connection.save_labels(batch._batch)
            status = self._connection.submit(batch._batch, self._make_callbacks())
            return Job(self, status.job_id, batch._summary)

    def get_job(self, job_id: str) -> Job:
        """Return a handle for a job that any process of this tenant submitted."""
        return Job(self, job_id)

    def list_jobs(self, *, timeout: float | None = None) -> list[JobStatus]:
        """Return the tenant's jobs in order of creation."""
        with limit_time(timeout):
            return self._connection.list_jobs()

    def delete_jobs(self, job_ids: Iterable[str | None], *, timeout: float | None = None) -> None:
        """Delete jobs, their results and their saved row labels, cancelling unfinished ones.

        None, the `job_id` of a result without a job, is ignored.
        """
        with limit_time(timeout):
            self._connection.delete_jobs([job_id for job_id in job_ids if job_id is not None])

    def join_study(
        self, name: str, *, digest: str, consortium: str = "", timeout: float | None = None
    ) -> Study:
        """Consent to the study with this digest, which all members must have compared."""
        with limit_time(timeout):
            return Study(self, self._studies.join_study(consortium, name, digest))

    def get_study(self, name: str, *, consortium: str = "", timeout: float | None = None) -> Study:
        """Return a study. `consortium` is needed if several of this home's have that name."""
        with limit_time(timeout):
            return Study(self, self._studies.get_study(consortium, name))

    def sync_studies(
        self,
        name: str = "",
        *,
        allow_overlap: bool = False,
        consortium: str = "",
        timeout: float | None = None,
    ) -> int:
        """Take a holder's pending steps, in all studies or one, and return their number.

        A refusal to approve is logged, and is in the study's status. `allow_overlap` approves
        totals that, with earlier ones, could reveal the total of fewer than `min_members` members.
        """
        with limit_time(timeout):
            step_count, refusals = self._studies.sync(consortium, name, allow_overlap)
        for study_name, reason in refusals.items():
            logging.getLogger("keylease").warning("refused study %s: %s", study_name, reason)
        return step_count

    @property
    def _studies(self) -> _core.StudyClient:
        _core.claim_network()
        return self._study_client

    @property
    def _connection(self) -> _core.Client:
        _core.claim_network()
        connection = self._open_connection
        if connection is None:
            raise CancelledError("the client is closed")
        return connection

    def _warn_if_pending(self, name: str, circuit_digest: str) -> bool:
        """Return whether `name` has a pending version, and warn the public method's caller."""
        is_pending = _core.has_pending_version(self._connection, name)
        if is_pending:
            # The default filter shows a text once per line, so the text identifies the version.
            warnings.warn(
                f"the previous version of circuit {name!r} still runs under that name, because the "
                f"current keys cannot run version {circuit_digest}; call extend_keys(), or "
                "import_seal_keys() for a secret in SEAL, and check skipped_circuit_errors",
                PendingVersionWarning,
                stacklevel=3,
            )
        elif self._connection.can_add_faster_keys(name):
            logging.getLogger("keylease").warning(
                "circuit %r may run several times faster after extend_keys()", name
            )
        return is_pending

    def _make_callbacks(self, progress: ProgressCallback | None = None) -> _core.Callbacks:
        secret = self.seal_secret
        return _core.Callbacks(
            progress or self.progress,
            None if secret is None else LockedSealSecrets(secret, self._seal_lock),
        )

    def _get_request_plan(self, circuit: Circuit | str, idempotency_key: str | None) -> Plan:
        _check_key_type(idempotency_key)
        if isinstance(circuit, str):
            return self._connection.get_plan(circuit, idempotency_key)
        return self._connection.get_version_plan(
            circuit._parsed, circuit.json_text, idempotency_key
        )

    def _list_keyed_job_plans(self, circuit: Circuit | str) -> list[Plan]:
        name = circuit if isinstance(circuit, str) else circuit.name
        return self._connection.list_keyed_job_plans(name)

    def _convert_inputs(
        self,
        inputs: Inputs,
        plan: Plan,
        on_invalid: OnInvalid,
        *,
        requires_valid_record: bool = True,
    ) -> ConvertedInputs:
        return convert_job_inputs(
            inputs,
            plan.inputs,
            on_invalid,
            requires_valid_record=requires_valid_record,
            summary_plan=plan if self.may_have_summary_rows else None,
        )

    def _create_submission(
        self,
        plan: Plan,
        records: ConvertedInputs,
        idempotency_key: str | None,
        *,
        allow_missing_inputs: bool = False,
    ) -> _core.Submission:
        _check_key_type(idempotency_key)
        index, labels = records.row_index, None
        if index is not None or records.skipped:
            columns = [] if index is None else encode_index(index)
            labels = _core.RowLabels(columns, _redact_reasons(records.skipped))
            labels.may_skip_rows = records.may_skip_rows
        # A merge compares any labels, but a result needs only these saved. Without the skipped
        # rows, a later reader of the job could not place its outputs. A reader that lacks the
        # labels' key also needs them to learn that no row was skipped.
        saves_labels = bool(records.skipped) or (
            index is not None
            and not plan.is_per_batch
            and (records.may_skip_rows or not is_row_numbering(index))
        )
        return _core.Submission(
            self._connection,
            plan,
            records.matrices,
            records.checksums,
            labels,
            saves_labels,
            idempotency_key,
            allow_missing_inputs,
            records.unknown_category_counts,
        )

    def _decrypt(
        self,
        encrypted_result: _core.EncryptedResult,
        summary: InputSummary,
        callbacks: _core.Callbacks,
    ) -> Result:
        """What `summary` lacks is taken from the saved labels."""
        plan, values, unreadable_outputs = self._connection.decrypt(encrypted_result, callbacks)
        create_result = functools.partial(
            Result, encrypted_result.status, plan, values, unreadable_outputs=unreadable_outputs
        )
        counts = summary.unknown_category_counts
        if counts is None:
            counts = self._find_saved_counts(encrypted_result, plan)
        if summary.row_index is not None or summary.skipped:
            return create_result(summary.row_index, summary.skipped, counts)
        try:
            saved = self._connection.find_labels(encrypted_result)
        except KeyleaseError as error:
            if not plan.is_per_batch and self._connection.has_skipped_rows(encrypted_result):
                remedy = (
                    "pass its inputs to get_result(inputs=...), or copy identifiers/ from the host "
                    "that encrypted it"
                )
                message = f"{error}, and they tell which rows of its input were skipped; {remedy}"
                raise make_error(error.code, message, 0) from None
            return create_result(error.with_traceback(None), {}, counts)
        if saved is None:
            return create_result(None, {}, counts)
        columns = [
            LabelTexts(column.name, column.type, column.get_texts()) for column in saved.columns
        ]
        return create_result(columns or None, saved.skip_reasons, counts)

    def _find_saved_counts(
        self, encrypted_result: _core.EncryptedResult, plan: Plan
    ) -> dict[str, int] | None:
        if not plan.accepts_unknown_categories:
            return {}
        try:
            saved = self._connection.find_labels(encrypted_result)
        except KeyleaseError:
            return None
        return None if saved is None else saved.unknown_category_counts


def _redact_reasons(skipped: dict[int, str]) -> dict[int, str]:
    """Remove the values from the reasons, which are saved in the home directory."""
    return {
        index: reason.partition(": ")[0] + ": the value is invalid"
        for index, reason in skipped.items()
    }


def _check_key_type(idempotency_key: object) -> None:
    if not isinstance(idempotency_key, str | None):
        raise InvalidArgumentError(f"idempotency_key is {idempotency_key!r}, expected a str")
