"""An idempotency key returns its job although the circuit can run no new one."""

import asyncio
import json

import numpy as np
import pytest
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_node_faults import set_up_tenant

import keylease

X = keylease.Input("x", length=64, minimum=0, maximum=1)
# It is too deep for the parameters `small`.
POWER = keylease.Circuit.from_outputs("power", {"y": X**16})


def make_records(record_count, value=0.9):
    return np.full((record_count, 64), value)


@pytest.fixture(params=["deleted", "withdrawn", "other_parameters"])
def disable_circuit(request, cluster, client):
    """Provide "power", and return a function after which it accepts no new job."""
    if request.param == "withdrawn":
        catalog = keylease.Catalog(cluster.directory)
        catalog.publish(POWER)
        client.subscribe_circuit("power")
    else:
        client.register_circuit(POWER)
    client.generate_keys()
    return {
        "deleted": lambda: client.delete_circuit("power"),
        "withdrawn": lambda: catalog.withdraw("power"),
        "other_parameters": lambda: run_command(
            *("keys", "generate", "--home", client.home, "--immediate"),
            *("--parameters", "small", "--steps", 1),
        ),
    }[request.param]


def test_idempotency_key_returns_its_job_after_the_circuit_has_stopped(client, disable_circuit):
    # The plan of the second batch is not the one for an unknown batch size.
    batches = [make_records(1), make_records(3_000)]
    job_ids = [
        result.job_id for result in client.run_many("power", batches, idempotency_key="night")
    ]
    disable_circuit()

    async def repeat_requests():
        async with keylease.AsyncClient(client.home) as other:
            results = other.run_many("power", batches, idempotency_key="night")
            assert [result.job_id async for result in results] == job_ids
            result = await other.run("power", batches[0], idempotency_key="night/0")
            assert result.job_id == job_ids[0]

    asyncio.run(repeat_requests())
    # A new client has no cached plan.
    with keylease.Client(client.home) as other:
        results = other.run_many("power", batches, idempotency_key="night")
        assert [result.job_id for result in results] == job_ids
        assert other.submit("power", batches[0], idempotency_key="night/0").job_id == job_ids[0]
        result = other.run("power", batches[1], idempotency_key="night/1")
        assert result.job_id == job_ids[1]
        np.testing.assert_allclose(result["y"], 0.9**16, rtol=0, atol=result.error_bound)

        with pytest.raises(keylease.AlreadyExistsError):
            other.submit("power", make_records(1, value=0.25), idempotency_key="night/0")
        with pytest.raises((keylease.NotFoundError, keylease.InvalidCircuitError)):
            other.submit("power", batches[0], idempotency_key="unused")
        with pytest.raises(keylease.NotFoundError, match="has no circuit"):
            other.submit("cube", batches[0], idempotency_key="night/0")
        other.delete_jobs(job_ids[:1])
        with pytest.raises(keylease.DeletedError):
            other.submit("power", batches[0], idempotency_key="night/0")


def test_command_returns_the_job_of_its_key_after_circuit_deletion(client, tmp_path):
    client.register_circuit(POWER)
    client.generate_keys()
    np.savetxt(tmp_path / "in.csv", make_records(2), delimiter=",")

    def run_circuit():
        return run_command(
            *("run", "power", "--home", client.home, "--idempotency-key", "night"),
            *("--input", tmp_path / "in.csv", "--output", tmp_path / "out.csv"),
        )["job_id"]

    job_id = run_circuit()
    client.delete_circuit("power")
    assert run_circuit() == job_id


def register_imputer(client, **fields):
    element = {"column": 0, "missing": 0.5, **fields}
    x = {"name": "x", "length": 1, "min": 0, "max": 1, "column_count": 1}
    circuit = {
        "name": "impute",
        "inputs": [x | {"preprocessing": [element]}],
        "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 1}],
        "outputs": ["y"],
        "max_error": 0.01,
    }
    client.register_circuit(keylease.Circuit(json.dumps(circuit)))
    client.generate_keys()


def test_idempotency_key_ignores_the_sign_of_zero_and_the_bits_of_nan(client):
    register_imputer(client)
    job_ids = {
        client.submit("impute", records, idempotency_key="night").job_id
        for records in ([-0.0, -np.nan], [0.0, np.nan], [-0.0, np.nan], [0.0, None])
    }
    assert len(job_ids) == 1


def test_idempotency_key_distinguishes_none_if_the_circuit_does(client):
    register_imputer(client, null=0.25)
    client.submit("impute", [np.nan], idempotency_key="night")
    with pytest.raises(keylease.AlreadyExistsError):
        client.submit("impute", [None], idempotency_key="night")


@pytest.mark.parametrize("used_key", ["used", str])
def test_run_many_with_skipped_first_batches_finds_the_jobs_of_a_deleted_circuit(client, used_key):
    def list_job_ids(key):
        batches = [[[9]]] * 20 + [[[0.5]]]
        with keylease.Client(client.home) as new_client:
            results = new_client.run_many("risk", batches, on_invalid="skip", idempotency_key=key)
            return [result.job_id for result in results]

    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", 2 * x))
    client.generate_keys()
    job_ids = list_job_ids(used_key)
    client.delete_circuit("risk")
    assert list_job_ids(used_key) == job_ids
    with pytest.raises(keylease.NotFoundError, match="risk"):
        list_job_ids("unused")


@run_in_namespaces
def test_idempotency_key_has_one_job_that_has_not_failed_or_been_cancelled() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    run_command("cluster", "down", cluster.directory, "worker-0")

    def submit_job() -> keylease.Job:
        return client.submit("offset", [[0.5]], idempotency_key="key")

    cancelled_job = submit_job()
    assert submit_job().job_id == cancelled_job.job_id
    cancelled_job.cancel()
    job = submit_job()
    assert submit_job().job_id == job.job_id != cancelled_job.job_id
    run_command("cluster", "up", cluster.directory)
    job.get_result()
    assert submit_job().job_id == job.job_id
    assert sorted(status.state for status in client.list_jobs()) == ["cancelled", "succeeded"]
