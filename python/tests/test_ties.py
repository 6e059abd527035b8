"""Comparisons with computed thresholds decide as NumPy's float64 does, or are refused."""

import itertools
import operator
from collections import defaultdict
from fractions import Fraction

import numpy as np
import pytest
from isolated_cluster import run_command

import keylease

# `number` converts a decimal text, to a float or to a fraction.
FORMULAS = {
    "difference": lambda a, b, number: a - b,
    "tenth": lambda a, b, number: a / 10,
    "product": lambda a, b, number: a * number("0.1"),
    "standardized": lambda a, b, number: (a - number("3.7")) / number("0.4"),
    "percentage": lambda a, b, number: (a / b - 1) * 100,
    "distance": lambda a, b, number: abs(a - b) / number("88.4"),
    "absolute_quotient": lambda a, b, number: abs((a - b) / number("0.4")),
    "squared_quotient": lambda a, b, number: a / (b / 100) ** 2,
    "squares": lambda a, b, number: (a - number("3.63")) ** 2 + (b - number("3.63")) ** 2,
}


@pytest.mark.parametrize("name", FORMULAS)
@pytest.mark.parametrize("compare", [operator.ge, operator.gt])
def test_records_with_equal_operands_get_a_result_that_numpy_gives_one_of_them(name, compare):
    formula = FORMULAS[name]
    tenths = np.array(list(itertools.product(range(34, 42), repeat=2)))
    records = tenths / 10
    operands = formula(*records.T, float)
    rows_by_operand = defaultdict(list)
    for row_index, row in enumerate(tenths.tolist()):
        exact_operand = formula(Fraction(row[0], 10), Fraction(row[1], 10), Fraction)
        rows_by_operand[exact_operand].append(row_index)
    x = keylease.Input("x", 2, minimum=3.4, maximum=4.1, resolution=0.1)
    for cutoff in np.unique(operands):
        for threshold in (cutoff, np.nextafter(cutoff, np.inf), np.nextafter(cutoff, -np.inf)):
            # A short decimal or a simple fraction is compared exactly.
            if float(f"{threshold:.12g}") == threshold or abs(cutoff) < 1e-9:
                continue
            if float(Fraction(threshold).limit_denominator(100_000)) == threshold:
                continue
            flag = compare(formula(x[0], x[1], float), threshold)
            try:
                results = keylease.Circuit.from_outputs("c", flag).evaluate(records)["output"]
            except keylease.InvalidCircuitError:
                assert threshold != cutoff
                continue
            for rows in rows_by_operand.values():
                assert set(results[rows].ravel()) <= set(compare(operands[rows], threshold))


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


def test_a_cutoff_ties_with_records_that_have_smaller_rounding_errors(client, tmp_path):
    x = keylease.Input("x", 2, minimum=0, maximum=17, resolution=0.1)
    circuit = keylease.Circuit.from_outputs("rise", x[0] - x[1] >= 16.1 - 16, max_error=0.1)
    records = [[16.1, 16], [0.1, 0], [16, 16]]
    assert circuit.evaluate(records)["output"].ravel().tolist() == [1, 1, 0]
    client.register_circuit(circuit)
    client.generate_keys()
    input_path, output_path = tmp_path / "in.csv", tmp_path / "out.csv"
    np.savetxt(input_path, records, "%g", ",", header="a,b", comments="")
    files = ["--input", input_path, "--output", output_path]
    run_command("run", "rise", *files, "--check", "--home", client.home)
    assert np.loadtxt(output_path, skiprows=1).round().tolist() == [1, 1, 0]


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


def test_a_cutoff_of_a_statistic_ties_with_small_records(client):
    x = keylease.Input("x", 2, minimum=1, maximum=261, resolution=0.1)
    output = ((x[0] - x[1]) / 7 / 0.2).sum_records() >= (256.8 - 255.2) / 7 / 0.2
    circuit = keylease.Circuit.from_outputs("total", output, max_error=0.2, max_records=2)
    for record, expected in ([256.8, 255.2], 1), ([2.6, 1], 1), ([2.5, 1], 0):
        assert circuit.evaluate([record])["output"].item() == expected
    client.register_circuit(circuit)
    client.generate_keys()
    assert round(client.run("total", [[2.6, 1]]).values.item()) == 1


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
