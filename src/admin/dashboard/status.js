// Draws the answer of /v1/status. Every verdict in it is the config service's own.
"use strict";

const RESERVE_FRACTION = 0.05;
const NEW_COPY_FLOOR_FRACTION = 0.08;

const collator = new Intl.Collator(undefined, { numeric: true });
const receivedBytes = new Map();  // By server id, at the previous poll.

function renderVolumes({ summary, config, volumes, versions }) {
  setText("safety", summary.headline, `badge ${summary.level === "ok" ? "good" : summary.level}`);
  setText("leader", `Leader ${config.leader}, term ${config.term}; version ` +
          versions.map(({ version }) => version || "unknown").join(" and "));
  setText("volume-total", formatCount(volumes.total, "volume"));
  setText("data", `Data: ${summary.data}. Survives ${summary.survives}.`);
  [...getElement("copies").rows].forEach((row, index) => {
    const count = volumes.by_copy_count[3 - index] ?? 0;
    row.cells[1].firstChild.style.width =
      count > 0 ? `max(2px, ${formatPercent(divide(count, volumes.total))})` : "0";
    row.cells[2].textContent = formatNumber(count);
  });
}

function renderCharts({ history, time, guests, summary, recovery }) {
  const formatRate = (rate) => `${formatSize(rate)}/s`;
  drawChart(getElement("latency-chart"), history, time, {
    series: { read_p99_seconds: "good", write_p50_seconds: "accent", write_p99_seconds: "warning" },
    format: formatLatency, minimum: 0.0004, omitsZero: true });
  drawChart(getElement("iops-chart"), history, time,
            { series: { iops: "accent" }, format: formatNumber, minimum: 4 });
  drawChart(getElement("copy-chart"), history, time, {
    series: { copy_bandwidth: "accent" }, format: formatRate, minimum: 4096, isBinary: true,
    limit: recovery.zone_bandwidth });
  setText("latency", guests.write_p99_seconds > 0 ? `${formatLatency(guests.write_p99_seconds)} write p99` : "No unthrottled writes");
  setText("iops", formatNumber(Math.round(guests.read_iops + guests.write_iops)));
  setText("guests", summary.guests);
  setText("copy-rate", recovery.paused ? "Paused" : formatRate(history.at(-1)?.copy_bandwidth ?? 0),
          recovery.paused ? "figure warning" : "figure");
  const isZoneBinding = ["", "zone"].includes(recovery.binding_budget);
  const share = isZoneBinding ? "" :
    `, of which ${recovery.binding_budget} may use ${formatRate(recovery.binding_bandwidth)}`;
  setText("copy-detail", `Budget of the zone: ${formatRate(recovery.zone_bandwidth)}${share}; ` +
          formatCount(recovery.active_grants, "transfer"));
}

function renderSpace({ reachable_capacity_bytes: capacity, free_bytes: free, reserved_bytes: reserved,
                       lowest_free_fraction: lowestFree }) {
  let level = "";
  if (capacity > 0 && lowestFree < NEW_COPY_FLOOR_FRACTION) {
    level = lowestFree < RESERVE_FRACTION ? "critical" : "warning";
  }
  setText("free-space", `${formatSize(free)} free`, `figure ${level}`);
  setText("zone-space", `Zone: ${formatPercent(divide(free, capacity))} of ${formatSize(capacity)} free; the line is the 5% reserve`);
  setText("fullest-space", `Fullest server: ${formatPercent(lowestFree)} free`);
  getElement("zone-used").style.width = formatPercent(divide(capacity - free, capacity));
  getElement("zone-reserved").style.width = formatPercent(divide(reserved, capacity));
  getElement("fullest-used").style.width = formatPercent(1 - lowestFree);
}

function renderRecovery({ recovery, volumes, config, time, summary }) {
  const withdrawn = recovery.withdrawn_heal_deadline;
  const deadline = recovery.heal_deadline ?? (withdrawn !== null && withdrawn < time ? withdrawn : null);
  if (deadline === null) {
    setText("deadline", volumes.healthy === volumes.total ? "Nothing to heal" : "None", "figure");
  } else {
    const seconds = deadline - time;
    setText("deadline", `${seconds < 0 ? "missed by" : "in"} ${formatDuration(Math.abs(seconds))}`,
            seconds < 0 ? "figure critical" : "figure");
  }
  setText("deadline-detail", summary.heal);
  setText("recovery", `Recovery: ${summary.recovery}`);
  setText("remaining", formatSize(recovery.remaining_bytes));
  setText("new-copies", formatNumber(recovery.new_copies_started));
  setText("chain-changes", formatNumber(config.running_chain_changes + config.queued_chain_changes));
}

function renderProblems(problems) {
  const list = getElement("problem-list");
  getElement("problems").hidden = problems.length === 0;
  while (list.children.length !== problems.length) {
    list.children.length < problems.length ? list.append(createElement("li")) : list.lastChild.remove();
  }
  problems.forEach((problem, index) => {
    const item = list.children[index];
    item.className = problem.severity;
    // A reason may count seconds, which must not replace the command while it is selected.
    replaceIfChanged(item, { ...problem, reason: "" }, () => {
      const content = appendAdvice(createElement("div"), problem);
      const moreCount = problem.volume_count - problem.volumes.length;
      if (problem.volumes.length > 0) {
        content.append(createElement("div", "muted",
          `Volumes: ${problem.volumes.join(", ")}${moreCount > 0 ? ` and ${formatNumber(moreCount)} more` : ""}`));
      }
      content.append(...(problem.locations ?? []).map((location) => createElement("div", "muted", location)));
      return [content];
    });
    replaceIfChanged(item.firstChild.firstChild, problem.reason, () => [createSentence(problem.reason)]);
  });
}

function getServerLevel(server, isReceiving) {
  if (server.state === "unreachable" || server.state === "disk_failed") {
    return "critical";
  }
  if (server.state !== "up") {
    return "warning";
  }
  if (server.mode !== "active") {
    return "notice";
  }
  return isReceiving ? "accent" : "good";
}

function renderServer(element, server) {
  const level = getServerLevel(server, server.received_recovery_bytes > receivedBytes.get(server.id));
  receivedBytes.set(server.id, server.received_recovery_bytes);
  const used = divide(server.used_bytes, server.capacity_bytes);
  element.className = `server ${level}`;
  element.style.setProperty("--used", `${Math.round(100 * used)}%`);
  element.title = `${server.id}: ${server.state}, ${server.mode}\n${server.address}\n` +
                  `${server.device} on ${server.host}, version ${server.version || "unknown"}\n` +
                  `${formatPercent(used)} of ${formatSize(server.capacity_bytes)} used, ` +
                  formatCount(server.replica_count, "replica");
}

function createRack(name, servers) {
  const heading = createElement("h3");
  heading.append(createElement("span", "", name), createElement("span", "muted"));
  const grid = createElement("div", "servers");
  grid.append(...servers.map((server) => createElement("div", "", server.id.replace("storage-", ""))));
  const rack = createElement("div", "rack");
  rack.append(heading, grid);
  return rack;
}

function renderRacks(servers) {
  servers.sort((left, right) => collator.compare(left.rack, right.rack) || collator.compare(left.id, right.id));
  const racks = new Map(servers.map((server) => [server.rack, []]));
  servers.forEach((server) => racks.get(server.rack).push(server));
  replaceIfChanged(getElement("racks"), servers.map((server) => [server.rack, server.id]),
                   () => [...racks].map(([name, members]) => createRack(name, members)));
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
  renderVolumes(status);
  renderCharts(status);
  renderSpace(status.space);
  renderRecovery(status);
  renderProblems(status.problems);
  renderRacks(status.server_list.filter((server) => server.mode !== "removed"));
}
