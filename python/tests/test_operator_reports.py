"""What the alerts and the fault check tell an operator."""

import dataclasses
import importlib
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from faulty_cluster import (
    SETUP_TIMEOUT_S,
    poll_condition,
    read_metrics,
    require_command,
    wait_for_job,
)
from isolated_cluster import Cluster, run_command, run_in_namespaces
from recorded_tenant import CIRCUIT
from test_node_faults import SOURCE_DIRECTORY, wait_for_leaders
from test_shared_library import BUILD_DIRECTORY

# `make python-environment` extracts it.
PROMTOOL_PATH = BUILD_DIRECTORY / "promtool/usr/bin/promtool"
RULES_PATH = SOURCE_DIRECTORY / "deploy/alerts.yml"
FAULT_START_MINUTE = 10
FAULT_DURATION_MINUTES = 50
NAMES_QUERY = 'group by (alertname) (ALERTS{alertstate="firing"})'


@dataclasses.dataclass
class Fault:
    """Changes the series that match `pattern`, on the nodes of `role` or on the second leader."""

    role: str
    pattern: str
    # Takes the scraped value and the minutes since the fault's start. None ends the series.
    get_value: Callable[[float, int], float | None]
    # The series of a counter that is absent until its first event, with `{}` for the node's labels.
    new_series: str = ""


def count_events(value: float, minute: int) -> float:
    return value + 100 * (minute + 1)


def count_burst(value: float, _minute: int) -> float:
    return value + 3


def make_slow_operations(metric: str) -> Fault:
    return Fault("leader", rf'keylease_{metric}_bucket.*le="\+Inf"', count_events)


def make_expiry(role: str, metric: str) -> Fault:
    # promtool's clock starts at 0.
    return Fault(role, f"keylease_{metric}_expiry_unix_seconds", lambda *_: 86400)


FAULTS = [
    ("NodeDown", Fault("leader", "up{", lambda *_: 0)),
    ("NodeUnhealthy", Fault("store", "keylease_node_serving", lambda *_: 0)),
    ("NodeUnhealthy", Fault("leader", "keylease_node_degraded", lambda *_: 1)),
    ("NoActiveCoordinator", Fault("coordinator", "keylease_coordinator_leader", lambda *_: None)),
    ("ShardUnavailable", Fault("gateway", '.*shard_unavailable.*"shard-1"', lambda *_: 1)),
    ("CertificateExpires", make_expiry("worker", "certificate")),
    ("TenantCertificateExpires", make_expiry("gateway", "tenant_certificate")),
    ("AuthorityExpires", make_expiry("leader", "authority")),
    ("JobsFail", Fault("leader", 'keylease_jobs_finished_total.*"failed"', count_events)),
    ("JobsAreSlow", make_slow_operations("job_duration_seconds")),
    ("JobsAreRefused", Fault("leader", "keylease_jobs_refused_total", count_events)),
    (
        "GatewayUnavailable",
        Fault(
            "gateway",
            'keylease_gateway_errors_total.*"UNAVAILABLE"',
            count_events,
            'keylease_gateway_errors_total{{{},code="UNAVAILABLE"}}',
        ),
    ),
    (
        "StoreDiskFills",
        Fault("store", "keylease_store_writable_bytes", lambda size, minute: size * 0.99**minute),
    ),
    ("RepeatedCorruption", Fault("store", "keylease_store_repairs_total", count_burst)),
    ("RepeatedCorruption", Fault("metadata", "keylease_metadata_damaged_total", count_burst)),
    (
        "RepeatedCorruption",
        Fault(
            "worker",
            "keylease_worker_corruptions_total",
            count_burst,
            'keylease_worker_corruptions_total{{{},subject="key"}}',
        ),
    ),
    ("MetadataIsSlow", make_slow_operations("metadata_transaction_seconds")),
    ("MetadataIsLarge", Fault("metadata", "keylease_metadata_database_bytes", lambda *_: 2e9)),
]


def format_labels(node: dict) -> str:
    return f'job="keylease",instance="{node["name"]}"'


def scrape_nodes(nodes: list[dict]) -> dict[str, str]:
    """Return the value of each series, with the labels that Prometheus adds."""
    values = {}
    for node in nodes:
        labels = format_labels(node)
        values[f"up{{{labels}}}"] = "1"
        pattern = r"^(\w+)(?:{(.*)})? (\d\S*)$"
        for name, own_labels, value in re.findall(pattern, read_metrics(node), re.MULTILINE):
            values[f"{name}{{{labels},{own_labels}}}"] = value
    return values


def make_rule_test(name: str, samples: dict[str, str], queries: list[dict]) -> dict:
    """`samples` has the values of each series, one a minute, in promtool's notation."""
    series = [{"series": key, "values": values} for key, values in samples.items()]
    return {"name": name, "interval": "1m", "input_series": series, "promql_expr_test": queries}


def run_rule_tests(tests: list[dict]) -> None:
    Path("test.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": tests}))
    process = subprocess.run(
        [PROMTOOL_PATH, "test", "rules", "test.yml"], capture_output=True, text=True, check=False
    )
    assert process.returncode == 0, process.stdout + process.stderr


def make_fault_test(alert: str, fault: Fault, nodes: list[dict], values: dict[str, str]) -> dict:
    """Expect no alert before `fault` affects `nodes`, and then only `alert`."""
    end_minute = FAULT_START_MINUTE + FAULT_DURATION_MINUTES
    samples = {key: f"{value}x{end_minute}" for key, value in values.items()}
    for labels in map(format_labels, nodes):
        keys = [key for key in values if labels in key and re.match(fault.pattern, key)]
        # A standby has no gauge of its own leadership.
        assert keys or fault.new_series or fault.role == "coordinator", (fault, labels)
        for key in keys or ([fault.new_series.format(labels)] if fault.new_series else []):
            initial_values = [values.get(key, "_")] * FAULT_START_MINUTE
            fault_values = [
                fault.get_value(float(values.get(key, 0)), minute)
                for minute in range(FAULT_DURATION_MINUTES + 1)
            ]
            texts = ["_" if value is None else f"{value:f}" for value in fault_values]
            samples[key] = " ".join(initial_values + texts)
    expected_sample = {"labels": f'{{alertname="Keylease{alert}"}}', "value": 1}
    queries = [
        {"expr": "ALERTS", "eval_time": f"{FAULT_START_MINUTE - 1}m", "exp_samples": []},
        {"expr": NAMES_QUERY, "eval_time": f"{end_minute}m", "exp_samples": [expected_sample]},
    ]
    return make_rule_test(f"{alert} on {fault.role}", samples, queries)


def is_healthy(values: dict[str, str], leader: dict) -> bool:
    """Return whether every node of the scrape `values` serves, and `leader` has reported a job."""

    def get_values(prefix: str) -> set[str]:
        return {value for key, value in values.items() if key.startswith(f"keylease_{prefix}")}

    return (
        get_values("node_serving") == {"1"}
        and get_values("node_degraded") | get_values("gateway_shard_unavailable") == {"0"}
        and get_values(f"coordinator_leader{{{format_labels(leader)}") == {"1"}
        and bool(get_values(f"job_duration_seconds_count{{{format_labels(leader)}"))
    )


def test_every_alert_rule_has_a_fault():
    rule_names = re.findall(r"- alert: Keylease(\w+)", RULES_PATH.read_text())
    assert set(rule_names) == {alert for alert, _ in FAULTS}


@require_command(f"{PROMTOOL_PATH} --version")
@run_in_namespaces
def test_each_alert_fires_on_the_series_of_a_cluster_with_two_shards() -> None:
    cluster, shard_count = Cluster(), 2
    cluster.start_on_loopback("--shards", shard_count, "--allow-insecure-parameters")
    Path("offset.json").write_text(json.dumps(CIRCUIT))
    clients = []
    for shard in range(shard_count):
        client = cluster.create_tenant(f"tenant-{shard}")
        cluster.move_tenant(f"tenant-{shard}", shard)
        run_command("circuit", "register", "offset.json", "--home", client.home)
        run_command("keys", "generate", "--parameters", "model-256", "--home", client.home)
        clients.append(client)
    # An overloaded machine can cause a failover, after which the new leader has had no job.
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while True:
        for client in clients:
            wait_for_job(client)
        nodes = run_command("cluster", "status", cluster.directory, check=False)["nodes"]
        values = scrape_nodes(nodes)
        leaders = [node for node in nodes if node["role"] == "coordinator" and node.get("leader")]
        if len(leaders) == shard_count and is_healthy(values, leaders[-1]):
            break
        assert time.monotonic() < deadline, nodes
    # promtool's time grows with the number of series.
    prefixes = ("up{", *re.findall(r"keylease_\w+", RULES_PATH.read_text()))
    values = {key: value for key, value in values.items() if key.startswith(prefixes)}
    tests = []
    for alert, fault in FAULTS:
        faulty_nodes = [node for node in nodes if node["role"] == fault.role]
        tests.append(make_fault_test(alert, fault, faulty_nodes or leaders[-1:], values))
    run_rule_tests(tests)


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
    query = {"expr": 'absent(ALERTS{severity="critical"})', "eval_time": "10m", "exp_samples": []}
    samples = {key: f"{value}x10" for key, value in values.items()}
    run_rule_tests([make_rule_test("lost shard", samples, [query])])


def test_counter_of_the_corruption_alert_precedes_its_first_event(cluster):
    nodes = run_command("cluster", "status", cluster.directory, check=False)["nodes"]
    series = scrape_nodes([next(node for node in nodes if node["role"] == "store")])
    assert any(name.startswith("keylease_store_repairs_total") for name in series)


def test_fault_check_gives_no_verdict_on_restores_without_one(monkeypatch, tmp_path, capsys):
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "tests/faults")
    importlib.import_module("fault_check.report").check_runs([tmp_path])
    [verdict] = re.findall(r"^G11: .*", capsys.readouterr().out, re.MULTILINE)
    assert verdict == "G11: not measured"
