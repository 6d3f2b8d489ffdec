// The Family screen: each relative's latest word and its age, and whether they have the resident's.

import { ago } from "../ago.js";
import { ask, newLabel, status } from "../backend.js";
import { showDialog } from "../dialogs/dialog.js";
import { arrange, button, coalesced, el, fill, icon } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { avatar } from "../views/avatar.js";
import { showReach } from "../views/chat.js";
import { hasFailed, nameOf, ownState, summary } from "../words.js";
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
function row(relative, dialog) {
  const { conversation, heard, check_in, emergency, our_check_in, asked, is_asking, is_worth_asking } = relative;
  const open = () => {
    dialog.close();
    openChat(conversation.key);
  };
  // A need is shown only while it stands, and an emergency that is given is later than any "I'm safe".
  const safe = check_in?.item?.kind === "check_in" && !check_in.item.needs_supplies ? check_in : null;
  const words = latestFirst([...relative.needs, emergency ?? safe, heard]);
  const ours = latestFirst([...relative.our_needs.filter((it) => it.state !== "cancelled"), our_check_in]);
  const isInDoubt = relative.is_from_backup || relative.is_from_block;
  const mayAsk = conversation.consent !== "forbidden" && (is_worth_asking || !asked) && (isInDoubt || !is_asking);
  const item = el(
    "li",
    {},
    el(
      "div",
      { className: "who" },
      avatar(conversation),
      fill(button("", open, "plain"), el("bdi", {}, nameOf(conversation))),
      is_asking && button(t("Answer"), () => showCheckIn(conversation.key), "primary"),
      mayAsk && button(t("Ask"), () => withConsent(conversation, () => askAfter(conversation))),
    ),
    relative.is_from_backup &&
      el(
        "p",
        { className: "note" },
        t("This app was restored, or another device had your identity, so this may be out of date."),
      ),
    relative.is_from_block &&
      el(
        "p",
        { className: "note" },
        t("Something that they sent while blocked was thrown away, so this may be out of date."),
      ),
    ...words.map((it) => theirWord(it, relative.is_safe)),
    words.length === 0 && el("p", { className: "said" }, icon("clock"), t("No word yet")),
    conversation.is_walk_up && el("p", { className: "hint" }, `${t("Walk-up")} · ${t("This is less private")}`),
    ...[...ours, asked].map((it) => it && ourWord(it)),
    relative.is_ours_from_backup &&
      el("p", { className: "hint" }, t("They may still see a call of yours that this app’s backup lacks.")),
  );
  item.dataset.key = `${conversation.key} ${conversation.consent}`;
  return item;
}

/**
 * Of those that say the same, it keeps the latest.
 * @param {(Message | null)[]} messages
 */
function latestFirst(messages) {
  const all = messages.filter((it) => it !== null).sort((a, b) => (a.place < b.place ? 1 : -1));
  const isLike = (/** @type {Message} */ a, /** @type {Message} */ b) =>
    summary(a) === summary(b) && a.is_emergency === b.is_emergency && a.item?.kind === b.item?.kind;
  return all.filter((it, at) => all.findIndex((other) => isLike(it, other)) === at);
}

/**
 * @param {Message} message
 * @param {boolean} isSafe
 */
function theirWord(message, isSafe) {
  const own = message.is_emergency ? "alert" : message.item ? iconOf(message.item) : "chat";
  const sign = own === "heart" && !isSafe ? "clock" : own;
  return el(
    "p",
    { className: `said ${sign}` },
    icon(sign),
    el("bdi", {}, summary(message) || (message.is_emergency ? t("Emergency") : t("A message that you deleted"))),
    el("small", {}, ago(message.written_at_ms)),
  );
}

/** @param {Message} message */
function ourWord(message) {
  const facts = [message.item && headline(message.item), ago(message.written_at_ms), ownState(message)?.text];
  return el("p", { className: hasFailed(message) ? "problem" : "hint" }, `${t("You")}: ${facts.join(" · ")}`);
}
