"""A consortium whose members split one table."""

import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import pandas as pd

import keylease
from keylease.studies import Analysis, Study, StudyResult

TIMEOUT_S = 600


class Sites:
    """The first `holder_count` sites are the holders."""

    def __init__(
        self, cluster: keylease.LocalCluster, count: int, holder_count: int = 3, threshold: int = 2
    ) -> None:
        self.name = f"network-{uuid.uuid4().hex[:8]}"
        self.names = [f"site{index:02}" for index in range(count)]
        self.clients = {name: cluster.create_tenant(f"{self.name}-{name}") for name in self.names}
        self.holders = self.names[:holder_count]
        self.network = cluster.create_consortium(
            self.name, members=self.clients, holders=self.holders, threshold=threshold
        )

    def create_study(self, analysis: Analysis, min_members: int = 3) -> Study:
        name = f"study-{uuid.uuid4().hex[:8]}"
        return self.network.create_study(name, analysis, min_members=min_members)

    def join_study(self, study: Study, name: str) -> Study:
        return self.clients[name].join_study(study.name, digest=study.digest)

    def contribute_records(self, study: Study, frame: pd.DataFrame, names: list[str]) -> None:
        for index, name in enumerate(names):
            self.join_study(study, name).contribute_records(frame[index :: len(names)])

    def sync_holders(self, names: Iterable[str] | None = None) -> None:
        holders = [self.clients[name] for name in names or self.holders]
        while sum(holder.sync_studies() for holder in holders) > 0:
            pass

    def get_result(self, study: Study, timeout: float = TIMEOUT_S) -> StudyResult:
        return self.clients[self.names[-1]].get_study(study.name).get_result(timeout)

    def run_study(self, analysis: Analysis, frame: pd.DataFrame) -> StudyResult:
        study = self.create_study(analysis)
        self.contribute_records(study, frame, self.names)
        self.sync_holders()
        return self.get_result(study)

    def fit_model(self, study: Study, frame: pd.DataFrame, names: list[str]) -> list[StudyResult]:
        """Run the members in `names` side by side, and close the study without the others."""
        parts = {name: frame[index :: len(names)] for index, name in enumerate(names)}
        if names != self.names:
            self.contribute_records(study, frame, names)
            self.network.close_study(study.name)

        def run_member(name: str) -> StudyResult:
            return self.join_study(study, name).fit_model(parts[name], timeout=TIMEOUT_S)

        with ThreadPoolExecutor(len(names)) as pool:
            return list(pool.map(run_member, names))
