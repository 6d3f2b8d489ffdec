// What an alert says besides its words, and what the app can't be sure of.

import { el } from "../dom.js";
import { t } from "../language.js";
import { clock } from "../times.js";

/** @import {Alert, AlertDetails} from "../types.js" */

/** More gateways than this are only counted. */
const MOST_NAMED = 4;

/** @type {Record<string, () => string>} */
const FLAGS = {
  all_clear: () => t("The danger is over"),
  evacuate: () => t("Evacuate"),
  shelter: () => t("Take shelter"),
  prepare: () => t("Get ready"),
  execute: () => t("Follow the instructions"),
  avoid: () => t("Avoid the danger"),
  monitor: () => t("Watch for news"),
  no_action: () => t("No action is advised"),
  future: () => t("Not immediate"),
  past: () => t("No action is needed any more"),
  extreme: () => t("Extreme danger"),
  severe: () => t("Severe danger"),
  moderate: () => t("Moderate danger"),
  minor: () => t("Minor danger"),
  possible: () => t("Possible, not certain"),
  unlikely: () => t("Unlikely"),
};

/** @param {Pick<Alert, "state">} alert */
export function isInForce({ state }) {
  return state === "current" || state === "unsure";
}

/** @param {string[]} nodes */
function named(nodes) {
  return nodes.length > MOST_NAMED ? t("{count} gateways", { count: nodes.length }) : nodes.join(", ");
}

/** @param {string[]} nodes */
export function placesOf(nodes) {
  return t("Near {places}", { places: named(nodes) });
}

/**
 * The line above one of its wordings.
 * @param {AlertDetails} details
 * @param {number} place That wording's
 */
export function summary({ onset_s, flags, events }, place) {
  const isOver = flags.includes("all_clear");
  const parts = [
    events[place],
    onset_s && !isOver && t("From {time}", { time: clock(1000 * onset_s) }),
    ...flags.filter((it) => !isOver || it === "all_clear").map((it) => FLAGS[it]?.()),
  ].filter(Boolean);
  return parts.length > 0 && el("p", { className: "summary", dir: "auto" }, parts.join(" · "));
}

/**
 * Where it is lifted and where it stands, if it is cancelled only in a part.
 * @param {Alert} alert
 */
export function partly({ nodes, stands_at }) {
  const places = { lifted: named(nodes), standing: named(stands_at) };
  return stands_at.length > 0 ? t("Cancelled only near {lifted}. It is still in force near {standing}.", places) : "";
}

/**
 * The names that its other lines only count.
 * @param {Alert} alert
 */
export function allPlaces({ nodes, stands_at }) {
  if (Math.max(nodes.length, stands_at.length) <= MOST_NAMED) return false;
  const [lifted, standing] = [nodes.join(", "), stands_at.join(", ")];
  const text = standing
    ? t("Cancelled only near {lifted}. It is still in force near {standing}.", { lifted, standing })
    : t("Near {places}", { places: lifted });
  return el("details", {}, el("summary", {}, t("Which gateways")), el("p", {}, text));
}

/** @param {Alert} alert */
export function doubts(alert) {
  const { state, checked_s, may_stand, is_time_unsure, is_from_former_alerter, is_in_question } = alert;
  const holds = isInForce(alert) || may_stand || state === "all_clear";
  return [
    may_stand && t("It has expired by its date, but its sender’s clock may have been slow."),
    holds && is_time_unsure && t("It was written at an unknown time, so it may be out of date."),
    holds && is_from_former_alerter && t("It is from a former alerter."),
    holds && checked_s && t("As of {time}. It may have changed since.", { time: clock(1000 * checked_s) }),
    is_in_question && t("This device can’t tell how long it waited for a gateway. Does it still stand?"),
  ]
    .filter(Boolean)
    .map((text) => el("p", { className: "doubt" }, String(text)));
}
