// Keeps the prepared app on the phone, and moves it to a new version only as it starts.

import { SITE, script } from "./way.js";

/** For what the page fetches once it has loaded, and for a failed worker's last words. */
const SETTLING_MS = 500;
/** After this, the old version starts, and the new one takes over when it can. */
const TAKEOVER_MS = 3000;

/** The site's newest service worker, whose hash names the copy that phones run. */
const POINTER = "service.js";
const VERSION_BYTES = 8;
const NOT_FOUND = 404;

/**
 * The start of a file's hash, if the site has it.
 * @param {string} name
 */
async function versionOf(name) {
  const response = await fetch(SITE + name, { cache: "no-cache" });
  if (response.status === NOT_FOUND) return;
  if (!response.ok) throw new Error(`${name}: ${response.status}`);
  // An upload in text mode changes line ends.
  const bytes = new TextEncoder().encode((await response.text()).replaceAll("\r", ""));
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes), 0, VERSION_BYTES);
  return Array.from(hash, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {ServiceWorker | null} [running]
 * @returns {Promise<import("./way.js").Script | undefined>} Nothing unless it is known to be whole
 */
async function newestService(running) {
  const isWhole = async (/** @type {string} */ version) => (await versionOf(`service-${version}.js`)) === version;
  const newest = await versionOf(POINTER);
  if (newest && (await isWhole(newest))) return `service-${newest}.js`;
  // The same version is being uploaded again, and the browser would take a cut file for an update. So it gets another.
  const [own] = /[0-9a-f]{16}(?=(\.js)?$)/.exec(running?.scriptURL ?? "") ?? [];
  if (!own) return;
  const copy = await versionOf(`service-${own}.js`);
  if (copy === own) return `service-${own}.js`;
  // A copy that is gone can't be taken for an update.
  if (!copy && running?.scriptURL === `${SITE}service-${own}.js`) return;
  if (copy && own === newest) return `service.js?${own}`;
  if ((await versionOf(`copy-of-service-${own}.js`)) === own) return `copy-of-service-${own}.js`;
}

/**
 * Resolves once the app would open with no network.
 * @returns {Promise<string | undefined>} Or with the name of a file that is not as it was published
 */
export async function install() {
  const { serviceWorker } = navigator;
  const running = (await serviceWorker.getRegistration(SITE))?.active;
  const register = async () => {
    const name = await newestService(running);
    return name && serviceWorker.register(script(name), { scope: SITE, updateViaCache: "none" });
  };
  // A look at the site may hang.
  if (running) return void register().catch(() => {});
  const registration = await register();
  if (!registration) return POINTER;
  const first = !registration.active && (registration.installing ?? registration.waiting);
  if (!first) return;
  return new Promise((resolve, reject) => {
    serviceWorker.onmessage = ({ data }) => resolve(data.altered);
    first.onstatechange = () => {
      if (first.state === "activated") resolve(undefined);
      if (first.state === "redundant") setTimeout(reject, SETTLING_MS, new Error("the site could not be stored"));
    };
  });
}

/**
 * A version that was fetched during an earlier run takes over now, before anything has been typed.
 * Fetch nothing meanwhile: Chromium puts the takeover off while the old version has requests to answer.
 */
export async function takeUpdate() {
  const registration = await navigator.serviceWorker?.getRegistration(SITE);
  if (!registration?.active || !registration.waiting) return;
  navigator.serviceWorker.oncontrollerchange = () => location.reload();
  if (document.readyState !== "complete") await new Promise((resolve) => addEventListener("load", resolve));
  await pause(SETTLING_MS);
  registration.waiting?.postMessage("take over");
  await pause(TAKEOVER_MS);
}

/** @param {number} ms */
function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
