"""A node's data directory, as a file system of its own that can be damaged."""

import random
import shutil
from pathlib import Path

from fault_check.network import run_command

CAPACITY = "8g"


class Disk:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._snapshot_path = path.with_name(f"{path.name}.snapshot")
        for mount_point in (path, self._snapshot_path):
            mount_point.mkdir(parents=True)
            run_command("mount", "-t", "tmpfs", "-o", f"size={CAPACITY}", "tmpfs", mount_point)

    def delete_files(self) -> None:
        run_command("find", self.path, "-mindepth", "1", "-delete")

    def save_snapshot(self) -> None:
        run_command("cp", "--archive", "--sparse=always", f"{self.path}/.", self._snapshot_path)

    def restore_snapshot(self) -> None:
        self.delete_files()
        for entry in self._snapshot_path.iterdir():
            run_command("mv", entry, self.path)

    def remove_free_space(self) -> None:
        """Shrinks the file system to its content, so that writes fail with ENOSPC."""
        while True:
            try:
                self._set_capacity(str(shutil.disk_usage(self.path).used + 65536))
            except RuntimeError:
                continue  # The content grew between the measurement and the remount.
            return

    def restore_free_space(self) -> None:
        self._set_capacity(CAPACITY)

    def _set_capacity(self, size: str) -> None:
        run_command("mount", "--options-mode=ignore", "-o", f"remount,size={size}", self.path)

    def corrupt_files(self, generator: random.Random) -> list[str]:
        """Overwrites or truncates up to three files of a stopped node. Returns their names."""
        paths = sorted(
            path for path in self.path.rglob("*") if path.is_file() and path.stat().st_size > 0
        )
        damaged_paths = generator.sample(paths, min(3, len(paths)))
        for path in damaged_paths:
            # Preallocated space at the end holds nothing that could be damaged.
            used_size = max(1, len(path.read_bytes().rstrip(b"\0")))
            with path.open("r+b") as file:
                if generator.random() < 0.2:
                    file.truncate(generator.randrange(used_size))
                    continue
                for _ in range(1 + used_size // 100_000):
                    file.seek(generator.randrange(used_size))
                    file.write(generator.randbytes(16))
        return [str(path.relative_to(self.path)) for path in damaged_paths]
