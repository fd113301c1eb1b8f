// Logs in, polls the admin API, and shows when the figures are not current.
"use strict";

const POLL_INTERVAL_MS = 1000;
const POLLS_PER_VOLUME_UPDATE = 3;

let lastUpdateTime = null;
let pollCount = 0;

function showLogin(message) {
  sessionStorage.removeItem("token");
  setText("safety", "Not logged in", "badge");
  setText("login-error", message);
  getElement("login").hidden = false;
  getElement("connection").hidden = document.querySelector("main").hidden = true;
  getElement("token").select();
}

// The links help if the browser trusts only this replica's certificate, and so cannot ask the others.
function renderOutage(error) {
  const cause = error instanceof TypeError || error.name === "TimeoutError"
    ? `${new URL(leaderOrigin).host} does not answer` : error.message;
  const age = lastUpdateTime ? ` The figures are from ${lastUpdateTime.toLocaleTimeString()}.` : "";
  const others = replicas.filter((replica) => replica.admin_address !== location.host);
  setText("safety", "UNKNOWN: no config leader answers", "badge");
  setText("leader", "");
  replaceIfChanged(getElement("connection"), [cause, age, others.map(({ id }) => id)], () => [
    `Looking for the config leader: ${cause}.${age}${others.length > 0 ? " You can also open" : ""}`,
    ...others.map(({ id, admin_address: address }) =>
      Object.assign(createElement("a", "", id), { href: `https://${address}/` }))]);
  getElement("connection").hidden = false;
}

// A failure of the tables shows in the next status request.
const ignoreError = () => {};

async function pollStatus() {
  try {
    const status = await fetchStatus();
    sessionStorage.setItem("token", token);
    getElement("login").hidden = getElement("connection").hidden = true;
    document.querySelector("main").hidden = false;
    latestStatus = status;
    renderStatus(status);
    lastUpdateTime = new Date();
    updateTop().catch(ignoreError);
    if (pollCount++ % POLLS_PER_VOLUME_UPDATE === 0) {
      updateVolumes().catch(ignoreError);
    }
  } catch (error) {
    if (error instanceof TokenError) {
      showLogin(error.message);
      return;
    }
    renderOutage(error);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // A header cannot hold other characters, and no token has them.
  token = getElement("token").value.trim().replace(/[^ -~]/g, "?");
  getElement("login").hidden = true;
  pollStatus();
});
for (const [id, update] of Object.entries({ "top-group": updateTop, "top-sort": updateTop,
                                            search: updateVolumes, unhealthy: updateVolumes })) {
  getElement(id).addEventListener("input", () => update().catch(ignoreError));
}
token ? pollStatus() : showLogin("");
