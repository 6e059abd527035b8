import base64
import json
import select
import socket
import socketserver
import subprocess
import sys
import threading
from pathlib import Path

import pytest

import keylease
from keylease import Circuit, Input

DOUBLE = Circuit.from_outputs("double", Input("x", 1, minimum=-1, maximum=1) * 2)


class ConnectHandler(socketserver.StreamRequestHandler):
    def handle(self):
        method, address, _version = self.rfile.readline().decode().split()
        while header := self.rfile.readline().strip():
            self.server.headers.append(header)
        self.server.requests.append((method, address))
        if address not in self.server.allowed_addresses:
            return
        host, port = address.rsplit(":", 1)
        with socket.create_connection((host, int(port))) as gateway:
            self.wfile.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            peers = {self.connection: gateway, gateway: self.connection}
            while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                peers[source].sendall(data)


@pytest.fixture
def proxy(client):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ConnectHandler) as server:
        server.daemon_threads = True
        server.requests = []
        server.headers = []
        server.allowed_addresses = read_config(client)["gateway_addresses"]
        server.url = f"http://127.0.0.1:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def read_config(client):
    return json.loads((client.home / "client.json").read_text())


def update_config(client, **fields):
    (client.home / "client.json").write_text(json.dumps(read_config(client) | fields))


def run_tenant_command(cluster, client, command, *options):
    program = Path(sys.executable).with_name("keylease")
    tenant = read_config(client)["tenant"]
    arguments = [program, "tenant", command, tenant, "--cluster", cluster.directory, *options]
    return json.loads(subprocess.check_output([*arguments, "--json"]))


def assert_runs(client):
    result = client.run(DOUBLE, [[0.25]])
    assert result.values[0, 0] == pytest.approx(0.5, abs=result.error_bound)


def test_a_configured_proxy_carries_the_calls_and_survives_a_renewal(
    cluster, client, proxy, monkeypatch
):
    monkeypatch.delenv("no_proxy", raising=False)
    update_config(client, proxy=proxy.url)
    run_tenant_command(cluster, client, "issue-certificate", "--home", client.home)
    with keylease.Client(client.home) as proxied_client:
        proxied_client.generate_keys("model-256")
        assert_runs(proxied_client)
    assert {method for method, _address in proxy.requests} == {"CONNECT"}


@pytest.mark.parametrize(
    ("user_information", "credentials"),
    [("jo%40ward.test:p%2Fw%25", "jo@ward.test:p/w%"), ("jo:p@s#s/%", "jo:p@s#s/%")],
)
def test_a_proxy_gets_credentials_with_reserved_characters(
    client, proxy, monkeypatch, user_information, credentials
):
    monkeypatch.delenv("no_proxy", raising=False)
    update_config(client, proxy=proxy.url.replace("//", f"//{user_information}@") + "/")
    with keylease.Client(client.home, unavailable_timeout=10) as proxied_client:
        assert proxied_client.list_jobs() == []
    assert b"Proxy-Authorization: Basic " + base64.b64encode(credentials.encode()) in proxy.headers


def test_no_proxy_does_not_override_a_configured_proxy(client, proxy, monkeypatch):
    hosts = [address.rpartition(":")[0] for address in proxy.allowed_addresses]
    monkeypatch.setenv("no_proxy", ",".join(hosts))
    update_config(client, proxy=proxy.url)
    with keylease.Client(client.home) as proxied_client:
        assert proxied_client.list_jobs() == []
    assert proxy.requests


def test_loopback_bypasses_the_proxy_of_the_environment(client, proxy, monkeypatch):
    monkeypatch.delenv("no_proxy", raising=False)
    monkeypatch.setenv("https_proxy", proxy.url)
    with keylease.Client(client.home) as direct_client:
        assert direct_client.list_jobs() == []
    assert proxy.requests == []


def test_a_renewed_certificate_is_used_without_a_restart(cluster, client):
    client.generate_keys("model-256")
    certificates = Path(cluster.directory, "tenants", read_config(client)["tenant"])
    (old_certificate,) = certificates.glob("*.pem")
    run_tenant_command(cluster, client, "issue-certificate", "--home", client.home)
    run_tenant_command(cluster, client, "revoke", "--serial", old_certificate.stem)
    assert_runs(client)
    run_tenant_command(cluster, client, "revoke", "--all")
    with pytest.raises(keylease.PermissionDeniedError):
        client.list_jobs()


def test_a_timeout_ends_every_call_to_an_unresponsive_gateway(client):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        update_config(client, gateway_addresses=[f"127.0.0.1:{listener.getsockname()[1]}"])
        with keylease.Client(client.home, unavailable_timeout=3600) as stalled_client:
            job = stalled_client.get_job("0" * 32)
            for call in [
                lambda timeout: stalled_client.run(DOUBLE, [[0]], timeout=timeout),
                lambda timeout: list(stalled_client.run_many(DOUBLE, [[[0]]], timeout=timeout)),
                lambda timeout: stalled_client.generate_keys(timeout=timeout),
                lambda timeout: job.get_status(timeout=timeout),
                job.get_result,
            ]:
                with pytest.raises(keylease.DeadlineExceededError):
                    call(0.1)
            with pytest.raises(keylease.InvalidArgumentError, match="timeout"):
                job.cancel(timeout=-1)
