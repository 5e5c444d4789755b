// Sign-in, routing and polling. A page is {title, paths, render(container, snapshot)}.

import { clearToken, fetchJson, getToken, setToken } from "./api.js";
import { renderBanner } from "./banner.js";
import { buildStudyLink, createName, createPlaceholder, createProgressMeter, hideTooltip } from "./components.js";
import { createConsortiumPage } from "./consortium-page.js";
import { createHtml, getElement } from "./dom.js";
import { formatPercent } from "./format.js";
import { isUserInteracting, preserveViewState } from "./interaction.js";
import { createOverviewPage } from "./overview-page.js";
import { confirmSignOut, PAGE_PREFIX, registerPage, registerSignOutWorker, removeDeadPages, SIGN_OUT_HASH, signOutOfReplicas } from "./sign-out.js";
import { createStudyPage } from "./study-page.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
const STALE_AGE_MILLISECONDS = 6000;

let page = null;
// The data of the current page, and that of the sidebar, which outlasts a navigation.
let snapshot = null;
let sidebarSnapshot = null;
let confirmedTime = null;
let pollTimer = null;
// When the figures become stale without another answer. It is null while an error is shown.
let staleTime = null;
let staleTimer = null;
let refreshCount = 0;
await removeDeadPages();
const workerRegistration = registerSignOutWorker();

function createPage(hash) {
  if (hash === "#/consortium") return createConsortiumPage();
  const encodedName = hash.match(/^#\/studies\/(.+)$/)?.[1];
  // Unlike decodeURIComponent, URLSearchParams accepts a malformed escape sequence.
  return encodedName ? createStudyPage(new URLSearchParams(`name=${encodedName}`).get("name")) : createOverviewPage();
}

async function fetchSnapshot(paths, isStale) {
  try {
    const requests = ["/status", "/studies", "/replicas", ...paths].map((path) => fetchJson(path, isStale));
    // A follower forwards `/status` to the leader, unless a stale answer is allowed.
    const [localStatus, status, studies, replicas, ...data] = await Promise.all([fetchJson("/status", true), ...requests]);
    return { localName: localStatus.replica_name, status, studies, replicas, paths, data, isStale };
  } catch (error) {
    if (error.status === 404 && paths.length) return { ...(await fetchSnapshot([], isStale)), pageError: error.message };
    if (error.status === 503 && !isStale) return fetchSnapshot(paths, true);
    throw error;
  }
}

/** Stop polling, and remove everything that a token has read. */
function clearSession() {
  clearTimeout(pollTimer);
  clearTimeout(staleTimer);
  refreshCount += 1;
  page = snapshot = sidebarSnapshot = confirmedTime = staleTime = null;
  for (const id of ["page", "banner", "tooltip", "study-links", "study-count", "site-count"]) getElement(id).replaceChildren();
  getElement("study-filter").value = "";
  getElement("application").hidden = true;
  document.title = "blindtune";
  hideTooltip();
}

function showLogin(message) {
  clearSession();
  getElement("login-error").textContent = message;
  getElement("login").hidden = false;
}

/** All tabs share the stored token, so only one that the replica has accepted replaces it. */
async function signIn(token) {
  clearSession();
  try {
    await fetchJson("/status", true, token);
    await workerRegistration;
  } catch (error) {
    return showLogin(error.status === 401 ? "This token is not valid." : `This replica does not answer (${error.message}).`);
  }
  setToken(token);
  openLocation();
}

function signOut(message) {
  clearToken();
  showLogin(message);
}

function renderSidebar() {
  const { status, studies } = sidebarSnapshot;
  const filter = getElement("study-filter").value.toLowerCase();
  const createLink = (study) =>
    createHtml(
      "a",
      { href: buildStudyLink(study.name), title: study.name },
      createName(study.name),
      createHtml("span", { class: "number" }, formatPercent(study.progress)),
      createProgressMeter(study),
    );
  const matches = studies.filter((study) => study.name.toLowerCase().includes(filter));
  const links = getElement("study-links");
  const placeholder = filter && !matches.length ? createPlaceholder("No study matches the filter.") : "";
  preserveViewState(links, () => links.replaceChildren(...matches.map(createLink), placeholder));
  getElement("study-count").textContent = status.study_count;
  getElement("site-count").textContent = `${status.connected_site_count} / ${status.site_count}`;
  for (const link of document.querySelectorAll("aside nav a")) {
    link.ariaCurrent = link.hash === (location.hash || "#/") ? "page" : null;
  }
}

function renderPage() {
  const container = getElement("page");
  hideTooltip();
  if (snapshot.pageError) return container.replaceChildren(createPlaceholder(snapshot.pageError));
  preserveViewState(container, () => page.render(container, snapshot));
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
  if (isNewPage) scrollTo(0, history.state?.scrollY ?? 0);
}

const getAgeSeconds = () => (confirmedTime === null ? null : (Date.now() - confirmedTime) / 1000);

async function refreshPage() {
  clearTimeout(pollTimer);
  if (!page) return;
  const refreshId = ++refreshCount;
  clearTimeout(staleTimer);
  const markStale = () => renderBanner({ isOverdue: true }, sidebarSnapshot, getAgeSeconds(), false);
  if (staleTime !== null) staleTimer = setTimeout(markStale, Math.max(staleTime - Date.now(), 0));
  const result = await fetchSnapshot(page.paths, false).catch((error) => ({ error }));
  if (refreshId !== refreshCount) return;
  clearTimeout(staleTimer);
  staleTime = result.error ? null : Date.now() + STALE_AGE_MILLISECONDS;
  if (result.error?.status === 401) return signOut("The token is no longer valid. It may have been revoked.");
  if (!document.hidden) pollTimer = setTimeout(refreshPage, POLL_INTERVAL_MILLISECONDS);
  getElement("login").hidden = true;
  getElement("application").hidden = false;
  const isOnHold = !result.error && shouldHoldUpdate(result);
  if (!result.error && !isOnHold) showSnapshot(result);
  renderBanner(result, sidebarSnapshot, getAgeSeconds(), isOnHold);
}

// A fragment is never sent to the server, so a link can carry the token there.
const parseFragment = (link) => new URLSearchParams(link.split("#")[1]);

function openLocation() {
  if (location.hash === SIGN_OUT_HASH) {
    history.replaceState(null, "", "/#/");
    confirmSignOut();
  }
  const fragment = parseFragment(location.hash);
  if (fragment.get("token")) {
    history.replaceState(null, "", `#${fragment.get("page")?.slice(1) || "/"}`);
    return signIn(fragment.get("token"));
  }
  if (!getToken()) return showLogin("");
  registerPage();
  page = createPage(location.hash);
  snapshot = null;
  getElement("page").replaceChildren(createPlaceholder(`Loading ${page.title}…`));
  if (sidebarSnapshot) renderSidebar();
  document.title = `${page.title} · blindtune`;
  refreshPage();
}

function restartSession() {
  clearSession();
  openLocation();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const [text] = getElement("token").value.trim().split(/\s|(?=https:)/);
  event.target.reset();
  signIn(parseFragment(text).get("token") ?? text);
});
getElement("logout").addEventListener("click", async () => {
  const others = (sidebarSnapshot?.replicas ?? []).filter(({ address }) => new URL(address).origin !== location.origin);
  history.replaceState(null, "", "#/");
  signOut("");
  const signOutId = refreshCount;
  function showWarning(names) {
    if (signOutId !== refreshCount) return;
    getElement("login-error").textContent = names.length ? `If you signed in at ${names.join(" or ")}, sign out there too.` : "";
  }
  // Those that do not answer are named at once, and still tried last.
  showWarning(others.filter(({ status }) => !status).map(({ name }) => name));
  showWarning(await signOutOfReplicas(others));
});
getElement("skip-link").addEventListener("click", () => getElement("page").focus());
// The browser would restore the position before the page has its data.
history.scrollRestoration = "manual";
document.addEventListener("click", ({ target }) => target.closest("a") && history.replaceState({ ...history.state, scrollY }, ""));
getElement("study-filter").addEventListener("input", () => sidebarSnapshot && renderSidebar());
document.addEventListener("visibilitychange", () => document.hidden || refreshPage());
addEventListener("resize", () => snapshot && renderPage());
addEventListener("storage", ({ key }) => key?.startsWith(PAGE_PREFIX) || restartSession());
// A page in the back/forward cache gets no storage events.
addEventListener("pageshow", ({ persisted }) => persisted && restartSession());
addEventListener("hashchange", openLocation);
openLocation();
