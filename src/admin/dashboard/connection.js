// The admin token, and the search for the config leader.
"use strict";

const REQUEST_TIMEOUT_MS = 3000;

class TokenError extends Error {}
class StaleError extends Error {}

// A bookmark of the form https://user:TOKEN@address/ logs in too.
let token = sessionStorage.getItem("token") ?? decodeURIComponent(new URL(document.baseURI).password);
let leaderOrigin = location.origin;
let replicas = [];  // As last reported, each with its id and admin_address.

// Returns the body, and whether a replica answered without being the confirmed leader.
async function sendRequest(origin, target) {
  const response = await fetch(origin + target, {
    headers: { "Authorization": `Bearer ${token}`, "Catena-Stale-After-Ms": "1000" },
    credentials: "omit",
    redirect: "error",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.status === 401) {
    throw new TokenError("The cluster did not accept this token.");
  }
  if (response.status === 403) {
    throw new TokenError("The dashboard needs a token for all tenants.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return { origin, body, isStale: response.headers.has("Catena-Stale") };
}

async function fetchFromLeader(target) {
  return (await sendRequest(leaderOrigin, target)).body;
}

// Asks the last leader, and then every other replica.
async function fetchStatus() {
  const target = `/v1/status?include_servers=true&history_seconds=${HISTORY_SECONDS}`;
  const askReplica = async (origin) => {
    const answer = await sendRequest(origin, target);
    replicas = answer.body.config.replicas.length > 0 ? answer.body.config.replicas : replicas;
    if (answer.isStale) {
      // The problems name the cause, such as the etcd members that are down.
      const causes = answer.body.problems.filter(({ kind }) => kind !== "config_stale");
      throw new StaleError([answer.body.stale_reason, ...causes.map(({ reason }) => reason)].join("; "));
    }
    leaderOrigin = origin;
    return answer.body;
  };
  try {
    return await askReplica(leaderOrigin);
  } catch (error) {
    if (getElement("connection").hidden) {
      renderOutage(error);
    }
    const origins = replicas.map((replica) => `https://${replica.admin_address}`);
    return Promise.any(origins.filter((origin) => origin !== leaderOrigin).map(askReplica))
      .catch(({ errors }) => Promise.reject([error, ...errors].find((cause) => cause instanceof StaleError) ?? error));
  }
}
