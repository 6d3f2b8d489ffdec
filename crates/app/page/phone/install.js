// Keeps the prepared app on the phone, and moves it to a new version only as it starts.

import { SITE, script } from "./way.js";

/** Resolves once the app would open with no network. */
export async function install() {
  const { serviceWorker } = navigator;
  const registration = await serviceWorker.register(script("service"), { scope: SITE, updateViaCache: "none" });
  const first = !registration.active && (registration.installing ?? registration.waiting);
  if (!first) return void registration.update().catch(() => {});
  await new Promise((resolve, reject) => {
    first.onstatechange = () => {
      if (first.state === "activated") resolve(undefined);
      if (first.state === "redundant") reject(new Error("the site could not be stored"));
    };
  });
}

/** A version that was fetched during an earlier run takes over now, before anything has been typed. */
export async function takeUpdate() {
  const registration = await navigator.serviceWorker?.getRegistration(SITE);
  if (!registration?.active || !registration.waiting) return;
  navigator.serviceWorker.oncontrollerchange = () => location.reload();
  registration.waiting.postMessage("take over");
}
