"""Records, constants and ranges are matched by label or refused. No cluster runs."""

import collections
import decimal
import fractions

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import scipy.sparse

import keylease
from keylease import Circuit, Input

NAMES = ["age", "systolic", "diastolic", "weight"]
SEEDS = range(12)


def declare_input(name="x", columns=NAMES):
    return Input(name, columns=columns, minimum=-500, maximum=500)


def evaluate(value, records):
    return Circuit.from_outputs("test", value).evaluate(records)["output"]


def shuffle(generator, series):
    return series.iloc[generator.permutation(len(series))]


def make_named_tuple(row):
    return collections.namedtuple("Row", row.index)(*row)


def make_shuffled_rows(convert):
    return lambda frame, generator: [
        convert(shuffle(generator, row)) for _, row in frame.iterrows()
    ]


TABLE_FORMS = {
    "pandas": lambda frame, _: frame,
    "nullable": lambda frame, _: frame.convert_dtypes(),
    "arrow_backed": lambda frame, _: frame.convert_dtypes(dtype_backend="pyarrow"),
    "polars": lambda frame, _: pl.DataFrame(frame.to_dict("list")),
    "arrow": lambda frame, _: pa.table(frame.to_dict("list")),
    "record_batch": lambda frame, _: pa.record_batch(frame.to_dict("list")),
    "structured": lambda frame, _: frame.to_records(index=False),
    "structured_rows": lambda frame, _: list(frame.to_records(index=False)),
    "dict_of_lists": lambda frame, _: frame.to_dict("list"),
    "dict_of_series": lambda frame, _: frame.to_dict("series"),
    "series_rows": make_shuffled_rows(lambda row: row),
    "dict_rows": make_shuffled_rows(dict),
    "named_tuples": make_shuffled_rows(make_named_tuple),
}
VECTOR_FORMS = {
    "series": lambda series: series,
    "dict": dict,
    "named_tuple": make_named_tuple,
    "structured": lambda series: series.to_frame().T.to_records(index=False)[0],
}


@pytest.mark.parametrize("form", TABLE_FORMS)
def test_tables_are_matched_by_label(form):
    for generator in map(np.random.default_rng, SEEDS):
        records = generator.uniform(0, 100, (generator.integers(1, 6), len(NAMES)))
        frame = pd.DataFrame(records, columns=NAMES).assign(note="text")
        frame = frame[generator.permutation(frame.columns)]
        table = TABLE_FORMS[form](frame, generator)
        np.testing.assert_array_equal(evaluate(declare_input(), table), records)
        with pytest.raises(keylease.InvalidInputError, match="weight"):
            evaluate(
                declare_input(), {"x": TABLE_FORMS[form](frame.drop(columns="weight"), generator)}
            )


@pytest.mark.parametrize("form", VECTOR_FORMS)
@pytest.mark.parametrize(
    "function",
    [
        lambda x, c: x - c,
        lambda x, c: (x * x + 1) / c,
        lambda x, c: np.tanh(x / 50) * c + c,
        lambda x, c: (x - c) @ c,
        lambda x, c: (x.sum() * c) @ c,
    ],
)
def test_constants_and_records_mean_what_they_mean_in_pandas(form, function):
    convert = VECTOR_FORMS[form]
    for generator in map(np.random.default_rng, SEEDS):
        record, constant = (pd.Series(generator.uniform(1, 9, 4), NAMES) for _ in range(2))
        value = function(declare_input(), convert(shuffle(generator, constant)))
        actual = evaluate(value, convert(shuffle(generator, record)))[0]
        np.testing.assert_allclose(actual, np.atleast_1d(function(record, constant)))


def test_weights_biases_and_selections_are_matched_on_both_axes():
    for generator in map(np.random.default_rng, SEEDS):
        record = pd.Series(generator.uniform(1, 9, 4), NAMES)
        weights = pd.DataFrame(
            generator.normal(size=(3, 4)), list("pqr"), generator.permutation(NAMES)
        )
        bias = shuffle(generator, pd.Series([1, 2, 3], list("pqr")))
        x = declare_input()
        for value in (
            x.apply_affine(weights, bias),
            np.dot(weights, x) + bias,
            x @ weights.T + bias,
        ):
            np.testing.assert_allclose(evaluate(value, record)[0], weights @ record + bias)
        selected = x[[2, 0]] - pd.Series({"age": 1, "diastolic": 2})
        np.testing.assert_allclose(evaluate(selected, record)[0], record.iloc[[2, 0]] - [2, 1])


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x: x @ pd.Series(1, [*NAMES, "intercept"]), "extra label 'intercept'"),
        (lambda x: x + pd.Series({"age": 1}), "systolic"),
        (lambda x: x + pd.Series(1, [3, 2, 1, 0]), "no column"),
        (lambda x: np.roll(x, 1) + pd.Series(1, NAMES), "no names"),
        (lambda x: x.convolve(pd.Series([1, 2], [1, 0])), "no names"),
        (lambda x: x - declare_input("y", NAMES[::-1]), "different orders"),
        (lambda x: x @ np.ma.masked_equal([1, 2, 99, 4], 99), "masked"),
        (lambda x: x @ [np.ma.masked_equal([1, 2, 99, 4], 99)], "masked"),
        (lambda x: x * np.timedelta64(2, "D"), "timedelta64"),
        (lambda x: x + np.poly1d([1, 2, 3, 4]), "poly1d"),
        (lambda x: x + np.ones((2, 2)), "dimensions"),
    ],
)
def test_unmatched_or_unlisted_operand_is_refused(function, message):
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        function(declare_input())


@pytest.mark.parametrize("form", VECTOR_FORMS)
def test_ranges_are_matched_by_label(form):
    maximum = VECTOR_FORMS[form](pd.Series({"systolic": 260, "other": 1, "age": 110}))
    x = Input("x", columns=["age", "systolic"], minimum=0, maximum=maximum)
    assert x.maximum.tolist() == [110, 260]
    y = Input("y", minimum={"age": 1, "other": 0, "systolic": 2}, maximum=maximum)
    assert y.fields["columns"] == ["age", "other", "systolic"]
    assert y.maximum.tolist() == [110, 1, 260]


def test_series_for_one_column_is_a_record_or_a_column_by_its_labels():
    twice = 2 * declare_input(columns=["age"])
    assert evaluate(twice, pd.Series({"systolic": 142, "age": 67})).tolist() == [[134]]
    assert evaluate(twice, pd.Series({"p1": 1, "p2": 2}, name="age")).tolist() == [[2], [4]]
    for series in (
        pd.Series([1], name="bmi"),
        pl.Series("bmi", [1]),
        pd.Series({"age": 1}, name="age"),
    ):
        with pytest.raises(keylease.InvalidInputError):
            evaluate(twice, series)


def test_inputs_without_names_must_not_contradict_their_labels():
    before, after = (Input(name, 1, minimum=0, maximum=200) for name in ("before", "after"))
    series = pd.Series({"p1": 150, "p2": 120})
    with pytest.raises(keylease.InvalidInputError, match="different indexes"):
        evaluate(after - before, {"before": series, "after": series[::-1]})
    x, y = (Input(name, 3, minimum=0, maximum=200) for name in "xy")
    frame = pd.DataFrame([[1, 2, 3]], columns=list("abc"))
    with pytest.raises(keylease.InvalidInputError, match="different orders"):
        evaluate(x - y, {"x": frame, "y": frame[list("bac")]})
    for columns in (["day_1", "day_3", "day_2"], [0, 2, 1]):
        with pytest.raises(keylease.InvalidInputError, match="order"):
            evaluate(x, frame.set_axis(columns, axis=1))
    with pytest.raises(keylease.InvalidInputError, match="order"):
        Input.from_samples("x", frame.set_axis([0, 2, 1], axis=1))
    with pytest.raises(keylease.InvalidInputError, match="no column names"):
        evaluate(x, frame.to_dict("records"))


class Kilograms(np.ndarray):
    pass


@pytest.mark.parametrize(
    ("records", "message"),
    [
        ([[61.5, np.timedelta64(2, "D")]], "timedelta64"),
        (np.array([[61.5, np.timedelta64(2, "D")]], object), "not a number"),
        (pl.DataFrame({"a": [1], "b": pl.Series([1], dtype=pl.Duration)}), "not a number"),
        (pa.table({"a": [1], "b": pa.array([1], pa.date32())}), "not a number"),
        (np.array([[1, "2"]], object), "not a number"),
        (np.array([[1, np.complex128(2j)]], object), "complex"),
        (np.ones((1, 2)).view(Kilograms), "Kilograms"),
        (scipy.sparse.csr_array(np.ones((1, 2))), "toarray"),
        ({1, 2}, "set"),
        ([[1, 2], {"b": 1, "a": 2}], "dict"),
        ([{"b": 1, "a": 2}, [1, 2]], "row index 1"),
        ({"a": pd.Series([1, 2]), "b": pd.Series([1, 2])[::-1]}, "different indexes"),
    ],
)
def test_records_of_an_unlisted_type_are_refused(records, message):
    with pytest.raises(keylease.InvalidInputError, match=message):
        evaluate(declare_input(columns=["a", "b"]), records)


@pytest.mark.parametrize(
    "records",
    [
        [np.ma.masked_equal([67, 0], 0)],
        [[67, np.ma.masked]],
        np.ma.masked_array(np.array([[67, 0]], object), [[False, True]]),
        np.ma.masked_array([(67, 0)], [(False, True)], [("a", float), ("b", float)]),
        pl.DataFrame({"a": [67], "b": pl.Series([None], dtype=pl.Int64)}),
        pa.table({"a": [67], "b": pa.array([None], pa.bool_())}),
    ],
)
def test_masked_and_null_values_are_missing(records):
    matrix = evaluate(declare_input(columns=["a", "b"]), records)
    np.testing.assert_array_equal(matrix, [[67, np.nan]])


def test_listed_scalar_types_keep_their_value():
    record = [decimal.Decimal("1.5"), fractions.Fraction(1, 4), np.uint8(200), True]
    assert evaluate(declare_input(), record).tolist() == [[1.5, 0.25, 200, 1]]
    z = Input("z", 1, minimum=-5, maximum=5, is_complex=True)
    assert evaluate(z * z, np.array([np.complex128(1 + 2j)], object)).tolist() == [[-3 + 4j]]
