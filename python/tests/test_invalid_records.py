"""Raw records: declared preprocessing, and `on_invalid="skip"`."""

import asyncio
import json
import shutil

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import keylease

INPUT = {
    "name": "x",
    "length": 2,
    "min": 0,
    "max": 9,
    "columns": ["dose", "group"],
    "preprocessing": [
        {"column": "dose", "missing": 7},
        {"column": "group", "categories": ["A", "2"], "codes": [1, 2], "missing": 3},
    ],
}
CIRCUIT = keylease.Circuit(
    json.dumps({"name": "raw", "inputs": [INPUT], "nodes": [], "outputs": ["x"]})
)
COLUMNS = {"group": ["A", None, "2"], "dose": [1.0, 2.0, None]}


@pytest.mark.parametrize(
    "records",
    [
        COLUMNS,
        pd.DataFrame(COLUMNS),
        pd.DataFrame(COLUMNS).astype("category"),
        pd.DataFrame(COLUMNS).convert_dtypes(),
        pd.DataFrame(COLUMNS).to_dict("records"),
        pl.DataFrame(COLUMNS),
        pa.table(COLUMNS),
        [[1, "A"], [2, None], [np.nan, 2]],
        np.array([[1, "A"], [2, np.nan], [None, "2"]], object),
    ],
    ids=lambda records: type(records).__name__,
)
def test_every_kind_of_table_is_preprocessed_alike(records):
    assert CIRCUIT.evaluate(records)["x"].tolist() == [[1, 1], [2, 3], [7, 2]]


def test_invalid_records_are_skipped_in_their_rows(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys("model-512")
    frame = pd.DataFrame(
        {"dose": [55.5, 1, "high", None, 2], "group": ["A", "A", "A", "2", "B"]}, list("vwxyz")
    )
    expected = [[np.nan] * 2, [1, 1], [np.nan] * 2, [7, 2], [np.nan] * 2]
    with pytest.raises(keylease.InvalidInputError, match="not a category"):
        client.run(CIRCUIT, frame.iloc[3:])
    result = client.run(CIRCUIT, frame, on_invalid="skip")
    assert "55.5 is outside the range" in result.skipped[0]
    job = client.submit(CIRCUIT, frame, on_invalid="skip")
    from_home = client.get_job(job.job_id).get_result()
    assert "55.5" not in from_home.skipped[0]
    batch = client.encrypt(CIRCUIT, frame, on_invalid="skip")
    for other in (
        result,
        from_home,
        job.get_result(),
        client.get_job(job.job_id).get_result(index=frame.index),
        client.submit_batch(batch).get_result(),
        *client.run_many(CIRCUIT, [frame], on_invalid="skip"),
    ):
        assert list(other.skipped) == [0, 2, 4]
        assert other.to_frame().index.equals(frame.index)
        np.testing.assert_allclose(other.values, expected, atol=other.error_bound)
    unlabelled = client.run(CIRCUIT, frame.to_numpy(), on_invalid="skip")
    np.testing.assert_allclose(unlabelled.to_frame(), expected, atol=result.error_bound)


@pytest.mark.parametrize("idempotency_key", [None, "night"])
def test_batch_without_a_valid_record_gives_rows_of_nan(client, idempotency_key):
    client.register_circuit(CIRCUIT)
    client.generate_keys("model-512")
    frame = pd.DataFrame({"dose": [55.5, 1, "high", 10, 2], "group": "A"}, list("vwxyz"))
    batches = [frame[:1], frame[1:2], frame[2:4], frame[:0], frame[4:]]
    expected = [[np.nan] * 2, [1, 1], [np.nan] * 2, [np.nan] * 2, [2, 1]]
    options = {"on_invalid": "skip", "idempotency_key": idempotency_key}

    async def run_async():
        async with keylease.AsyncClient(client.home) as other:
            results = [result async for result in other.run_many(CIRCUIT, batches, **options)]
            return results, await other.run(CIRCUIT, [[55.5, "A"]], **options)

    def run_sync():
        results = list(client.run_many(CIRCUIT, batches, **options))
        return results, client.run(CIRCUIT, [[55.5, "A"]], **options)

    job_ids = set()
    for results, single_result in (run_sync(), asyncio.run(run_async())):
        assert [list(result.skipped) for result in results] == [[0], [], [0, 1], [], []]
        assert [result.generation for result in results] == [None, 1, None, None, 1]
        assert [label for result in results for label in result.to_frame().index] == list("vwxyz")
        np.testing.assert_allclose(np.vstack(results), expected, atol=results[1].error_bound)
        assert single_result.job_id is None
        assert "55.5 is outside the range" in single_result.skipped[0]
        np.testing.assert_array_equal(single_result["x"], expected[:1])
        job_ids.update(result.job_id for result in results)
    assert job_ids == {None, *(job.job_id for job in client.list_jobs())}
    client.delete_jobs([None])
    client.delete_jobs(job_ids)


def test_job_and_batch_statistic_require_a_valid_record(client):
    x, y = (keylease.Input(name, length=1, minimum=0, maximum=1) for name in "xy")
    client.register_circuit(keylease.Circuit.from_outputs("sum", x + y))
    client.register_circuit(keylease.Circuit.from_outputs("total", x.sum_records(), max_records=4))
    client.generate_keys()
    for call in (client.submit, client.encrypt):
        with pytest.raises(keylease.InvalidInputError, match="no record is valid"):
            call("sum", {"x": [9], "y": [1]}, on_invalid="skip")
    with pytest.raises(keylease.InvalidInputError, match="no record is valid"):
        client.run("total", [9], on_invalid="skip")
    with pytest.raises(keylease.InvalidInputError, match="no record is valid"):
        list(client.run_many("total", [[9]], on_invalid="skip"))
    with pytest.raises(keylease.InvalidInputError):
        client.run("sum", {"x": [9]}, on_invalid="skip")


@pytest.mark.parametrize("has_index", [False, True])
def test_result_that_is_read_by_job_identifier_keeps_its_skipped_rows(client, has_index):
    client.register_circuit(CIRCUIT)
    client.generate_keys("model-512")
    frame = pd.DataFrame({"dose": [1, 55.5, 2], "group": ["A", "A", "A"]}, list("xyz"))
    records = frame if has_index else frame.to_numpy()
    results = [
        client.run(CIRCUIT, records, on_invalid="skip"),
        *client.run_many(CIRCUIT, [records], on_invalid="skip"),
    ]
    for result in results:
        again = client.get_job(result.job_id).get_result()
        assert list(again.skipped) == [1]
        np.testing.assert_array_equal(again.values, result.values)
    complete_job_id = client.run(CIRCUIT, frame.iloc[::2], on_invalid="skip").job_id
    shutil.rmtree(client.home / "identifiers")
    job = client.get_job(results[0].job_id)
    with pytest.raises(keylease.NotFoundError, match=r"skipped.*inputs="):
        job.get_result()
    np.testing.assert_array_equal(job.get_result(inputs=records).values, results[0].values)
    assert len(client.get_job(complete_job_id).get_result().values) == 2
