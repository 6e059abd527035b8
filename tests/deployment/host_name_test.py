"""Runs a cluster whose nodes have host names, with name servers that fail and hosts that move.

Usage: host_name_test.py PROGRAM_DIRECTORY TEST_NAME

The test runs in private namespaces, on their loopback interface, and its processes end with it. It
exits with 77 (skipped) where it cannot create them.
"""

import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

ISOLATE = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]
NODE_COUNTS = {"metadata": 3, "store": 3, "coordinator": 2, "gateway": 1, "worker": 1}
NAMES = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
TIMEOUT_S = 90
REPLACEMENT_NOTICE = "another process runs as"
CIRCUIT = {
    "name": "shifted",
    "max_error": 0.01,
    "inputs": [{"name": "x", "length": 1, "columns": ["x"], "min": -1, "max": 1}],
    "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 2}],
    "outputs": ["y"],
}


def get_role(name):
    return name.split("-")[0]


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline, "the condition does not hold within the timeout"
        time.sleep(0.1)


class NameServer:
    """Answers queries for NAME.test from `addresses`, unless `is_down`."""

    def __init__(self, address, addresses):
        self.address = address
        self.addresses = addresses
        self.is_down = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
        while True:
            query, sender = self.socket.recvfrom(1500)
            if self.is_down:
                continue
            address = self.addresses.get(query[13 : 13 + query[12]].decode())
            question = query[12 : query.index(0, 12) + 5]
            answer = b""
            if address and question[-4:-2] == b"\0\1":
                answer = struct.pack("!HHHIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton(address)
            flags = 0x8580 if address else 0x8583
            header = query[:2] + struct.pack("!HHHHH", flags, 1, bool(answer), 0, 0)
            self.socket.sendto(header + question + answer, sender)


class Host:
    """One process of a node, with its own address and data directory."""

    def __init__(self, name, address):
        self.name = name
        self.address = address
        config = json.loads(Path(f"cluster/nodes/{name}/config.json").read_text())
        config["listen_address"] = f"{address}:{config['node']['address'].split(':')[1]}"
        config["data_directory"] = str(Path("data", address).absolute())
        self.metrics_port = config["node"]["metrics_address"].split(":")[1]
        self.config_path = Path(f"cluster/nodes/{name}/{address}.json")
        self.config_path.write_text(json.dumps(config))
        self.log_path = Path(f"{name}-{address}.log")
        self.start_process()

    def start_process(self):
        command = [PROGRAM_DIRECTORY / "keyleased", get_role(self.name), "--config"]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [*command, self.config_path], stderr=log, start_new_session=True
            )

    def send_signal(self, signal_number):
        os.killpg(self.process.pid, signal_number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        self.process.wait()

    def read_page(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.address}:{self.metrics_port}{path}", timeout=5) as page:
                return page.read().decode()
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError:
            return ""

    def is_serving(self):
        return self.read_page("/health") == "serving\n"

    def count_events(self, event):
        return self.log_path.read_text().count(f'"event":"{event}"')


def run_keylease(*arguments):
    command = [PROGRAM_DIRECTORY / "keylease", *arguments, "--json"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
    assert process.returncode == 0, process
    return json.loads(process.stdout)


class HostNameTest(unittest.TestCase):
    def setUp(self):
        self.addresses = {name: f"127.0.1.{index + 1}" for index, name in enumerate(NAMES)}
        self.name_servers = [NameServer(f"127.0.2.{index}", self.addresses) for index in (1, 2)]
        lines = [f"nameserver {server.address}\n" for server in self.name_servers]
        Path("resolv.conf").write_text("".join(lines))
        subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
        topology = {
            "format_version": 1,
            "data_root": str(Path("data").absolute()),
            "settings": {"allow_insecure_parameters": True},
            "worker_defaults": {"key_budget": "64MB", "thread_count": 1},
            "nodes": [{"name": n, "role": get_role(n), "host": f"{n}.test"} for n in NAMES],
        }
        Path("topology.json").write_text(json.dumps(topology))
        run_keylease("cluster", "configure", "cluster", "--topology=topology.json")
        self.hosts = {name: Host(name, address) for name, address in self.addresses.items()}
        run_keylease("cluster", "init", "cluster")
        run_keylease("tenant", "create", "hospital", "--cluster=cluster", "--home=home")
        Path("circuit.json").write_text(json.dumps(CIRCUIT))
        Path("records.csv").write_text("x\n0.5\n")
        run_keylease("circuit", "register", "circuit.json", "--home=home")
        run_keylease("keys", "generate", "--parameters=model-256", "--home=home")

    def check_job(self):
        run_keylease("run", "shifted", "--input=records.csv", "--output=result.csv", "--home=home")
        assert abs(float(Path("result.csv").read_text().split()[1]) - 2.5) <= 0.01

    def find_leader(self):
        coordinators = [self.hosts["coordinator-0"], self.hosts["coordinator-1"]]
        return next(
            host
            for host in coordinators
            if "\nkeylease_node_leader 1" in host.read_page("/metrics")
        )

    def replace_host(self, name):
        """Returns the old host, which is paused."""
        old_host = self.hosts[name]
        old_host.send_signal(signal.SIGSTOP)
        self.addresses[name] = old_host.address.replace("127.0.1.", "127.0.3.")
        self.hosts[name] = Host(name, self.addresses[name])
        wait_until(self.hosts[name].is_serving)
        return old_host

    def check_old_hosts_stay_out(self, old_hosts):
        for host in old_hosts:
            wait_until(lambda host=host: REPLACEMENT_NOTICE in host.read_page("/health"))
        assert self.hosts["metadata-0"].count_events("etcd_started") == 1
        assert self.hosts["worker-0"].count_events("coordinator_link_closed") == 0

    def test_one_name_server_fails(self):
        self.name_servers[0].is_down = True
        names = ["metadata-0", "store-0", "gateway-0", "worker-0"]
        hosts = [self.find_leader(), *(self.hosts[name] for name in names)]
        for host in hosts:
            host.kill_process()
            host.start_process()
        wait_until(lambda: all(host.is_serving() for host in self.hosts.values()))
        self.check_job()
        nodes = run_keylease("cluster", "status", "cluster")["nodes"]
        assert {node["state"] for node in nodes} == {"serving"}, nodes

    def test_every_name_server_fails(self):
        for server in self.name_servers:
            server.is_down = True
        leader = self.find_leader()
        leader.kill_process()
        self.hosts.pop(leader.name)
        (standby,) = (host for name, host in self.hosts.items() if get_role(name) == "coordinator")
        wait_until(lambda: standby.count_events("worker_attached") > 0)
        wait_until(lambda: all(host.is_serving() for host in self.hosts.values()))

    def test_replaced_hosts_return(self):
        old_hosts = [self.replace_host(name) for name in ("metadata-0", "worker-0")]
        for host in old_hosts:
            host.send_signal(signal.SIGCONT)
        self.check_old_hosts_stay_out(old_hosts)
        # A new process does not know that it has been replaced.
        for host in old_hosts:
            host.kill_process()
            host.start_process()
        self.check_old_hosts_stay_out(old_hosts)
        self.hosts["metadata-1"].kill_process()
        self.check_job()


def run_isolated_test(test_name):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        is_successful = unittest.TextTestRunner().run(HostNameTest(test_name)).wasSuccessful()
        for path in [] if is_successful else sorted(Path().glob("*.log")):
            print(f"--- {path}", *path.read_text().splitlines()[-15:], sep="\n")
    return 0 if is_successful else 1


if __name__ == "__main__":
    PROGRAM_DIRECTORY = Path(sys.argv[1]).absolute()
    if os.getpid() == 1:
        sys.exit(run_isolated_test(sys.argv[2]))
    if subprocess.run([*ISOLATE, "ip", "link", "set", "lo", "up"]).returncode != 0:
        sys.exit(77)
    os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
