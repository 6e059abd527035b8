"""One network namespace per node on a bridge. Requires a private network and mount namespace."""

import contextlib
import itertools
import subprocess
from collections.abc import Iterable, Iterator

# Names the bridge's own address, from which the load and the operator connect.
CLIENT = "client"

ISOLATION_COMMAND = [
    *("unshare", "--map-root-user", "--net", "--mount", "--pid"),
    *("--fork", "--kill-child", "--mount-proc"),
]


def run_command(*arguments: object, input_text: str | None = None) -> str:
    """Returns the standard output. Raises RuntimeError with all output if the command fails."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed: {result.stdout}{result.stderr}")
    return result.stdout


def can_create_namespaces() -> bool:
    probe = (
        "ip link add type bridge && ip link add type veth && nft add table ip probe"
        " && nft add chain ip probe rules '{ type nat hook output priority 0; }'"
        " && tc qdisc add dev veth0 root tbf rate 1mbit burst 16k latency 1s"
    )
    return subprocess.run([*ISOLATION_COMMAND, "sh", "-c", probe], check=False).returncode == 0


class Network:
    """Addresses are in 192.0.2.0/24, and no route leaves the bridge."""

    def __init__(self, node_names: Iterable[str]) -> None:
        self.addresses = {CLIENT: "192.0.2.254"}
        self._ports: dict[str, str] = {}
        self._table_indexes = itertools.count()
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        self._configure_links(
            "link set lo up",
            "link add switch type bridge",
            f"address add {self.addresses[CLIENT]}/24 dev switch",
            "link set switch address 02:00:00:00:00:fe up",
        )
        for index, name in enumerate(node_names, start=1):
            self.addresses[name] = f"192.0.2.{index}"
            self._ports[name] = f"port-{index}"
            self._configure_links(
                f"netns add {name}",
                f"link add port-{index} type veth peer name eth0 netns {name}",
                f"link set port-{index} master switch up",
            )
            self._configure_links(
                f"address add {self.addresses[name]}/24 dev eth0",
                "link set eth0 up",
                "link set lo up",
                options=("-netns", name),
            )

    @staticmethod
    def _configure_links(*commands: str, options: tuple[str, ...] = ()) -> None:
        run_command("ip", *options, "-batch", "-", input_text="\n".join(commands) + "\n")

    @staticmethod
    def get_command_prefix(name: str) -> list[str]:
        """Returns the arguments that run a command in the namespace of `name`."""
        return [] if name == CLIENT else ["nsenter", f"--net=/run/netns/{name}"]

    @staticmethod
    def list_process_ids(name: str) -> list[int]:
        return [int(word) for word in run_command("ip", "netns", "pids", name).split()]

    @contextlib.contextmanager
    def _add_rule(self, names: list[str], chain_type: str, rule: str) -> Iterator[None]:
        """Adds the nftables rule to the namespaces of `names` for the duration of the block."""
        table = f"fault_{next(self._table_indexes)}"
        commands = (
            f"add table ip {table}\n"
            f"add chain ip {table} rules {{ type {chain_type} priority 0; }}\n"
            f"add rule ip {table} rules {rule}\n"
        )
        for name in names:
            run_command(*self.get_command_prefix(name), "nft", "-f", "-", input_text=commands)
        yield
        for name in names:
            run_command(*self.get_command_prefix(name), "nft", f"delete table ip {table}")

    @contextlib.contextmanager
    def drop_packets(
        self, sources: list[str], destinations: list[str], min_bytes: int = 0
    ) -> Iterator[None]:
        """Drops those of at least `min_bytes` at the receiver, so that the sender gets no error."""
        addresses = ", ".join(self.addresses[source] for source in sources)
        rule = f"ip saddr {{ {addresses} }} meta length >= {min_bytes} drop"
        with self._add_rule(destinations, "filter hook input", rule):
            yield

    @contextlib.contextmanager
    def partition_nodes(self, side: list[str], other_side: list[str]) -> Iterator[None]:
        with self.drop_packets(side, other_side), self.drop_packets(other_side, side):
            yield

    @contextlib.contextmanager
    def misdirect_address(self, name: str, receiver: str) -> Iterator[None]:
        """Sends all other hosts' connections for `name` to `receiver`, like a wrong DNS record."""
        senders = [sender for sender in self.addresses if sender != name]
        rule = f"ip daddr {self.addresses[name]} dnat to {self.addresses[receiver]}"
        with self._add_rule(senders, "nat hook output", rule):
            yield

    @contextlib.contextmanager
    def limit_bandwidth(self, name: str, megabits_per_second: int) -> Iterator[None]:
        """Limits what the host sends and what a node receives, each behind a queue of 1 s."""
        devices = (
            [(CLIENT, "switch")]
            if name == CLIENT
            else [(name, "eth0"), (CLIENT, self._ports[name])]
        )
        queue = ("tbf", "rate", f"{megabits_per_second}mbit", "burst", "16k", "latency", "1s")
        for host, device in devices:
            run_command(
                *self.get_command_prefix(host), "tc", "qdisc", "add", "dev", device, "root", *queue
            )
        yield
        for host, device in devices:
            run_command(
                *self.get_command_prefix(host), "tc", "qdisc", "delete", "dev", device, "root"
            )
