"""The one input of a converted model, whose elements are known only once it is converted."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from keylease._conversion.columns import Columns
from keylease._conversion.containers import get_float_type
from keylease._conversion.features import Category, ColumnFeature, Feature, Interval, select_cell
from keylease._numbers import Floats, describe_common_dtype, get_numpy_dtype
from keylease.inputs import estimate_ranges

_CHECK_RECORD_COUNT = 128
_NEGLIGIBLE_COEFFICIENT = 1e-100
# Covers the rounding errors of a spline's values, and of the positions of its extremes.
_SPLINE_RANGE_PADDING = 1e-6


@dataclass(frozen=True)
class Element:
    """An entry of an input's "preprocessing", with the fields of docs/models.md."""

    column: int
    missing: float | None = None
    null: float | None = None
    rejects_null: bool | None = None
    rejects_float32: bool | None = None
    requires_float32: bool | None = None
    intervals: tuple[Interval, ...] | None = None
    categories: tuple[Category, ...] | None = None
    codes: tuple[float, ...] | None = None
    unknown: float | None = None
    thresholds: tuple[float, ...] | None = None
    knots: tuple[float, ...] | None = None
    polynomials: tuple[tuple[float, ...], ...] | None = None

    def is_continuous(self) -> bool:
        return self.categories is None and self.thresholds is None

    def list_extremes(self, minimum: float, maximum: float) -> list[float]:
        """Return the limits of a continuous element's values on this range of its column."""
        if self.knots is None or self.polynomials is None:
            return [minimum, maximum]
        values: list[float] = []
        ends = np.clip([minimum, *self.knots, maximum], minimum, maximum)
        for index, coefficients in enumerate(self.polynomials):
            polynomial = np.polynomial.Polynomial(coefficients)
            origin = self.knots[max(index - 1, 0)]
            lower, upper = ends[index] - origin, ends[index + 1] - origin
            if lower < upper or (index > 0 and origin == maximum):
                roots = polynomial.trim(_NEGLIGIBLE_COEFFICIENT).deriv().roots().real
                offsets = [*np.linspace(lower, upper, 9), *np.clip(roots, lower, upper)]
                values += polynomial(np.array(offsets)).tolist()
        padding = _SPLINE_RANGE_PADDING * max(1, *map(abs, values))
        return [min(values) - padding, max(values) + padding]

    def has_texts(self) -> bool:
        return any(isinstance(category, str) for category in (self.categories or ())[:1])

    def list_constants(self) -> list[float]:
        """Return the values that it can have, apart from a column's own numbers."""
        ranks = () if self.thresholds is None else (0, len(self.thresholds))
        replacements = (value for _, _, value in self.intervals or ())
        codes = self.codes or ()
        constants = (self.missing, self.null, self.unknown, *replacements, *codes, *ranks)
        return [constant for constant in constants if constant is not None]


class ModelInput:
    """Collects the elements, then declares them and makes records on which to check the circuit.

    Attributes:
        dropped_columns: They are no columns of a circuit with names, unless an element reads them.
        categories: By column, cells that the model's encoders accept.
        null_columns: Those in which the model gives None a meaning apart from NaN's.
        object_columns: Those of texts or Booleans, in which the model does not read None as NaN.
        boolean_columns: Those whose categories are False and True.
        float64_columns: Those of float64 that the model would scale or match otherwise in float32.
        rounded_columns: Those of float32 that the model would scale or match otherwise in float64.
        float32_columns: Those that reach a step which was fitted on float32.
        text_columns: Those that the model declares as texts.
        integer_columns: Those that the model declares as integers.
        dtypes: Those of the columns in the samples.
        container_names: Likewise, by `get_container_name`.
        rejects_float32: Whether every column of float64 numbers must keep that precision.
        integer_functions: Those that the model applies to columns in their own dtypes.
        records: The samples, as the model's first step gets them.
    """

    def __init__(self, columns: Columns) -> None:
        self.columns = columns
        self.dropped_columns: set[int] = set()
        self.categories: dict[int, dict[str | float, None]] = {}
        self.null_columns: set[int] = set()
        self.object_columns: set[int] = set()
        self.boolean_columns: set[int] = set()
        self.float64_columns: set[int] = set()
        self.rounded_columns: set[int] = set()
        self.float32_columns: set[int] = set()
        self.text_columns: set[int] = set()
        self.integer_columns: set[int] = set()
        self.dtypes: Sequence[Any] = [np.float64] * columns.count
        self.container_names = [""] * columns.count
        self.rejects_float32 = False
        self.integer_functions: list[tuple[Callable[..., Any], list[int]]] = []
        self.records: Any = None
        self._transforms: dict[Feature, tuple[Callable[..., Any], Feature]] = {}
        self._dtype_groups: set[frozenset[int]] = set()
        self._form_rules: set[tuple[frozenset[int], str]] = set()
        self._elements: dict[Element, int] = {}
        self._domain_limits: dict[int, float] = {}
        # By column: the minimum, a typical value and the maximum.
        self._ranges: dict[int, tuple[float, float, float]] = {}
        # By column: the numbers that the model allows, and those that the circuit allows.
        self._domains: dict[int, tuple[float, float]] = {}
        self._valid_ranges: dict[int, tuple[float, float]] = {}

    def add_element(self, element: Element) -> int:
        """Return the element's provisional index, which `declare` maps to its final one."""
        return self._elements.setdefault(element, len(self._elements))

    def note_precision(self, feature: ColumnFeature) -> None:
        """Record that `feature` would have other values on records of another precision."""
        is_float64 = feature.cell_dtype is np.float64
        (self.float64_columns if is_float64 else self.rounded_columns).add(feature.column_index)
        if feature.cell_dtype is np.float16:
            self.add_dtype_group([feature])

    def add_dtype_group(self, features: Sequence[Feature]) -> None:
        """Record that a step converts `features` to their common dtype."""
        self._dtype_groups.add(
            frozenset(
                feature.column_index
                for feature in features
                if isinstance(feature, ColumnFeature) and not feature.codes
            )
        )

    def restrict_form(self, columns: Iterable[int], rule: str) -> None:
        """Record that a step reads `columns` otherwise unless they satisfy the form `rule`."""
        self._form_rules.add((frozenset(columns), rule))

    def note_function(self, function: Callable[..., Any], features: Sequence[Feature]) -> None:
        """Record that the model applies `function` to an array of each of `features`."""
        columns = [
            feature.column_index
            for feature in features
            if isinstance(feature, ColumnFeature)
            and feature.keeps_integers
            and not (feature.codes or feature.scalings)
        ]
        if len(columns) == len(features):
            self.integer_functions.append((function, columns))

    def note_transform(
        self, function: Callable[..., Any], feature: Feature, result: Feature
    ) -> None:
        """Like `note_function`, also for a `feature` that is the `result` of an earlier call."""
        inner, column = self._transforms.get(feature, (np.asarray, feature))

        def compose(cells: Any) -> Any:
            return function(inner(cells))

        self._transforms[result] = compose, column
        self.note_function(compose, [column])

    def list_unrestricted_columns(self) -> list[int]:
        """Return the declared columns of continuous elements that `rejects_float32` leaves out."""
        return [
            column
            for column in self._ranges
            if not self.rejects_float32 or get_float_type(self.dtypes[column]) is not np.float64
        ]

    def add_categories(self, encoded: ColumnFeature) -> None:
        markers = [select_cell(minimum, maximum) for minimum, maximum, _ in encoded.intervals]
        cells = self.categories.setdefault(encoded.column_index, {})
        cells |= dict.fromkeys([*(encoded.codes or ()), *markers])

    def limit_margin(self, column: int, limit: float) -> None:
        """Keep a range from samples above `limit`, where the domain of a function ends."""
        self._domain_limits[column] = max(limit, self._domain_limits.get(column, limit))

    def restrict_column(self, column: int, minimum: float, maximum: float) -> None:
        """Make the numbers outside this range invalid, because the model cannot take them."""
        self._domains[column] = _intersect_ranges(self._domains.get(column), (minimum, maximum))

    def declare(self) -> tuple[dict[str, object], dict[int, int]]:
        """Return the input's JSON fields, and the final index of each element."""
        keys = sorted(self._elements, key=lambda element: element.column)
        elements = list(map(self._restrict_dtype, self._resolve_nulls(keys)))
        elements = list(map(self._complete_categories, elements))
        self._find_ranges([element for element in elements if element.is_continuous()])
        values = [
            element.list_constants()
            + (
                element.list_extremes(*self._ranges[element.column][::2])
                if element.is_continuous()
                else []
            )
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
        if self.columns.shape:
            fields["shape"] = list(self.columns.shape)
        constraints = self._describe_constraints(elements, values)
        dtype_groups = self._describe_dtype_groups(elements, column_indexes)
        if constraints or dtype_groups or elements != list(map(Element, column_indexes)):
            fields["preprocessing"] = list(map(self._describe_element, elements))
            if self.columns.names is None:
                fields["column_count"] = self.columns.count
        if constraints:
            fields["column_constraints"] = constraints
        if dtype_groups:
            fields["dtype_groups"] = dtype_groups
        return fields, {self._elements[key]: index for index, key in enumerate(keys)}

    def get_column_range(self, column: int) -> tuple[float, float]:
        """Return the declared range of a column that a continuous element reads."""
        return self._ranges[column][::2]

    def list_record_columns(self) -> list[int]:
        """Return the columns of the circuit's records."""
        if self.columns.has_positional_model:
            return list(range(self.columns.count))
        return self._list_undropped_columns()

    def make_check_records(self, *, has_missing_cells: bool) -> list[list[Any]]:
        """Return all columns of random records: typical ones, extremes, ties and markers."""
        generator = np.random.default_rng(0)
        # Small radii keep a classifier's probability from saturating, which hides deviations.
        radii = generator.uniform(0, 1, _CHECK_RECORD_COUNT) ** 2
        elements_by_column: list[list[Element]] = [[] for _ in range(self.columns.count)]
        for element in self._elements:
            elements_by_column[element.column].append(element)
        columns = []
        for index, elements in enumerate(elements_by_column):
            cells = self._draw_cells(index, elements, radii, generator)
            special_cells = self._list_markers(index, elements)
            if has_missing_cells and elements:
                if all(element.missing is not None for element in elements):
                    special_cells.append(math.nan)
                if index in self.null_columns:
                    special_cells.append(None)
            for row_index in generator.integers(len(cells), size=len(cells) // 8):
                if special_cells:
                    cells[row_index] = special_cells[row_index % len(special_cells)]
            columns.append(cells)
        return columns

    def _list_undropped_columns(self) -> list[int]:
        dropped = self.dropped_columns - {element.column for element in self._elements}
        return [index for index in range(self.columns.count) if index not in dropped]

    def _describe_constraints(
        self, elements: list[Element], values: list[list[float]]
    ) -> list[dict[str, object]]:
        """Enforce each given range and declared type, unless an element's range does that."""
        text_columns = self.text_columns | self.object_columns
        text_columns |= {element.column for element in elements if element.has_texts()}
        text_columns |= {
            column
            for column, cells in self.categories.items()
            if any(isinstance(cell, str) for cell in cells)
        }
        indexes = [index for index in self._list_undropped_columns() if index not in text_columns]
        self._valid_ranges = self.columns.find_given_ranges(indexes)
        spline_ranges = [
            (element.column, self._ranges[element.column][::2])
            for element in elements
            if element.knots is not None
        ]
        for column, limits in (*self._domains.items(), *spline_ranges):
            self._valid_ranges[column] = _intersect_ranges(self._valid_ranges.get(column), limits)
        # An imputed value widens the range of an element, and a rank or a code has another.
        enforced_ranges = {
            (element.column, (min(numbers), max(numbers)))
            for element, numbers in zip(elements, values, strict=True)
            if element.is_continuous()
            and element.knots is None
            and element.column not in self.integer_columns
        }
        constraints = []
        for column, limits in sorted(self._valid_ranges.items()):
            if (column, limits) in enforced_ranges:
                continue
            fields: dict[str, object] = {"column": self._get_column_label(column)}
            fields |= {
                name: limit
                for name, limit in zip(("min", "max"), limits, strict=True)
                if math.isfinite(limit)
            }
            constraints.append(
                fields | ({"integer": True} if column in self.integer_columns else {})
            )
        return constraints

    def _complete_categories(self, element: Element) -> Element:
        """An indicator lists few categories, but the client must know all to count unknown ones."""
        if element.categories is None or element.codes is None or element.unknown is None:
            return element
        listed = set(element.categories)
        others = [
            cell
            for cell in self.categories.get(element.column, ())
            if isinstance(cell, str) and element.has_texts() and cell not in listed
        ]
        return replace(
            element,
            categories=(*element.categories, *others),
            codes=element.codes + (element.unknown,) * len(others),
        )

    def _restrict_dtype(self, element: Element) -> Element:
        """A comparison or a steep function turns a rounding error into another answer."""
        is_float64 = get_float_type(self.dtypes[element.column]) is np.float64
        if self.rejects_float32 and is_float64 and element.is_continuous():
            return replace(element, rejects_float32=True)
        is_compared = element.thresholds is not None or any(
            float(np.float32(minimum)) != minimum for minimum, _, _ in element.intervals or ()
        )
        if is_compared and element.column in self.float64_columns:
            return replace(element, rejects_float32=True)
        if is_compared and element.column in self.rounded_columns:
            return replace(element, requires_float32=True)
        return element

    def _describe_dtype_groups(
        self, elements: list[Element], column_indexes: list[int]
    ) -> list[dict[str, object]]:
        """Return the groups whose dtype decides a comparison, and those with a form rule."""
        restricted = {
            item.column for item in elements if item.rejects_float32 or item.requires_float32
        }
        positions = {column: position for position, column in enumerate(column_indexes)}
        groups = [
            sorted(group & positions.keys()) for group in self._dtype_groups if group & restricted
        ]
        rules = [
            (
                group,
                describe_common_dtype(
                    [get_numpy_dtype(self.dtypes[column]) for column in group],
                    [self.container_names[column] for column in group],
                ),
            )
            for group in sorted(groups)
        ]
        rules += sorted(
            (sorted(group & positions.keys()), rule) for group, rule in self._form_rules
        )
        return [
            {"column_indexes": [positions[column] for column in group], "dtype": dtype}
            for group, dtype in rules
            if group
        ]

    def _resolve_nulls(self, elements: list[Element]) -> list[Element]:
        """None is a missing value, unless the model has learned it or gives it another answer."""
        differing = {element.column for element in elements if element.null != element.missing}
        unanswered = {element.column for element in elements if element.null is None}
        ambiguous = (self.object_columns & differing) - unanswered
        return [
            element
            if element.column in self.null_columns
            else replace(element, null=None, rejects_null=element.column in ambiguous or None)
            for element in elements
        ]

    def _list_markers(self, column: int, elements: list[Element]) -> list[Any]:
        if column in self.categories:
            return []
        bounds = {interval[:2] for element in elements for interval in element.intervals or ()}
        return [select_cell(*pair) for pair in sorted(bounds)]

    def _draw_cells(
        self, column: int, elements: list[Element], radii: Floats, generator: np.random.Generator
    ) -> list[Any]:
        choices: list[Any] = list(self.categories.get(column, ()))
        if column in self.boolean_columns:
            choices = [bool(cell) if cell in (0, 1) else cell for cell in choices]
        if not choices and column in self._ranges:
            limits = self._valid_ranges.get(column, (-math.inf, math.inf))
            minimum, center, maximum = np.clip(self._ranges[column], *limits)
            numbers = center + radii * (generator.uniform(minimum, maximum, len(radii)) - center)
            return list(numbers.tolist())
        if not choices:
            ties = np.array([value for element in elements for value in element.thresholds or ()])
            ties = np.append(ties, np.nextafter(ties, math.inf))
            lower, upper = self._valid_ranges.get(column, (-math.inf, math.inf))
            center = 0.0 if lower <= 0 <= upper else (lower + upper) / 2
            choices = ties[(lower <= ties) & (ties <= upper)].tolist()
            choices.append(center if math.isfinite(center) else min(max(0.0, lower), upper))
        return [choices[index] for index in generator.integers(len(choices), size=len(radii))]

    def _describe_element(self, element: Element) -> dict[str, object]:
        fields = {name: value for name, value in vars(element).items() if value is not None}
        if element.has_texts():
            fields["exact_text"] = True
        fields["column"] = self._get_column_label(element.column)
        return fields

    def _get_column_label(self, column: int) -> str | int:
        return column if self.columns.names is None else self.columns.names[column]

    def _find_ranges(self, elements: list[Element]) -> None:
        intervals = {element.column: element.intervals or () for element in elements}
        indexes = list(intervals)
        if not indexes:
            return
        if self.columns.samples is None:
            lower, upper = self.columns.read_bounds(indexes)
            centers = (lower + upper) / 2
        else:
            samples = self.columns.read_samples(indexes).copy()
            for cells, column in zip(np.atleast_2d(samples).T, indexes, strict=True):
                for minimum, maximum, _ in intervals[column]:
                    cells[(minimum <= cells) & (cells <= maximum)] = np.nan
            lower, upper = estimate_ranges(samples, self.columns.margin)
            centers = np.nanmedian(samples, axis=0)
            for position, column in enumerate(indexes):
                limit = self._domain_limits.get(column, -math.inf)
                minimum = float(np.nanmin(samples[:, position]))
                distance = minimum - limit
                if math.isclose(minimum, limit, rel_tol=1e-14):
                    # As after a MinMaxScaler, whose constants give the least sample anyway.
                    lower[position] = minimum
                elif 0 < distance < math.inf:
                    # A power of two, so that the range does not give the least sample.
                    gap = 2.0 ** math.floor(math.log2(distance) - 1)
                    lower[position] = max(lower[position], limit + gap)
        for column, *numbers in zip(
            indexes, lower.tolist(), centers.tolist(), upper.tolist(), strict=True
        ):
            self._ranges[column] = (numbers[0], numbers[1], numbers[2])


def _intersect_ranges(
    first: tuple[float, float] | None, second: tuple[float, float]
) -> tuple[float, float]:
    return second if first is None else (max(first[0], second[0]), min(first[1], second[1]))
