// One alert, as residents read it.

import { el } from "../dom.js";
import { language, t } from "../language.js";
import { clock } from "../times.js";
import { allPlaces, doubts, isInForce, partly, placesOf, summary } from "./details.js";

/** @import {Alert} from "../types.js" */
/** @import {Child} from "../dom.js" */

/** The language that the resident has chosen, if any. */
export const preference = { language: () => "" };

/**
 * In the language that the resident chose, or else in one of the browser's, which the page itself may lack,
 * or else in the alerter's first.
 * @param {Alert} alert
 */
export function wordingOf({ wordings }) {
  const wanted = [preference.language(), ...navigator.languages, language].filter(Boolean);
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
export function titleOf({ state, from, is_test, thread, issued_s, flags, stands_at, may_stand }) {
  const name = from ?? "";
  if (state === "withdrawn" || !from) return t("Withdrawn: the network no longer trusts this alert’s sender");
  const drill = is_test ? `. ${t("This is a drill.")}` : "";
  if (state === "all_clear") return t("All clear, from {name}", { name }) + drill;
  if (may_stand) return t("May still be in force, from {name}", { name }) + drill;
  if (state === "cancelled" && flags.includes("all_clear"))
    return t("All-clear taken back by {name}", { name }) + drill;
  if (stands_at.length > 0) return t("Cancelled by {name}, but only in some places", { name }) + drill;
  if (state === "cancelled") return t("Cancelled by {name}", { name }) + drill;
  if (state === "expired") return t("Expired alert from {name}", { name }) + drill;
  if (is_test) return t("Only a test, from {name}", { name });
  return issued_s > thread ? t("Updated alert from {name}", { name }) : t("Alert from {name}", { name });
}

/** @param {Alert} alert */
function details({ issued_s, expires_s, nodes, stands_at, is_here, is_waiting, state, may_stand, can_revise, thread }) {
  return [
    clock(1000 * issued_s),
    expires_s && state !== "withdrawn" && t("Until {time}", { time: clock(1000 * expires_s) }),
    nodes.length > 0 && stands_at.length === 0 && placesOf(nodes),
    !is_here && t("Not for your area"),
    state === "unsure" && t("This may have expired. Check this device’s clock."),
    state === "expired" &&
      !may_stand &&
      1000 * (expires_s ?? 0) < Date.now() &&
      t("It has expired by the date that its sender gave it."),
    is_waiting && t("No gateway has it yet"),
    // The app's refusals and cautions name it so.
    can_revise && t("Alert {number}", { number: thread }),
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
  const isCalm = alert.state === "all_clear" || alert.may_stand;
  const kind = isCalm ? "calm" : !isInForce(alert) ? "ended" : alert.is_test ? "drill" : "in-force";
  return el(
    "article",
    { className: `public-alert ${kind}`, ariaLabel: titleOf(alert) },
    el("h2", {}, titleOf(alert)),
    alert.stands_at.length > 0 && el("p", { className: "summary" }, partly(alert)),
    kind !== "ended" && summary(alert, alert.wordings.indexOf(wording)),
    words(wording),
    ...doubts(alert),
    others.length > 0 && el("details", {}, el("summary", {}, t("Other languages")), ...others.map(words)),
    el("p", { className: "details" }, details(alert).join(" · ")),
    allPlaces(alert),
    el("div", { className: "actions" }, ...actions),
  );
}
