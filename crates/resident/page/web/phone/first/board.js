// The alerts and notices that the gateway shows to anyone. Like the page itself, they rest on that gateway's word.

import { card as alertCard, preference } from "../../alerts/card.js";
import { button, el, fill } from "../../dom.js";
import { t } from "../../language.js";
import { card } from "../../notices/card.js";
import { forgetSheet, printNotices } from "../../notices/sheet.js";
import { callForm } from "./form.js";
import { facts } from "./handover.js";

/** @import {Alert, Notice} from "../../types.js" */
/** @typedef {{run: string, unix_s: number, can_call: boolean, alerts: (Alert & {expires_s: number})[]}} Board */

const LOOK_MS = 10_000;
/** Notices are many, and change slowly. */
const LOOKS_A_NOTICE_LOOK = 6;
const PATIENCE_MS = 30_000;
const MOST_NOTICES = 200;
/** What the app knows of an alert, and a gateway has no need to say. */
const USUAL = { nodes: [], stands_at: [], is_here: true };

export const alerts = el("div", { className: "alert-list", role: "log" });
export const notices = el("div", { className: "notice-list" });
/** @type {Board | undefined} */
let board;
/** @type {Notice[]} */
let posted = [];
/** @type {number | undefined} When the gateway last answered, if it has failed to since. */
let checked_s;
const looks = new Map();

preference.language = () => facts.language ?? "";

/**
 * Drawing again would close the other languages, and a screen reader would say it all.
 * @param {HTMLElement} list
 * @param {import("../../dom.js").Child[]} children
 */
function redraw(list, children) {
  const fresh = el("div", {}, ...children);
  if (looks.get(list) !== fresh.textContent) looks.set(list, fresh.textContent) && fill(list, ...children);
}

export function drawBoard() {
  const now_s = Date.now() / 1000;
  // Neither the phone's clock nor the gateway's ends an alert alone.
  const live = board?.alerts.filter((it) => Math.min(now_s, board?.unix_s ?? 0) < it.expires_s) ?? [];
  const stateOf = (/** @type {(typeof live)[number]} */ { flags, expires_s }) =>
    flags.includes("all_clear") ? "all_clear" : now_s < expires_s ? "current" : "unsure";
  redraw(
    alerts,
    live.map((it) => alertCard({ ...it, ...USUAL, state: stateOf(it), checked_s: checked_s ?? null })),
  );
  const up = posted.filter(({ expires_s }) => now_s < expires_s);
  const rest =
    up.length > MOST_NOTICES &&
    el("p", {}, t("Further notices in Harbor Reach: {count}", { count: up.length - MOST_NOTICES }));
  const list = [
    el("h2", {}, t("Notices")),
    ...up.slice(0, MOST_NOTICES).map((it) => card(it)),
    rest,
    button(t("Print"), () => printNotices(up)),
  ];
  redraw(notices, up.length > 0 ? list : []);
  callForm.hidden = board?.can_call === false;
}

/** @param {string} name */
async function download(name) {
  return (await fetch(name, { signal: AbortSignal.timeout(PATIENCE_MS) })).json();
}

/** @param {(hasRestarted: boolean) => void} onAnswer Told of each but the first, and whether it is from another run of a gateway */
export async function watchBoard(onAnswer) {
  let [heard_s, noticesIn] = [0, 0];
  while (facts.app !== "identity") {
    const [before, wantsNotices] = [board, noticesIn-- <= 0];
    const later =
      wantsNotices && download("notices.json").then((all) => ([posted, noticesIn] = [all, LOOKS_A_NOTICE_LOOK]));
    const outcome = Promise.allSettled([later]);
    try {
      [board, heard_s, checked_s] = [await download("alerts.json"), Date.now() / 1000, undefined];
      if (before) onAnswer(before.run !== board?.run);
    } catch {
      checked_s = heard_s;
    }
    drawBoard();
    await outcome.then(drawBoard);
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
  }
  forgetSheet();
}
