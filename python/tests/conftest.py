import uuid
from collections.abc import Iterator

import pytest

import keylease


@pytest.fixture(scope="session")
def cluster() -> Iterator[keylease.LocalCluster]:
    with keylease.LocalCluster(
        worker_count=2, key_budget="1GB", allow_insecure_parameters=True
    ) as running_cluster:
        yield running_cluster


@pytest.fixture
def client(cluster: keylease.LocalCluster) -> keylease.Client:
    return cluster.create_tenant(f"tenant-{uuid.uuid4().hex[:8]}")
