"""What the alerts and the fault check tell an operator."""

import importlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

from faulty_cluster import poll_condition, read_metrics, require_command
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_node_faults import SOURCE_DIRECTORY, wait_for_leaders
from test_shared_library import BUILD_DIRECTORY

# scripts/check_alert_rules.sh extracts it.
PROMTOOL_PATH = BUILD_DIRECTORY / "promtool/usr/bin/promtool"


def scrape_nodes(nodes: list[dict]) -> dict[str, str]:
    """Return the value of each series, with the labels that Prometheus adds."""
    values = {}
    for node in nodes:
        labels = f'job="keylease",instance="{node["name"]}"'
        values[f"up{{{labels}}}"] = "1"
        pattern = r"^(\w+)(?:{(.*)})? (\d\S*)$"
        for name, own_labels, value in re.findall(pattern, read_metrics(node), re.MULTILINE):
            values[f"{name}{{{labels},{own_labels}}}"] = value
    return values


@require_command(f"{PROMTOOL_PATH} --version")
@run_in_namespaces
def test_shard_without_a_leader_raises_a_critical_alert() -> None:
    cluster, shard_count = Cluster(), 2
    cluster.start_on_loopback("--shards", shard_count)
    wait_for_leaders(cluster, shard_count)
    nodes = run_command("cluster", "status", cluster.directory, check=False)["nodes"]
    lost_nodes = [node for node in nodes if node["name"] in ("coordinator-0", "coordinator-1")]
    for node in lost_nodes:
        os.kill(node["pid"], signal.SIGKILL)
    gateway = next(node for node in nodes if node["role"] == "gateway")
    pattern = r"^keylease_gateway_shard_unavailable\S* 1"
    poll_condition(lambda: bool(re.search(pattern, read_metrics(gateway), re.MULTILINE)), 60)
    values = scrape_nodes([node for node in nodes if node not in lost_nodes])
    values |= {f'up{{job="keylease",instance="{node["name"]}"}}': "0" for node in lost_nodes}
    query = {
        "expr": 'absent(ALERTS{severity="critical"})',
        "eval_time": "10m",
        "exp_samples": [],
    }
    series = [{"series": name, "values": f"{value}x10"} for name, value in values.items()]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    rule_files = [str(SOURCE_DIRECTORY / "deploy/alerts.yml")]
    Path("test.yml").write_text(json.dumps({"rule_files": rule_files, "tests": [test]}))
    process = subprocess.run(
        [PROMTOOL_PATH, "test", "rules", "test.yml"], capture_output=True, text=True, check=False
    )
    assert process.returncode == 0, process


def test_counter_of_the_corruption_alert_precedes_its_first_event(cluster):
    nodes = run_command("cluster", "status", cluster.directory, check=False)["nodes"]
    series = scrape_nodes([next(node for node in nodes if node["role"] == "store")])
    assert any(name.startswith("keylease_store_repairs_total") for name in series)


def test_fault_check_gives_no_verdict_on_restores_without_one(monkeypatch, tmp_path, capsys):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "tests/faults")
    importlib.import_module("fault_check.report").check_runs([tmp_path])
    [verdict] = re.findall(r"^G11: .*", capsys.readouterr().out, re.MULTILINE)
    assert verdict == "G11: not measured"
