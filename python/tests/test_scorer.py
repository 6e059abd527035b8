"""Concurrent calls of one record each, combined into shared jobs."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

import keylease
from keylease import Circuit, Input

X = Input("x", columns=["a", "b"], minimum=-1, maximum=1)
SCORE = Circuit.from_outputs("score", {"risk": keylease.sigmoid(X @ [1, -2]), "twice": 2 * X})


def create_scorer(client, circuit=SCORE):
    client.register_circuit(circuit)
    client.generate_keys("model-512")
    return client.create_scorer(circuit.name)


def test_each_caller_gets_its_own_outputs_and_errors(client):
    scorer = create_scorer(client)
    records = np.array([[a, b] for a in np.linspace(-1, 1, 32) for b in np.linspace(-1, 1, 32)])
    expected = SCORE.evaluate(records)

    def check_record(index):
        a, b = records[index]
        if index % 10 == 0:
            with pytest.raises(keylease.InputOutOfRangeError, match='column "b"'):
                scorer.score({"a": a, "b": 2})
        result = scorer.score({"b": b, "a": a})
        for name, values in expected.items():
            assert result[name].shape == values[[index]].shape
            assert abs(result[name] - values[index]).max() <= result.error_bounds[name]

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(check_record, range(len(records))))


@pytest.mark.parametrize("is_immediate", [False, True])
@pytest.mark.parametrize("is_model", [False, True])
def test_scorer_of_a_replaced_version_survives_a_rotation(cluster, client, is_model, is_immediate):
    name = client.home.name

    def register_version(output):
        circuit = Circuit.from_outputs(name, {"y": output})
        if is_model:
            keylease.Catalog(cluster.directory).publish(circuit)
            client.subscribe_circuit(name)
        else:
            client.register_circuit(circuit)
        return circuit

    first_version = register_version(keylease.sigmoid(X @ [1, -2]))
    client.generate_keys()
    scorer = client.create_scorer(name)
    # This version needs none of the first one's keys.
    register_version(X + 1)
    # An immediate rotation ignores the lease, so the scorer adds the keys itself.
    assert (client.generate_keys(immediate=is_immediate).key_count == 0) == is_immediate
    expected = first_version.evaluate([0.5, 0.5])["y"]
    with ThreadPoolExecutor(4) as pool:
        for result in pool.map(scorer.score, [[0.5, 0.5]] * 4):
            assert result.generation == 2
            np.testing.assert_allclose(result["y"], expected, rtol=0, atol=result.error_bound)


def test_scorer_adds_its_keys_although_each_call_times_out(client):
    value = Input("x", 30, minimum=-1, maximum=1)
    weights = np.random.default_rng(0).uniform(-0.1, 0.1, (8, 30))
    circuit = Circuit.from_outputs("score", keylease.sigmoid(weights @ value), max_error=0.01)
    client.register_circuit(circuit)
    client.generate_keys()
    scorer = client.create_scorer("score")
    client.register_circuit(Circuit.from_outputs("score", value + 1))
    assert client.generate_keys(immediate=True).key_count == 0
    deadline = time.monotonic() + 180
    while True:
        with contextlib.suppress(keylease.MissingKeyError):
            client.get_plan(circuit)
            break
        assert time.monotonic() < deadline
        with contextlib.suppress(keylease.DeadlineExceededError):
            scorer.score(np.zeros(30), timeout=0.1)
    result = scorer.score(np.zeros(30))
    np.testing.assert_allclose(result.values, 0.5, rtol=0, atol=result.error_bound)


def test_scorer_of_a_replaced_version_does_not_share_the_next_secret_with_its_target(client):
    client.add_target("partner")
    scorer = create_scorer(client, Circuit.from_outputs("score", X.switch_key("partner")))
    client.register_circuit(Circuit.from_outputs("score", X + 1))
    client.generate_keys()
    with pytest.raises(keylease.MissingKeyError, match="create the scorer again"):
        scorer.score([0, 0])
    assert client.extend_keys().key_count == 0


def test_scorer_keeps_its_version_and_the_row_label_and_leaves_no_job(client):
    scorer = create_scorer(client)
    client.register_circuit(Circuit.from_outputs("score", -X))
    result = scorer.score(pd.DataFrame({"a": [0.5], "b": [0.25]}, index=["p7"]))
    assert result.circuit_digest == SCORE.digest
    assert list(result.to_frame().index) == ["p7"]
    client.close()
    assert keylease.Client(client.home).list_jobs() == []
    with pytest.raises(keylease.CancelledError):
        scorer.score([0, 0])


def test_refusals_name_their_cause(client):
    scorer = create_scorer(client)
    with pytest.raises(keylease.InvalidInputError, match="has 2 records, expected 1"):
        scorer.score([[0, 0], [1, 1]])
    with pytest.raises(keylease.DeadlineExceededError):
        scorer.score([0, 0], timeout=0)
    total = Circuit.from_outputs("total", X.sum_records(), max_records=10)
    with pytest.raises(keylease.InvalidArgumentError, match="per-batch outputs"):
        create_scorer(client, total)
