// The table of the highest load, and the searchable list of volumes.
"use strict";

const TOP_ROW_COUNT = 10;
const VOLUME_ROW_COUNT = 15;

let volumeQueryCount = 0;  // Only the latest query is drawn.
let latestStatus = null;

async function updateTop() {
  const group = getElement("top-group").value;
  const query = new URLSearchParams({ group, sort: getElement("top-sort").value, limit: TOP_ROW_COUNT });
  const { entries } = await fetchFromLeader(`/v1/top?${query}`);
  const formatQuantile = (seconds) => (seconds > 0 ? formatLatency(seconds) : "\u2013");
  setText("top-owner", { volumes: "Tenant", tenants: "", servers: "Rack" }[group]);
  replaceIfChanged(getElement("top-rows"), entries, () => entries.length === 0 ? [createRow(["No requests"])] :
    entries.map(({ name, owner, io }) => createRow([
      name, owner, formatNumber(Math.round(io.read_iops)), formatNumber(Math.round(io.write_iops)),
      `${formatSize(io.read_bandwidth + io.write_bandwidth)}/s`, formatQuantile(io.read_p99_seconds),
      formatQuantile(io.write_p99_seconds),
      createElement("span", io.errors_per_second > 0 ? "loss critical" : "", formatNumber(Math.ceil(io.errors_per_second))),
      `${io.throttled_seconds_per_second.toFixed(2)} s/s`])));
}

// Returns the names of the volumes that the status gives as examples of its problems, worst first.
function listProblemVolumes(search) {
  return ["critical", "warning"].flatMap((level) => latestStatus.problems
    .filter(({ severity }) => severity === level).flatMap(({ volumes }) => volumes))
    .filter((name) => name.toLowerCase().includes(search.toLowerCase()));
}

// Returns more names than the list shows, if that many match.
async function findVolumes(search, isUnhealthyOnly) {
  const names = new Set(isUnhealthyOnly ? listProblemVolumes(search) : []);
  let afterName = "";
  do {
    const page = await fetchFromLeader(`/v1/volumes?${new URLSearchParams({
      search, unhealthy_only: isUnhealthyOnly,
      limit: VOLUME_ROW_COUNT + 1, after_name: afterName }).toString().replaceAll("+", "%20")}`);
    page.volumes.forEach(({ name }) => names.add(name));
    afterName = page.next_after_name;
  } while (afterName && names.size <= VOLUME_ROW_COUNT);
  return [...names];
}

function describeVolumeList(nameCount, isUnhealthyOnly) {
  const { unavailable, degraded } = latestStatus.volumes;
  return [nameCount > VOLUME_ROW_COUNT && `The first ${VOLUME_ROW_COUNT} that match`,
          isUnhealthyOnly && `${formatNumber(unavailable)} unavailable and ${formatNumber(degraded)} degraded in the zone`]
    .filter(Boolean).join("; ");
}

function describeSnapshots({ snapshot_count, snapshot_bytes, parent, flattening }) {
  const parts = [snapshot_count > 0 && `${snapshot_count}, with ${formatSize(snapshot_bytes)}`,
                 parent && `clone of ${parent}`, flattening && "flattening"];
  return parts.filter(Boolean).join("; ") || "\u2013";
}

function createVolumeRow(explanation) {
  const { volume, causes } = explanation;
  const isFailing = volume.health !== "unavailable" &&
    (volume.io_problem !== "" || causes.some(({ severity }) => severity === "critical"));
  const health = isFailing ? "I/O waits or fails" : volume.health;
  const level = isFailing ? "critical" : { healthy: "", unavailable: "critical" }[health] ?? "notice";
  const text = createElement("div", "explanation");
  causes.forEach((cause) => appendAdvice(text.appendChild(createElement("div", `cause ${cause.severity}`)), cause));
  appendAdvice(text, explanation);
  const chain = volume.chain.map(({ server, state, condition }) => {
    const notes = [state === "full" ? "" : state, condition === "ok" ? "" : condition].filter(Boolean);
    return notes.length > 0 ? `${server} (${notes.join(", ")})` : server;
  });
  return createRow([volume.name, volume.tenant, `${formatSize(volume.used_bytes)} of ${formatSize(volume.size_bytes)}`,
                    createElement("span", level && `loss ${level}`, `${volume.copy_count}, ${health}`),
                    describeSnapshots(volume), chain.join(" \u203a "), volume.owner?.description ?? "\u2013", text]);
}

async function updateVolumes() {
  const queryNumber = ++volumeQueryCount;
  const isUnhealthyOnly = getElement("unhealthy").checked;
  const names = await findVolumes(getElement("search").value.trim(), isUnhealthyOnly);
  // A volume that was just deleted has no explanation.
  const results = await Promise.allSettled(names.slice(0, VOLUME_ROW_COUNT).map(
    (name) => fetchFromLeader(`/v1/volumes/${encodeURIComponent(name)}/explanation`)));
  if (queryNumber !== volumeQueryCount) {
    return;
  }
  const explanations = results.filter(({ value }) => value).map(({ value }) => ({ ...value, io: null }));
  setText("volume-note", describeVolumeList(names.length, isUnhealthyOnly));
  replaceIfChanged(getElement("volume-rows"), explanations,
                   () => explanations.length === 0 ? [createRow(["No volume matches"])] : explanations.map(createVolumeRow));
}
