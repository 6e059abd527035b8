"""Uploads on connections that a firewall has dropped silently."""

import json
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor, wait

import numpy as np
from isolated_cluster import Cluster, run_in_namespaces, run_shell
from test_node_faults import set_up_tenant, wait_until

import keylease

# A destructor that waits for a blocked upload must not delay the report of a failure.
open_clients: list[keylease.Client] = []


def get_sent_bytes() -> int:
    output = subprocess.check_output(["tc", "-j", "-s", "qdisc", "show", "dev", "switch"])
    return int(json.loads(output)[0]["bytes"])


def create_client() -> keylease.Client:
    cluster = Cluster()
    cluster.start_on_hosts()
    # Each write of gRPC then exceeds the socket's buffer.
    run_shell("echo 4096 16384 65536 > /proc/sys/net/ipv4/tcp_wmem")
    open_clients.append(set_up_tenant(cluster))
    run_shell("tc qdisc add dev switch root tbf rate 40mbit burst 256k latency 250ms")
    return open_clients[-1]


def drop_connections_during_upload() -> None:
    wait_until(lambda: get_sent_bytes() > 5_000_000, timeout_s=60)
    lines = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True)
    ports = ",".join(line.split()[2].rsplit(":", 1)[1] for line in lines.splitlines())
    run_shell(
        "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; };"
        f" add rule inet t c tcp dport {{ {ports} }} drop'"
    )
    run_shell("tc qdisc del dev switch root")


def start_uploads(client: keylease.Client, timeout_s: float | None) -> list[Future[keylease.Job]]:
    batches = [client.encrypt("offset", np.zeros((1_000_000, 1))) for _ in range(8)]
    pool = ThreadPoolExecutor(len(batches))
    return [pool.submit(client.submit_batch, batch, timeout=timeout_s) for batch in batches]


def start_key_upload(
    client: keylease.Client, timeout_s: float | None
) -> Future[keylease.KeyReport]:
    return ThreadPoolExecutor().submit(
        client.generate_keys, "medium", steps=range(1, 9), timeout=timeout_s
    )


@run_in_namespaces
def test_upload_on_a_dropped_connection_ends_at_its_timeout() -> None:
    uploads = start_uploads(create_client(), timeout_s=15)
    drop_connections_during_upload()
    for upload in uploads:
        error = upload.exception(timeout=45)
        assert error is None or isinstance(error, keylease.DeadlineExceededError), error


@run_in_namespaces
def test_upload_on_a_dropped_connection_is_repeated() -> None:
    uploads = start_uploads(create_client(), timeout_s=None)
    drop_connections_during_upload()
    assert not wait(uploads, timeout=60).not_done
    for upload in uploads:
        upload.result()


@run_in_namespaces
def test_close_does_not_wait_for_a_dropped_connection() -> None:
    client = create_client()
    uploads = start_uploads(client, timeout_s=None)
    drop_connections_during_upload()
    # The connections count as dropped only after 30 s.
    ThreadPoolExecutor().submit(client.close).result(timeout=20)
    assert not wait(uploads, timeout=20).not_done


@run_in_namespaces
def test_key_upload_on_a_dropped_connection_ends_at_its_timeout() -> None:
    upload = start_key_upload(create_client(), timeout_s=15)
    drop_connections_during_upload()
    assert isinstance(upload.exception(timeout=27), keylease.DeadlineExceededError)


@run_in_namespaces
def test_key_upload_on_a_dropped_connection_is_repeated() -> None:
    upload = start_key_upload(create_client(), timeout_s=None)
    drop_connections_during_upload()
    assert upload.result(timeout=120).generation == 2
