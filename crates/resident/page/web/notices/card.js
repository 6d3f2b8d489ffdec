// One notice, on screen or on paper.

import { ago } from "../ago.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { clock } from "../times.js";

/** @import {Notice, NoticeKind} from "../types.js" */
/** @import {Child} from "../dom.js" */

/** @type {Record<NoticeKind, () => string>} */
export const KINDS = {
  water: () => t("Water"),
  food: () => t("Food"),
  fuel: () => t("Fuel"),
  shelter: () => t("Shelter"),
  road_closed: () => t("Road closed"),
  other: () => t("Other notice"),
};

/** @param {Notice} notice */
export function titleOf({ kind, place }) {
  return `${KINDS[kind]()} · ${place}`;
}

/**
 * @param {Notice} notice
 * @param {{isOnPaper?: boolean, actions?: Child[]}} [options] Paper is read on another day, and so gives dates.
 */
export function card(notice, { isOnPaper = false, actions = [] } = {}) {
  const { hours, text, near, from, posted_s, expires_s } = notice;
  const besideMs = isOnPaper ? 0 : Date.now();
  const details = [
    t("Posted {time}", { time: isOnPaper ? clock(1000 * posted_s, besideMs) : ago(1000 * posted_s) }),
    from,
    near && t("Near {places}", { places: near }),
    t("Until {time}", { time: clock(1000 * expires_s, besideMs) }),
  ];
  return el(
    "article",
    { className: "public-notice", ariaLabel: titleOf(notice) },
    el("h3", { dir: "auto" }, titleOf(notice)),
    hours && el("p", { dir: "auto" }, t("Hours: {hours}", { hours })),
    text && el("p", { dir: "auto" }, text),
    el("p", { className: "details" }, details.filter(Boolean).join(" · ")),
    actions.length > 0 && el("div", { className: "actions" }, ...actions),
  );
}
