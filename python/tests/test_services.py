"""The example services, through a real proxy, a kill, a key rotation and a certificate renewal."""

import json
import os
import socket
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from test_networks import read_config, run_tenant_command, update_config

import keylease

SERVICES = Path(__file__).parents[2] / "examples/services"
COLUMNS = ["age", "bmi", "hba1c"]
X = keylease.Input("x", columns=COLUMNS, minimum=0, maximum=100)
CIRCUIT = keylease.Circuit.from_outputs("risk", {"risk": X @ [1, 2, 3]}, max_error=0.01)
PATIENTS = pd.DataFrame(np.random.default_rng(0).uniform(0, 100, (200, 3)), columns=COLUMNS)
RISKS = PATIENTS @ [1, 2, 3]


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture
def start_process():
    with ExitStack() as stack:

        def start(*command, **options):
            process = stack.enter_context(subprocess.Popen(command, text=True, **options))
            stack.callback(process.kill)
            return process

        yield start


@pytest.fixture
def start_service(client, start_process, tmp_path):
    """Return a function that starts an example, whose only route to the gateways is tinyproxy."""
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    config_path, log_path = tmp_path / "tinyproxy.conf", tmp_path / "tinyproxy.log"
    config_path.write_text(f'Listen 127.0.0.1\nPort {port}\nLogFile "{log_path}"\n')
    start_process("tinyproxy", "-d", "-c", config_path)
    wait_until(lambda: log_path.exists() and "Accepting connections" in log_path.read_text())
    update_config(client, proxy=f"http://127.0.0.1:{port}")
    environment = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    environment["KEYLEASE_HOME"] = str(client.home)
    yield lambda name, *arguments: start_process(
        sys.executable, SERVICES / name, "risk", *arguments, env=environment, stdout=subprocess.PIPE
    )
    assert "CONNECT 127." in log_path.read_text()


def replace_keys_and_certificate(cluster, client):
    program = Path(sys.executable).with_name("keylease")
    for command in (["generate", "--prepare"], ["activate"]):
        subprocess.run([program, "keys", *command, "--home", client.home], check=True)
    certificates = Path(cluster.directory, "tenants", read_config(client)["tenant"])
    (old_certificate,) = certificates.glob("*.pem")
    run_tenant_command(cluster, client, "issue-certificate", "--home", client.home)
    run_tenant_command(cluster, client, "revoke", "--serial", old_certificate.stem)


def test_the_nightly_pipeline_scores_each_patient_once(cluster, client, start_service, tmp_path):
    arguments = ("nightly_pipeline.py", tmp_path / "hospital.db", "2027-01-08", "10")
    with closing(sqlite3.connect(arguments[1])) as database:
        database.execute("PRAGMA journal_mode = WAL")
        PATIENTS.to_sql("patients", database, index_label="id")
        database.execute("CREATE TABLE scores (night, id, risk, job_id)")
        # Stops each run at its first write, with jobs in flight and most batches unread.
        database.execute("BEGIN IMMEDIATE")
        killed_run = start_service(*arguments)
        assert killed_run.stdout.readline().startswith("Storing")
        killed_run.kill()
        earlier_job_ids = {job.job_id for job in client.list_jobs()}
        second_run = start_service(*arguments)
        assert second_run.stdout.readline().startswith("Storing")
        replace_keys_and_certificate(cluster, client)
        database.rollback()
        assert second_run.wait() == 0
        scores = pd.read_sql_query("SELECT * FROM scores ORDER BY id", database, "id")
    assert list(scores.index) == list(PATIENTS.index)
    np.testing.assert_allclose(scores["risk"], RISKS, atol=0.01)
    assert earlier_job_ids
    assert earlier_job_ids <= set(scores["job_id"])
    assert client.list_jobs() == []


def run_pipeline(client, database_path, night="first"):
    return subprocess.run(
        [sys.executable, SERVICES / "nightly_pipeline.py", "risk", database_path, night, "3"],
        env=os.environ | {"KEYLEASE_HOME": str(client.home)},
        capture_output=True,
        text=True,
    )


def create_patients(database, id_type, ids):
    with database:
        database.execute(f"CREATE TABLE patients (id {id_type}, age, bmi, hba1c)")
        rows = [(patient_id, index, 0, 0) for index, patient_id in enumerate(ids)]
        database.executemany("INSERT INTO patients VALUES (?, ?, ?, ?)", rows)


@pytest.mark.parametrize(
    ("id_type", "ids"),
    [
        ("TEXT", [f"{number:07}" for number in range(1, 8)]),
        ("TEXT COLLATE NOCASE", ["", "#1", "a", "B", "c", "D", "e"]),
        ("INTEGER", [-(2**63), -5, -1, 0, 2**53, 2**53 + 1, 2**63 - 1]),
        ("", [0.25, 0.5, 1, 1.5, 2**53 + 1, 2**53 + 3, "1"]),
    ],
)
def test_the_nightly_pipeline_keeps_identifiers_of_any_type(client, tmp_path, id_type, ids):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    with closing(sqlite3.connect(tmp_path / "hospital.db")) as database:
        create_patients(database, id_type, ids)
        # The scores and the job that a killed run has left.
        job = client.submit(CIRCUIT, PATIENTS[:1])
        with database:
            database.execute("CREATE TABLE scores (night, id, risk, job_id)")
            rows = [(patient_id, index, job.job_id) for index, patient_id in enumerate(ids[:4])]
            database.executemany("INSERT INTO scores VALUES ('resumed', ?, ?, ?)", rows)
        for night in ("resumed", "whole"):
            process = run_pipeline(client, tmp_path / "hospital.db", night)
            assert process.returncode == 0, process.stderr
            query = "SELECT id, round(risk) FROM scores WHERE night = ? ORDER BY risk"
            scores = database.execute(query, (night,)).fetchall()
            assert scores == list(zip(ids, range(len(ids)), strict=True))


@pytest.mark.parametrize("ids", [[1, 2, 3, 3], [1, None]])
def test_the_nightly_pipeline_refuses_a_null_or_repeated_identifier(client, tmp_path, ids):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    with closing(sqlite3.connect(tmp_path / "hospital.db")) as database:
        create_patients(database, "INTEGER", ids)
    process = run_pipeline(client, tmp_path / "hospital.db")
    assert process.returncode == 1
    assert "NULL or repeated id" in process.stderr


def test_the_bedside_service_stores_each_score_once(cluster, client, start_service, tmp_path):
    database_path = tmp_path / "bedside.db"
    ports, responses = [], {}

    def start_server():
        process = start_service("bedside_service.py", database_path, "0")
        ports.append(int(process.stdout.readline().split()[-1]))
        return process

    def send_request(request_id, body):
        with closing(HTTPConnection("127.0.0.1", ports[-1])) as connection:
            connection.request("PUT", f"/{request_id}", body)
            response = connection.getresponse()
            return response.status, json.load(response)

    def score_patient(index):
        def try_request():
            try:
                status, responses[index] = send_request(index, PATIENTS.loc[index].to_json())
            except (OSError, HTTPException):
                return False
            return status == 200

        wait_until(try_request)

    server = start_server()
    with ThreadPoolExecutor(16) as pool:
        calls = [pool.submit(score_patient, index) for index in PATIENTS.index[:150]]
        wait_until(lambda: len(responses) >= 20)
        server.kill()
        start_server()
        replace_keys_and_certificate(cluster, client)
        calls += [pool.submit(score_patient, index) for index in PATIENTS.index[150:]]
        for call in calls:
            call.result()
    assert send_request(0, PATIENTS.loc[0].to_json()) == (200, responses[0])
    assert send_request(0, PATIENTS.loc[1].to_json())[0] == 409
    assert send_request("invalid", '{"age": 200, "bmi": 1, "hba1c": 1}')[0] == 400
    with closing(sqlite3.connect(database_path)) as database:
        stored = database.execute("SELECT risk FROM scores ORDER BY 0 + request_id").fetchall()
    assert stored == [(responses[index]["risk"],) for index in PATIENTS.index]
    np.testing.assert_allclose(np.ravel(stored), RISKS, atol=0.01)
