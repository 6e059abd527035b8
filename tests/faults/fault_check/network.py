"""One network namespace per node on a bridge. Requires a private network and mount namespace."""

import subprocess
from collections.abc import Iterable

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
    probe = "ip link add type bridge && ip link add type veth && nft add table ip probe"
    return subprocess.run([*ISOLATION_COMMAND, "sh", "-c", probe], check=False).returncode == 0


class Network:
    """Addresses are in 192.0.2.0/24, and no route leaves the bridge."""

    def __init__(self, node_names: Iterable[str]) -> None:
        self.addresses = {CLIENT: "192.0.2.254"}
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        self._configure_links(
            "link set lo up",
            "link add switch type bridge",
            f"address add {self.addresses[CLIENT]}/24 dev switch",
            "link set switch address 02:00:00:00:00:fe up",
        )
        for index, name in enumerate(node_names, start=1):
            self.addresses[name] = f"192.0.2.{index}"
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

    def drop_packets(self, table: str, sources: list[str], destinations: list[str]) -> None:
        """Silently drops the packets from `sources` to `destinations`, until restore_packets."""
        addresses = ", ".join(self.addresses[source] for source in sources)
        rules = (
            f"add table ip {table}\n"
            f"add chain ip {table} input {{ type filter hook input priority 0; }}\n"
            f"add rule ip {table} input ip saddr {{ {addresses} }} drop\n"
        )
        for name in destinations:
            run_command(*self.get_command_prefix(name), "nft", "-f", "-", input_text=rules)

    def restore_packets(self, table: str, destinations: list[str]) -> None:
        for name in destinations:
            run_command(*self.get_command_prefix(name), "nft", f"delete table ip {table}")
