// A check-in, a question, a position or a card in a resident's words.

import { t } from "../language.js";

/** @import {Item} from "../types.js" */

/** @param {Item} item */
export function headline(item) {
  switch (item.kind) {
    case "check_in": {
      const word = item.needs_supplies ? t("I need supplies") : t("I’m safe");
      return item.people ? `${word} · ${people(item.people)}` : word;
    }
    case "ask":
      return t("Are you safe?");
    case "need_ended":
      return t("My earlier call for supplies is over");
    case "position":
      return t("Position");
    case "card":
      return item.name ? t("Card of {name}", { name: item.name }) : t("A contact’s card");
  }
}

/** @param {Item} item */
export function iconOf(item) {
  if (item.kind === "check_in") return item.needs_supplies ? "box" : "heart";
  return { ask: "bell", need_ended: "check", position: "pin", card: "person" }[item.kind];
}

/** @param {number} count */
export function people(count) {
  return count > 1 ? t("{count} people", { count }) : t("1 person");
}
