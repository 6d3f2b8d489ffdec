// The Family screen: each relative's latest word and its age, and whether they have the resident's.

import { ask, newLabel, status } from "../backend.js";
import { showDialog } from "../dialogs/dialog.js";
import { arrange, button, coalesced, el, fill, icon } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { avatar } from "../views/avatar.js";
import { showReach } from "../views/chat.js";
import { ago, hasFailed, nameOf, ownState, summary } from "../words.js";
import { showCheckIn, showChooseFamily, toEach } from "./check-in.js";
import { withConsent } from "./consent.js";
import { headline, iconOf } from "./items.js";

/** @import {Conversation, Message, Relative} from "../types.js" */

/** Draws the screen that is open, if any. */
let draw = async () => {};

export const refreshFamily = coalesced(() => draw());

export function showFamily() {
  const [reach, list, actions] = [
    el("p", { className: "network" }),
    el("ul", { className: "family" }),
    el("div", { className: "pair" }),
  ];
  const dialog = showDialog(t("Family"), reach, list, actions);
  const nobody = el("li", { className: "hint" }, t("Choose your family, to see here who is safe."));
  /** @type {Conversation[]} */
  let silent = [];
  let seenAlarms = alarms();
  const askSilent = button(t("Ask those who are silent"), () => toEach(silent, askAfter));
  fill(
    actions,
    askSilent,
    button(t("Choose your family"), showChooseFamily),
    button(t("Tell your family"), () => showCheckIn(), "primary"),
  );
  draw = async () => {
    // This screen may be left open for hours, and must hide no emergency or alert.
    if (alarms() > seenAlarms) dialog.close();
    seenAlarms = alarms();
    if (!dialog.open) return;
    const relatives = await ask("family", {});
    showReach(reach, status().network);
    // A row that looks the same stays, and so keeps the focus.
    const kept = (/** @type {Element} */ fresh) => [...list.children].find((old) => old.isEqualNode(fresh)) ?? fresh;
    arrange(list, relatives.length > 0 ? relatives.map((it) => kept(row(it, dialog))) : [nobody]);
    silent = relatives.filter((it) => it.is_worth_asking).map((it) => it.conversation);
    silent = silent.filter(({ consent }) => consent === "needless" || consent === "given");
    askSilent.hidden = silent.length < 2;
  };
  return refreshFamily();
}

function alarms() {
  return status().attention.unseen_emergencies + status().alerts.filter((it) => !it.is_read).length;
}

/** @param {Conversation} conversation */
function askAfter({ key: contact }) {
  return ask("send", { contact, label: newLabel(), content: { item: { item: { kind: "ask" }, words: "" } } });
}

/**
 * @param {Relative} relative
 * @param {HTMLDialogElement} dialog
 */
function row({ conversation, heard, check_in, need, our_check_in, asked, is_asking, is_worth_asking }, dialog) {
  const open = () => {
    dialog.close();
    openChat(conversation.key);
  };
  const words = [...new Map([need, check_in, heard].flatMap((it) => (it ? [[it.id, it]] : []))).values()].reverse();
  const mayAsk = conversation.consent !== "forbidden" && (is_worth_asking || !asked);
  const item = el(
    "li",
    {},
    el(
      "div",
      { className: "who" },
      avatar(conversation),
      fill(button("", open, "plain"), el("bdi", {}, nameOf(conversation))),
      is_asking
        ? button(t("Answer"), () => showCheckIn(conversation.key), "primary")
        : mayAsk && button(t("Ask"), () => withConsent(conversation, () => askAfter(conversation))),
    ),
    ...(words.length > 0 ? words.map(theirWord) : [el("p", { className: "said" }, icon("clock"), t("No word yet"))]),
    conversation.is_walk_up && el("p", { className: "hint" }, `${t("Walk-up")} · ${t("This is less private")}`),
    ...[our_check_in, asked].map((it) => it && ourWord(it)),
  );
  item.dataset.key = `${conversation.key} ${conversation.consent}`;
  return item;
}

/** @param {Message} message */
function theirWord(message) {
  const sign = message.is_emergency ? "alert" : message.item ? iconOf(message.item) : "chat";
  return el(
    "p",
    { className: `said ${sign}` },
    icon(sign),
    el("bdi", {}, summary(message)),
    el("small", {}, ago(message.written_at_ms)),
  );
}

/** @param {Message} message */
function ourWord(message) {
  const facts = [message.item && headline(message.item), ago(message.written_at_ms), ownState(message)?.text];
  return el("p", { className: hasFailed(message) ? "problem" : "hint" }, `${t("You")}: ${facts.join(" · ")}`);
}
