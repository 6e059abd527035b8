import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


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
