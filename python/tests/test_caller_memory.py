"""Nothing that outlives a call refers to the caller's arrays, and its own copies are verified."""

import itertools

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import keylease
from keylease import _records

CIRCUIT = keylease.Circuit.from_outputs(
    "twice", 2 * keylease.Input("x", columns=["x"], minimum=0, maximum=100)
)
INDEX_FACTORIES = {
    "numpy": lambda ids: pd.Index(ids, copy=False),
    "masked": lambda ids: pd.Index(pd.arrays.IntegerArray(ids, ids < 0), copy=False),
    "arrow": lambda ids: pd.Index(pd.arrays.ArrowExtensionArray(pa.array(ids)), copy=False),
    "categorical": lambda ids: pd.CategoricalIndex(
        pd.Categorical.from_codes([0, 1, 2], pd.Index(ids, copy=False))
    ),
    "levels": lambda ids: pd.MultiIndex([pd.Index(ids, copy=False), [0]], [[0, 1, 2], [0, 0, 0]]),
}


@pytest.fixture
def hospital(client):
    client.register_circuit(CIRCUIT)
    client.generate_keys()
    return client


@pytest.mark.parametrize("kind", INDEX_FACTORIES)
def test_results_keep_their_labels_after_the_caller_reuses_its_arrays(hospital, kind):
    ids, values = np.array([11, 12, 13]), np.array([[1.0], [2.0], [3.0]])
    frame = pd.DataFrame(values, INDEX_FACTORIES[kind](ids), ["x"], copy=False)
    expected_labels = frame.index.tolist()
    job, batch = hospital.submit(CIRCUIT, frame), hospital.encrypt(CIRCUIT, frame)
    results = [
        hospital.run(CIRCUIT, frame),
        *hospital.run_many(CIRCUIT, [frame]),
        job.get_result(index=frame.index),
        job.get_result(inputs=frame),
    ]
    ids += 10
    values += 10
    for result in [*results, job.get_result(), hospital.submit_batch(batch).get_result()]:
        assert result.to_frame().index.tolist() == expected_labels
        np.testing.assert_allclose(result.values.ravel(), [2, 4, 6], atol=0.01)


@pytest.mark.parametrize("has_levels", [False, True])
def test_saved_categories_keep_large_integers_beside_a_missing_label(hospital, has_levels):
    labels, codes = [2**53 + 1, 2**53 + 3], [0, -1, 1]
    index = pd.CategoricalIndex(pd.Categorical.from_codes(codes, labels))
    if has_levels:
        index = pd.MultiIndex([labels, [0]], [codes, [0, 0, 0]])
    job_id = hospital.submit(CIRCUIT, pd.DataFrame({"x": [1.0, 2.0, 3.0]}, index)).job_id
    saved_index = hospital.get_job(job_id).get_result().to_frame().index
    assert saved_index.dropna().get_level_values(0).tolist() == labels


def flip_bit(matrix):
    matrix.view(np.uint64)[0, 0] ^= 1 << 50


@pytest.mark.parametrize("faulty_index", [0, 1])
def test_a_bit_that_flips_during_a_conversion_is_detected(hospital, monkeypatch, faulty_index):
    shape_matrix = _records._shape_matrix
    scorer = hospital.create_scorer(CIRCUIT)
    for call in (
        lambda: hospital.run(CIRCUIT, {"x": [1]}),
        lambda: list(hospital.run_many(CIRCUIT, [{"x": [1]}])),
        lambda: scorer.score({"x": 1}),
    ):

        def shape_and_flip(*arguments, indexes=itertools.count()):  # noqa: B008
            matrix = shape_matrix(*arguments)
            if next(indexes) == faulty_index:
                flip_bit(matrix)
            return matrix

        monkeypatch.setattr(_records, "_shape_matrix", shape_and_flip)
        with pytest.raises(keylease.VerificationFailedError, match="two conversions"):
            call()


def test_a_bit_that_flips_between_conversion_and_encryption_is_detected(hospital, monkeypatch):
    create_submission = hospital._create_submission

    def flip_and_create(plan, records, *arguments, **options):
        flip_bit(records.matrices["x"])
        return create_submission(plan, records, *arguments, **options)

    monkeypatch.setattr(hospital, "_create_submission", flip_and_create)
    for call in (hospital.run, hospital.submit, hospital.encrypt):
        with pytest.raises(keylease.VerificationFailedError, match="changed in memory"):
            call(CIRCUIT, {"x": [1]})
    assert hospital.list_jobs() == []
