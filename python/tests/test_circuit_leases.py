"""A rotation on any host includes the keys of the replaced versions that clients still run."""

import shutil

import pytest
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_catalog import make_layer
from test_known_client_issues import open_submit_client
from test_seal import (
    SMALL,
    TensealSecret,
    assert_scores_within_bound,
    create_replaced_scorer,
    start_replaced_run_many,
)

import keylease


def test_scorer_with_the_submit_role_survives_a_rotation(cluster, client, tmp_path):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(x)}))
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    options = ["--cluster", cluster.directory, "--home", second_home, "--role", "submit"]
    run_command("tenant", "issue-certificate", client.home.name, *options)
    with keylease.Client(second_home) as second_client:
        scorer = second_client.create_scorer("risk")
        # This version lacks a key that the first one needs.
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        client.generate_keys()
        shutil.copytree(client.home / "secrets", second_home / "secrets", dirs_exist_ok=True)
        assert scorer.score([0.5]).generation == 2


def test_a_rotation_frees_the_key_quota_that_a_scorer_uses(cluster, client):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.add_target("research")
    client.register_circuit(keylease.Circuit.from_outputs("risk", x * x * x))
    # The quota fits the first version's key or the target's smaller one, but not both.
    quota_bytes = client.generate_keys("small").uploaded_byte_count + 1000
    scorer = client.create_scorer("risk")
    client.register_circuit(keylease.Circuit.from_outputs("risk", x + 1))
    options = ("--cluster", cluster.directory, "--key-quota", quota_bytes)
    run_command("tenant", "update", client.home.name, *options)
    client.generate_keys()
    client.register_circuit(keylease.Circuit.from_outputs("shared", (x + 1).switch_key("research")))
    with pytest.raises(keylease.LimitExceededError, match="keys generate"):
        client.extend_keys()
    client.generate_keys()
    assert client.run("shared", [0.5]).values == pytest.approx(1.5, abs=0.001)
    del scorer


def test_scorer_survives_the_seal_import_of_another_client(client, tmp_path):
    scorer = create_replaced_scorer(client, tmp_path)
    secret = client.seal_secret = TensealSecret(SMALL, tmp_path)
    with keylease.Client(client.home, seal_secret=secret) as other_client:
        other_client.import_seal_keys(
            SMALL, secret.create_keys(other_client.list_seal_steps(SMALL))
        )
    assert_scores_within_bound(scorer, generation=2)


def test_run_many_with_the_submit_role_survives_a_rotation(cluster, client, tmp_path):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(x)}))
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    options = ["--cluster", cluster.directory, "--home", second_home, "--role", "submit"]
    run_command("tenant", "issue-certificate", client.home.name, *options)
    with keylease.Client(second_home) as second_client:
        results = second_client.run_many("risk", [[[0.5]]] * 2, max_in_flight=1)
        next(results)
        # This version lacks a key that the first one needs.
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        client.generate_keys()
        shutil.copytree(client.home / "secrets", second_home / "secrets", dirs_exist_ok=True)
        assert [result.generation for result in results] == [2]


def test_run_many_survives_the_seal_import_of_another_client(client, tmp_path):
    results = start_replaced_run_many(client, tmp_path)
    secret = client.seal_secret = TensealSecret(SMALL, tmp_path)
    with keylease.Client(client.home, seal_secret=secret) as other_client:
        other_client.import_seal_keys(
            SMALL, secret.create_keys(other_client.list_seal_steps(SMALL))
        )
    assert [result.generation for result in results] == [2]


def test_a_lease_cannot_fail_a_rotation(cluster, client, tmp_path):
    # "wide" adapts to the keys of the others, and those of the leased model mislead that search.
    wide = make_layer("wide", 602, 27, (32, 32))
    client.add_target("research")
    client.register_circuit(wide)
    client.register_circuit(make_layer("risk", 602, 0, (1, 16)))
    client.register_circuit(make_layer("ward_risk", 602, 1083, (1, 16), encryption="public_key"))
    client.register_circuit(make_layer("switch_risk", 602, 1110, (1, 8), target="research"))
    catalog = keylease.Catalog(cluster.directory)
    catalog.publish(make_layer("leased", 0, 1146, (16, 32)))
    client.subscribe_circuit("leased")
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    options = ["--cluster", cluster.directory, "--home", second_home, "--role", "submit"]
    run_command("tenant", "issue-certificate", client.home.name, *options)
    with keylease.Client(second_home) as second_client:
        scorer = second_client.create_scorer("leased")
        x = keylease.Input("x", length=1, minimum=0, maximum=1)
        catalog.publish(keylease.Circuit.from_outputs("leased", {"y": x + 1}))
        client.subscribe_circuit("leased")
        client.generate_keys()
        assert client.run("wide", [[0.5] * 32]).generation == 2
        shutil.copytree(client.home / "secrets", second_home / "secrets", dirs_exist_ok=True)
        assert scorer.score([0.5] * 32).generation == 2


@run_in_namespaces
def test_scorer_survives_a_rotation_right_after_a_move_of_its_tenant() -> None:
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    cluster = Cluster()
    cluster.start_on_loopback("--shards", 2)
    client = cluster.create_tenant("hospital")
    cluster.move_tenant("hospital", 0, check=False)
    client.register_circuit(keylease.Circuit.from_outputs("risk", x * x * x))
    client.generate_keys()
    submitter = open_submit_client(client, cluster.directory, "submitter")
    scorer = submitter.create_scorer("risk")
    client.register_circuit(keylease.Circuit.from_outputs("risk", x + 1))
    cluster.move_tenant("hospital", 1)
    client.generate_keys()
    shutil.copytree(client.home / "secrets", submitter.home / "secrets", dirs_exist_ok=True)
    assert scorer.score([0.5]).generation == 2
