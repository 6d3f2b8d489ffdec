// The notice board: where there is water, food, fuel or shelter. It never makes a sound.

import { ask, ownStatus, status, viewed } from "../backend.js";
import { field, showDialog } from "../dialogs/dialog.js";
import { button, coalesced, el, fill } from "../dom.js";
import { language, t } from "../language.js";
import { KINDS, card } from "./card.js";
import { forgetSheet, printNotices } from "./sheet.js";
import { screen } from "../screens.js";

/** @import {Notice} from "../types.js" */

/** The rest are reached by choosing a kind. */
const MOST_DRAWN = 200;

const list = el("div", { className: "notice-list" });
let [chosenKind, shown] = ["", ""];

/** The network on screen, after any host where the resident is. */
function boards() {
  const host = viewed ? undefined : ownStatus().visits.find((it) => it.is_here && it.has_treaty);
  return [...(host ? [host] : []), { network: viewed, name: "", status: status() }];
}

/** The words on the button that opens the board, or none if there is no use for one. */
export function noticesLabel() {
  const count = boards().reduce((sum, it) => sum + (it.status.notices?.count ?? 0), 0);
  if (count > 0) return t("Notices: {count}", { count });
  return status().notices?.places ? t("Notices") : "";
}

export function showNotices() {
  const options = Object.entries(KINDS).map(([value, name]) => el("option", { value }, name()));
  const kind = el("select", {}, el("option", { value: "" }, t("All notices")), ...options);
  kind.onchange = () => {
    chosenKind = kind.value;
    refreshNotices();
  };
  [chosenKind, shown] = ["", ""];
  showDialog(t("Notices"), field(t("Show"), kind), list).addEventListener("close", forgetSheet);
  refreshNotices();
}

export const refreshNotices = coalesced(async () => {
  const { gateway, notices } = status();
  if (!list.isConnected) return;
  const minute = Math.floor(Date.now() / 60_000);
  const look = JSON.stringify([boards().map((it) => it.status.notices), !gateway, chosenKind, language, minute]);
  if (look === shown) return;
  shown = look;

  const each = boards().map(async ({ network, name }) => {
    const all = await ask("notices", {}, network);
    // A host may give its poster the name of one of ours.
    return all.map((it) => ({ ...it, from: name ? `${name}: ${it.from}` : it.from, isOurs: !name }));
  });
  const chosen = (await Promise.all(each)).flat().filter(({ kind }) => [kind, ""].includes(chosenKind));
  const draw = (/** @type {(typeof chosen)[number]} */ it) => card(it, { actions: it.isOurs ? revisions(it) : [] });
  fill(
    list,
    el(
      "div",
      { className: "actions" },
      notices.places &&
        button(t("Post a notice"), async () => (await screen("noticeForm")).showNoticeForm(), "primary"),
      chosen.length > 0 && button(t("Print"), () => printNotices(chosen)),
    ),
    notices.waiting > 0 && el("p", { className: "note" }, t("No gateway has your latest change yet.")),
    !notices.is_whole &&
      el("p", { className: "note" }, t("Your network’s notices may have changed since this app last heard.")),
    chosen.length === 0 && el("p", { className: "hint" }, t("Nothing here yet.")),
    ...chosen.slice(0, MOST_DRAWN).map(draw),
    chosen.length > MOST_DRAWN &&
      el("p", {}, t("Further notices in Harbor Reach: {count}", { count: chosen.length - MOST_DRAWN })),
  );
});

/** @param {Notice} notice */
function revisions(notice) {
  const plain = (/** @type {string} */ place) => place.trim().split(/\s+/).join(" ").toLowerCase();
  const { places } = status().notices;
  if (!places || (places.length > 0 && !places.map(plain).includes(plain(notice.place)))) return [];
  return [
    button(t("Update"), async () => (await screen("noticeForm")).showNoticeForm(notice)),
    button(t("Take it down"), async () => (await screen("noticeForm")).confirmTakedown(notice)),
  ];
}
