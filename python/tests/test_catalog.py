"""Models of the catalog run without their weights."""

import asyncio
import json

import numpy as np
import pytest

import keylease
from keylease import Circuit, Input

RECORDS = np.random.default_rng(1).integers(1, 4, size=(300, 4)).astype(float)
WEIGHTS = np.array(
    [[0.3, -0.2, 0.1, 0.4], [-0.1, 0.2, 0.3, -0.3], [0.2, 0.2, -0.4, 0.1], [0.1, 0, 0.2, -0.2]]
)

# The compiler rewrites each of these in another way, and replaces its known answers afterwards.
MODELS = {
    "logistic": lambda x: keylease.sigmoid(x @ WEIGHTS[0]),
    "matrix": lambda x: x @ WEIGHTS,
    "threshold": lambda x: x[0] > 2,
    "classes": lambda x: keylease.softmax(x @ WEIGHTS),
    "cohort": lambda x: (x @ WEIGHTS[0]).mean_records(),
}


def make_model(name, function):
    output = function(Input("x", 4, minimum=1, maximum=3, resolution=1))
    return Circuit.from_outputs(name, output, max_error=0.01, max_records=1000)


def test_a_subscriber_gets_the_results_of_every_kind_of_model(cluster, client):
    catalog = keylease.Catalog(cluster.directory)
    circuits = [make_model(name, function) for name, function in MODELS.items()]
    for circuit in circuits:
        catalog.publish(circuit)
        assert client.subscribe_circuit(circuit.name).circuit_digest == circuit.digest
    client.generate_keys()
    for circuit in circuits:
        for records in (RECORDS[:1], RECORDS):
            result = client.run(circuit.name, records)
            expected = circuit.evaluate(records)["output"]
            np.testing.assert_allclose(result["output"], expected, rtol=0, atol=result.error_bound)
    score = client.create_scorer("logistic").score(RECORDS[0])["output"]
    np.testing.assert_allclose(score, circuits[0].evaluate(RECORDS[0])["output"], atol=0.01)
    with pytest.raises(keylease.PermissionDeniedError):
        client.get_circuit("logistic")


def test_publication_discloses_the_encoding_that_only_small_batches_take(cluster):
    catalog = keylease.Catalog(cluster.directory)
    pulse = Input("pulse", 1, minimum=20, maximum=220, resolution=1)
    for encoding in ("chebyshev", "plain"):
        circuit = Circuit.from_outputs(
            f"tachycardia-{encoding}", pulse > 90, max_error=0.01, input_encoding=encoding
        )
        disclosures = " ".join(catalog.publish(circuit).disclosures)
        assert ("functions of one variable" in disclosures) == (encoding == "chebyshev")


def test_a_withdrawn_model_is_no_longer_offered(cluster, client):
    catalog = keylease.Catalog(cluster.directory)
    publication = catalog.publish(make_model("withdrawn", MODELS["matrix"]))
    assert publication.model.version == 1
    assert any("crafted batch" in sentence for sentence in publication.disclosures)
    assert "withdrawn" in [model.name for model in client.list_catalog()]
    client.subscribe_circuit("withdrawn", version=1)
    assert [model.is_withdrawn for model in catalog.withdraw("withdrawn")] == [True]
    assert "withdrawn" not in [model.name for model in client.list_catalog()]
    assert "withdrawn" in [model.name for model in catalog.list_models()]
    client.delete_circuit("withdrawn")
    with pytest.raises(keylease.NotFoundError):
        client.subscribe_circuit("withdrawn")


@pytest.mark.filterwarnings("error")
def test_subscription_warns_that_the_name_keeps_its_previous_version(cluster, client):
    async def subscribe_async():
        async with keylease.AsyncClient(client.home) as other:
            await other.subscribe_circuit("retrained")

    catalog = keylease.Catalog(cluster.directory)
    catalog.publish(make_model("retrained", lambda x: x + 1))
    first_model = client.subscribe_circuit("retrained")
    client.generate_keys()
    catalog.publish(make_model("retrained", MODELS["logistic"]))
    with pytest.warns(RuntimeWarning, match="previous version"):
        client.subscribe_circuit("retrained")
    with pytest.warns(keylease.PendingVersionWarning):
        asyncio.run(subscribe_async())
    assert client.get_plan("retrained").circuit_digest == first_model.circuit_digest
    client.extend_keys()
    second_model = client.subscribe_circuit("retrained")
    assert client.get_plan("retrained").circuit_digest == second_model.circuit_digest


def make_layer(name, seed, draw_offset, shape, *, target=None, **fields):
    """Return a merging sigmoid layer whose weights follow `draw_offset` draws from `seed`."""
    generator = np.random.default_rng(seed)
    generator.random(draw_offset)
    row_count, length = shape
    weights = generator.uniform(-3 / length, 3 / length, shape).tolist()
    bias = generator.uniform(-0.3, 0.3, row_count).tolist()
    nodes = [
        {"name": "z", "op": "affine", "inputs": ["x"], "weights": weights, "bias": bias},
        {"name": "y", "op": "sigmoid", "inputs": ["z"]},
    ]
    if target:
        nodes.append({"name": "shared", "op": "switch_key", "inputs": ["y"], "target": target})
    inputs = [{"name": "x", "length": length, "min": -1, "max": 1}]
    fields |= {"name": name, "inputs": inputs, "nodes": nodes, "outputs": [nodes[-1]["name"]]}
    return Circuit(json.dumps({"merge_jobs": True, **fields}))


def test_the_keys_of_a_model_leave_a_plan_for_the_tenants_own_circuits(cluster, client):
    # "wide" adapts to the keys of the others, and those of the model mislead that search.
    wide = make_layer("wide", 602, 27, (32, 32))
    client.add_target("research")
    client.register_circuit(wide)
    client.register_circuit(make_layer("risk", 602, 0, (1, 16)))
    client.register_circuit(make_layer("ward_risk", 602, 1083, (1, 16), encryption="public_key"))
    client.register_circuit(make_layer("switch_risk", 602, 1110, (1, 8), target="research"))
    keylease.Catalog(cluster.directory).publish(make_layer("layer", 0, 1146, (16, 32)))
    client.subscribe_circuit("layer")
    assert client.generate_keys().skipped_circuit_errors == []
    records = np.random.default_rng(1).uniform(-1, 1, (3, 32))
    result = client.run("wide", records)
    expected = wide.evaluate(records)["y"]
    np.testing.assert_allclose(result["y"], expected, rtol=0, atol=result.error_bound)
