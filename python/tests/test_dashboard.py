"""`keylease cluster dashboard`, in Chromium."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.support.wait import WebDriverWait

import keylease

PROGRAM = Path(sys.executable).with_name("keylease")
MARKUP = "<img src=x onerror=\"document.title='injected'\">"
X = keylease.Input("x", length=2, minimum=-1, maximum=1)


@pytest.fixture(scope="module")
def cluster():
    with keylease.LocalCluster(worker_count=2, allow_insecure_parameters=True) as own_cluster:
        yield own_cluster


@contextlib.contextmanager
def run_dashboard(cluster, **environment):
    command = [PROGRAM, "cluster", "dashboard", cluster.directory, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=os.environ | environment) as process:
        try:
            yield json.loads(process.stdout.readline())["url"]
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def url(cluster):
    with run_dashboard(cluster) as dashboard_url:
        yield dashboard_url


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    for argument in (
        "--headless",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ):
        options.add_argument(argument)
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    script = "return document.getElementById(arguments[0]).textContent.includes(arguments[1])"
    WebDriverWait(browser, 120).until(lambda _: browser.execute_script(script, element_id, text))


def get_status_code(url, method, path, headers):
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    connection.request(method, path, headers=headers)
    status_code = connection.getresponse().status
    connection.close()
    return status_code


def test_page_follows_keys_and_nodes_without_outside_assets(cluster, url, browser):
    browser.get(url)
    wait_for_text(browser, "nodes", "worker 2/2")
    client = cluster.create_tenant("constructor")
    client.register_circuit(keylease.Circuit.from_outputs("square", X * X))
    client.generate_keys("model-512")
    client.run("square", [[0.5, 0.5]])
    wait_for_text(browser, "tenants", "constructor")
    # A sample can list the tenant before a worker has its key.
    key_selector = '.bar span[title^="constructor: 1 keys"]'
    WebDriverWait(browser, 120).until(lambda _: browser.find_elements("css selector", key_selector))
    latency_script = "return document.querySelectorAll('.value')[2].textContent.endsWith('s')"
    WebDriverWait(browser, 120).until(
        lambda _: (
            client.run("square", [[0.5, 0.5]]) is not None
            and browser.execute_script(latency_script)
        )
    )
    subprocess.run([PROGRAM, "cluster", "down", cluster.directory, "worker-1"], check=True)
    wait_for_text(browser, "problems", "worker-1 is down")

    resources = browser.execute_script("return performance.getEntriesByType('resource')")
    assert {urlsplit(resource["name"]).netloc for resource in resources} == {urlsplit(url).netloc}
    assert browser.get_log("browser") == []


def test_page_shows_merging_checks_and_studies(cluster, url, browser):
    browser.get(url)
    sites = {name: cluster.create_tenant(name) for name in ("north", "south", "east", "west")}
    network = cluster.create_consortium("network", members=sites, holders=list(sites), threshold=2)
    study = network.create_study("ages", keylease.studies.Summary({"age": (0, 120)}), min_members=3)
    for name in ("north", "south"):
        sites[name].join_study("ages", digest=study.digest).contribute_records({"age": [61, 48]})
    wait_for_text(browser, "studies", "network/ages20contribute")
    network.delete_study("ages")
    WebDriverWait(browser, 120).until(
        lambda _: not browser.find_elements("css selector", "#studies tr")
    )

    client = sites["north"]
    circuit = keylease.Circuit.from_outputs("risk", keylease.sigmoid(X.sum()))
    client.register_circuit(circuit.override_merging(True))
    client.generate_keys()
    script = """return ["Jobs per task", "Linear checks"].map((label) =>
        Math.max(...FIGURES.find((figure) => figure.label === label).history))"""

    def has_merged_and_checked_tasks(_):
        list(client.run_many("risk", [[[0.5, 0.5]]] * 100, max_in_flight=100))
        jobs_per_task, check_fraction = browser.execute_script(script)
        return jobs_per_task > 1 and 0 < check_fraction <= 1

    WebDriverWait(browser, 120).until(has_merged_and_checked_tasks)


def test_bar_includes_cached_expansions(url, browser):
    browser.get(url)
    worker = {
        "name": "worker-0",
        "key_budget_bytes": 1000,
        "resident_key_bytes": 300,
        "tenants": [{"name": "north", "key_count": 1, "key_bytes": 200}],
    }
    script = "return [...createWorker(arguments[0]).querySelectorAll('span')]"
    assert browser.execute_script(f"{script}.map((s) => s.style.width)", worker) == ["20%", "10%"]


def test_markup_in_names_stays_text(cluster, url, browser):
    with pytest.raises(keylease.InvalidArgumentError):
        cluster.create_tenant(MARKUP)
    browser.get(url)
    wait_for_text(browser, "workers", "worker-0")
    # The service refuses such names, so they replace every string of real responses.
    text, image_count = browser.execute_async_script(
        """
        const [markup, done] = arguments;
        const read = async (path) => JSON.parse(await (await fetch(path)).text(),
            (key, value) => typeof value === "string" ? markup : value);
        Promise.all([read("pool.json"), read("nodes.json")]).then(([pool, nodes]) => {
          pool.tenants.push({name: markup, open_work_s: 0, resident_key_bytes: 0});
          pool.studies = [{consortium: markup, name: markup, last_action: markup}];
          pool.workers[0].on_probation = true;
          nodes.nodes[0].detail = markup;
          showPool(pool);
          showNodes(nodes);
          done([document.body.textContent, document.querySelectorAll("img").length]);
        });
        """,
        MARKUP,
    )
    assert text.count(MARKUP) >= 9
    assert image_count == 0


def test_server_only_reads_and_only_for_loopback_names(url):
    assert get_status_code(url, "GET", "/nodes.json", {}) == 200
    assert get_status_code(url, "GET", "/nodes.json", {"Host": "rebound.example"}) == 403
    assert get_status_code(url, "GET", "/../topology.json", {}) == 404
    assert get_status_code(url, "POST", "/", {"Content-Length": "0"}) >= 400


def test_concurrent_requests_do_not_overflow_the_stack(cluster):
    # Every library call then takes the stack space of its first one, which resolves the symbol.
    with run_dashboard(cluster, LD_BIND_NOT="1") as url, ThreadPoolExecutor(16) as executor:
        paths = ["/pool.json", "/nodes.json"] * 128
        status_codes = executor.map(lambda path: get_status_code(url, "GET", path, {}), paths)
        assert set(status_codes) == {200}
