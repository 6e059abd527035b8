"""A consortium, as its aggregator sees it."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from keylease._deadline import limit_time
from keylease.errors import InvalidArgumentError
from keylease.studies.analyses import Analysis
from keylease.studies.study import Study

if TYPE_CHECKING:
    from keylease.client import Client


class Consortium:
    """Chooses the holders, and creates, closes and deletes studies. It holds no secret."""

    def __init__(self, client: "Client", members: Mapping[str, str | os.PathLike[str]]) -> None:
        """Take a client with an admin certificate, and the members' identity files by name."""
        self.client = client
        self.members = dict(members)

    def generate_keys(
        self, holders: Iterable[str], threshold: int = 3, *, timeout: float | None = None
    ) -> int:
        """Start a generation, and return its number.

        Each holder then syncs twice. If it replaces another, old and new holders sync three times.
        """
        _check_count("threshold", threshold)
        with limit_time(timeout):
            return self.client._studies.start_generation(self._list_files(holders), threshold)

    def create_study(
        self,
        name: str,
        analysis: Analysis,
        *,
        min_members: int = 10,
        members: Iterable[str] | None = None,
        recipients: Iterable[str] | None = None,
        timeout: float | None = None,
    ) -> Study:
        """Create a study. By default it has all members, and its members are its recipients."""
        _check_count("min_members", min_members)
        member_files = self._list_files(self.members if members is None else members)
        recipient_files = member_files if recipients is None else self._list_files(recipients)
        if not recipient_files:
            raise InvalidArgumentError("the study has no recipients")
        with limit_time(timeout):
            study = self.client._studies.create_study(
                name, analysis.json_text, member_files, recipient_files, min_members
            )
        return Study(self.client, study)

    def get_study(self, name: str, *, timeout: float | None = None) -> Study:
        """Return a study, for its status."""
        return self.client.get_study(name, timeout=timeout)

    def close_study(
        self, name: str, *, allow_overlap: bool = False, timeout: float | None = None
    ) -> None:
        """Continue without the members that have not contributed.

        Without `allow_overlap`, it refuses contributors whose totals, together with those of
        earlier studies, could reveal the total of fewer than `min_members` members.
        """
        with limit_time(timeout):
            self.client._studies.get_study("", name).close(allow_overlap)

    def delete_study(self, name: str, *, timeout: float | None = None) -> None:
        """Delete a study's contributions and result. Its name stays used."""
        with limit_time(timeout):
            self.client._studies.delete_study(name)

    def _list_files(self, names: Iterable[str]) -> list[tuple[str, Path]]:
        try:
            return [(name, Path(self.members[name])) for name in names]
        except KeyError as error:
            raise InvalidArgumentError(f"{error} is no member of the consortium") from None


def _check_count(name: str, count: int) -> None:
    if not 0 <= count < 2**32:
        raise InvalidArgumentError(f"{name} is {count}, expected a count of members")
