"""Scores a database's patients once per night. After any failure, run it again to resume.

Usage: KEYLEASE_HOME=TENANT_DIR python nightly_pipeline.py CIRCUIT DATABASE NIGHT [BATCH_SIZE]

It reads the table `patients`, which has a column `id` and must not change during a night's run,
and writes the table `scores`. Reading, encryption, evaluation and writing overlap.
"""

import sqlite3
import sys
from collections.abc import Iterator

import pandas as pd

import keylease

circuit_name, database_path, night, *options = sys.argv[1:]
batch_size = int(options[0]) if options else 50_000
database = sqlite3.connect(database_path, timeout=600)
database.execute(
    "CREATE TABLE IF NOT EXISTS scores (night, id, risk, job_id, PRIMARY KEY (night, id))"
)


def read_batches() -> Iterator[pd.DataFrame]:
    """Continue after the last stored score, so that each batch keeps its boundaries."""
    query = "SELECT coalesce(max(id), -1) FROM scores WHERE night = ?"
    (last_id,) = database.execute(query, (night,)).fetchone()
    query = "SELECT * FROM patients WHERE id > ? ORDER BY id LIMIT ?"
    while len(batch := pd.read_sql_query(query, database, "id", params=(last_id, batch_size))):
        yield batch
        last_id = int(batch.index[-1])


with keylease.Client() as client:
    # A killed run may have stored scores without deleting their job.
    stored_jobs = database.execute("SELECT DISTINCT job_id FROM scores WHERE night = ?", (night,))
    client.delete_jobs(job_id for (job_id,) in stored_jobs)
    # The keys find the jobs that a killed run had submitted, also after a key rotation.
    for result in client.run_many(
        circuit_name,
        read_batches(),
        max_in_flight=8,
        idempotency_key=lambda batch: f"{circuit_name}/{night}/{batch.index[0]}",
    ):
        risks = result.to_frame().iloc[:, 0]
        print(f"Storing the scores up to patient {risks.index[-1]}", flush=True)
        with database:
            rows = ((night, patient, risk, result.job_id) for patient, risk in risks.items())
            database.executemany("INSERT INTO scores VALUES (?, ?, ?, ?)", rows)
        client.delete_jobs([result.job_id])
