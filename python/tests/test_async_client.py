import asyncio
import contextlib
import json
import socket
import threading
import time

import numpy as np
import pandas as pd
import pytest
from isolated_cluster import run_command
from test_node_faults import wait_until

import keylease

X = keylease.Input("x", columns=["a", "b"], minimum=-1, maximum=1)
CIRCUIT = keylease.Circuit.from_outputs("total", {"total": X.sum()}, max_error=1e-4)


def make_records(record_count, seed=0):
    return np.random.default_rng(seed).uniform(-1, 1, (record_count, 2))


def assert_totals(result, records):
    np.testing.assert_allclose(result.values[:, 0], np.sum(records, -1), atol=result.error_bound)


@pytest.fixture
def home(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys("model-256", allow_insecure_parameters=True)
    return client.home


def test_a_submission_that_is_cancelled_after_its_acceptance_cancels_its_job():
    async def cancel_submission(observer):
        async with keylease.AsyncClient(observer.home) as client:
            task = asyncio.create_task(client.submit(CIRCUIT, make_records(1)))
            await asyncio.sleep(0)
            # These block the event loop, which therefore cannot see the acceptance.
            wait_until(lambda: bool(observer.list_jobs()), 120)
            time.sleep(0.5)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            wait_until(lambda: observer.list_jobs()[0].state == "cancelled", 60)

    with keylease.LocalCluster(worker_count=1) as cluster:
        observer = cluster.create_tenant("north")
        observer.register_circuit(CIRCUIT)
        observer.generate_keys()
        run_command("cluster", "drain", cluster.directory, "worker-0")
        asyncio.run(cancel_submission(observer))


def test_concurrent_calls_share_a_few_threads_across_a_regeneration(home):
    async def run_calls():
        async with keylease.AsyncClient(home) as client:
            scorer = await client.create_scorer("total")
            records = make_records(300)
            thread_count = threading.active_count()
            calls = [client.run(CIRCUIT, record) for record in records[:100]]
            calls += [scorer.score(record) for record in records[100:]]
            invalid_call = asyncio.create_task(scorer.score([0, 2]))
            regeneration = client.generate_keys(immediate=True, allow_insecure_parameters=True)
            _, *results = await asyncio.gather(regeneration, *calls)
            assert threading.active_count() <= thread_count + 32
            for result, record in zip(results, records, strict=True):
                assert_totals(result, record)
            assert len({result.job_id for result in results[100:]}) < 100
            with pytest.raises(keylease.InputOutOfRangeError):
                await invalid_call

    asyncio.run(run_calls())


def test_jobs_and_run_many(home):
    frame = pd.DataFrame(make_records(3), columns=["a", "b"], index=["p", "q", "r"])

    async def generate_batches():
        for seed in range(10):
            yield make_records(seed + 1, seed)

    async def run_calls():
        async with keylease.AsyncClient(home) as client:
            job = await client.submit(CIRCUIT, frame, idempotency_key="monday")
            result = await client.get_job(job.job_id).get_result()
            assert list(result.to_frame().index) == ["p", "q", "r"]
            assert (await job.get_status()).state == "succeeded"
            assert (await client.run(CIRCUIT, frame, idempotency_key="monday")).job_id == job.job_id
            await job.delete()
            many = client.run_many(CIRCUIT, generate_batches(), max_in_flight=3)
            results = [result async for result in many]
            assert len(results) == 10
            for seed, result in enumerate(results):
                assert_totals(result, make_records(seed + 1, seed))

    asyncio.run(run_calls())


def test_timeout_of_run_many_ends_the_wait_for_its_source(home):
    async def generate_batches():
        await asyncio.Event().wait()
        yield make_records(1)

    async def run_calls():
        async with keylease.AsyncClient(home) as client, asyncio.timeout(20):
            with pytest.raises(keylease.DeadlineExceededError):
                await anext(client.run_many(CIRCUIT, generate_batches(), timeout=2))

    asyncio.run(run_calls())


def test_a_timeout_or_cancellation_ends_calls_to_an_unresponsive_gateway(home):
    async def run_calls():
        client = keylease.AsyncClient(home, unavailable_timeout=3600)
        # More calls than threads: the later ones are ended before they start.
        calls = [client.run(CIRCUIT, [0, 0], timeout=0.2) for _ in range(50)]
        for error in await asyncio.gather(*calls, return_exceptions=True):
            assert isinstance(error, keylease.DeadlineExceededError)
        task = asyncio.create_task(client.list_jobs())
        await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert task.cancelled()
        # Returns only once every step has ended.
        client._executor.shutdown()
        await client.close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = json.loads((home / "client.json").read_text())
        config["gateway_addresses"] = [f"127.0.0.1:{listener.getsockname()[1]}"]
        (home / "client.json").write_text(json.dumps(config))
        asyncio.run(run_calls())


def test_idempotency_keys_match_jobs_to_requests(client, home):
    frame = pd.DataFrame(make_records(3), columns=["a", "b"], index=["p", "q", "r"])
    first = client.run(CIRCUIT, frame, idempotency_key="monday")
    client.generate_keys(allow_insecure_parameters=True)
    again = keylease.Client(home).run("total", frame[["b", "a"]], idempotency_key="monday")
    assert (again.job_id, again.generation) == (first.job_id, 1)
    pd.testing.assert_frame_equal(again.to_frame(), first.to_frame())
    batch = client.encrypt(CIRCUIT, frame, idempotency_key="monday")
    assert client.submit_batch(batch).job_id == first.job_id
    for other in (frame / 2, frame.set_axis(["q", "p", "r"])):
        with pytest.raises(keylease.AlreadyExistsError, match='idempotency key "monday"'):
            client.submit(CIRCUIT, other, idempotency_key="monday")

    def list_job_ids():
        results = client.run_many(CIRCUIT, [frame] * 3, idempotency_key="tuesday")
        return [result.job_id for result in results]

    assert list_job_ids() == list_job_ids()
    assert len(client.list_jobs()) == 4


def test_run_many_encrypts_again_after_a_regeneration(client, home):
    def generate_batches():
        for seed in range(6):
            if seed == 3:
                keylease.Client(home).generate_keys(immediate=True, allow_insecure_parameters=True)
            yield make_records(2, seed)

    results = list(client.run_many(CIRCUIT, generate_batches()))
    for seed, result in enumerate(results):
        assert_totals(result, make_records(2, seed))
    assert [result.generation for result in results[3:]] == [2, 2, 2]


@pytest.mark.parametrize("source_fails", [False, True])
@pytest.mark.parametrize("mode", ["blocking", "async_client", "async_source"])
def test_run_many_yields_the_results_that_precede_an_error(client, home, mode, source_fails):
    results = []

    def generate_batches():
        yield from (make_records(2, seed) for seed in range(5))
        if source_fails:
            raise OSError("the source has failed")
        yield {"a": [0], "b": ["pending"]}

    async def generate_async_batches():
        for batch in generate_batches():
            yield batch

    async def run_calls():
        batches = generate_async_batches() if mode == "async_source" else generate_batches()
        async with keylease.AsyncClient(home) as async_client:
            iterator = async_client.run_many(CIRCUIT, batches)
            results.extend([await anext(iterator) for _ in range(5)])
            await anext(iterator)

    def collect_results():
        if mode == "blocking":
            results.extend(client.run_many(CIRCUIT, generate_batches()))
        else:
            asyncio.run(run_calls())

    with pytest.raises(OSError if source_fails else keylease.InvalidInputError):
        collect_results()
    assert len(results) == 5
    for seed, result in enumerate(results):
        assert_totals(result, make_records(2, seed))


def test_job_uses_its_assigned_identifier(home):
    async def run_calls():
        async with keylease.AsyncClient(home) as client:
            job = await client.submit(CIRCUIT, make_records(1))
            first_job_id = job.job_id
            job.job_id = second_job_id = (await client.submit(CIRCUIT, make_records(2))).job_id
            assert (await job.get_status()).job_id == second_job_id
            assert_totals(await job.get_result(), make_records(2))
            await job.delete()
            assert [status.job_id for status in await client.list_jobs()] == [first_job_id]

    asyncio.run(run_calls())


def test_run_follows_a_rotation_during_each_of_many_attempts(client, home):
    last_generation = 8
    generations = [1]

    def rotate_keys(phase, completed_count, total_count):
        is_encrypted = phase == "encrypting" and completed_count == total_count
        if is_encrypted and generations[-1] < last_generation:
            generations.append(client.generate_keys(allow_insecure_parameters=True).generation)

    async def run_job():
        async with keylease.AsyncClient(home, progress=rotate_keys) as async_client:
            return await async_client.run(CIRCUIT, make_records(2))

    result = asyncio.run(run_job())
    assert result.generation == last_generation
    assert_totals(result, make_records(2))
