import os
import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MODEL_DIRECTORY = ROOT / "examples/models"
MODEL_NAMES = sorted(
    {path.stem for path in MODEL_DIRECTORY.glob("*.py")} - {"harness", "train_digits", "train_ecg"}
)


@pytest.mark.parametrize("name", MODEL_NAMES)
def test_model_runs_within_its_bound(name, monkeypatch):
    monkeypatch.syspath_prepend(MODEL_DIRECTORY)
    example = runpy.run_path(str(MODEL_DIRECTORY / f"{name}.py"))
    if name == "ecg_network" and not os.environ.get("KEYLEASE_RUN_LARGE_MODELS"):
        # Its job takes minutes, so only `make model-check` runs it.
        (actual,) = example["circuit"].evaluate(example["records"]).values()
        assert actual == pytest.approx(example["expected"], abs=1e-5)
        assert example["circuit"].compile().error_bound <= 0.01
        return
    run_on_local_cluster = example["run_on_local_cluster"]
    result = run_on_local_cluster(example["circuit"], example["records"], example["expected"])
    if name in ("meld", "news2"):
        assert result.values[:, 0].tolist() == list(example["expected"])


@pytest.mark.parametrize(
    "path", sorted((ROOT / "examples/python").glob("*.py")), ids=lambda path: path.name
)
def test_example_runs_within_its_bound(path, tmp_path):
    process = subprocess.run([sys.executable, path], cwd=tmp_path, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    assert "stated bound" in process.stdout


def test_first_example_of_the_manual_runs(tmp_path):
    source = re.search(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)[1]
    output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path, text=True)
    assert "probability" in output
