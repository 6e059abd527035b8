"""Comparisons with computed thresholds decide as NumPy's float64 does, or are refused."""

import itertools
import json
import operator
from fractions import Fraction

import numpy as np
import pytest

import keylease

FORMULAS = {
    "difference": lambda a, b: a - b,
    "tenth": lambda a, b: a / 10,
    "product": lambda a, b: a * 0.1,
    "standardized": lambda a, b: (a - 3.7) / 0.4,
    "percentage": lambda a, b: (a / b - 1) * 100,
    "distance": lambda a, b: abs(a - b) / 88.4,
    "absolute_quotient": lambda a, b: abs((a - b) / 0.4),
    "squared_quotient": lambda a, b: a / (b / 100) ** 2,
    "squares": lambda a, b: (a - 3.63) ** 2 + (b - 3.63) ** 2,
    "reciprocal": lambda a, b: 140 / a,
    "selection": lambda a, b: np.where(b > 3.75, a, b) / 88.4,
    "log": lambda a, b: np.log(a),
    "log10": lambda a, b: np.log10(a),
    "log1p": lambda a, b: np.log1p(a / 100),
    "log_ratio": lambda a, b: np.log(a / b),
    "exp": lambda a, b: np.exp(a),
    "decay": lambda a, b: np.array(0.993) ** a,
}
RELATIVE_TIE_DISTANCE = 1e-11


def is_compared_exactly(threshold):
    fraction = Fraction(threshold).limit_denominator(100_000)
    return threshold in (float(f"{threshold:.12g}"), float(fraction))


@pytest.mark.parametrize("name", FORMULAS)
@pytest.mark.parametrize("compare", [operator.ge, operator.gt])
def test_a_computed_threshold_gives_numpys_results_or_is_refused(name, compare):
    formula = FORMULAS[name]
    records = np.array(list(itertools.product(range(34, 42), repeat=2))) / 10
    operands = formula(*records.T)
    x = keylease.Input("x", 2, minimum=3.4, maximum=4.1, resolution=0.1)
    for cutoff in np.unique(operands[np.abs(operands) > 1e-9]):
        is_tie = np.abs(operands / cutoff - 1) < RELATIVE_TIE_DISTANCE
        for threshold in (cutoff, np.nextafter(cutoff, np.inf), np.nextafter(cutoff, -np.inf)):
            if is_compared_exactly(threshold):
                continue
            expected = compare(operands, threshold)
            flag = compare(formula(x[0], x[1]), threshold)
            try:
                results = keylease.Circuit.from_outputs("c", flag).evaluate(records)["output"]
            except keylease.InvalidCircuitError:
                assert threshold != cutoff or len(set(expected[is_tie])) == 2
                continue
            assert results.ravel().tolist() == expected.tolist()


def test_a_single_tie_among_many_records_is_compared_with_numpy():
    x = keylease.Input("x", 2, minimum=1, maximum=260, resolution=0.1)
    cutoff = np.log(np.float64(91.3) / 12.7)
    circuit = keylease.Circuit.from_outputs("c", np.log(x[0] / x[1]) >= np.nextafter(cutoff, 0))
    assert circuit.evaluate([[91.2, 12.7], [91.3, 12.7]])["output"].ravel().tolist() == [0, 1]
    with pytest.raises(keylease.InvalidCircuitError, match=r"x\[0\] = .*half-way"):
        keylease.Circuit.from_outputs("c", np.log(x[0] / x[1]) >= np.nextafter(cutoff, 9))


def test_a_quotient_and_a_product_differ_at_the_double_after_a_decimal():
    x = keylease.Input("x", 1, minimum=0, maximum=10, resolution=1)
    quotient = keylease.Circuit.from_outputs("quotient", x / 10 >= np.nextafter(0.3, 1))
    for use in (quotient.compile, lambda: quotient.evaluate([3])):
        with pytest.raises(keylease.InvalidCircuitError, match="round it"):
            use()
    decimal = keylease.Circuit.from_outputs("decimal", x / 10 > 0.3)
    assert decimal.evaluate([[3], [4]])["output"].ravel().tolist() == [0, 1]
    product = keylease.Circuit.from_outputs("product", x * 0.1 >= 3 * 0.1, max_error=0.01)
    product.compile()
    assert product.evaluate([[2], [3]])["output"].ravel().tolist() == [0, 1]


def test_a_cutoff_in_the_bias_of_an_operand_is_refused():
    def make_circuit(operation, cutoff):
        affine = {"op": "affine", "inputs": ["x"]}
        description = {
            "name": "rise",
            "max_error": 0.2,
            "inputs": [{"name": "x", "length": 2, "min": 1, "max": 384, "resolution": 0.1}],
            "nodes": [
                {"name": "a", **affine, "weights": [[1, 0]]},
                {"name": "b", **affine, "weights": [[0, 1]], "bias": [cutoff]},
                {"name": "output", "op": operation, "inputs": ["a", "b"]},
            ],
            "outputs": ["output"],
        }
        return keylease.Circuit(json.dumps(description))

    with pytest.raises(keylease.InvalidCircuitError, match="round that constant"):
        make_circuit("greater", 256.2 - 255.8).compile()
    make_circuit("greater", 0.4).compile()
    # In doubles, this holds for every difference of 0.4.
    make_circuit("greater_equal", 256.2 - 255.8).compile()


@pytest.mark.parametrize(
    "compare",
    [lambda a, b, cutoff: a > b + cutoff, lambda a, b, cutoff: a * 2 > (b + cutoff) * 2],
    ids=["added", "scaled"],
)
def test_an_added_cutoff_that_ties_for_only_some_records_is_refused(compare):
    x = keylease.Input("x", 2, minimum=1, maximum=384, resolution=0.1)
    computed = keylease.Circuit.from_outputs("rise", compare(x[0], x[1], 256.2 - 255.8))
    for use in (computed.compile, lambda: computed.evaluate([[1.4, 1]])):
        with pytest.raises(keylease.InvalidCircuitError, match="round that constant"):
            use()
    rounded = keylease.Circuit.from_outputs("rise", compare(x[0], x[1], 0.4))
    assert rounded.evaluate([[1.4, 1], [1.5, 1]])["output"].ravel().tolist() == [0, 1]


@pytest.mark.parametrize(
    ("compare", "computed", "maximum"),
    [
        (lambda a, b, cutoff: np.where(a > 20, a, cutoff) > b, 256.6 - 254.6, 60),
        (lambda a, b, cutoff: (a * cutoff >= b) & (a > 22) & (a < 27), 256.4 - 254.4, 200),
        (lambda a, b, cutoff: a * a >= b * cutoff, 1025.4 - 1021.4, 11),
        (lambda a, b, cap: (np.minimum(a, cap) <= b) & (a > 22) & (a < 27), 8.3 - 5.3, 32),
        (lambda a, b, cap: (np.maximum(a, cap) <= b) & (a < 2), 8.3 - 5.3, 32),
        (lambda a, b, knot: (np.interp(a, [0, knot], [0, 3]) >= b) & (a < 9), 8.3 - 5.3, 32),
    ],
    ids=["selected", "factor", "square", "minimum", "maximum", "knot"],
)
def test_a_cutoff_that_only_the_plan_would_tie_is_refused(compare, computed, maximum):
    x = keylease.Input("x", 2, minimum=0, maximum=maximum, resolution=1)
    with pytest.raises(keylease.InvalidCircuitError, match="rounding errors would decide"):
        keylease.Circuit.from_outputs("c", compare(x[0], x[1], computed), max_error=0.2).compile()
    flag = compare(x[0], x[1], round(computed))
    keylease.Circuit.from_outputs("c", flag).evaluate([[1, 2]])


@pytest.mark.parametrize(
    ("compare", "length", "max_records"),
    [
        (lambda x, factor: x.sum_records() > x.count_records() * factor, 1, 10),
        (lambda x, factor: x.sum_records() / factor > x.count_records(), 1, 10),
        (lambda x, factor: x[:5] @ np.ones(5) > x[5:] @ np.ones(9) * factor, 14, None),
        (lambda x, factor: x[:5] @ np.ones(5) > x[5:] @ np.full(15, factor), 20, None),
    ],
    ids=["statistic", "quotient", "record", "weights"],
)
@pytest.mark.parametrize(("computed", "rounded"), [(1 - 0.8, 0.2), (1 - 4 / 7, 3 / 7)])
def test_a_computed_fraction_of_a_count_is_refused(compare, length, max_records, computed, rounded):
    x = keylease.Input("x", length, minimum=0, maximum=1, resolution=1)

    def compile_circuit(factor):
        flag = compare(x, factor)
        keylease.Circuit.from_outputs("c", flag, max_error=0.2, max_records=max_records).compile()

    with pytest.raises(keylease.InvalidCircuitError, match="round that constant"):
        compile_circuit(computed)
    compile_circuit(rounded)


def test_a_computed_cutoff_of_a_statistic_is_refused():
    x = keylease.Input("x", 2, minimum=1, maximum=261, resolution=0.1)
    output = ((x[0] - x[1]) / 7 / 0.2).sum_records() >= (256.8 - 255.2) / 7 / 0.2
    circuit = keylease.Circuit.from_outputs("total", output, max_error=0.2, max_records=2)
    for use in (circuit.compile, lambda: circuit.evaluate([[2.6, 1]])):
        with pytest.raises(keylease.InvalidCircuitError, match="half-way"):
            use()


def test_a_record_is_refused_if_a_threshold_lies_between_it_and_its_multiple(client):
    age = keylease.Input("age", 1, minimum=60, maximum=70, resolution=1)
    threshold = np.nextafter(65, 0)
    circuit = keylease.Circuit.from_outputs("senior", age > threshold, max_error=0.01)
    client.register_circuit(circuit)
    client.generate_keys()
    values = client.run("senior", [[64 + 1e-13], [65], [65 + 1e-13]]).values
    assert values.round().ravel().tolist() == [0, 1, 1]
    for use in (circuit.evaluate, lambda records: client.run("senior", records)):
        with pytest.raises(keylease.InvalidInputError, match="round the value"):
            use([[threshold]])
