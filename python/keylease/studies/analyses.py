"""The analyses of a study. Each class only writes the `analysis` field of a study file."""

import json
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np

from keylease import _core
from keylease.errors import InvalidArgumentError

# By column name, the minimum and the maximum.
Ranges: TypeAlias = Mapping[str, Sequence[float]]
# The name of a column of 0 and 1, or one name with its categories, as in {"arm": ["A", "B"]}.
Categories: TypeAlias = str | Mapping[str, Iterable[Any]] | tuple[str, Iterable[Any]]


class Analysis:
    """An analysis, as its `json_text`."""

    def __init__(self, analysis_type: str, **fields: object) -> None:
        """Validate the fields that are not None."""
        present = {name: value for name, value in fields.items() if value is not None}
        try:
            self.json_text = json.dumps(
                {"type": analysis_type, **present}, allow_nan=False, default=_convert_numpy
            )
        except (TypeError, ValueError) as error:
            raise InvalidArgumentError(f"the analysis is invalid: {error}") from None
        _core.validate_analysis(self.json_text)

    def __repr__(self) -> str:
        return f"<Analysis {self.json_text}>"


class Summary(Analysis):
    """One row per column, with its `count`, `mean` and `variance`. Missing values are omitted."""

    def __init__(self, ranges: Ranges) -> None:
        """Take the columns, as in `{"age": (0, 120)}`."""
        super().__init__("summary", columns=_list_ranges(ranges))


class Histogram(Analysis):
    """One row per bin, with `lower`, `upper` and `count`. Missing values are omitted."""

    def __init__(
        self, column: str, bins: int | Iterable[float], range: Sequence[float] | None = None
    ) -> None:
        """Take the edges, or a count of bins and their `range`, as `numpy.histogram` does."""
        if isinstance(bins, int | np.integer):
            if range is None or len(range) != 2 or bins < 1:
                raise InvalidArgumentError(f"{bins} bins need range=(minimum, maximum)")
            bins = np.linspace(range[0], range[1], bins + 1)
        super().__init__("histogram", column=column, edges=list(bins))


class KaplanMeier(Analysis):
    """One row per group and integer `time`, with `survival` and its 95% `lower` and `upper`."""

    def __init__(self, time: str, event: str, max_time: int, by: Categories | None = None) -> None:
        """Take a column of integers from 0 to `max_time`, and one with 1 for an event."""
        groups = None if by is None else _describe_categories(by)
        super().__init__("kaplan_meier", time=time, event=event, max_time=max_time, by=groups)


class LogRank(Analysis):
    """One row, with `statistic`, `degrees_of_freedom` and `p_value`."""

    def __init__(self, time: str, event: str, max_time: int, by: Categories) -> None:
        """Take the columns of `KaplanMeier`."""
        groups = _describe_categories(by)
        super().__init__("log_rank", time=time, event=event, max_time=max_time, by=groups)


class LinearFit(Analysis):
    """Least squares: one row for `const` and each feature, with its `coefficient` and t-test."""

    def __init__(self, features: Ranges, outcome: Ranges | tuple[str, Sequence[float]]) -> None:
        """Take the ranges of the features, and that of one outcome."""
        (column,) = _list_ranges(dict([_get_only_item(outcome)]))
        super().__init__("linear_fit", features=_list_ranges(features), outcome=column)


class LogisticFit(Analysis):
    """Logistic regression, with the rows of `LinearFit`. Each member calls `Study.fit_model`."""

    def __init__(self, features: Ranges, outcome: str, max_rounds: int | None = None) -> None:
        """Take the ranges of the features, and a column of 0 and 1."""
        columns = _list_ranges(features)
        super().__init__("logistic_fit", features=columns, outcome=outcome, max_rounds=max_rounds)


class ChiSquare(Analysis):
    """The test of `scipy.stats.chi2_contingency`, with the columns of `LogRank`."""

    def __init__(self, rows: Categories, columns: Categories, correction: bool = True) -> None:
        """With `correction`, a 2 by 2 table gets Yates's correction."""
        super().__init__(
            "chi_square",
            rows=_describe_categories(rows),
            columns=_describe_categories(columns),
            correction=correction,
        )


class AlleleTest(Analysis):
    """One row per variant, with both frequencies, `odds_ratio`, `statistic` and `p_value`."""

    def __init__(
        self,
        outcome: str | None = None,
        variants: Iterable[str] | None = None,
        *,
        variant_count: int | None = None,
    ) -> None:
        """Take a column with 1 for cases, and columns that count alternate alleles.

        With `variant_count` instead, `Study.contribute_values` takes one row per variant: the
        alternate and reference alleles of the cases, and then those of the controls.
        """
        names = None if variants is None else list(variants)
        super().__init__(
            "allele_test", outcome=outcome, variants=names, variant_count=variant_count
        )


class Totals(Analysis):
    """The sum of the vectors from `Study.contribute_values`, in the column `total`."""

    def __init__(self, length: int) -> None:
        """Take the length of each member's vector."""
        super().__init__("totals", length=length)


def _convert_numpy(value: object) -> object:
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"{value!r} is neither a number nor a text")


def _get_only_item(column: Any) -> tuple[str, Any]:
    items = list(column.items()) if isinstance(column, Mapping) else [column]
    if len(items) != 1 or not isinstance(items[0], tuple) or len(items[0]) != 2:
        raise InvalidArgumentError(f"expected one column as {{name: values}}, but got {column!r}")
    return items[0][0], items[0][1]


def _list_ranges(ranges: Ranges) -> list[dict[str, object]]:
    try:
        return [{"name": name, "min": low, "max": high} for name, (low, high) in ranges.items()]
    except (AttributeError, TypeError, ValueError):
        raise InvalidArgumentError(
            f"expected ranges as {{name: (minimum, maximum)}}, but got {ranges!r}"
        ) from None


def _describe_categories(column: Categories) -> dict[str, object]:
    name, categories = (column, [0, 1]) if isinstance(column, str) else _get_only_item(column)
    return {"name": name, "categories": list(categories)}
