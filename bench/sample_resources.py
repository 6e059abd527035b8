"""Prints the memory, descriptors and disk use of this host's nodes, as one JSON line per process.

Usage: python3 bench/sample_resources.py NODES_DIRECTORY [INTERVAL_SECONDS]

NODES_DIRECTORY has a subdirectory with `config.json` for each node: DIR/nodes or /etc/keylease.
Run it as the nodes' user. It ends when no node is running.
"""

import json
import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path


def find_nodes(nodes_directory: Path) -> dict[Path, dict]:
    """Return the configuration of each running node, by its directory in /proc."""
    nodes = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            arguments = (process / "cmdline").read_text().split("\0")
            config_path = (process / "cwd" / arguments[arguments.index("--config") + 1]).resolve()
            if config_path.parent.parent == nodes_directory:
                config = json.loads(config_path.read_text())
                config["data_directory"] = config_path.parent / config["data_directory"]
                nodes[process] = config
    return nodes


def read_status(process: Path) -> dict[str, str]:
    return dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())


def sample_process(process: Path) -> dict:
    status = read_status(process)
    descriptor_counts: Counter[str] = Counter()
    for descriptor in (process / "fd").iterdir():
        with suppress(OSError):
            target = str(descriptor.readlink())
            descriptor_counts["file" if target.startswith("/") else target.split(":")[0]] += 1
    return {
        "program": status["Name"].strip(),
        "resident_bytes": int(status["VmRSS"].split()[0]) * 1024,
        "thread_count": int(status["Threads"]),
        "descriptor_counts": descriptor_counts,
    }


def measure_disk(data_directory: Path) -> Counter[str]:
    """Return the allocated bytes by top-level entry and file type, such as `index/.sst`."""
    byte_counts: Counter[str] = Counter()
    for directory, _, file_names in os.walk(data_directory):
        for path in (Path(directory, name) for name in file_names):
            with suppress(OSError):
                entry = path.relative_to(data_directory).parts[0]
                byte_counts[f"{entry}/{path.suffix or path.name}"] += path.stat().st_blocks * 512
    return byte_counts


def print_samples(process: Path, config: dict) -> None:
    """Print a line for the node, and one for its child process, which is etcd."""
    label = {"unix_s": int(time.time()), "node": config["node"]["name"]}
    disk_bytes = measure_disk(config["data_directory"])
    print(json.dumps(label | sample_process(process) | {"disk_bytes": disk_bytes}), flush=True)
    for other in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if read_status(other)["PPid"].strip() == process.name:
                print(json.dumps(label | sample_process(other)), flush=True)


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    interval_s = float(sys.argv[2]) if len(sys.argv) == 3 else 60
    while nodes := find_nodes(Path(sys.argv[1]).resolve()):
        for process, config in nodes.items():
            # A process may end while it is sampled.
            with suppress(OSError, KeyError):
                print_samples(process, config)
        time.sleep(interval_s)


if __name__ == "__main__":
    main()
