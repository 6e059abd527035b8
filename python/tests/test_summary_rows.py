"""The summary rows that refuse a CSV file also refuse a table."""

import hashlib
import uuid

import numpy as np
import pandas as pd
import pytest

import keylease

DOSE = keylease.Input("dose", columns=["dose"], minimum=0, maximum=500)
DOUBLE = keylease.Circuit.from_outputs("double", {"y": 2 * DOSE})
TOTAL = keylease.Circuit.from_outputs("total", {"y": DOSE.sum_records()}, max_records=8)


def make_tables(label):
    columns = {"name": ["Ann", "Bo", label], "dose": [12.0, 31.0, 43.0]}
    frame = pd.DataFrame(columns)
    nested = frame.assign(ward="A").set_index(["ward", "name"])
    return [columns, frame, frame.set_index("name"), nested, frame.to_dict("records")]


def test_a_summary_word_refuses_every_table_and_a_phrase_only_a_statistic(client):
    for circuit in (DOUBLE, TOTAL):
        client.register_circuit(circuit)
    client.generate_keys()
    for table in make_tables("Total") + make_tables(" subtotal:"):
        for call in (client.run, client.submit, client.encrypt):
            with pytest.raises(keylease.InvalidInputError, match=r"row index 2 .* a summary"):
                call("double", table, on_invalid="skip")
    for label in ("All", "Ward 4 Total", "Overall Survival"):
        for table in make_tables(label):
            assert len(client.run("double", table).values) == 3
            with pytest.raises(keylease.InvalidInputError, match=label):
                list(client.run_many("total", [table]))
    assert client.run("total", make_tables("Cy")[2])["y"] == pytest.approx(86, abs=0.1)
    # A single row summarizes no other.
    mean_patient = make_tables("mean")[2].tail(1)
    assert client.run("double", mean_patient)["y"] == pytest.approx(86, abs=0.1)


def test_an_unlabelled_total_enters_no_statistic_unless_the_client_allows_it(client):
    for circuit in (DOUBLE, TOTAL):
        client.register_circuit(circuit)
    client.generate_keys()
    doses = [12.5, 31, 20, 7.25, 70.75]
    for table in (doses, np.array(doses), pd.Series(doses), {"dose": doses, "note": list("abcde")}):
        assert len(client.run("double", table).values) == 5
        for call in (client.run, client.submit, client.encrypt):
            with pytest.raises(
                keylease.InvalidInputError, match="row index 4 has the sums of rows"
            ):
                call("total", table)
    client.may_have_summary_rows = False
    for table, expected in ((doses, 141.5), (make_tables("Total")[2], 86)):
        for result in (client.run("total", table), *client.run_many("total", [table])):
            assert result["y"] == pytest.approx(expected, abs=0.1)


def make_cohort():
    generator = np.random.default_rng(0)
    return pd.DataFrame(
        {
            "ward": np.repeat(["North", "South", "East"], 5),
            "dose": generator.uniform(5, 99, 15).round(1),
            "cost": generator.uniform(50, 900, 15).round(2),
        }
    )


def register_cohort_sum(client):
    x = keylease.Input("x", columns=["dose", "cost"], minimum=0, maximum=20000)
    client.register_circuit(
        keylease.Circuit.from_outputs("sum", x.sum_records(), max_records=32, max_error=0.1)
    )
    client.generate_keys()


def test_subtotals_in_any_order_enter_no_statistic(client):
    register_cohort_sum(client)
    cohort = make_cohort()
    subtotals = cohort.groupby("ward", sort=False).sum().reset_index()
    total = cohort.assign(ward="Trust").groupby("ward").sum().reset_index()
    for parts in (
        [cohort, subtotals],
        [subtotals, cohort],
        [cohort[:10], subtotals[1:2], cohort[10:]],
        [cohort[:7], total, cohort[7:]],
    ):
        table = pd.concat(parts, ignore_index=True)
        numbers = table[["dose", "cost"]].to_numpy()
        for records in (table, table.sample(frac=1, random_state=1), numbers, np.float32(numbers)):
            with pytest.raises(keylease.InvalidInputError, match="may be a summary"):
                client.encrypt("sum", records)
    expected = cohort[["dose", "cost"]].sum()
    np.testing.assert_allclose(client.run("sum", cohort).values[0], expected, rtol=0, atol=0.1)


def test_rounded_subtotals_apart_from_their_records_enter_no_statistic(client):
    register_cohort_sum(client)
    cohort = make_cohort().assign(dose=lambda frame: frame["dose"] / 3)
    subtotals = cohort.groupby("ward", sort=False).sum().reset_index()
    total = cohort.assign(ward="Trust").groupby("ward").sum().reset_index()
    for parts in ([cohort, subtotals], [subtotals, total, cohort]):
        table = pd.concat(parts, ignore_index=True).round(1)
        for records in (table, table.sample(frac=1, random_state=1)):
            for columns in (["ward", "dose", "cost"], ["dose", "cost"]):
                with pytest.raises(keylease.InvalidInputError, match="may be a summary"):
                    client.encrypt("sum", records[columns])


def test_a_subtotal_of_small_integers_needs_an_identifier_or_a_range(client):
    client.register_circuit(TOTAL)
    days = keylease.Input("dose", columns=["dose"], minimum=0, maximum=10)
    client.register_circuit(
        keylease.Circuit.from_outputs("days", days.sum_records(), max_records=8)
    )
    client.generate_keys()
    # Row index 3 is the subtotal of the first ward, or else its fourth patient.
    table = pd.DataFrame({"ward": list("AAAABBB"), "dose": [3, 5, 4, 12, 7, 2, 9]})
    for records in (table, table.sample(frac=1, random_state=0)):
        with pytest.raises(keylease.InputOutOfRangeError):
            client.run("days", records)
        for label in (None, "A", "P1P2P3"):
            labels = pd.Series(["P1", "P2", "P3", label, "P4", "P5", "P6"])
            frame = records.assign(id=labels)[["id", "ward", "dose"]]
            for identified in (frame, frame.set_index("id")):
                with pytest.raises(keylease.InvalidInputError, match="may be a summary"):
                    client.run("total", identified)
    patients = table.set_axis([f"P{index}" for index in range(7)])
    assert client.run("total", patients)["y"] == pytest.approx(42, abs=0.1)


def test_records_that_add_up_by_chance_enter_a_statistic(client):
    register_cohort_sum(client)
    assert client.run("sum", np.zeros((5, 2))).values[0, 0] == pytest.approx(0, abs=0.1)
    # Row index 3 has the sums of the rows above it, and so of its ward.
    doses = np.array([25, 25, 50, 100, 12.5, 33.3, 75])
    table = {"ward": list("AAAABBB"), "dose": doses, "cost": 2 * doses}
    assert client.run("sum", table).values[0, 0] == pytest.approx(doses.sum(), abs=0.1)


@pytest.mark.parametrize("signs", [(-1,), (-1, 1)])
def test_a_subtotal_of_negative_values_enters_no_statistic(client, signs):
    x = keylease.Input("x", columns=["dose", "cost"], minimum=-20000, maximum=20000)
    client.register_circuit(
        keylease.Circuit.from_outputs("sum", x.sum_records(), max_records=32, max_error=0.1)
    )
    client.generate_keys()
    cohort = make_cohort()
    cohort[["dose", "cost"]] *= np.random.default_rng(0).choice(signs, (len(cohort), 2))
    subtotals = cohort.groupby("ward", sort=False).sum().reset_index()
    total = cohort.assign(ward="Trust").groupby("ward").sum().reset_index()
    for parts in (
        [cohort, total],
        [total, cohort],
        [cohort, subtotals],
        [cohort[:10], subtotals[1:2], cohort[10:]],
    ):
        table = pd.concat(parts, ignore_index=True)
        for records in (table, table[["dose", "cost"]].to_numpy()):
            with pytest.raises(keylease.InvalidInputError, match="may be a summary"):
                client.encrypt("sum", records)
    expected = cohort[["dose", "cost"]].sum()
    np.testing.assert_allclose(client.run("sum", cohort).values[0], expected, rtol=0, atol=0.1)


def test_unread_columns_and_pseudonyms_show_a_subtotal_of_small_integers(client):
    client.register_circuit(TOTAL)
    client.generate_keys()
    table = pd.DataFrame({"ward": list("AAAABBB"), "dose": [3, 5, 4, 12, 7, 2, 9]})
    with pytest.raises(keylease.InvalidInputError, match="row index 3 has the sums"):
        client.encrypt("total", table.assign(cost=[310.25, 87.5, 120.11, 517.86, 95.2, 63, 401.7]))
    generator = np.random.default_rng(0)
    for identifiers in (
        [str(uuid.UUID(bytes=generator.bytes(16))) for _ in table.index],
        [generator.bytes(6).hex() for _ in table.index],
        [f"943 476 591{index}" for index in table.index],
    ):
        patients = table.assign(id=identifiers)[["id", "ward", "dose"]]
        assert client.run("total", patients)["y"] == pytest.approx(42, abs=0.1)
        for label in (None, "North"):
            shuffled = patients.sample(frac=1, random_state=0)
            shuffled.loc[3, "id"] = label
            with pytest.raises(keylease.InvalidInputError, match="other rows have an identifier"):
                client.encrypt("total", shuffled)


def test_statistic_accepts_identifiers_from_two_hash_functions(client):
    client.register_circuit(TOTAL)
    client.generate_keys()
    identifiers = [hashlib.md5(bytes([index])).hexdigest() for index in range(7)]
    identifiers[3] = hashlib.sha256(b"3").hexdigest()
    table = pd.DataFrame({"id": identifiers, "dose": [3, 5, 4, 1, 7, 2, 9]})
    assert client.run("total", table)["y"] == pytest.approx(31, abs=0.1)
    for row_indexes in ([0, 1], [0, 1, 2], [3, 4], [2, 3], [5, 6]):
        concatenation = "".join(identifiers[index] for index in row_indexes)
        table.loc[5, "id"] = concatenation
        with pytest.raises(keylease.InvalidInputError, match="other rows have an identifier"):
            client.encrypt("total", table)


def test_uuids_among_shorter_pseudonyms_are_no_concatenations(client):
    client.register_circuit(TOTAL)
    client.generate_keys()
    generator = np.random.default_rng(0)
    for byte_count in (6, 8):
        identifiers = [generator.bytes(byte_count).hex() for _ in range(7)]
        table = pd.DataFrame({"id": identifiers, "dose": [3, 5, 4, 1, 7, 2, 9]})
        table.loc[3, "id"] = str(uuid.UUID(bytes=generator.bytes(16)))
        assert client.run("total", table)["y"] == pytest.approx(31, abs=0.1)
        table.loc[3, "id"] = "".join(identifiers[:3])
        with pytest.raises(keylease.InvalidInputError, match="other rows have an identifier"):
            client.encrypt("total", table)
