"""Encrypted inputs that are not submitted yet."""

import os
from collections.abc import Iterable
from typing import Any, Self

from keylease import _core
from keylease._records import InputSummary


class EncryptedBatch:
    """The encrypted inputs of one job. Submitting it again returns the same job.

    Its file and its pickle hold an HMAC of the row labels, but not the labels.

    Attributes:
        job_id: The identifier that its job will have.
        record_count: The number of records.
        generation: The key generation under which it was encrypted.
    """

    def __init__(
        self,
        batch: _core.MemoryBatch,
        summary: InputSummary | None = None,
    ) -> None:
        """Users get a batch from `Client.encrypt`, `load` or `merge` instead."""
        self._batch = batch
        self._summary = summary or InputSummary()
        self.job_id = batch.job_id
        self.record_count = batch.record_count
        self.generation = batch.generation

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a file from `save` or from `keylease encrypt`."""
        return cls(_core.MemoryBatch.load(path))

    @classmethod
    def merge(cls, batches: Iterable["EncryptedBatch"]) -> Self:
        """Join batches that hold different inputs of the same rows.

        They must have the same row labels, if any, and have skipped the same rows.
        """
        batches = list(batches)
        merged = _core.MemoryBatch.merge([batch._batch for batch in batches])
        summaries = [batch._summary for batch in batches]
        indexes = (summary.row_index for summary in summaries if summary.row_index is not None)
        skipped = (summary.skipped for summary in summaries if summary.skipped)
        counts: dict[str, int] | None = {}
        for summary in summaries:
            other_counts = summary.unknown_category_counts
            counts = None if counts is None or other_counts is None else counts | other_counts
        return cls(merged, InputSummary(next(indexes, None), next(skipped, {}), counts))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file that `keylease submit` takes."""
        self._batch.save(path)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._batch,)

    def __repr__(self) -> str:
        return f"<keylease.EncryptedBatch of job {self.job_id}: {self.record_count} records>"
