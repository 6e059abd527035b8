"""The one input of a converted model, whose elements are known only once it is converted."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from keylease._conversion.columns import Columns
from keylease._conversion.features import Category
from keylease._numbers import Floats
from keylease.inputs import estimate_ranges


@dataclass(frozen=True)
class Element:
    """An entry of an input's "preprocessing", with the fields of docs/models.md."""

    column: int
    missing: float | None = None
    missing_marker: float | None = None
    categories: tuple[Category, ...] | None = None
    codes: tuple[float, ...] | None = None
    unknown: float | None = None
    thresholds: tuple[float, ...] | None = None

    def is_continuous(self) -> bool:
        return self.categories is None and self.thresholds is None

    def list_constants(self) -> list[float]:
        """Return the values that it can have, apart from a column's own numbers."""
        ranks = () if self.thresholds is None else (0, len(self.thresholds))
        constants = (self.missing, self.unknown, *(self.codes or ()), *ranks)
        return [constant for constant in constants if constant is not None]


class ModelInput:
    """Collects the elements, then declares them and makes records on which to check the circuit.

    Attributes:
        dropped_columns: They are no columns of a circuit with names, unless an element reads them.
        categories: By column, those that the model's encoders accept.
        integer_columns: Those in which the model accepts only integers.
    """

    def __init__(self, columns: Columns) -> None:
        self.columns = columns
        self.dropped_columns: set[int] = set()
        self.categories: dict[int, Sequence[Category]] = {}
        self.integer_columns: set[int] = set()
        self._elements: dict[Element, int] = {}
        self._domain_limits: dict[int, float] = {}
        # By column: the minimum, a typical value and the maximum.
        self._ranges: dict[int, tuple[float, float, float]] = {}

    def add_element(self, element: Element) -> int:
        """Return the element's provisional index, which `declare` maps to its final one."""
        return self._elements.setdefault(element, len(self._elements))

    def limit_margin(self, column: int, limit: float) -> None:
        """Keep a range from samples above `limit`, where the domain of a function ends."""
        self._domain_limits[column] = max(limit, self._domain_limits.get(column, limit))

    def declare(self) -> tuple[dict[str, object], dict[int, int]]:
        """Return the input's JSON fields, and the final index of each element."""
        elements = sorted(self._elements, key=lambda element: element.column)
        self._find_ranges([element for element in elements if element.is_continuous()])
        values = [
            element.list_constants()
            + (list(self._ranges[element.column]) if element.is_continuous() else [])
            for element in elements
        ]
        fields: dict[str, object] = {
            "name": "x",
            "length": len(elements),
            "min": list(map(min, values)),
            "max": list(map(max, values)),
        }
        resolutions = [
            int(not element.is_continuous() and all(float(value).is_integer() for value in numbers))
            for element, numbers in zip(elements, values, strict=True)
        ]
        if any(resolutions):
            fields["resolution"] = resolutions
        column_indexes = self.list_record_columns()
        if self.columns.names is not None:
            fields["columns"] = self.columns.get_names(column_indexes)
        if elements != list(map(Element, column_indexes)):
            fields["preprocessing"] = list(map(self._describe_element, elements))
            if self.columns.names is None:
                fields["column_count"] = self.columns.count
        return fields, {self._elements[element]: index for index, element in enumerate(elements)}

    def list_record_columns(self) -> list[int]:
        """Return the columns of the circuit's records."""
        dropped = self.dropped_columns - {element.column for element in self._elements}
        return [
            index
            for index in range(self.columns.count)
            if self.columns.names is None or index not in dropped
        ]

    def make_check_records(self, record_count: int) -> list[list[Any]]:
        """Return all columns of random valid records: typical ones, extremes, ties and gaps."""
        generator = np.random.default_rng(0)
        # Small radii keep a classifier's probability from saturating, which hides deviations.
        radii = generator.uniform(0, 1, record_count) ** 2
        elements_by_column: list[list[Element]] = [[] for _ in range(self.columns.count)]
        for element in self._elements:
            elements_by_column[element.column].append(element)
        columns = []
        for index, elements in enumerate(elements_by_column):
            cells = self._draw_cells(index, elements, radii, generator)
            if index in self.integer_columns:
                cells = np.round(cells).tolist()
            elif elements and all(element.missing is not None for element in elements):
                marker = elements[0].missing_marker
                for row_index in generator.integers(record_count, size=record_count // 8):
                    cells[row_index] = math.nan if marker is None else marker
            columns.append(cells)
        return columns

    def _draw_cells(
        self, column: int, elements: list[Element], radii: Floats, generator: np.random.Generator
    ) -> list[Any]:
        choices: Sequence[Any] = self.categories.get(column, [])
        if not choices and column in self._ranges:
            minimum, center, maximum = self._ranges[column]
            numbers = center + radii * (generator.uniform(minimum, maximum, len(radii)) - center)
            return list(numbers.tolist())
        if not choices:
            ties = np.array([value for element in elements for value in element.thresholds or ()])
            choices = [*ties.tolist(), *np.nextafter(ties, math.inf).tolist()] or [0.0]
        return [choices[index] for index in generator.integers(len(choices), size=len(radii))]

    def _describe_element(self, element: Element) -> dict[str, object]:
        fields = {name: value for name, value in vars(element).items() if value is not None}
        if self.columns.names is not None:
            fields["column"] = self.columns.names[element.column]
        return fields

    def _find_ranges(self, elements: list[Element]) -> None:
        markers = {element.column: element.missing_marker for element in elements}
        indexes = list(markers)
        if not indexes:
            return
        if self.columns.samples is None:
            lower, upper = self.columns.read_bounds(indexes)
            centers = (lower + upper) / 2
        else:
            samples = self.columns.read_samples(indexes)
            samples = np.where(samples == np.array(list(markers.values()), float), np.nan, samples)
            lower, upper = estimate_ranges(samples, self.columns.margin)
            centers = np.nanmedian(samples, axis=0)
            for position, column in enumerate(indexes):
                limit = self._domain_limits.get(column, -math.inf)
                distance = float(np.nanmin(samples[:, position])) - limit
                if 0 <= distance < math.inf:
                    # A power of two, so that the range does not give the least sample.
                    gap = distance and 2.0 ** math.floor(math.log2(distance) - 1)
                    lower[position] = max(lower[position], limit + gap)
        for column, *numbers in zip(
            indexes, lower.tolist(), centers.tolist(), upper.tolist(), strict=True
        ):
            self._ranges[column] = (numbers[0], numbers[1], numbers[2])
