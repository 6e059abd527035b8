"""One tenant exhausts neither the descriptors, the receive buffers nor the memory of a gateway."""

import contextlib
import json
import os
import re
import resource
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from isolated_cluster import Cluster, run_in_namespaces
from raw_connection import RawConnection, encode_message_prefix, get_gateway_address

import keylease

HOSPITAL, CLINIC = Path("hospital"), Path("clinic")


def start_cluster() -> tuple[Cluster, int]:
    """Return a cluster with two tenants, and the process identifier of its gateway."""
    cluster = Cluster()
    cluster.start_on_loopback()
    cluster.create_tenant(HOSPITAL.name).close()
    cluster.create_tenant(CLINIC.name).close()
    [gateway] = cluster.list_nodes("gateway")
    return cluster, gateway["pid"]


@contextlib.contextmanager
def expect_call_to_survive(home: Path):
    """Keep a call open during the block. The client library would repeat a cancelled one."""
    connection = RawConnection(home)
    # The gateway now knows the tenant of the connection.
    assert connection.wait_for_response(connection.start_call("Ping"))
    stream_id = connection.start_call("ListJobs")
    yield
    connection.send_data(stream_id, encode_message_prefix(0))
    assert connection.wait_for_response(stream_id)


@run_in_namespaces
def test_connections_of_one_tenant_do_not_exclude_another() -> None:
    descriptor_limit = 256
    _, gateway_pid = start_cluster()
    resource.prlimit(gateway_pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    def open_silent_connection():
        return socket.create_connection(get_gateway_address(CLINIC))

    def open_connection_with_unfinished_handshake():
        connection = open_silent_connection()
        connection.sendall(b"\x16")
        return connection

    def open_idle_connection():
        return RawConnection(CLINIC, timeout_s=5)

    def open_connection_with_call():
        connection = open_idle_connection()
        connection.start_call("ListJobs")
        return connection

    for open_connection in (
        open_idle_connection,
        open_connection_with_call,
        open_connection_with_unfinished_handshake,
        open_silent_connection,
    ):
        with contextlib.ExitStack() as connections, expect_call_to_survive(HOSPITAL):
            with contextlib.suppress(TimeoutError):
                for _ in range(2 * descriptor_limit):
                    connections.callback(open_connection().close)
            with keylease.Client(HOSPITAL, unavailable_timeout=5) as client:
                assert client.list_jobs() == []


@run_in_namespaces
def test_incomplete_requests_of_one_tenant_cancel_no_call_of_another() -> None:
    request_bytes = 100 << 20
    start_cluster()
    incomplete_request = encode_message_prefix(request_bytes + 1) + bytes(request_bytes)
    connections = []
    with expect_call_to_survive(HOSPITAL):
        # The gateway's receive buffers hold 2 GiB.
        for _ in range(24):
            connection = RawConnection(CLINIC)
            connections.append(connection)
            with contextlib.suppress(OSError):
                connection.send_data(connection.start_call("SubmitJob"), incomplete_request)


@run_in_namespaces
def test_connection_that_reads_no_response_is_closed() -> None:
    start_cluster()
    connection = RawConnection(CLINIC)

    def start_calls() -> None:
        # Each holds about 15 kB once the socket buffers are full of responses.
        for _ in range(250_000):
            connection.start_call("UnknownMethod")

    with expect_call_to_survive(HOSPITAL), pytest.raises((ssl.SSLError, ConnectionError)):
        start_calls()


@run_in_namespaces
def test_the_end_of_many_calls_fails_no_call_of_another_tenant() -> None:
    _, gateway_pid = start_cluster()
    # The gateway's threads share one core with two busy processes. Another test uses the last.
    core = min(os.sched_getaffinity(0))
    for _ in range(2):
        subprocess.Popen(["taskset", "-c", str(core), "timeout", "60", "sha256sum", "/dev/zero"])
    for path in Path(f"/proc/{gateway_pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(path.name), {core})
    connection = RawConnection(HOSPITAL, timeout_s=300)
    assert connection.wait_for_response(connection.start_call("Ping"))

    def start_and_abandon_calls() -> None:
        with contextlib.closing(RawConnection(CLINIC)) as sender, contextlib.suppress(OSError):
            for _ in range(30_000):
                sender.start_call("SubmitJob")
            time.sleep(3)

    with ThreadPoolExecutor(4) as pool:
        senders = [pool.submit(start_and_abandon_calls) for _ in range(4)]
        remaining_call_count = 50
        while remaining_call_count > 0:
            remaining_call_count -= all(sender.done() for sender in senders)
            stream_id = connection.start_call("ListJobs")
            connection.send_data(stream_id, encode_message_prefix(0))
            assert connection.wait_for_response(stream_id)
            time.sleep(0.2)
    for future in senders:
        future.result()
    # Only a call that is open at that time fails.
    [log_path] = Cluster.directory.glob("logs/gateway-0*")
    assert "coordinator_link_closed" not in log_path.read_text()


def read_memory_bytes(pid: int, field_name: str) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s*(\d+) kB", status)[1]) << 10


@run_in_namespaces
def test_waiting_submissions_of_one_tenant_do_not_exclude_another() -> None:
    _, gateway_pid = start_cluster()
    hospital = keylease.Client(HOSPITAL, unavailable_timeout=120)
    hospital.register_circuit(make_sigmoid_circuit("small", 1))
    hospital.generate_keys()

    def start_calls() -> None:
        with contextlib.closing(RawConnection(CLINIC)) as connection, contextlib.suppress(OSError):
            for _ in range(40_000):
                connection.start_call("SubmitJob")

    with expect_call_to_survive(HOSPITAL), ThreadPoolExecutor(4) as pool:
        senders = [pool.submit(start_calls) for _ in range(4)]
        while not all(sender.done() for sender in senders):
            assert hospital.run("small", [[0.0]], timeout=120)["y"] == pytest.approx(0.5, abs=0.01)
    for sender in senders:
        sender.result()
    peak_bytes = read_memory_bytes(gateway_pid, "VmHWM")
    print(f"the gateway's peak memory is {peak_bytes >> 20} MiB")
    assert peak_bytes < 4 << 30


def make_sigmoid_circuit(name: str, length: int) -> keylease.Circuit:
    source = {
        "name": name,
        "max_error": 0.01,
        "inputs": [{"name": "x", "length": length, "min": 0, "max": 1}],
        "nodes": [{"name": "y", "op": "sigmoid", "inputs": ["x"]}],
        "outputs": ["y"],
    }
    return keylease.Circuit(json.dumps(source))


@run_in_namespaces
def test_compilations_of_one_tenant_do_not_exhaust_the_memory_of_a_gateway() -> None:
    cluster, gateway_pid = start_cluster()
    hospital, clinic = keylease.Client(HOSPITAL), keylease.Client(CLINIC, unavailable_timeout=5)
    for client in (hospital, clinic):
        client.register_circuit(make_sigmoid_circuit("small", 1))
        client.generate_keys()
    # Each takes over 500 MB to compile.
    names = [f"large-{index}" for index in range(3)]
    for name in names:
        clinic.register_circuit(make_sigmoid_circuit(name, 1 << 20))
    memory_limit = read_memory_bytes(gateway_pid, "VmData") + (1 << 30)
    resource.prlimit(gateway_pid, resource.RLIMIT_DATA, (memory_limit, memory_limit))

    with expect_call_to_survive(HOSPITAL), ThreadPoolExecutor(len(names)) as pool:
        plans = [pool.submit(clinic.get_plan, name) for name in names]
        assert hospital.run("small", [[0.0]])["y"] == pytest.approx(0.5, abs=0.01)
        for plan in plans:
            # The compiler's own verdict, which it reaches only with enough memory.
            with pytest.raises(keylease.InvalidCircuitError, match="work units"):
                plan.result()
    assert cluster.list_nodes("gateway")[0]["pid"] == gateway_pid
