"""Scoring of single records, with concurrent calls combined into shared jobs."""

from typing import TYPE_CHECKING

from keylease import _core
from keylease._deadline import limit_time
from keylease._records import ConvertedInputs, Inputs, convert_job_inputs
from keylease.errors import InvalidInputError
from keylease.result import Result

if TYPE_CHECKING:
    from keylease.client import Client


class Scorer:
    """Runs one version of a circuit on one record per call. Share it between threads."""

    def __init__(self, client: "Client", plan: _core.Plan) -> None:
        """Use `Client.create_scorer`."""
        self._client = client
        self._scorer = _core.Scorer.create(client._connection, plan)
        self._input_layouts = self._scorer.get_initial_plan().inputs

    def score(self, record: Inputs, *, timeout: float | None = None) -> Result:
        """Return a result with one row: the outputs of `record`. Its job is deleted."""
        with limit_time(timeout):
            records = self._convert_record(record)
            status, plan, values = self._scorer.score(
                self._client._connection, records.matrices, self._client._make_callbacks()
            )
            return Result(
                status, plan, values, records.row_index, {}, records.unknown_category_counts
            )

    def _convert_record(self, record: Inputs) -> ConvertedInputs:
        records = convert_job_inputs(record, self._input_layouts)
        for name, matrix in records.matrices.items():
            if len(matrix) != 1:
                raise InvalidInputError(
                    f"input {name!r} has {len(matrix)} records, expected 1; "
                    "pass several records to Client.run"
                )
        return records
