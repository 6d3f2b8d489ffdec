// What a bubble shows of a check-in, a question, a position or a card, and what its reader can do with it.

import { showAddContact } from "../dialogs/contact.js";
import { button, el, icon } from "../dom.js";
import { t } from "../language.js";
import { showCheckIn } from "./check-in.js";
import { headline, iconOf } from "./items.js";
import { directionsTo } from "./position.js";

/** @import {Item, Message} from "../types.js" */

/** @param {Item} item */
export function itemHeading(item) {
  const sign = iconOf(item);
  return el("strong", { className: `item ${sign}` }, icon(sign), el("bdi", {}, headline(item)));
}

/**
 * @param {Message} message
 * @param {boolean} isOurs
 */
export function itemActions({ item, directions, contact }, isOurs) {
  if (item?.kind === "position" && directions) return directionsTo(item.at, directions, isOurs);
  if (isOurs) return;
  if (item?.kind === "ask") return button(t("Answer"), () => showCheckIn(contact), "inside");
  if (item?.kind === "card") {
    const link = `#name=${encodeURIComponent(item.name)}&card=${item.card}`;
    return button(t("Add this card"), () => showAddContact(link), "inside");
  }
}
