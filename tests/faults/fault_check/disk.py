"""A node's data directory, as a file system of its own that can be damaged."""

import os
import random
import shutil
from pathlib import Path

from fault_check.network import run_command

CAPACITY = "8g"


def get_used_size(path: Path) -> int:
    """Excludes preallocated space at the end, which holds nothing that could be damaged."""
    return max(1, len(path.read_bytes().rstrip(b"\0")))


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

    def set_read_only(self, is_read_only: bool) -> None:
        mode = "ro" if is_read_only else "rw"
        run_command("mount", "--options-mode=ignore", "-o", f"remount,{mode}", self.path)

    def _set_capacity(self, size: str) -> None:
        run_command("mount", "--options-mode=ignore", "-o", f"remount,size={size}", self.path)

    def _list_files(self) -> list[Path]:
        """Returns the files that have content. A running node may remove them at any time."""
        return sorted(
            map(
                Path,
                run_command(
                    "find", self.path, "-ignore_readdir_race", "-type", "f", "-size", "+0"
                ).splitlines(),
            )
        )

    def flip_bits(self, generator: random.Random) -> list[str]:
        """Flips one bit in each of up to eight files of a paused node. Returns their names."""
        paths = self._list_files()
        damaged_paths = generator.sample(paths, min(8, len(paths)))
        for path in damaged_paths:
            offset = generator.randrange(get_used_size(path))
            with path.open("r+b") as file:
                value = os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                os.pwrite(file.fileno(), bytes([value]), offset)
        return [str(path.relative_to(self.path)) for path in damaged_paths]

    def corrupt_files(self, generator: random.Random) -> list[str]:
        """Overwrites or truncates up to three files of a stopped node. Returns their names."""
        paths = self._list_files()
        damaged_paths = generator.sample(paths, min(3, len(paths)))
        for path in damaged_paths:
            used_size = get_used_size(path)
            with path.open("r+b") as file:
                if generator.random() < 0.2:
                    file.truncate(generator.randrange(used_size))
                    continue
                for _ in range(1 + used_size // 100_000):
                    file.seek(generator.randrange(used_size))
                    file.write(generator.randbytes(16))
        return [str(path.relative_to(self.path)) for path in damaged_paths]
