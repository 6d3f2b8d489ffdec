// A contact's details: the safety number, their name and card, blocking, and clearing the conversation.

import { ask, status } from "../backend.js";
import { button, el } from "../dom.js";
import { showPassOn } from "../family/pass-on.js";
import { t } from "../language.js";
import { nameOf } from "../words.js";
import { copyButton, field, form, showConfirm, showDialog } from "./dialog.js";

/** @import {Conversation, Trust} from "../types.js" */

/**
 * @param {Conversation} conversation
 * @param {number} revision The resident has it on screen as of this
 */
export function showDetails(conversation, revision) {
  const { key: contact, party, name, is_named, card, trust, safety_number, is_walk_up } = conversation;
  const closing = (/** @type {string} */ text, /** @type {() => unknown} */ act, className = "") =>
    button(
      text,
      async () => {
        await act();
        dialog.close();
      },
      className,
    );
  const trusting = (/** @type {Trust} */ trust) => () => ask("set_trust", { contact, trust });
  const groups = safety_number.split(" ").map((group) => el("span", {}, `${group} `));
  const newName = el("input", {
    value: is_named ? name : (conversation.claimed_name ?? ""),
    required: true,
    autocomplete: "off",
    dir: "auto",
  });
  const rename = () => ask("add_contact", { card, name: newName.value, replace: false }).then(() => dialog.close());
  const dialog = showDialog(
    nameOf(conversation),
    is_walk_up &&
      el(
        "p",
        { className: "note" },
        t("They started on a gateway’s own page. Whoever runs that gateway could read their messages or pose as them."),
      ),
    party === "unidentified" &&
      el("p", { className: "hint" }, t("Their card has not come yet. You can answer them already.")),
    ...(party !== "person"
      ? []
      : [
          el("h3", {}, t("Safety number")),
          el("p", { className: "safety-number", dir: "ltr" }, ...groups),
          el(
            "p",
            { className: "hint" },
            t("Compare it with the one on their screen, in person or by voice. If they match, nobody is between you."),
          ),
          trust === "verified" && closing(t("Clear verification"), trusting("accepted")),
          trust === "accepted" && closing(t("Mark as verified"), trusting("verified"), "primary"),
          el("hr"),
          form([field(t("Name"), newName)], trust === "stranger" ? t("Accept as a contact") : t("Rename"), rename, ""),
          el(
            "div",
            { className: "pair" },
            closing(t("Pass on their card"), () => showPassOn(conversation)),
            copyButton(t("Copy their card"), is_named ? `${name} ${card}` : card),
          ),
          el("hr"),
        ]),
    el(
      "div",
      { className: "pair" },
      closing(t("Clear messages"), () => showClear(contact, revision)),
      trust === "blocked"
        ? closing(t("Unblock"), () => ask("unblock", { contact }))
        : party !== "dispatch" && party !== "caller" && closing(t("Block"), () => showBlock(conversation), "alarming"),
    ),
  );
}

/**
 * @param {string} contact
 * @param {number} revision
 */
export function showClear(contact, revision) {
  const warning = status().me?.is_desk
    ? t("Its messages and files are erased from this device. Calls stay in the log, open or closed.")
    : t(
        "Its messages and files are erased from this device. Open emergencies stay, and so do messages still on their way.",
      );
  showConfirm(t("Clear this conversation?"), warning, t("Clear"), () => ask("clear", { contact, revision }));
}

/** @param {import("../words.js").Named} conversation */
export function showBlock(conversation) {
  const warning = t("All that they send will be thrown away, even an emergency. They are not told.");
  const block = () => ask("set_trust", { contact: conversation.key, trust: "blocked" });
  showConfirm(t("Block {name}?", { name: nameOf(conversation) }), warning, t("Block"), block);
}
