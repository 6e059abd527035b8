"""The operator's side of the model catalog."""

import os
from pathlib import Path

from keylease import _core
from keylease._core import CatalogModel, Publication
from keylease.circuit import Circuit
from keylease.errors import InvalidArgumentError

_MAX_VERSION = 2**32 - 1


class Catalog:
    """Offers models to every tenant of a cluster. Subscribers never receive their weights."""

    def __init__(self, cluster_directory: str | os.PathLike[str]) -> None:
        """Use the operator's certificate in `cluster_directory`."""
        self._directory = Path(cluster_directory).absolute()

    def publish(self, circuit: Circuit) -> Publication:
        """Add `circuit` as the next version of its name, and return what that discloses."""
        return _core.publish_model(self._directory, circuit.json_text)

    def list_models(self) -> list[CatalogModel]:
        """Return every version, withdrawn ones too, in order of publication."""
        return _core.list_models(self._directory)

    def withdraw(self, name: str, version: int | None = None) -> list[CatalogModel]:
        """Refuse new subscriptions and jobs of `version`, or of all versions, and return those."""
        return _core.withdraw_model(self._directory, name, encode_version(version))


def encode_version(version: int | None) -> int:
    """Return `version` as the service takes it, with zero for None."""
    if version is not None and not 1 <= version <= _MAX_VERSION:
        raise InvalidArgumentError(f"version is {version}, expected 1 to {_MAX_VERSION} or None")
    return version or 0
