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
    case "missing":
      return item.is_closed
        ? t("The report about {name} ({who}) is closed", { name: item.name, who: item.who })
        : t("Missing: {name} ({who})", { name: item.name, who: item.who });
    case "postcard":
    case "open_postcards":
    case "post_fate":
      return t("Postcard");
    case "post_answer":
      return item.is_partial ? t("Answer, without its file or its end") : t("Answer to a postcard");
    case "need_ended":
      return t("My earlier call for supplies is over");
    case "earlier_emergency":
      return t("My earlier emergency, sent again");
    case "position":
      return t("Position");
    case "card":
      return item.name ? t("Card of {name}", { name: item.name }) : t("A contact’s card");
  }
}

/** @param {Item} item */
export function iconOf(item) {
  if (item.kind === "check_in") return item.needs_supplies ? "box" : "heart";
  return {
    ask: "bell",
    missing: "person",
    postcard: "chat",
    open_postcards: "chat",
    post_fate: "chat",
    post_answer: "chat",
    need_ended: "check",
    earlier_emergency: "alert",
    position: "pin",
    card: "person",
  }[item.kind];
}

/** @param {number} count */
export function people(count) {
  return count > 1 ? t("{count} people", { count }) : t("1 person");
}
