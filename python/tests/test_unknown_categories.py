"""Which cells are unknown categories, and how every result counts them."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from patients import SEVERITY, TRAINING
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder

import keylease

PREPARATION = make_column_transformer(
    (SimpleImputer(missing_values=-999, add_indicator=True), ["age"]),
    (OneHotEncoder(handle_unknown="ignore"), ["ward", "stage"]),
)
SAMPLES = TRAINING.assign(age=TRAINING["age"].mask(TRAINING["age"] > 85, -999))
MODEL = make_pipeline(PREPARATION, Ridge()).fit(SAMPLES, SEVERITY)
CIRCUIT = keylease.convert_sklearn(MODEL, "model", samples=SAMPLES, max_error=0.01)
KNOWN = SAMPLES[["age", "ward", "stage"]].head(4)
RECORDS = KNOWN.assign(ward=["north", "south", "ICU", "north"], stage=[10, 11, 20, 35])
COUNTS = {"ward": 3, "stage": 1}


@pytest.fixture
def hospital(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys("model-512")
    return client


def run_command(client, *arguments):
    program = Path(sys.executable).with_name("keylease")
    return subprocess.check_output([program, *arguments, "--home", client.home], text=True)


@pytest.mark.parametrize(
    "cell",
    [
        1,
        2.5,
        "3",
        True,
        "FALSE",
        "icu",
        "\uff29\uff23\uff35",
        "I.C.U",
        "ICU.",
        "\u00e9ast",
        "---",
        "?",
        "(3 rows)",
    ],
)
def test_a_code_a_symbol_or_another_spelling_is_no_unknown_category(cell):
    with pytest.raises(keylease.InvalidInputError, match='column "ward"'):
        CIRCUIT.evaluate(KNOWN.assign(ward=cell))


def test_every_result_in_python_has_the_counts(hospital, tmp_path):
    async def run_async():
        async with keylease.AsyncClient(hospital.home) as client:
            return await client.run(CIRCUIT, RECORDS)

    other_client = keylease.Client(hospital.home)
    hospital.encrypt(CIRCUIT, RECORDS).save(tmp_path / "batch")
    results = [
        hospital.run(CIRCUIT, RECORDS),
        *hospital.run_many(CIRCUIT, [RECORDS]),
        asyncio.run(run_async()),
        hospital.submit(CIRCUIT, RECORDS).get_result(),
        hospital.submit_batch(hospital.encrypt(CIRCUIT, RECORDS)).get_result(),
        other_client.submit_batch(keylease.EncryptedBatch.load(tmp_path / "batch")).get_result(),
        other_client.get_job(hospital.run(CIRCUIT, RECORDS.to_numpy()).job_id).get_result(),
    ]
    expected = MODEL.predict(SAMPLES.head(4).assign(**RECORDS))
    for result in results:
        assert result.unknown_category_counts == COUNTS
        np.testing.assert_allclose(result.values[:, 0], expected, atol=result.error_bound)
    scored = hospital.create_scorer(CIRCUIT).score(RECORDS.iloc[1])
    assert scored.unknown_category_counts == {"ward": 1, "stage": 1}
    skipping = hospital.run(CIRCUIT, RECORDS.assign(age=[50, 1e6, 50, 50]), on_invalid="skip")
    assert skipping.unknown_category_counts == {"ward": 2}
    job_id = hospital.submit(CIRCUIT, KNOWN.to_numpy()).job_id
    assert other_client.get_job(job_id).get_result().unknown_category_counts == {}
    hospital.delete_jobs(job.job_id for job in hospital.list_jobs())
    assert list(hospital.home.glob("identifiers/*")) == []


def test_a_host_without_the_counts_does_not_report_zero(hospital):
    job_id = hospital.submit(CIRCUIT, RECORDS).job_id
    (hospital.home / "identifiers" / job_id).unlink()
    assert hospital.get_job(job_id).get_result().unknown_category_counts is None
    assert hospital.get_job(job_id).get_result(inputs=RECORDS).unknown_category_counts == COUNTS


@pytest.mark.parametrize("on_invalid", ["refuse", "skip"])
def test_inputs_without_row_labels_are_counted_again(hospital, on_invalid):
    records = RECORDS.to_numpy()
    job_id = hospital.submit(CIRCUIT, records, on_invalid=on_invalid).job_id
    (hospital.home / "identifiers" / job_id).unlink()
    job = hospital.get_job(job_id)
    result = job.get_result(inputs=records)
    assert result.unknown_category_counts == COUNTS
    np.testing.assert_allclose(result.values[:, 0], MODEL.predict(RECORDS), atol=0.01)
    with pytest.raises(keylease.InvalidInputError, match="4 records, but inputs has 3"):
        job.get_result(inputs=records[:3])
    with pytest.raises(keylease.InvalidInputError, match="without row labels"):
        job.get_result(inputs=RECORDS)
    with pytest.raises(keylease.KeyleaseError, match="labels"):
        hospital.submit(CIRCUIT, RECORDS).get_result(inputs=records)


def test_the_commands_report_the_counts(hospital, tmp_path):
    RECORDS.to_csv(tmp_path / "in.csv", index=False)
    inputs = ["model", "--input", tmp_path / "in.csv", "--output"]
    text = run_command(hospital, "run", *inputs, tmp_path / "out.csv")
    assert 'column "ward" scored as an unknown category: 3' in text
    reports = [
        run_command(hospital, "run", *inputs, tmp_path / "out.csv", "--json"),
        run_command(hospital, "encrypt", *inputs, tmp_path / "batch", "--json"),
    ]
    job_id = run_command(hospital, "submit", tmp_path / "batch").strip()
    reports.append(
        run_command(hospital, "job", "result", job_id, "--output", tmp_path / "later.csv", "--json")
    )
    assert [json.loads(report)["unknown_category_counts"] for report in reports] == [COUNTS] * 3
    assert pd.read_csv(tmp_path / "later.csv").shape == (4, 1)
