"""Decrypted results."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from keylease._core import JobStatus, Plan
from keylease._records import Floats, split_elements

if TYPE_CHECKING:
    import pandas as pd


class Result:
    """The verified outputs of one job. `result[name]` is one output, with a row per record.

    Attributes:
        values: All outputs side by side. A complex element takes two columns.
        columns: The name of each column of `values`.
        error_bound: Bounds the absolute error of every value.
        error_bounds: The same for each output.
        job_id: Identifies the stored result, which stays until it is deleted.
        generation: The key generation under which the job ran.
    """

    def __init__(
        self, status: JobStatus, plan: Plan, values: Floats, row_labels: "pd.Index[Any] | None"
    ) -> None:
        self._layouts = plan.outputs
        self._row_labels = None if plan.is_per_batch else row_labels
        self.columns = [column for layout in self._layouts for column in layout.columns]
        self.values = values.reshape(-1, len(self.columns))
        self.error_bound = plan.error_bound
        self.error_bounds = {layout.name: layout.error_bound for layout in self._layouts}
        self.job_id = status.job_id
        self.generation = status.generation

    def __getitem__(self, name: str) -> NDArray[Any]:
        begin = 0
        for layout in self._layouts:
            end = begin + len(layout.columns)
            if layout.name == name:
                return split_elements(self.values[:, begin:end], layout)
            begin = end
        raise KeyError(f"no output {name!r}; the outputs are {list(self.error_bounds)}")

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)

    def __repr__(self) -> str:
        return (
            f"<keylease.Result of job {self.job_id}: {len(self.values)} rows of "
            f"{list(self.error_bounds)}, error_bound {self.error_bound:.3g}>"
        )

    def to_frame(self) -> "pd.DataFrame":
        """Return `values` as a data frame, with the index of the submitted data frame if any."""
        import pandas as pd

        frame = pd.DataFrame(self.values, index=self._row_labels, columns=self.columns)
        frame.attrs["error_bound"] = self.error_bound
        return frame
