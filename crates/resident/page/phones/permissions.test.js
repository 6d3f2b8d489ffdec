// What Android and its browser do to a prepared phone: only a service worker may notify, and the local network can be refused.

import { after, before, test } from "node:test";

import { County, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

const county = new County();
const phone = new Phone("chromium", county.path("profile"));
/** @type {Website} */
let website;
/** @type {import("../browser/screen.js").Screen} */
let ana;

before(async () => {
  await county.start();
  website = new Website(county);
  await website.setUp(true);
  ana = await phone.prepare("Ana", "quay");
});

after(async () => {
  await phone.close();
  await website.setUp(false);
  await county.close();
});

/** Runs in the page. */
function playAndroidInPocket() {
  document.hasFocus = () => false;
  window.Notification = new Proxy(Notification, {
    construct() {
      throw new TypeError("Illegal constructor");
    },
  });
}

/** Runs in the page. */
function noteShowing() {
  const { prototype } = ServiceWorkerRegistration;
  const { showNotification } = prototype;
  prototype.showNotification = async function (...details) {
    await showNotification.apply(this, details);
    Object(window).hasNotified = true;
  };
}

test("a tap on a notification opens its conversation", async () => {
  await ana.page.context().grantPermissions(["notifications", "local-network-access"]);
  await ana.page.evaluate(playAndroidInPocket);
  await ana.page.evaluate(noteShowing);
  await county.script(
    "ben",
    "add",
    await ana.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`),
    "--name",
    "Ana",
  );
  await county.script("ben", "send", "--to", "Ana", "--emergency", "The creek is rising");
  // Asked for its notifications, Chromium forgets for good any that it has stored but not yet displayed.
  await until(() => ana.page.evaluate("window.hasNotified"));
  const tap = `registration.getNotifications().then(([notification]) =>
    notification && dispatchEvent(new NotificationEvent("notificationclick", { notification })))`;
  await until(() => ana.page.context().serviceWorkers()[0].evaluate(tap));
  await ana.sees("The creek is rising");
});

test("a phone that has refused the local network says so while it is prepared", async () => {
  await ana.page.close();
  county.walkTo("nowhere");
  const again = await phone.open(PREPARED);
  // What is not granted is then refused.
  await again.page.context().clearPermissions();
  await again.page.context().grantPermissions(["notifications"]);
  await again.isTold(/has refused this page the local network/);
  await again.press("Find a gateway");
  await again.dialog.getByText("Nearby devices").waitFor();
});
