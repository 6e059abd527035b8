"""Decrypted results."""

import logging
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from keylease._core import JobStatus, Plan, make_distinct_names
from keylease._numbers import Floats
from keylease._records import ConvertedInputs, split_elements
from keylease._row_labels import LabelTexts, decode_index
from keylease._tables import RowIndex
from keylease.errors import KeyleaseError, make_error

if TYPE_CHECKING:
    import pandas as pd

_LOGGER = logging.getLogger("keylease")


class Result:
    """The verified outputs of one job. `result[name]` is one output, with a row per record.

    Attributes:
        values: All outputs side by side. A complex element takes two columns.
        columns: The name of each column of `values`. A repeated name gets the suffix ".1".
        error_bound: Bounds the absolute error of every value.
        error_bounds: The same for each output.
        skipped: By row index, why a row of the input was not encrypted. Its values are NaN.
        unknown_category_counts: How many cells were scored as an unknown category, for each column
            that has any. The key is the column's name or index, after "INPUT." if the circuit has
            several inputs. None if neither this process nor its home directory has the counts.
        unreadable_outputs: By name, why this host cannot decrypt an output. Its values are NaN.
        job_id: Identifies the stored result, which stays until it is deleted. None if every
            record was skipped, so that no job ran.
        generation: The key generation under which the job ran, or None without a job.
        circuit_digest: The `digest` of the circuit that the job ran.
    """

    def __init__(
        self,
        status: JobStatus | None,
        plan: Plan,
        values: Floats,
        row_labels: "RowIndex | list[LabelTexts] | KeyleaseError | None",
        skipped: Mapping[int, str],
        unknown_category_counts: Mapping[str, int] | None,
        *,
        unreadable_outputs: Mapping[str, str] | None = None,
    ) -> None:
        """`row_labels` is an index, its saved form, or the reason that it is unavailable."""
        layouts = plan.outputs
        self._row_labels = None if plan.is_per_batch else row_labels
        self._outputs = {}
        self.columns: list[str] = []
        for layout in layouts:
            columns = slice(len(self.columns), len(self.columns) + len(layout.columns))
            self._outputs[layout.name] = (columns, layout.length, layout.is_complex)
            self.columns += layout.columns
        self.columns = make_distinct_names(self.columns)
        self.values = values.reshape(-1, len(self.columns))
        if skipped and not plan.is_per_batch:
            positions = np.array(sorted(skipped)) - np.arange(len(skipped))
            self.values = np.insert(self.values, positions, np.nan, axis=0)
        self.skipped = dict(skipped)
        self.unknown_category_counts = (
            None if unknown_category_counts is None else dict(unknown_category_counts)
        )
        self.unreadable_outputs = dict(unreadable_outputs or {})
        for name, reason in self.unreadable_outputs.items():
            _LOGGER.warning("output %r is NaN: %s", name, reason)
        self.error_bound = plan.error_bound
        self.error_bounds = {layout.name: layout.error_bound for layout in layouts}
        self.job_id = None if status is None else status.job_id
        self.generation = None if status is None else status.generation
        self.circuit_digest = plan.circuit_digest

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self._outputs:
            raise KeyError(f"no output {name!r}; the outputs are {list(self._outputs)}")
        columns, length, is_complex = self._outputs[name]
        return split_elements(self.values[:, columns], length, is_complex)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def __repr__(self) -> str:
        return (
            f"<keylease.Result of job {self.job_id}: {len(self.values)} rows of "
            f"{list(self.error_bounds)}, error_bound {self.error_bound:.3g}>"
        )

    def to_frame(self, *, ignore_index: bool = False) -> "pd.DataFrame":
        """Return `values` as a data frame, with the row labels of the submitted records if any.

        Raises an error if those labels are unavailable. `ignore_index` numbers the rows instead.
        """
        import pandas as pd

        labels = None if ignore_index else self._row_labels
        if isinstance(labels, KeyleaseError):
            remedy = "pass them to get_result(index=...), or call to_frame(ignore_index=True)"
            raise make_error(labels.code, f"{labels}; {remedy}", 0)
        index = decode_index(labels) if isinstance(labels, list) else labels
        frame = pd.DataFrame(self.values, index=index, columns=self.columns)
        frame.attrs["error_bound"] = self.error_bound
        return frame


def create_skipped_result(plan: Plan, records: ConvertedInputs) -> Result:
    """Return the result of a batch whose records were all skipped."""
    return Result(None, plan, np.empty(0), records.row_index, records.skipped, {})
