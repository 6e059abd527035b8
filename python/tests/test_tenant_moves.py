"""Moves of a tenant between shards, as other tenants see them."""

import itertools

import numpy as np
from isolated_cluster import Cluster, run_in_namespaces

import keylease


@run_in_namespaces
def test_upload_survives_moves_of_another_tenant() -> None:
    cluster = Cluster()
    cluster.start_on_loopback("--shards", 2)
    client = cluster.create_tenant("hospital")
    x = keylease.Input("x", length=64, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("square", {"y": x * x}))
    client.generate_keys()
    cluster.create_tenant("clinic")
    cluster.move_tenant("clinic", 1)
    batch = client.encrypt("square", np.full((20_000, 64), 0.5))
    shards = itertools.cycle([0, 1])
    uploaded_part_counts = []

    def move_other_tenant(_phase: str, uploaded_part_count: int, _part_count: int) -> None:
        uploaded_part_counts.append(uploaded_part_count)
        if uploaded_part_count == 1:
            cluster.move_tenant("clinic", next(shards))

    client.progress = move_other_tenant
    job = client.submit_batch(batch)
    client.progress = None
    assert uploaded_part_counts.count(1) == 1
    result = job.get_result()
    np.testing.assert_allclose(result["y"], 0.25, rtol=0, atol=result.error_bound)
