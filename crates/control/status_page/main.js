// Signs in, polls the cluster's status and renders it.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 8000;
const TOKEN_KEY = "clonesafe-token";
const MAX_HOST_ROW_COUNT = 20;
// In the order of the hosts table.
const HOST_CONDITIONS = ["offline", "unresponsive", "live", "drained", "revoked"];

let latestStatus = null;
let pollTimer = null;

function showVerdict(className, text) {
  const verdict = getElement("verdict");
  verdict.className = className;
  if (verdict.textContent !== text) verdict.textContent = text;
  verdict.hidden = getElement("sign-out").hidden = false;
  getElement("sign-in").hidden = true;
}

function renderProblems({ problems }) {
  if (problems.length === 0) showVerdict("healthy", "Healthy");
  else if (problems[0].is_critical) showVerdict("critical", "Critical");
  else showVerdict("warning", "Degraded");
  const items = problems.map(({ is_critical, summary, remedy }) => {
    const title = createElement("strong", is_critical ? "critical" : "warning", `${summary}. `);
    const parts = remedy.split("`").map((text, index) => (index % 2 ? createElement("code", "", text) : text));
    return createElement("li", "panel", title, ...parts);
  });
  getElement("problems").replaceChildren(...items);
}

function renderFigures({ traffic, hosts, fenced_commit_count }) {
  const [counts, second] = [traffic.outcome_counts, traffic.seconds.at(-1)];
  const period = `last ${traffic.window_s} s`;
  const resume = traffic.phases.find((phase) => phase.name === "resume").cold;
  const failedCount = traffic.seconds.slice(-traffic.window_s).reduce((sum, item) => sum + item.failed_count, 0);
  const figures = [
    ["Resumes", formatCount(second.cold?.count ?? 0), "last second"],
    ["Resume p99", formatDuration(resume?.p99_ms), period],
    ["Committed", formatCount(counts.committed), period],
    ["Refused", formatCount(counts.refused), period],
    ["Failed", formatCount(failedCount), period],
    ["Fenced writes", formatCount(fenced_commit_count), "since ledger start"],
    ["Live hosts", formatCount(hosts.filter((host) => host.condition === "live").length), `of ${formatCount(hosts.length)}`],
  ];
  const createFigure = ([name, value, note]) =>
    createElement("div", "panel", name, createElement("b", "", value), createElement("span", "note", note));
  getElement("figures").replaceChildren(...figures.map(createFigure));
}

function renderTraffic({ seconds, phases, window_s }) {
  drawChart("rate-chart", seconds, [
    ["resumed", "cold", (second) => second.cold?.count ?? 0],
    ["warm", "warm", (second) => second.warm?.count ?? 0],
    ["refused", "warning", (second) => second.refused_count],
    ["failed", "critical", (second) => second.failed_count],
  ], createLinearAxis);
  drawChart("latency-chart", seconds, [
    ["resumed p50", "cold", (second) => second.cold?.p50_ms],
    ["p99", "cold tail", (second) => second.cold?.p99_ms],
    ["warm p50", "warm", (second) => second.warm?.p50_ms],
    ["p99", "warm tail", (second) => second.warm?.p99_ms],
  ], createDurationAxis);

  const describePhase = (phase, start) => [
    formatDuration(phase[start]?.p50_ms),
    phase[start] ? createBar(phase[start].p50_ms / phases.at(-1)[start]?.p50_ms, start) : "",
    formatDuration(phase[start]?.p99_ms),
  ];
  const rows = phases.map((phase) => [phase.name, ...describePhase(phase, "cold"), ...describePhase(phase, "warm")]);
  fillTable("phases", ["Phase", ">Resumed p50", "", ">p99", ">Warm p50", "", ">p99"], rows);
  getElement("phase-window").textContent = `last ${window_s} s; resume spans the four above it`;
}

function renderVersionTraffic({ versions = [], window_s }) {
  // The sort is stable, so the versions that do not fail keep the order of their names.
  const rows = versions.toSorted((first, second) => second.is_failing - first.is_failing).map((item) => [
    createElement("span", item.is_failing ? "critical" : "", item.function, item.is_failing ? " (failing)" : ""),
    item.version,
    formatCount(item.request_count),
    item.latency ? `${formatNumber((100 * item.cold_count) / item.latency.count)}%` : "–",
    formatDuration(item.latency?.p50_ms),
    formatDuration(item.latency?.p99_ms),
    item.errors.map(({ error_type, count }) => `${formatCount(count)} ${error_type}`).join(", ") || "–",
  ]);
  fillTable("version-traffic", ["Function", ">Version", ">Requests", ">Cold", ">p50", ">p99", "Errors"], rows, "No requests.");
  getElement("version-window").textContent = `last ${window_s} s`;
}

function renderVersions({ versions }) {
  const rows = versions.map((item) => [
    item.function,
    item.version,
    `${formatNumber(item.traffic_percent)}%`,
    `${formatCount(item.ready_host_count)} of ${formatCount(item.live_host_count)}`,
    createBar(item.ready_host_count / item.live_host_count, item.ready_host_count < item.live_host_count ? "warning" : "healthy"),
  ]);
  fillTable("versions", ["Function", ">Version", ">Traffic", ">Ready hosts", ""], rows, "No function is deployed.");
}

function listForecastRows(forecast) {
  return !forecast ? [] : [
    ["Free disk", forecast.free_bytes === null ? "–" : formatBytes(forecast.free_bytes)],
    ["Forecast size of request IDs", formatBytes(forecast.final_key_bytes)],
    ["Daily growth of other data", formatBytes(forecast.other_bytes_per_day)],
    ["Forecast filter memory", formatBytes(forecast.final_filter_bytes)],
  ];
}

function renderServices({ database, nodes, unix_time_ms }) {
  const databaseRows = !database ? [] : [
    ["Status query", formatDuration(database.query_ms)],
    ["Size", formatBytes(database.size_bytes)],
    ...listForecastRows(database.forecast),
    ["Connections", `${database.connection_count} of ${database.max_connection_count}`],
    ["Standbys", `${database.standby_count}${database.is_synchronous ? ", synchronous" : ""}`],
    ["Largest standby lag", database.standby_count > 0 ? formatBytes(database.max_standby_lag_bytes) : "–"],
    ["Transaction ID age", formatCount(database.transaction_id_age)],
  ];
  fillTable("database", ["", ">"], databaseRows, createElement("span", "critical", "The database does not answer."));
  const nodeRows = nodes.map((node) => [
    node.role,
    node.name,
    createElement("span", node.problem ? "critical" : "healthy", node.problem ?? "healthy"),
    formatDuration(node.start_unix_ms ? Math.max(unix_time_ms - node.start_unix_ms, 0) : undefined),
  ]);
  fillTable("nodes", ["Role", "Address", "Health", ">Uptime"], nodeRows);
}

function renderHosts({ hosts }) {
  const counts = HOST_CONDITIONS.map((name) => [name, hosts.filter((host) => host.condition === name).length]);
  const countTexts = counts.filter(([, count]) => count > 0).map(([name, count]) => `${formatCount(count)} ${name}`);
  getElement("host-counts").textContent = countTexts.join(", ");

  const createCell = (host) => Object.assign(createElement("i", host.condition), { title: host.name });
  getElement("host-map").replaceChildren(...hosts.map(createCell));

  const filter = getElement("host-filter").value.trim().toLowerCase();
  const getRank = (host) => HOST_CONDITIONS.indexOf(host.condition);
  const matches = hosts
    .filter((host) => `${host.name} ${host.address ?? ""} ${host.condition}`.includes(filter))
    .sort((first, second) => getRank(first) - getRank(second) || second.call_count - first.call_count);
  const rows = matches.slice(0, MAX_HOST_ROW_COUNT).map((host) => [
    host.name,
    host.address ?? "–",
    createElement("span", host.condition, host.condition),
    formatCount(host.call_count),
    formatCount(host.image_count),
  ]);
  fillTable("hosts", ["Name", "Address", "Condition", ">Requests in flight", ">Images"], rows, "No host matches.");
  const omittedCount = matches.length - rows.length;
  getElement("omitted-hosts").textContent =
    omittedCount > 0 ? `${formatCount(omittedCount)} more. Unhealthy hosts come first, then the busiest.` : "";
}

function renderStatus(status) {
  latestStatus = status;
  Object.assign(getElement("dashboard"), { hidden: false, className: "" });
  getElement("updated").textContent = `Updated ${formatTime(status.unix_time_ms)}`;
  renderProblems(status);
  renderFigures(status);
  renderTraffic(status.traffic);
  renderVersionTraffic(status.traffic);
  renderVersions(status);
  renderServices(status);
  renderHosts(status);
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  for (const id of ["dashboard", "verdict", "sign-out"]) getElement(id).hidden = true;
  getElement("updated").textContent = "";
  getElement("sign-in-error").textContent = message;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

async function fetchStatus(token) {
  try {
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch("v1/status", { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return { code: response.status, body: await response.json() };
  } catch {
    return {};
  }
}

async function pollStatus() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) return;
  const { code, body } = await fetchStatus(token);
  if (token !== sessionStorage.getItem(TOKEN_KEY)) return;
  if (code === 401 || code === 403) return signOut(`The gateway refused the token: ${body.message}`);
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollStatus, POLL_INTERVAL_MS);
  if (code === 200) {
    renderStatus(body);
  } else {
    showVerdict("critical", "This gateway does not answer");
    getElement("dashboard").className = "stale";
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (!/^[!-~]+$/.test(token)) return signOut("A token has only visible ASCII characters.");
  sessionStorage.setItem(TOKEN_KEY, token);
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("host-filter").addEventListener("input", () => renderHosts(latestStatus));

if (sessionStorage.getItem(TOKEN_KEY) === null) signOut("");
else pollStatus();
