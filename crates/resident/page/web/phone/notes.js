// The line atop every screen of a phone, and what a phone adds to the settings.

import { viewed } from "../backend.js";
import { showFind } from "../dialogs/gateway.js";
import { settingsSections } from "../dialogs/settings.js";
import { button, byId, el, fill } from "../dom.js";
import { language, onLanguage, t } from "../language.js";
import { screen } from "../screens.js";
import { showMove } from "./dialogs.js";
import { isWalkUp } from "./way.js";

/**
 * @typedef {object} Facts
 * @property {"busy" | "done" | "failed" | "altered" | import("./messages.js").Fleeting} storing Whether the phone has kept what it needs
 * @property {string} [alteredFile]
 * @property {import("../types.js").Status} [status]
 * @property {import("./messages.js").Stop} [stop]
 * @property {string} [detail]
 * @property {boolean} [hasNewApp] A gateway has brought one, which the next start runs
 */

/** A search that will succeed has done so by now. */
const SEARCH_MS = 6000;

let shown = "";
let hasSearched = false;
let isBarred = false;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let search;
let redraw = () => {};

/** @param {import("./messages.js").Stop} stop */
export function explain(stop) {
  return {
    elsewhere: t("Harbor Reach is open in another tab. Only one can be used at a time."),
    erased: t("The browser has erased this app’s data. Start again, from a backup if you have one."),
    unsupported: t(
      "This browser can’t keep the app’s data. Leave private browsing, allow cookies and site data in its settings, or update it.",
    ),
    no_webassembly: t(
      "This browser has WebAssembly turned off, which the app needs. On an iPhone, turn off Lockdown Mode for this site. Otherwise, turn it on in the browser’s settings, or try another browser.",
    ),
    unreachable: t("The app could not be loaded. Check the Wi-Fi."),
    broken: t("The app has stopped. Your messages are still on this phone."),
  }[stop];
}

/** @param {Facts} facts */
export function showNotes(facts) {
  redraw = () => showNotes(facts);
  const { storing, alteredFile = "", status, stop, detail, hasNewApp } = facts;
  if (!status?.me || status.gateway || status.detour || status.visits.some((it) => it.status.gateway)) {
    clearTimeout(search);
    [search, hasSearched] = [undefined, false];
  } else {
    search ??= setTimeout(() => ((hasSearched = true), redraw()), SEARCH_MS);
  }
  const isNewInBrowser = !isWalkUp && status && !status.me && !matchMedia("(display-mode: standalone)").matches;
  const isCutOff = isBarred && !status?.gateway;
  const look = JSON.stringify([language, storing, stop, hasSearched, isCutOff, isNewInBrowser, hasNewApp]);
  if (look === shown) return;
  shown = look;
  const line = (/** @type {import("../dom.js").Child[]} */ ...children) => el("p", { role: "status" }, ...children);
  fill(
    byId("device-note"),
    isWalkUp &&
      line(
        t(
          "Less private: whoever runs or uses this Wi-Fi, or any Wi-Fi where you open this page, could read your messages and pose as you.",
        ),
      ),
    storing === "busy" && line(t("Storing the app on this phone. Stay online for a moment.")),
    storing === "blocked" &&
      line(
        t(
          "This browser blocks storage, so your identity and messages are lost if this page closes or reloads. Keep it open, or allow cookies and site data in the browser’s settings.",
        ),
      ),
    storing === "full" &&
      line(
        t(
          "This phone can’t store anything, most likely as it is full, so this page uses a temporary identity. If you need help, call now, even if you have called before. Keep the page open for the answer. Your own messages are back once you free some space and reload.",
        ),
      ),
    storing === "held" &&
      line(
        t(
          "Harbor Reach is open in another tab, which doesn’t answer. Close that one and reload to get your messages. Until then, this page can call for help from a temporary identity.",
        ),
      ),
    storing === "unreadable" &&
      line(
        t(
          "This version of the app can’t open what this phone has stored, and leaves it as it is. This page can call for help from a temporary identity. Keep it open for the answer.",
        ),
      ),
    storing === "altered" &&
      line(
        t(
          "The county’s site has a faulty file ({file}), so the app can’t be stored on this phone. Tell whoever runs the site.",
          { file: alteredFile },
        ),
      ),
    storing === "failed" &&
      !stop &&
      line(t("The app is not stored on this phone yet. Open it again while you have internet.")),
    isNewInBrowser && line(t("First add this page to your Home Screen, and open it from there.")),
    stop &&
      line(
        detail,
        button(stop === "elsewhere" ? t("Use it here") : t("Start again"), () => location.reload(), "plain"),
      ),
    // A reload would end a temporary identity.
    hasNewApp &&
      !stop &&
      storing === "done" &&
      line(
        t("A new version of the app has arrived."),
        button(t("Start again"), () => location.reload(), "plain"),
      ),
    !stop &&
      isCutOff &&
      line(
        t("This browser has refused this page the local network, which it may need to reach a gateway."),
        button(t("Find a gateway"), showFind, "plain"),
      ),
    !stop && !isCutOff && hasSearched && line(button(t("Find a gateway"), showFind, "plain")),
  );
}

/** Browsers know at most one of these. A refusal shows while the phone is prepared, and not first in a storm. */
async function watchLocalNetwork() {
  const names = /** @type {PermissionName[]} */ (/** @type {string[]} */ (["local-network", "local-network-access"]));
  const permission = await Promise.any(names.map((name) => navigator.permissions.query({ name })));
  (permission.onchange = () => {
    isBarred = permission.state === "denied";
    redraw();
  })();
}

if (!isWalkUp) watchLocalNetwork().catch(() => {});
onLanguage(() => redraw());
settingsSections.push(() => isWalkUp && !viewed && button(t("Move to a safer app"), showMove));
settingsSections.push(
  () => !viewed && button(t("Ring when this page is closed"), async () => (await screen("bell")).setUpBell()),
);
