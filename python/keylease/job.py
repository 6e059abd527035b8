"""A handle for an accepted job."""

from collections.abc import Iterable
from dataclasses import replace
from typing import TYPE_CHECKING

from keylease import _core
from keylease._core import JobStatus
from keylease._deadline import convert_timeout, limit_time
from keylease._records import ConvertedInputs, Inputs, InputSummary, convert_inputs
from keylease._row_labels import convert_index, encode_index
from keylease.errors import InvalidArgumentError, InvalidInputError, KeyleaseError
from keylease.result import Result

if TYPE_CHECKING:
    from keylease.client import Client


class Job:
    """An accepted job. It continues if this object or its process ends."""

    def __init__(
        self,
        client: "Client",
        job_id: str,
        summary: InputSummary | None = None,
    ) -> None:
        self._client = client
        self._summary = summary or InputSummary()
        self._job_id = job_id

    @property
    def job_id(self) -> str:
        """The job's identifier. After an assignment, this object refers to that job."""
        return self._job_id

    @job_id.setter
    def job_id(self, job_id: str) -> None:
        if job_id != self._job_id:
            self._job_id, self._summary = job_id, InputSummary()

    def get_result(
        self,
        timeout: float | None = None,
        *,
        index: Iterable[object] | None = None,
        inputs: "Inputs | None" = None,
    ) -> Result:
        """Wait for up to `timeout` seconds, and return the decrypted and verified result.

        `index` supplies the row labels where the home directory lacks them. It is refused unless
        it equals the index of the encrypted records. If the job skipped records, pass its `inputs`
        instead, which are verified in the same way.
        """
        callbacks = self._client._make_callbacks()
        # A timeout of zero asks for a finished result, whose download then has no limit.
        with limit_time(timeout or None):
            encrypted_result = self._client._connection.wait(
                self.job_id,
                None if timeout is None else convert_timeout(timeout),
                callbacks,
            )
            return self._decrypt(encrypted_result, index, inputs, callbacks)

    def get_status(self, *, timeout: float | None = None) -> JobStatus:
        """Return the job's current state."""
        with limit_time(timeout):
            return self._client._connection.get_job_status(self.job_id)

    def cancel(self, *, timeout: float | None = None) -> JobStatus:
        """Cancel the job, and return its outcome: the earlier one if it had finished."""
        with limit_time(timeout):
            return self._client._connection.cancel_job(self.job_id)

    def delete(self, *, timeout: float | None = None) -> None:
        """Delete the job and its result."""
        with limit_time(timeout):
            self._client.delete_jobs([self.job_id])

    def __repr__(self) -> str:
        return f"<keylease.Job {self.job_id}>"

    def _decrypt(
        self,
        encrypted_result: _core.EncryptedResult,
        index: Iterable[object] | None,
        inputs: "Inputs | None",
        callbacks: _core.Callbacks,
    ) -> Result:
        if inputs is not None:
            if index is not None:
                raise InvalidArgumentError("index and inputs exclude each other")
            connection = self._client._connection
            plan, values, unreadable_outputs = connection.decrypt(encrypted_result, callbacks)
            records = convert_inputs(inputs, plan.inputs, "skip")
            self._verify_records(encrypted_result, records)
            return Result(
                encrypted_result.status,
                plan,
                values,
                records.row_index,
                records.skipped,
                records.unknown_category_counts,
                unreadable_outputs=unreadable_outputs,
            )
        summary = self._summary
        if index is not None:
            row_index = convert_index(index)
            skipped = summary.skipped or self._find_saved_skip_reasons(encrypted_result)
            labels = _core.RowLabels(encode_index(row_index), skipped)
            self._client._connection.check_labels(encrypted_result, labels)
            summary = replace(summary, row_index=row_index, skipped=skipped)
        return self._client._decrypt(encrypted_result, summary, callbacks)

    def _verify_records(
        self, encrypted_result: _core.EncryptedResult, records: ConvertedInputs
    ) -> None:
        """Compare the row labels with the job's, or the record counts if neither has labels."""
        if encrypted_result.has_row_labels or records.row_index is not None or records.skipped:
            columns = [] if records.row_index is None else encode_index(records.row_index)
            labels = _core.RowLabels(columns, records.skipped)
            self._client._connection.check_labels(encrypted_result, labels)
            return
        record_count = encrypted_result.status.record_count
        for matrix in records.matrices.values():
            if len(matrix) != record_count:
                raise InvalidInputError(
                    f"job {self.job_id} has {record_count} records, but inputs has {len(matrix)}"
                )

    def _find_saved_skip_reasons(self, encrypted_result: _core.EncryptedResult) -> dict[int, str]:
        try:
            saved = self._client._connection.find_labels(encrypted_result)
        except KeyleaseError:
            return {}
        return {} if saved is None else saved.skip_reasons
