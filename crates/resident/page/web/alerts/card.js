// One alert, as residents read it.

import { el } from "../dom.js";
import { language, t } from "../language.js";
import { memo } from "../memos.js";
import { clock } from "../words.js";

/** @import {Alert} from "../types.js" */
/** @import {Child} from "../dom.js" */

/** More gateways than this are only counted. */
const MOST_NAMED = 4;

/** @param {Alert} alert */
export function isInForce({ state }) {
  return state === "current" || state === "unsure";
}

/**
 * In the language that the resident chose, or else in one of the browser's, which the page itself may lack,
 * or else in the alerter's first.
 * @param {Alert} alert
 */
export function wordingOf({ wordings }) {
  const wanted = [memo("language"), ...navigator.languages, language].filter(Boolean);
  const closest = (/** @type {string} */ tag) => {
    const best = Math.max(1, ...wordings.map((it) => likeness(it.language, tag)));
    return wordings.find((it) => likeness(it.language, tag) === best);
  };
  return wanted.map(closest).find(Boolean) ?? wordings[0];
}

/**
 * How many of their language, script and region two tags share, in that order.
 * @param {string[]} tags
 */
function likeness(...tags) {
  const [one, other] = tags.map((tag) => {
    try {
      const { language, script, region } = new Intl.Locale(tag).maximize();
      return [language, script, region];
    } catch {
      return [tag.toLowerCase().split("-")[0]];
    }
  });
  const first = one.findIndex((part, place) => part !== other[place]);
  return first < 0 ? one.length : first;
}

/** @param {Alert} alert */
export function titleOf({ state, from, is_test, thread, issued_s }) {
  const name = from ?? "";
  if (state === "withdrawn" || !from) return t("Withdrawn: the network no longer trusts this alert’s sender");
  const drill = is_test ? `. ${t("This is a drill.")}` : "";
  if (state === "cancelled") return t("Cancelled by {name}", { name }) + drill;
  if (state === "expired") return t("Expired alert from {name}", { name }) + drill;
  if (is_test) return t("Only a test, from {name}", { name });
  return issued_s > thread ? t("Updated alert from {name}", { name }) : t("Alert from {name}", { name });
}

/** @param {string[]} nodes */
export function placesOf(nodes) {
  const places = nodes.length > MOST_NAMED ? t("{count} gateways", { count: nodes.length }) : nodes.join(", ");
  return t("Near {places}", { places });
}

/** @param {Alert} alert */
function details({ issued_s, expires_s, nodes, is_here, is_waiting, state }) {
  return [
    clock(1000 * issued_s),
    expires_s && state !== "withdrawn" && t("Until {time}", { time: clock(1000 * expires_s) }),
    nodes.length > 0 && placesOf(nodes),
    !is_here && t("Not for your area"),
    state === "unsure" && t("This may have expired. Check this device’s clock."),
    state === "expired" &&
      1000 * (expires_s ?? 0) < Date.now() &&
      t("It has expired by the date that its sender gave it."),
    is_waiting && t("No gateway has it yet"),
  ].filter(Boolean);
}

/**
 * @param {Alert} alert
 * @param {Child[]} actions
 */
export function card(alert, ...actions) {
  const wording = wordingOf(alert);
  const words = (/** @type {typeof wording} */ { language, text }) =>
    el("p", { className: "words", lang: language, dir: "auto" }, text);
  const others = alert.wordings.filter((it) => it !== wording);
  const kind = !isInForce(alert) ? "ended" : alert.is_test ? "drill" : "in-force";
  return el(
    "article",
    { className: `public-alert ${kind}`, ariaLabel: titleOf(alert) },
    el("h2", {}, titleOf(alert)),
    words(wording),
    others.length > 0 && el("details", {}, el("summary", {}, t("Other languages")), ...others.map(words)),
    el("p", { className: "details" }, details(alert).join(" · ")),
    el("div", { className: "actions" }, ...actions),
  );
}
