// The notices on one page of A4 or Letter, for a shelter's door.

import { el, fill, setText } from "../dom.js";
import { t } from "../language.js";
import { clock } from "../times.js";
import { card } from "./card.js";

/** @import {Notice} from "../types.js" */

/** @param {Notice[]} notices The nearest first, as the page may have no room for the rest */
export function printNotices(notices) {
  forgetSheet();
  const [cards, rest] = [el("div"), el("p", {}, "\u00a0")];
  const heading = el("h1", {}, t("Notices, as of {time}", { time: clock(Date.now(), 0) }));
  const sheet = el("section", { id: "notice-sheet", ariaHidden: "true" });
  fill(sheet, heading, cards, rest);
  document.body.append(sheet);
  document.body.classList.add("prints-sheet");
  for (const notice of notices) {
    cards.append(card(notice, { isOnPaper: true }));
    if (sheet.scrollHeight > sheet.clientHeight) {
      cards.lastChild?.remove();
      setText(rest, t("Further notices in Harbor Reach: {count}", { count: notices.length - cards.childElementCount }));
      break;
    }
  }
  // A phone's browser may draw the page only after this has returned, so the sheet stays until the list is closed.
  print();
}

export function forgetSheet() {
  document.body.classList.remove("prints-sheet");
  document.getElementById("notice-sheet")?.remove();
}
