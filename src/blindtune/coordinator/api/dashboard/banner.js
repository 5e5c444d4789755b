// Says how current the page's figures are.

import { clearToken, getToken } from "./api.js";
import { createBadge } from "./components.js";
import { createHtml, getElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { preserveViewState } from "./interaction.js";
import { hasSignOutWorker } from "./sign-out.js";

const HOLD_WARNING_SECONDS = 10;

/** Each replica is another origin, so its link passes the token on. A copied link has none. */
function createReplicaLink({ name, address: url, status }) {
  const openReplica = (event) => {
    event.preventDefault();
    const fragment = new URLSearchParams({ token: getToken(), page: location.hash });
    if (!hasSignOutWorker) clearToken();
    location.assign(`${url}/#${fragment}`);
  };
  return [" ", createHtml("a", { href: `${url}/${location.hash}`, onclick: openReplica }, `Open ${name}${status.is_leader ? " (leader)" : ""}`)];
}

/** Return the badge's text and tone, and then the content of the banner. */
function describeConnection({ error, isStale, isOverdue }, { status, replicas = [], localName }, ageSeconds, isOnHold) {
  const age = ageSeconds === null ? "" : ` The figures were last confirmed ${formatDuration(ageSeconds)} ago.`;
  if (error) {
    const others = replicas.filter((replica) => replica.status && replica.name !== localName);
    const note = others.length ? ` The others answered then.${hasSignOutWorker ? "" : " Opening one signs you out of this one."}` : "";
    return ["Offline", "bad", `This replica does not answer (${error.message}).${age}`, note, others.map(createReplicaLink)];
  }
  if (isOverdue) return ["Stale", "warning", `Waiting for this replica to answer.${age}`];
  if (isStale) {
    const source = `This is the log of ${status.replica_name}, which can be behind.`;
    return ["No leader", "warning", `The leader is unreachable. ${source}${age}`];
  }
  const notices = replicas.filter((replica) => !replica.status).map(({ name }) => `${name} does not answer. `);
  if (status.connected_site_count < status.minimum_cohort_size) {
    notices.push(`${status.connected_site_count} sites are connected. No trial starts until ${status.minimum_cohort_size} are. `);
  } else {
    for (const [name, count] of Object.entries(status.connected_counts_by_dataset)) {
      if (count >= status.minimum_cohort_size) continue;
      notices.push(`${count} sites of dataset ${name} are connected. None of its trials starts until ${status.minimum_cohort_size} are. `);
    }
  }
  if (isOnHold && ageSeconds > HOLD_WARNING_SECONDS) notices.push(`Updates are on hold during a selection.${age}`);
  return isOnHold ? ["On hold", "muted", ...notices] : ["Live", "good", ...notices];
}

/** `result` is the latest poll's, and `snapshot` the latest that any poll returned. */
export function renderBanner(result, snapshot, ageSeconds, isOnHold) {
  const [text, tone, ...content] = describeConnection(result, snapshot ?? {}, ageSeconds, isOnHold);
  const banner = getElement("banner");
  preserveViewState(banner, () => banner.replaceChildren(...content.flat(Infinity)));
  banner.hidden = !content.length;
  getElement("connection").replaceChildren(createBadge(text, tone));
  getElement("page").classList.toggle("outdated", Boolean(result.error || result.isOverdue));
}
