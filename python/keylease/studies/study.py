"""A study, as one of its members or recipients sees it."""

import json
import logging
import os
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from keylease import _core
from keylease._deadline import limit_time
from keylease._numbers import convert_numbers, find_numeric_dtype
from keylease._records import Inputs, OnInvalid
from keylease._tables import match_columns, open_table
from keylease.errors import InvalidArgumentError, InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

    from keylease.client import Client


class StudyResult:
    """The result of a study.

    Attributes:
        contributors: The members whose records it covers.
        skipped: From `Study.fit_model`: by row index, why a row of this member was skipped.
    """

    def __init__(self, result: _core.StudyResult, skipped: dict[int, str] | None = None) -> None:
        self._result = result
        self.skipped = skipped or {}
        self.contributors = result.contributors
        for warning in result.warnings:
            logging.getLogger("keylease").warning("some cells of the result are NaN: %s", warning)

    def to_frame(self) -> "pd.DataFrame":
        """Return the table that the study's analysis describes."""
        return _make_frame(*self._result.get_table())

    def to_details_frame(self) -> "pd.DataFrame":
        """Return the observed and expected counts of a test, or the statistics of a fit."""
        return _make_frame(*self._result.get_details())

    def save_plot(self, path: str | os.PathLike[str]) -> None:
        """Write the curves of a `KaplanMeier` study as an SVG image."""
        Path(path).write_text(self._result.draw_plot(), encoding="utf-8")


class Study:
    """From `Client.join_study` or `Client.get_study`. Every call can be repeated."""

    def __init__(self, client: "Client", study: _core.Study) -> None:
        self._client = client
        self._study = study
        self.name = study.name
        self.digest = study.digest

    def contribute_records(
        self, records: Inputs, *, on_invalid: OnInvalid = "refuse", timeout: float | None = None
    ) -> dict[int, str]:
        """Upload the masked sums of `records`, which are read as a job's are.

        Returns the reasons for skipped rows, by row index. For a fit, this covers only the current
        round.
        """
        plan, matrix, skipped = self._convert_records(records, on_invalid)
        with limit_time(timeout):
            self._study.contribute_records(plan, matrix)
        return skipped

    def contribute_values(self, values: ArrayLike, *, timeout: float | None = None) -> None:
        """Upload the masked numbers of a `Totals` study, or the counts of an `AlleleTest`."""
        numbers = convert_numbers(values, "values")
        if numbers.dtype.kind == "c" or (
            numbers.ndim > 1 and numbers.shape[1:] not in ((1,), (4,))
        ):
            raise InvalidInputError(
                f"values has the shape {numbers.shape} and the type {numbers.dtype}, expected a "
                "real vector, or 4 counts per variant"
            )
        with limit_time(timeout):
            self._study.contribute_values(np.ascontiguousarray(numbers, np.float64).reshape(1, -1))

    def fit_model(
        self, records: Inputs, *, on_invalid: OnInvalid = "refuse", timeout: float | None = None
    ) -> StudyResult:
        """Contribute to every round of a fit, take a holder's steps meanwhile, and return it."""
        plan, matrix, skipped = self._convert_records(records, on_invalid)
        with limit_time(timeout):
            return StudyResult(self._study.fit_model(plan, matrix), skipped)

    def get_status(self, *, timeout: float | None = None) -> _core.StudyStatus:
        """Return the study's state, and whom it waits for."""
        with limit_time(timeout):
            return self._study.get_status()

    def get_result(self, timeout: float | None = None) -> StudyResult:
        """Wait for up to `timeout` seconds, and return the verified result."""
        # A timeout of zero asks for a finished result, whose download then has no limit.
        with limit_time(timeout or None):
            return StudyResult(self._study.get_result(timeout != 0))

    def __repr__(self) -> str:
        return f"<Study {self.name} {self.digest}>"

    def _convert_records(
        self, records: Inputs, on_invalid: OnInvalid
    ) -> tuple[_core.Plan, NDArray[np.float64], dict[int, str]]:
        plan = self._study.get_record_plan()
        if plan is None:
            raise InvalidArgumentError(f"study {self.name} takes values, and no records")
        converted = self._client._convert_inputs(records, plan, on_invalid)
        if not converted.matrices:
            raise InvalidInputError("the contribution has no columns")
        (matrix,) = converted.matrices.values()
        analysis = json.loads(self._study.analysis_json)
        if analysis["type"] == "histogram":
            dtype = _find_column_dtype(records, analysis["column"])
            matrix = _restore_edges(matrix, np.asarray(analysis["edges"], np.float64), dtype)
        return plan, matrix, converted.skipped


def _find_column_dtype(records: Any, name: str) -> np.dtype[Any] | None:
    """Return the dtype of the column `name`, or that of records with a single one."""
    if isinstance(records, Mapping) and list(records) == ["records"]:
        records = records["records"]
    dtype = find_numeric_dtype(records)
    if dtype is not None or (table := open_table(records, "the records")) is None:
        return dtype
    if len(table.column_labels) == 1:
        return find_numeric_dtype(table.get_column(0))
    (index,) = match_columns([name], table.column_labels, "the records")
    return find_numeric_dtype(table.get_column(index))


def _restore_edges(
    matrix: NDArray[np.float64], edges: NDArray[np.float64], dtype: np.dtype[Any] | None
) -> NDArray[np.float64]:
    """Replace each value that is an edge in `dtype` by that edge, if the bins have equal widths.

    For a count of bins, `numpy.histogram` rounds the edges to the dtype of its values.
    """
    if dtype not in (np.float16, np.float32) or not np.array_equal(
        edges, np.linspace(edges[0], edges[-1], len(edges))
    ):
        return matrix
    with np.errstate(over="ignore"):
        rounded_edges = edges.astype(dtype).astype(np.float64)
    indexes = np.searchsorted(rounded_edges, matrix, side="right") - 1
    return np.where(rounded_edges[indexes] == matrix, edges[indexes], matrix)


def _make_frame(has_labels: bool, columns: dict[str, Any]) -> "pd.DataFrame":
    # An optional dependency.
    import pandas as pd

    frame = pd.DataFrame(columns)
    return frame.set_index(next(iter(columns))) if has_labels else frame
