// Each replica is an origin that stores its own copy of the token. Only a page of that origin can delete it.

import { clearToken, getToken } from "./api.js";

export const SIGN_OUT_HASH = "#sign-out";
const SIGN_OUT_PATH = "/dashboard/sign-out/";
export const PAGE_PREFIX = "blindtune-page-";
const PAGE_KEY = PAGE_PREFIX + crypto.randomUUID();
const TIMEOUT_MILLISECONDS = 8000;

/** Whether a sign-out reaches this origin while its replica is down. That needs a trusted certificate. */
export let hasSignOutWorker = false;
let holdsPageLock = false;
const listPageKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(PAGE_PREFIX));

export async function registerSignOutWorker() {
  try {
    const rules = { createScriptURL: () => "/dashboard/sign-out-worker.js" };
    const policy = globalThis.trustedTypes?.createPolicy("sign-out-worker", rules) ?? rules;
    const registration = await navigator.serviceWorker.register(policy.createScriptURL(""), { scope: SIGN_OUT_PATH });
    const worker = registration.active ?? registration.waiting ?? registration.installing;
    while (!registration.active && worker.state !== "redundant") {
      await new Promise((resolve) => worker.addEventListener("statechange", resolve, { once: true }));
    }
    hasSignOutWorker = Boolean(registration.active);
  } catch (error) {
    console.info("A sign-out will not reach this replica while it is down.", error);
    await limitSessionToOpenPages();
  }
}

/** Record that this page uses the stored token. */
export function registerPage() {
  if (holdsPageLock && getToken()) localStorage.setItem(PAGE_KEY, "");
}

/** A page that was killed has left its key, but no lock. If it was the last one, its session ends now. */
export async function removeDeadPages() {
  const keys = listPageKeys();
  if (!keys.length) return;
  const lockNames = (await navigator.locks.query()).held.map(({ name }) => name);
  const deadKeys = listPageKeys().filter((key) => keys.includes(key) && !lockNames.includes(key));
  for (const key of deadKeys) localStorage.removeItem(key);
  if (deadKeys.length && !listPageKeys().length) clearToken();
}

/** No page of this origin can load while its replica is down, so the last one to close deletes the token. */
async function limitSessionToOpenPages() {
  let isSameOrigin = false;
  addEventListener("pageswap", ({ activation }) => (isSameOrigin = Boolean(activation)));
  addEventListener("pagehide", () => {
    if (!isSameOrigin && listPageKeys().every((key) => key === PAGE_KEY)) clearToken();
    isSameOrigin = false;
  });
  // The lock's promise never settles, so the page holds it for as long as it exists.
  await new Promise((resolve) => navigator.locks.request(PAGE_KEY, () => new Promise(() => resolve())));
  holdsPageLock = true;
  registerPage();
}

addEventListener("pagehide", () => localStorage.removeItem(PAGE_KEY));

/** Run in the window that `signOutOfReplicas` opened. */
export function confirmSignOut() {
  clearToken();
  opener?.postMessage(SIGN_OUT_HASH, "*");
}

/** Return whether the replica's page confirmed in time. */
function signOutOfReplica(popup, address) {
  const signal = AbortSignal.timeout(TIMEOUT_MILLISECONDS);
  return new Promise((resolve) => {
    const isConfirmation = ({ source, origin }) => source === popup && origin === new URL(address).origin;
    addEventListener("message", (event) => isConfirmation(event) && resolve(true), { signal });
    signal.onabort = () => resolve(false);
    popup.location.replace(`${address}${SIGN_OUT_PATH}${SIGN_OUT_HASH}`);
  });
}

/** Return the names of the `replicas` that did not confirm. A frame would get partitioned storage. */
export async function signOutOfReplicas(replicas) {
  const popup = replicas.length ? open("", "_blank", "popup,width=420,height=360") : null;
  const failedNames = [];
  for (const { name, address } of replicas.toSorted((left, right) => !left.status - !right.status)) {
    if (!popup || popup.closed || !(await signOutOfReplica(popup, address))) failedNames.push(name);
  }
  popup?.close();
  return failedNames;
}
