"""What commands write to a home and to their output, and what they say about it."""

import json
import shutil
import subprocess

import pytest
from isolated_cluster import PROGRAM_DIRECTORY, run_command

import keylease

X = keylease.Input("x", columns=["x"], minimum=0, maximum=100)
CIRCUIT = keylease.Circuit.from_outputs("twice", 2 * X)


def list_secrets(home):
    return {path for path in home.glob("secrets/*.key") if not path.name.startswith("label-")}


def test_every_command_that_creates_a_secret_advises_a_backup(client, tmp_path):
    keylease.Circuit.from_outputs("shared", (2 * X).switch_key("partner")).save(tmp_path / "c.json")
    CIRCUIT.allow_public_key().save(tmp_path / "d.json")
    notice_count = 0
    for arguments in (
        ["keys", "add-target", "partner"],
        ["circuit", "register", tmp_path / "c.json"],
        ["keys", "generate"],
        ["circuit", "delete", "shared"],
        ["keys", "delete-target", "partner", "--yes"],
        ["circuit", "register", tmp_path / "d.json"],
        ["keys", "extend"],
        ["keys", "create-ward", tmp_path / "ward"],
        ["member", "init", "--name", "north"],
    ):
        earlier_secrets = list_secrets(client.home)
        notices = run_command(*arguments, "--home", client.home).get("backup_notices", [])
        new_secrets = list_secrets(client.home) - earlier_secrets
        assert {notice.split('"')[1] for notice in notices} == set(map(str, new_secrets)), arguments
        notice_count += len(notices)
    assert notice_count == 5


def test_python_logs_a_new_secret(client, caplog):
    client.add_target("partner")
    assert 'target-partner.key" is a new secret; run `keylease keys backup`' in caplog.text


@pytest.mark.parametrize("pattern", ["generation-2-*.key", "target-partner.key"])
def test_a_file_with_another_secret_is_corrupt(client, tmp_path, pattern):
    client.add_target("partner")
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    client.generate_keys()

    def run_keys(*arguments):
        return run_command("keys", *arguments, "--home", client.home, check=False).get("error")

    assert run_keys("backup", "--output", tmp_path / "backup") is None
    (path,) = client.home.glob(f"secrets/{pattern}")
    content = path.read_bytes()
    shutil.copyfile(*client.home.glob("secrets/generation-1-*.key"), path)
    for options in ([], ["--input", tmp_path / "backup"]):
        error = run_keys("verify", *options)
        assert (error["code"], str(path) in error["message"]) == ("DATA_LOSS", True)
    assert run_keys("backup", "--output", tmp_path / "other")["code"] == "DATA_LOSS"
    assert run_keys("restore", "--input", tmp_path / "backup") is None
    assert path.read_bytes() == content


@pytest.mark.parametrize("has_request", [False, True])
def test_a_renewal_changes_only_the_tls_directory(cluster, client, tmp_path, has_request):
    path = client.home / "client.json"
    config = json.loads(path.read_text())
    text = json.dumps(config | {"gateway_addresses": config["gateway_addresses"][:1] * 3})
    path.write_text(text)
    path.chmod(0o600)
    issue = ["tenant", "issue-certificate", config["tenant"], "--cluster", cluster.directory]
    if has_request:
        run_command("certificate", "request", "--output", tmp_path / "csr", "--home", client.home)
        run_command(*issue, "--request", tmp_path / "csr", "--home", tmp_path / "issued")
        run_command("certificate", "install", tmp_path / "issued", "--home", client.home)
    else:
        run_command(*issue, "--home", client.home)
    assert (path.read_text(), path.stat().st_mode & 0o777) == (text, 0o600)
    assert keylease.Client(client.home).list_jobs() == []


@pytest.mark.parametrize("redirections", ["2>&-", "<&- >&- 2>&-"])
def test_closed_standard_descriptors_do_not_reach_the_output(client, tmp_path, redirections):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    (tmp_path / "in.csv").write_text("x\n1\n2\n")
    command = [PROGRAM_DIRECTORY / "keylease", "run", "twice", "--input", "x=in.csv"]
    command += ["--home", client.home, "--output", "-"]
    script = f'"$@" {redirections}'
    process = subprocess.run(
        ["sh", "-c", script, "sh", *command], cwd=tmp_path, stdout=subprocess.PIPE, check=False
    )
    expected = (0, 3) if redirections == "2>&-" else (1, 0)
    assert (process.returncode, len(process.stdout.splitlines())) == expected


def test_run_writes_its_output_to_a_directory_that_it_cannot_list(client, tmp_path):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    output_directory = tmp_path / "outbox"
    output_directory.mkdir(mode=0o300)
    # In a user namespace without a mapping, not even root overrides the directory's mode.
    command = ["unshare", "--user", PROGRAM_DIRECTORY / "keylease", "run", "twice"]
    options = ["--home", client.home, "--input", "-", "--output", output_directory / "scores.csv"]
    try:
        # The second run replaces the file.
        for value in (1, 2):
            subprocess.run([*command, *options], input=f"x\n{value}\n", text=True, check=True)
            score = float((output_directory / "scores.csv").read_text().split()[1])
            assert score == pytest.approx(2 * value, abs=0.01)
    finally:
        output_directory.chmod(0o700)
