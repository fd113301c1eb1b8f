// Polls the admin API and draws its answer. Text from the cluster is only ever set as textContent
// or as an attribute value, never parsed as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const HISTORY_LENGTH = 120;
const CHART_HEIGHT = 50;
const RESERVE_FRACTION = 0.05;
const NEW_COPY_FLOOR_FRACTION = 0.08;

const collator = new Intl.Collator(undefined, { numeric: true });
const serverSamples = new Map();  // By server id: the last counters and the rates before them.
const rateHistory = [];
let rackLayout = "";  // Identifies the racks and servers for which elements exist.
let lastUpdateTime = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => value.toLocaleString("en-US");
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
const divide = (part, whole) => (whole > 0 ? part / whole : 0);

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${Number((bytes / 1024 ** index).toFixed(index === 0 ? 0 : 1))} ${units[index]}`;
}

function formatDuration(seconds) {
  const whole = Math.round(seconds);
  if (whole >= 3600) {
    return `${Math.floor(whole / 3600)} h ${Math.floor((whole % 3600) / 60)} min`;
  }
  return whole >= 60 ? `${Math.floor(whole / 60)} min ${whole % 60} s` : `${whole} s`;
}

function createElement(tag, className = "", text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function setText(id, text, className) {
  const element = getElement(id);
  element.textContent = text;
  if (className !== undefined) {
    element.className = className;
  }
}

function describeSafety({ volumes, config }) {
  const [, single = 0, double = 0] = volumes.by_copy_count;
  if (config.rolled_back) {
    return ["critical", "The metadata store is behind the storage servers"];
  }
  if (volumes.unavailable > 0) {
    return ["critical", `${formatCount(volumes.unavailable, "volume")} cannot serve I/O`];
  }
  if (single > 0) {
    return ["warning", `${formatCount(single, "volume")} with one reachable copy`];
  }
  if (double > 0) {
    return ["notice", `Data is safe; ${formatCount(double, "volume")} with two reachable copies`];
  }
  return ["good", "Every volume has three copies"];
}

function renderVolumes(status) {
  const [level, text] = describeSafety(status);
  setText("safety", text, `badge ${level}`);
  setText("leader", `Leader ${status.config.leader}, term ${status.config.term}`);
  setText("volume-total", formatCount(status.volumes.total, "volume"));
  [...getElement("copies").rows].forEach((row, index) => {
    const count = status.volumes.by_copy_count[3 - index] ?? 0;
    row.cells[1].firstChild.style.width =
      count > 0 ? `max(2px, ${formatPercent(divide(count, status.volumes.total))})` : "0";
    row.cells[2].textContent = formatNumber(count);
  });
}

// Rates use each server's own clock, so that the timing of heartbeats and polls does not skew them.
function updateRates(server) {
  const previous = serverSamples.get(server.id);
  if (previous?.server.clock_ns === server.clock_ns && server.state === "up") {
    return previous;
  }
  const seconds = previous ? (server.clock_ns - previous.server.clock_ns) / 1e9 : 0;
  const getRate = (key) => (seconds > 0 ? Math.max(server[key] - previous.server[key], 0) / seconds : 0);
  const sample = {
    server,
    sendRate: getRate("sent_recovery_bytes"),
    receiveRate: getRate("received_recovery_bytes"),
  };
  serverSamples.set(server.id, sample);
  return sample;
}

function renderCopyRate(recovery, rate) {
  rateHistory.push(rate);
  rateHistory.splice(0, rateHistory.length - HISTORY_LENGTH - 1);
  const scale = 1.1 * Math.max(recovery.zone_bandwidth, ...rateHistory, 1);
  const getY = (value) => CHART_HEIGHT * (1 - value / scale);
  const firstX = HISTORY_LENGTH + 1 - rateHistory.length;
  const points = rateHistory.map((value, index) => `${firstX + index},${getY(value)}`);
  getElement("rate-history").setAttribute(
    "points", `${firstX},${CHART_HEIGHT} ${points.join(" ")} ${HISTORY_LENGTH},${CHART_HEIGHT}`);
  for (const name of ["y1", "y2"]) {
    getElement("budget-line").setAttribute(name, getY(recovery.zone_bandwidth));
  }
  setText("copy-rate", recovery.paused ? "Paused" : `${formatSize(rate)}/s`,
          recovery.paused ? "figure warning" : "figure");
  setText("copy-detail",
          `Budget ${formatSize(recovery.zone_bandwidth)}/s; ${formatCount(recovery.active_grants, "transfer")}`);
}

function renderSpace({ capacity_bytes: capacity, used_bytes: used, reserved_bytes: reserved,
                       lowest_free_fraction: lowestFree }) {
  let level = "";
  if (capacity > 0 && lowestFree < NEW_COPY_FLOOR_FRACTION) {
    level = lowestFree < RESERVE_FRACTION ? "critical" : "warning";
  }
  setText("free-space", `${formatSize(Math.max(capacity - used, 0))} free`, `figure ${level}`);
  setText("zone-space", `Zone: ${formatPercent(divide(capacity - used, capacity))} of ${formatSize(capacity)} free`);
  setText("fullest-space", `Fullest server: ${formatPercent(lowestFree)} free`);
  getElement("zone-used").style.width = formatPercent(divide(used, capacity));
  getElement("zone-reserved").style.width = formatPercent(divide(reserved, capacity));
  getElement("fullest-used").style.width = formatPercent(1 - lowestFree);
}

function renderDeadline({ recovery, volumes, config, time }) {
  const details = [];
  if (recovery.heal_deadline === null) {
    setText("deadline", volumes.healthy === volumes.total ? "Nothing to heal" : "Not set yet", "figure");
  } else {
    const seconds = recovery.heal_deadline - time;
    setText("deadline", `${seconds < 0 ? "missed by" : "in"} ${formatDuration(Math.abs(seconds))}`,
            seconds < 0 ? "figure critical" : "figure");
    details.push(new Date(1000 * recovery.heal_deadline).toLocaleString());
  }
  if (recovery.correlated_fault) {
    details.push("correlated fault");
  }
  if (recovery.volumes_blocked_on_space > 0) {
    details.push(`${formatCount(recovery.volumes_blocked_on_space, "volume")} waiting for ` +
                 `${formatSize(recovery.needed_capacity_bytes)} more capacity`);
  }
  setText("deadline-detail", details.join("; "));
  setText("remaining", formatSize(recovery.remaining_bytes));
  setText("new-copies", formatNumber(recovery.new_copies_started));
  setText("chain-changes", formatNumber(config.running_chain_changes + config.queued_chain_changes));
}

// Leaves an unchanged list alone, so that the operator can select a command and copy it.
function renderProblems(problems) {
  const list = getElement("problem-list");
  if (list.dataset.source === JSON.stringify(problems)) {
    return;
  }
  list.dataset.source = JSON.stringify(problems);
  getElement("problems").hidden = problems.length === 0;
  list.replaceChildren(...problems.map(({ volume, reason, command }) => {
    const item = createElement("li", "", volume ? `${volume}: ${reason}` : reason);
    if (command) {
      item.append(createElement("code", "", command));
    }
    return item;
  }));
}

function getServerLevel(server, receiveRate) {
  if (server.state === "unreachable" || server.state === "disk_failed") {
    return "critical";
  }
  if (server.state !== "up") {
    return "warning";
  }
  if (server.mode !== "active") {
    return "notice";
  }
  return receiveRate > 0 ? "accent" : "good";
}

function renderServer(element, server) {
  const level = getServerLevel(server, serverSamples.get(server.id).receiveRate);
  const used = divide(server.used_bytes, server.capacity_bytes);
  element.className = `server ${level}`;
  element.style.setProperty("--used", level === "critical" ? "100%" : `${Math.round(100 * used)}%`);
  element.title = `${server.id}: ${server.state}, ${server.mode}\n${server.address}\n` +
                  `${formatPercent(used)} of ${formatSize(server.capacity_bytes)} used, ` +
                  formatCount(server.replica_count, "replica");
}

function createRack(name, servers) {
  const heading = createElement("h3");
  heading.append(createElement("span", "", name), createElement("span", "muted"));
  const grid = createElement("div", "servers");
  grid.append(...servers.map(() => createElement("div")));
  const rack = createElement("div", "rack");
  rack.append(heading, grid);
  return rack;
}

function renderRacks(servers) {
  servers.sort((left, right) => collator.compare(left.rack, right.rack) || collator.compare(left.id, right.id));
  const racks = new Map(servers.map((server) => [server.rack, []]));
  servers.forEach((server) => racks.get(server.rack).push(server));
  const layout = JSON.stringify(servers.map((server) => [server.rack, server.id]));
  if (layout !== rackLayout) {
    rackLayout = layout;
    getElement("racks").replaceChildren(...[...racks].map(([name, members]) => createRack(name, members)));
  }
  const countUp = (members) => members.filter((server) => server.state === "up").length;
  [...racks.values()].forEach((members, rackIndex) => {
    const [heading, grid] = getElement("racks").children[rackIndex].children;
    heading.lastChild.textContent = `${countUp(members)}/${members.length} up`;
    members.forEach((server, index) => renderServer(grid.children[index], server));
  });
  setText("server-summary",
          `${countUp(servers)} of ${formatCount(servers.length, "server")} up, in ${formatCount(racks.size, "rack")}`);
}

function renderStatus(status) {
  const servers = status.server_list.filter((server) => server.mode !== "removed");
  renderVolumes(status);
  renderCopyRate(status.recovery, servers.reduce((sum, server) => sum + updateRates(server).sendRate, 0));
  renderSpace(status.space);
  renderDeadline(status);
  renderProblems(status.problems);
  renderRacks(servers);
}

async function fetchStatus() {
  const response = await fetch(`${location.origin}/v1/status?include_servers=true`,
                               { redirect: "manual", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.type === "opaqueredirect") {
    location.reload();  // The page is then redirected to the new leader.
    throw new Error("another replica is the leader");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

async function pollStatus() {
  try {
    renderStatus(await fetchStatus());
    lastUpdateTime = new Date();
    getElement("connection").hidden = true;
  } catch (error) {
    const age = lastUpdateTime ? ` The figures are from ${lastUpdateTime.toLocaleTimeString()}.` : "";
    setText("connection", `No status from this config replica: ${error.message}.${age}`);
    getElement("connection").hidden = false;
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
