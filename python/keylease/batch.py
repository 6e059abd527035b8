"""Encrypted inputs that are not submitted yet."""

import os
from collections.abc import Iterable
from typing import Any, Self

from keylease import _core
from keylease._tables import RowIndex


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
        row_index: "RowIndex | None" = None,
        skipped: dict[int, str] | None = None,
    ) -> None:
        """Users get a batch from `Client.encrypt`, `load` or `merge` instead."""
        self._batch = batch
        self._row_index = row_index
        self._skipped = skipped
        self.job_id = batch.job_id
        self.record_count = batch.record_count
        self.generation = batch.generation

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a file from `save` or from `keylease encrypt`."""
        return cls(_core.MemoryBatch.load(path))

    @classmethod
    def merge(cls, batches: Iterable["EncryptedBatch"]) -> Self:
        """Join batches that hold different inputs of the same records, with the same row labels."""
        batches = list(batches)
        merged = _core.MemoryBatch.merge([batch._batch for batch in batches])
        indexes = (batch._row_index for batch in batches if batch._row_index is not None)
        skipped = (batch._skipped for batch in batches if batch._skipped)
        return cls(merged, next(indexes, None), next(skipped, None))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the file that `keylease submit` takes."""
        self._batch.save(path)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._batch,)

    def __repr__(self) -> str:
        return f"<keylease.EncryptedBatch of job {self.job_id}: {self.record_count} records>"
