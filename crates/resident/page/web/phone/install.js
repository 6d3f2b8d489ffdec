// Keeps the prepared app on the phone, and moves it to a new version only as it starts.

import { SITE, script } from "./way.js";

/** For what the page fetches once it has loaded, and for a failed worker's last words. */
const SETTLING_MS = 500;
/** After this, the old version starts, and the new one takes over when it can. */
const TAKEOVER_MS = 3000;

/**
 * Resolves once the app would open with no network.
 * @returns {Promise<string | undefined>} Or with the name of a file that is not as it was published
 */
export async function install() {
  const { serviceWorker } = navigator;
  const register = () => serviceWorker.register(script("service"), { scope: SITE, updateViaCache: "none" });
  // Registering again would wait for a look at the site, which may hang.
  const stored = await serviceWorker.getRegistration(SITE);
  const registration = stored?.active ? stored : await register();
  const first = !registration.active && (registration.installing ?? registration.waiting);
  if (!first)
    return void register()
      .then((it) => it.update())
      .catch(() => {});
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
