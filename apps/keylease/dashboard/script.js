// Shows the output of `keylease cluster top` and `cluster status`. Every value enters the page as a
// text node or a property, never as markup.
"use strict";

const HISTORY_LENGTH = 120;
const RETRY_DELAY_MS = 2000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const sum = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const formatSeconds = (seconds) =>
  seconds < 1 ? `${Math.round(1000 * seconds)} ms` : `${seconds.toFixed(1)} s`;

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  const unit = ["B", "kB", "MB", "GB", "TB"][exponent];
  return `${(byteCount / 1000 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${unit}`;
}

const FIGURES = [
  ["Jobs a minute", formatCount, (pool) => pool.jobs_per_minute],
  ["Median latency", formatSeconds, (pool) => pool.p50_s],
  ["p99 latency", formatSeconds, (pool) => pool.p99_s],
  // A job whose client waits can run before it is accepted, and then only its tenant counts it.
  [
    "Open jobs",
    formatCount,
    (pool) => Math.max(pool.open_job_count, sum(pool.tenants, (tenant) => tenant.open_job_count)),
  ],
  [
    "Workers busy",
    formatPercent,
    (pool) => sum(pool.workers, (worker) => worker.busy_fraction) / (pool.workers.length || 1),
  ],
  ["Jobs per task", (count) => count.toFixed(1), (pool) => pool.jobs_per_task],
  ["Linear checks", formatPercent, (pool) => pool.linear_check_fraction],
  [
    "Key traffic",
    (rate) => `${formatBytes(rate)}/s`,
    (pool) =>
      sum(pool.workers, (worker) => worker.store_key_bytes_per_s + worker.peer_key_bytes_per_s),
  ],
].map(([label, format, getValue]) => ({ label, format, getValue, history: [] }));

const hueByTenant = new Map();
let selectedTenant = null;

function createElement(tag, properties = {}, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function fillElement(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function createTenantMark(tenant, properties) {
  // Multiples of the golden angle keep successive hues apart.
  if (!hueByTenant.has(tenant)) hueByTenant.set(tenant, (215 + 137.5 * hueByTenant.size) % 360);
  const mark = createElement("span", properties);
  mark.style.background = `hsl(${hueByTenant.get(tenant)} 60% 55%)`;
  return mark;
}

function createSparkline(values) {
  const maximum = Math.max(...values) || 1;
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute("points", values.map((value, x) => `${x},${1 - value / maximum}`).join(" "));
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", `0 -0.05 ${Math.max(1, values.length - 1)} 1.1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  return chart;
}

function createFigure({ label, format, history }) {
  const value = history.at(-1);
  return createElement("figure", {}, [
    createElement("div", { className: "label" }, [label]),
    createElement("div", { className: "value" }, [value == null ? "-" : format(value)]),
    createSparkline(history.map((sample) => sample ?? 0)),
  ]);
}

function createWorker(worker) {
  const segments = worker.tenants.map((tenant) => {
    const segment = createTenantMark(tenant.name, {
      title: `${tenant.name}: ${tenant.key_count} keys, ${formatBytes(tenant.key_bytes)}`,
      className: selectedTenant === null || selectedTenant === tenant.name ? "" : "dimmed",
    });
    segment.style.width = `${(100 * tenant.key_bytes) / worker.key_budget_bytes}%`;
    return segment;
  });
  // A tenant's bytes exclude the expansions of its keys, which the worker caches in spare memory.
  const expansionBytes =
    worker.resident_key_bytes - worker.tenants.reduce((sum, tenant) => sum + tenant.key_bytes, 0);
  if (expansionBytes > 0) {
    const title = `Cached expansions: ${formatBytes(expansionBytes)}`;
    const segment = createElement("span", { className: "expansions", title }, []);
    segment.style.width = `${(100 * expansionBytes) / worker.key_budget_bytes}%`;
    segments.push(segment);
  }
  const load = worker.draining ? "draining" : `${formatPercent(worker.busy_fraction)} busy`;
  const probation = createElement("div", { className: "error" }, ["on probation"]);
  return createElement("div", { className: "worker" }, [
    createElement("div", {}, worker.on_probation ? [worker.name, probation] : [worker.name]),
    createElement("div", { className: "bar" }, segments),
    createElement("div", { className: "label" }, [
      `${formatBytes(worker.resident_key_bytes)}, ${load}`,
    ]),
  ]);
}

function createTenant(tenant, pool) {
  const isSelected = tenant.name === selectedTenant;
  const onpointerdown = () => {
    selectedTenant = isSelected ? null : tenant.name;
    showPlacement(pool);
  };
  const cells = [
    [createTenantMark(tenant.name, { className: "swatch" }), tenant.name],
    [formatCount(tenant.open_job_count)],
    [formatCount(tenant.queued_task_count)],
    [formatSeconds(tenant.open_work_s)],
    [formatBytes(tenant.resident_key_bytes)],
    [formatCount(tenant.worker_count)],
  ].map((children) => createElement("td", {}, children));
  return createElement("tr", { className: isSelected ? "selected" : "", onpointerdown }, cells);
}

function createStudy(study) {
  const cells = [
    `${study.consortium}/${study.name}`,
    formatCount(study.contribution_count),
    formatCount(study.approval_count),
    study.last_action.replaceAll("_", " "),
  ].map((text) => createElement("td", {}, [text]));
  return createElement("tr", { title: `Last step at ${study.last_action_at}` }, cells);
}

function showPlacement(pool) {
  const compareNames = (left, right) => left.name.localeCompare(right.name, "en", { numeric: true });
  fillElement("workers", [...pool.workers].sort(compareNames).map(createWorker));
  fillElement("tenants", pool.tenants.map((tenant) => createTenant(tenant, pool)));
}

function showPool(pool) {
  for (const figure of FIGURES) {
    figure.history = [...figure.history, figure.getValue(pool)].slice(-HISTORY_LENGTH);
  }
  fillElement("shard", [`${pool.coordinator}, epoch ${pool.epoch}, policy ${pool.policy}`]);
  fillElement("figures", FIGURES.map(createFigure));
  fillElement("studies", pool.studies.map(createStudy));
  showPlacement(pool);
}

function createRole(role, nodes) {
  const servingCount = nodes.filter((node) => node.state === "serving").length;
  const marks = nodes.map((node) =>
    createElement("span", {
      className: `node ${node.state}`,
      title: `${node.name} at ${node.address}: ${node.state}${node.leader ? ", leader" : ""}`,
    }),
  );
  return createElement("div", { className: "role" }, [
    `${role} ${servingCount}/${nodes.length}`,
    createElement("div", {}, marks),
  ]);
}

function showNodes({ nodes }) {
  const roles = [...new Set(nodes.map((node) => node.role))];
  const selectNodes = (role) => nodes.filter((node) => node.role === role);
  fillElement("nodes", roles.map((role) => createRole(role, selectNodes(role))));
  const problems = nodes.filter((node) => node.detail);
  fillElement(
    "problems",
    problems.map((node) => createElement("li", {}, [`${node.name} is ${node.state}: ${node.detail}`])),
  );
}

async function pollView(name, show, intervalMs) {
  for (;;) {
    let message = "";
    try {
      const response = await fetch(`${name}.json`);
      if (!response.ok) throw new Error(await response.text());
      show(await response.json());
    } catch (error) {
      message = `Cannot read the ${name}: ${error.message}`;
    }
    fillElement(`${name}-error`, [message]);
    if (name === "pool") document.body.classList.toggle("stale", message !== "");
    await new Promise((resolve) => setTimeout(resolve, message ? RETRY_DELAY_MS : intervalMs));
  }
}

// The server takes the pool's sampling interval to respond.
pollView("pool", showPool, 0);
pollView("nodes", showNodes, 2000);
