// Says how current the page's figures are.

import { getToken } from "./api.js";
import { createBadge } from "./components.js";
import { createHtml, getElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { preserveFocus } from "./interaction.js";

const HOLD_WARNING_SECONDS = 10;

/** Each replica is another origin, so its link passes the token on. A copied link has none. */
function createReplicaLink([name, url]) {
  const openReplica = (event) => {
    event.preventDefault();
    location.assign(`${url}/#${new URLSearchParams({ token: getToken(), page: location.hash })}`);
  };
  return [" ", createHtml("a", { href: `${url}/${location.hash}`, onclick: openReplica }, `Open ${name}`)];
}

/** Return the badge's text and tone, and then the content of the banner. */
function describeConnection({ error, isStale }, status, ageSeconds, isOnHold) {
  const age = ageSeconds === null ? "" : ` The figures were last confirmed ${formatDuration(ageSeconds)} ago.`;
  if (error) {
    const others = Object.entries(status?.replica_urls ?? {}).filter(([name]) => name !== status.replica_name);
    return ["Offline", "bad", `This replica does not answer (${error.message}).${age}`, others.map(createReplicaLink)];
  }
  if (isStale) {
    const source = `This is the log of ${status.replica_name}, which can be behind.`;
    return ["No leader", "warning", `The leader is unreachable. ${source}${age}`];
  }
  const notices = [];
  if (status.connected_site_count < status.minimum_cohort_size) {
    notices.push(`${status.connected_site_count} sites are connected. No trial starts until ${status.minimum_cohort_size} are. `);
  }
  if (isOnHold && ageSeconds > HOLD_WARNING_SECONDS) notices.push(`Updates are on hold during a selection.${age}`);
  return isOnHold ? ["On hold", "muted", ...notices] : ["Live", "good", ...notices];
}

/** `result` is the latest poll's, and `status` the latest that any poll returned. */
export function renderBanner(result, status, ageSeconds, isOnHold) {
  const [text, tone, ...content] = describeConnection(result, status, ageSeconds, isOnHold);
  const banner = getElement("banner");
  preserveFocus(banner, () => banner.replaceChildren(...content.flat(Infinity)));
  banner.hidden = !content.length;
  getElement("connection").replaceChildren(createBadge(text, tone));
  getElement("page").classList.toggle("outdated", Boolean(result.error));
}
