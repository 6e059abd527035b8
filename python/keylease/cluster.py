"""A cluster on this machine."""

import os
import shutil
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Self

from keylease import _core
from keylease.client import Client
from keylease.errors import NotFoundError
from keylease.home import Home
from keylease.studies import Consortium


class LocalCluster:
    """Runs every role as its own process, until `stop` or the end of the `with` block.

    The nodes also end if this process does. `directory` is the DIR of `keylease cluster status`.
    """

    def __init__(
        self,
        directory: str | os.PathLike[str] | None = None,
        *,
        worker_count: int | None = None,
        key_budget: int | str | None = None,
        allow_insecure_parameters: bool = False,
    ) -> None:
        """Start the cluster, and return once it serves.

        Args:
            directory: Keeps the cluster's data, and by default its tenants' secret keys, across
                restarts. Without it, all of that is temporary and is deleted by `stop`.
            worker_count: The default is 4.
            key_budget: Each worker's memory for keys: a byte count, or a value such as "2GB".
            allow_insecure_parameters: Accepts the "model-N" parameter sets, for tests.
        """
        # A forked child that leaves the `with` block must not stop its parent's cluster.
        self._owner_pid = os.getpid()
        self._is_temporary = directory is None
        self.directory = Path(directory or tempfile.mkdtemp(prefix="keylease-")).absolute()
        self._clients: list[Client] = []
        self._core: _core.LocalCluster | None = None
        try:
            self._core = _core.LocalCluster.start(
                self.directory,
                _find_daemon(),
                worker_count,
                None if key_budget is None else str(key_budget),
                allow_insecure_parameters,
            )
        except BaseException:
            self.stop()
            raise

    def create_tenant(self, name: str, home: str | os.PathLike[str] | None = None) -> Client:
        """Create a tenant, or reopen it, and return its client.

        `home` will hold its certificate and secret keys. The default is `directory/homes/name`.
        """
        if self._core is None:
            raise RuntimeError("the cluster is stopped")
        home = home or self.directory / "homes" / name
        self._core.create_tenant(name, home)
        self._clients.append(Client(home))
        return self._clients[-1]

    def create_consortium(
        self,
        name: str,
        *,
        members: Mapping[str, Client],
        holders: Iterable[str],
        threshold: int = 3,
    ) -> Consortium:
        """Create a consortium of these tenants, with a generation of `holders` that is ready.

        Each member's home gets an identity, and a certificate in `consortia/NAME`. A repetition
        starts the next generation, which is how a holder is replaced.
        """
        if self._core is None:
            raise RuntimeError("the cluster is stopped")
        aggregator = self.create_tenant(name)
        for client in members.values():
            Home(client.home).initialize_member()
            self._core.issue_member_certificate(name, client.home / "consortia" / name)
        consortium = Consortium(
            aggregator, {site: client.home / "member.json" for site, client in members.items()}
        )
        holders = list(holders)
        consortium.generate_keys(holders, threshold)
        # They deal their subkeys, and then confirm those of the others.
        for holder in 2 * holders:
            members[holder].sync_studies(consortium=name)
        return consortium

    def stop(self) -> None:
        """Close the clients from `create_tenant` and stop the nodes."""
        if os.getpid() != self._owner_pid:
            return
        for client in self._clients:
            client.close()
        if self._core is not None:
            self._core.stop()
            self._core = None
        if self._is_temporary:
            shutil.rmtree(self.directory, ignore_errors=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.stop()


def _find_daemon() -> Path:
    """Return the `keyleased` that was installed with this package, whether or not it is in PATH."""
    # Slow to import, and needed only here.
    from importlib.metadata import files

    for path in files("keylease") or []:
        if path.name == "keyleased":
            return Path(str(path.locate())).resolve()
    raise NotFoundError("the keylease package has no keyleased program; install the package again")
