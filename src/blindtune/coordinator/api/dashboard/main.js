// Sign-in, routing and polling. A page is {title, paths, render(container, snapshot)}.

import { clearToken, fetchJson, getToken, setToken } from "./api.js";
import { renderBanner } from "./banner.js";
import { buildStudyLink, createName, createPlaceholder, createProgressMeter, hideTooltip } from "./components.js";
import { createConsortiumPage } from "./consortium-page.js";
import { createHtml, getElement } from "./dom.js";
import { formatBestScore } from "./format.js";
import { isUserInteracting, preserveFocus } from "./interaction.js";
import { createOverviewPage } from "./overview-page.js";
import { createStudyPage } from "./study-page.js";

const POLL_INTERVAL_MILLISECONDS = 2000;

let page = null;
// The data of the current page, and that of the sidebar, which outlasts a navigation.
let snapshot = null;
let sidebarSnapshot = null;
let confirmedTime = null;
let pollTimer = null;
let refreshCount = 0;

function createPage(hash) {
  if (hash === "#/consortium") return createConsortiumPage();
  const encodedName = hash.match(/^#\/studies\/(.+)$/)?.[1];
  // Unlike decodeURIComponent, URLSearchParams accepts a malformed escape sequence.
  return encodedName ? createStudyPage(new URLSearchParams(`name=${encodedName}`).get("name")) : createOverviewPage();
}

async function fetchSnapshot(paths, isStale) {
  try {
    const requests = ["/status", "/studies", ...paths].map((path) => fetchJson(path, isStale));
    const [status, studies, ...data] = await Promise.all(requests);
    return { status, studies, data, isStale };
  } catch (error) {
    if (error.status === 503 && !isStale) return fetchSnapshot(paths, true);
    throw error;
  }
}

function showLogin(message) {
  clearToken();
  refreshCount += 1;
  getElement("login-error").textContent = message;
  getElement("login").hidden = false;
  getElement("application").hidden = true;
}

function renderSidebar() {
  const { status, studies } = sidebarSnapshot;
  const filter = getElement("study-filter").value.toLowerCase();
  const createLink = (study) =>
    createHtml(
      "a",
      { href: buildStudyLink(study.name), title: study.name },
      createName(study.name),
      createHtml("span", { class: "number" }, formatBestScore(study)),
      createProgressMeter(study),
    );
  const matches = studies.filter((study) => study.name.toLowerCase().includes(filter));
  const links = getElement("study-links");
  preserveFocus(links, () => links.replaceChildren(...matches.map(createLink)));
  getElement("study-count").textContent = status.study_count;
  getElement("site-count").textContent = `${status.connected_site_count} / ${status.site_count}`;
  for (const link of document.querySelectorAll("aside nav a")) {
    link.ariaCurrent = link.hash === (location.hash || "#/") ? "page" : null;
  }
}

function renderPage() {
  const container = getElement("page");
  const tableOffsets = [...container.querySelectorAll(".table")].map((table) => table.scrollLeft);
  // Charts are added after a layout pass. A fixed height keeps the scroll offset meanwhile.
  getElement("application").style.minHeight = `${document.body.scrollHeight}px`;
  hideTooltip();
  preserveFocus(container, () => page.render(container, snapshot));
  getElement("application").style.minHeight = "";
  container.querySelectorAll(".table").forEach((table, index) => table.scrollTo(tableOffsets[index], 0));
}

/** A change of the leader is shown at once, whatever the user is doing. */
function shouldHoldUpdate({ isStale, status }) {
  return snapshot?.isStale === isStale && snapshot.status.leader_name === status.leader_name && isUserInteracting();
}

function showSnapshot(result) {
  const isNewPage = snapshot === null;
  snapshot = sidebarSnapshot = result;
  if (!result.isStale) confirmedTime = Date.now();
  renderSidebar();
  renderPage();
  if (isNewPage) scrollTo(0, 0);
}

async function refreshPage() {
  clearTimeout(pollTimer);
  if (!getToken()) return showLogin("");
  const refreshId = ++refreshCount;
  const result = await fetchSnapshot(page.paths, false).catch((error) => ({ error }));
  if (refreshId !== refreshCount) return;
  if (result.error?.status === 401) return showLogin("This token is not valid.");
  if (!document.hidden) pollTimer = setTimeout(refreshPage, POLL_INTERVAL_MILLISECONDS);
  getElement("login").hidden = true;
  getElement("application").hidden = false;
  if (result.error?.status === 404) {
    snapshot = null;
    getElement("banner").hidden = true;
    return getElement("page").replaceChildren(createPlaceholder(result.error.message));
  }
  const isOnHold = !result.error && shouldHoldUpdate(result);
  if (!result.error && !isOnHold) showSnapshot(result);
  const ageSeconds = confirmedTime === null ? null : (Date.now() - confirmedTime) / 1000;
  renderBanner(result, result.status ?? sidebarSnapshot?.status, ageSeconds, isOnHold);
}

// A fragment is never sent to the server, so a link can carry the token there.
const parseFragment = (link) => new URLSearchParams(link.split("#")[1]);

function openLocation() {
  const fragment = parseFragment(location.hash);
  if (fragment.get("token")) {
    setToken(fragment.get("token"));
    history.replaceState(null, "", `#${fragment.get("page")?.slice(1) || "/"}`);
  }
  page = createPage(location.hash);
  snapshot = null;
  getElement("page").replaceChildren(createPlaceholder(`Loading ${page.title}…`));
  if (sidebarSnapshot) renderSidebar();
  document.title = `${page.title} · blindtune`;
  refreshPage();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const [text] = getElement("token").value.trim().split(/\s|(?=https:)/);
  setToken(parseFragment(text).get("token") ?? text);
  event.target.reset();
  openLocation();
});
getElement("logout").addEventListener("click", () => showLogin(""));
getElement("study-filter").addEventListener("input", () => snapshot && renderSidebar());
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
addEventListener("resize", () => snapshot && getToken() && renderPage());
addEventListener("storage", refreshPage);
addEventListener("hashchange", openLocation);
openLocation();
