import uuid
from collections.abc import Iterator

import pytest
from isolated_cluster import keep_logs

import keylease


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest) -> Iterator[keylease.LocalCluster]:
    with keylease.LocalCluster(
        worker_count=2, key_budget="1GB", allow_insecure_parameters=True
    ) as running_cluster:
        yield running_cluster
        if request.session.testsfailed:
            keep_logs(running_cluster.directory)


@pytest.fixture
def client(cluster: keylease.LocalCluster) -> keylease.Client:
    return cluster.create_tenant(f"tenant-{uuid.uuid4().hex[:8]}")
