"""Expected failures for the known issues of README.md that concern keys.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import json
import os
import shutil
import signal
from pathlib import Path

from isolated_cluster import Cluster, run_command, run_in_namespaces, run_shell
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_seal import SMALL, TensealSecret, assert_scores_within_bound, create_replaced_scorer
from test_store_disks import fill_disks, start_on_small_disks

import keylease


@mark_known_issue("scorer-stops-after-rotation", strict=True)
def test_scorer_with_the_submit_role_survives_a_rotation(cluster, client, tmp_path):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(x)}))
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    if HAS_TRIGGER:
        options = ["--cluster", cluster.directory, "--home", second_home, "--role", "submit"]
        run_command("tenant", "issue-certificate", client.home.name, *options)
    with keylease.Client(second_home) as second_client:
        scorer = second_client.create_scorer("risk")
        # This version lacks a key that the first one needs.
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        client.generate_keys()
        shutil.copytree(client.home / "secrets", second_home / "secrets", dirs_exist_ok=True)
        with detect_symptom(keylease.MissingKeyError, message="create the scorer again"):
            assert scorer.score([0.5]).generation == 2


@mark_known_issue("scorer-stops-after-rotation", strict=True)
def test_scorer_survives_the_seal_import_of_another_client(client, tmp_path):
    scorer = create_replaced_scorer(client, tmp_path)
    secret = client.seal_secret = TensealSecret(SMALL, tmp_path)
    with keylease.Client(client.home, seal_secret=secret) as other_client:
        importer = other_client if HAS_TRIGGER else client
        importer.import_seal_keys(SMALL, secret.create_keys(importer.list_seal_steps(SMALL)))
    with detect_symptom(keylease.MissingKeyError, message="extend=True"):
        assert_scores_within_bound(scorer, generation=2)


@mark_known_issue("refused-write-counted-as-stored", strict=True)
@run_in_namespaces
def test_acknowledged_public_key_survives_a_disk_loss() -> None:
    cluster = Cluster()
    data_directories = start_on_small_disks(cluster)
    cluster.create_tenant("hospital")
    circuit = {
        "name": "shift",
        "inputs": [{"name": "x", "length": 1, "min": -1, "max": 1}],
        "nodes": [{"name": "y", "op": "add", "inputs": ["x"], "constant": 2}],
        "outputs": ["y"],
        "max_error": 0.01,
    }
    home = ("--home", "hospital")
    Path("shift.json").write_text(json.dumps(circuit))
    run_command("circuit", "register", "shift.json", *home)
    run_command("keys", "generate", "--parameters", "small", *home)
    create_arguments = ("keys", "create-ward", "ward", "--share-certificate", *home)
    fill_disks(data_directories[1:])
    output = run_command(*create_arguments, check=False)
    assert output.get("error", {}).get("code") == "DISK_FULL", output
    # At their next start, the full stores record the names that store-0 has.
    run_command("cluster", "down", cluster.directory)
    cluster.start_on_loopback()
    if HAS_TRIGGER:
        os.kill(cluster.list_nodes("store")[2]["pid"], signal.SIGKILL)
    is_acknowledged = "error" not in run_command(*create_arguments, check=False)

    run_command("cluster", "down", cluster.directory)
    run_shell(f"umount {data_directories[0]}")
    for directory in data_directories[1:]:
        (directory / "filler").unlink()
    cluster.start_on_loopback()
    if not is_acknowledged:
        run_command(*create_arguments)
    status = run_command("keys", "status", "--home", "ward", check=False)
    run_command("keys", "create-ward", "second-ward", "--share-certificate", *home)
    assert run_command("keys", "status", "--home", "ward")["can_encrypt"]
    with detect_symptom(AssertionError, message="has no public keys"):
        assert status.get("can_encrypt"), status
