// The register of who is safe: one field to find someone, then the resident's look-ups and her own records.

import { ago } from "../ago.js";
import { ask, status } from "../backend.js";
import { showAddContact } from "../dialogs/contact.js";
import { field, form, showConfirm, showDialog } from "../dialogs/dialog.js";
import { announce, arrange, button, byId, coalesced, el, fill, icon, setText } from "../dom.js";
import { people } from "../family/items.js";
import { isolated, t } from "../language.js";
import { notify } from "../news.js";
import { chime } from "../ringer.js";
import { openChat } from "../route.js";
import { nameOf, sentence } from "../words.js";
import { abroadHint, change, plainInput, showLeaveMessage, showPost, showPostList } from "./forms.js";
import { postcardButton } from "./postcards.js";
import { personRow, showMissing, showReport } from "./missing.js";

export { showPost };

/** @import {LeftMessage, LookUp, Posting, Progress, SafeRecord} from "../types.js" */

/** Draws the screen that is open, if any. */
let draw = async () => {};
let toldUnread = Infinity;
let isListOpen = false;
let seenAlarms = 0;
/** @type {Set<HTMLDialogElement>} */
const screens = new Set();

export const refreshRegister = coalesced(async () => {
  const { unread } = status().register;
  byId("find-count").hidden = unread === 0;
  setText(byId("find-count"), String(unread));
  if (unread > toldUnread) {
    const title = t("There is news in the register");
    chime();
    if (document.hasFocus()) announce(title);
    else notify(title, { tag: "register" }, () => showRegister());
  }
  toldUnread = unread;
  if (alarms() > seenAlarms) screens.forEach((it) => it.close());
  seenAlarms = alarms();
  await draw();
});

export function showRegister(typed = "") {
  const [who, word] = [plainInput({ required: true, value: typed }), plainInput()];
  const [contacts, lookUps, postings] = [el("div"), ...[0, 1].map(() => el("ul", { className: "family register" }))];
  const find = async () => {
    const isName = !/[\d@０-９＠]/.test(who.value);
    const all = isName ? await ask("conversations", { search: who.value, skip: null }) : [];
    const open = (/** @type {string} */ key) => () => {
      dialog.close();
      openChat(key);
    };
    fill(contacts, ...all.map((it) => button(nameOf(it), open(it.key), "plain")));
    if (all.length > 0) return;
    if (isName) throw new Error(t("No contact has that name. The register needs a phone number or an email address."));
    await change({ kind: "look_up", who: who.value, word: word.value });
    who.value = word.value = "";
  };
  const complain = (/** @type {unknown} */ error) =>
    fill(contacts, el("p", { className: "problem", role: "alert" }, sentence(error)));
  const fields = [
    field(
      t("Name, phone number or email address"),
      who,
      `${abroadHint()} ${t("They are told that someone looked, and not who.")}`,
    ),
    field(t("Family word, if you have one"), word),
  ];
  const dialog = showDialog(
    t("Find someone"),
    form(fields, t("Look up"), find),
    postcardButton(
      () => who.value,
      () => dialog.close(),
      complain,
    ),
    contacts,
    status().me?.is_desk && button(t("Missing people"), showMissing),
    lookUps,
    postings,
    el("div", { className: "pair" }, button(t("Post that I’m safe"), showPost), button(t("Post a list"), showPostList)),
  );
  let drawn = "";
  closeOnAlarm(dialog);
  draw = async () => {
    const { register, gateway, revision, me } = status();
    const look = `${register.revision} ${me?.is_desk || revision} ${gateway} ${new Date().getMinutes()}`;
    if (!dialog.open || look === drawn) return;
    drawn = look;
    const view = await ask("show_register", {});
    const others = view.postings.filter((it) => it.is_second_hand);
    const reported = me?.is_desk ? [] : await ask("missing_people", {});
    update(lookUps, [...view.look_ups.map((it) => lookUpRow(it, dialog)), ...reported.map((it) => personRow(it))]);
    update(postings, [
      ...view.postings.filter((it) => !it.is_second_hand).map((it) => postingRow(it, dialog)),
      ...(others.length > 0 ? [listRow(others)] : []),
    ]);
    if (register.unread > 0 && !document.hidden) await change({ kind: "mark_read" });
  };
  return refreshRegister();
}

/** @param {HTMLDialogElement} dialog It may be left open for hours, and must hide no emergency or alert. */
export function closeOnAlarm(dialog) {
  screens.add(dialog);
  dialog.addEventListener("close", () => screens.delete(dialog));
}

function alarms() {
  return status().attention.unseen_emergencies + status().alerts.filter((it) => !it.is_read).length;
}

/**
 * A row that looks the same stays, and so keeps the focus.
 * @param {Element} list
 * @param {Element[]} rows
 */
function update(list, rows) {
  const old = new Map([...list.children].map((row) => [row.textContent, row]));
  arrange(
    list,
    rows.map((row) => [old.get(row.textContent)].find((it) => it?.isEqualNode(row)) ?? row),
  );
}

/**
 * @param {Progress} progress
 * @param {string} done
 */
function progressLine(progress, done) {
  const text = {
    waiting: t("Waiting for a gateway of your own network"),
    limited: t("This gateway has reached a limit. The app keeps trying."),
    on_its_way: t("On its way to the register"),
    done,
  }[progress];
  return text && el("p", { className: "hint" }, text);
}

/**
 * @param {string} who
 * @param {HTMLElement | null} action
 */
function heading(who, action) {
  return el("div", { className: "who" }, el("h3", { dir: "ltr" }, who), action);
}

/**
 * @param {LookUp} lookUp
 * @param {HTMLDialogElement} dialog
 */
function lookUpRow(lookUp, dialog) {
  const { who, records, progress, message } = lookUp;
  const nothing = t("No record so far. That says nothing of how they are. Any that comes will show here.");
  const stop = button(t("Stop looking"), () => change({ kind: "stop_looking", who }));
  const row = el(
    "li",
    {},
    heading(who, stop),
    ...records.flatMap((it) => [...recordLines(it), el("p", { className: "hint" }, voucher(it))]),
    progressLine(progress, records.length > 0 ? "" : nothing),
    message && el("p", {}, `${t("You")}: `, el("bdi", {}, message[0])),
    message && progressLine(message[1], t("Left in the register. An answer comes as a new conversation.")),
    button(t("Leave a message"), () => showLeaveMessage(lookUp), "plain"),
    postcardButton(
      () => who,
      () => dialog.close(),
    ),
    status().desks.length > 0 && button(t("Report as missing"), () => showReport(who), "plain"),
  );
  row.dataset.key = String(lookUp.has_word);
  return row;
}

/** @param {SafeRecord} record */
export function recordLines(record) {
  const { name, needs_supplies, is_second_hand, words } = record;
  const word = is_second_hand ? t("Reported safe") : needs_supplies ? t("I need supplies") : t("I’m safe");
  const sign = needs_supplies ? "box" : "heart";
  const said = el("bdi", {}, `${isolated(name)}: ${word}`, record.people ? ` · ${people(record.people)}` : "");
  return [
    el("p", { className: `said ${sign}` }, icon(sign), said, el("small", {}, ago(record.written_at_ms))),
    words && el("p", { dir: "auto" }, words),
  ];
}

/** @param {SafeRecord} record */
export function voucher({ signed_by, has_word, is_second_hand }) {
  if (signed_by) return t("Posted from the card of your contact {name}", { name: signed_by });
  if (has_word) return t("Posted by someone who knows the family word");
  return is_second_hand
    ? t("Not verified, and second-hand. Anyone could have posted this.")
    : t("Not verified. Anyone could have posted this.");
}

/** @param {Posting} posting */
function takeBackButton({ who, record }) {
  return record && button(t("Take back"), () => change({ kind: "take_back", who }));
}

/** @param {Posting} posting */
function postingState({ record, progress, has_word }) {
  const readers = has_word
    ? t("In the register, for those who know the family word")
    : t("In the register, for anyone who knows this number or address");
  return [
    !record && el("p", { className: "note" }, t("Being taken back. It may still be read until this line goes.")),
    progressLine(progress, readers),
  ];
}

/**
 * @param {Posting} posting
 * @param {HTMLDialogElement} dialog
 */
function postingRow(posting, dialog) {
  const { who, record, asked_at_ms, messages } = posting;
  const times = asked_at_ms.map((it) => el("li", {}, ago(it)));
  const count = t("Look-ups by others: {count}", { count: times.length });
  return el(
    "li",
    {},
    heading(who, takeBackButton(posting)),
    el("p", { className: "hint" }, t("Your record")),
    ...(record ? recordLines(record) : []),
    ...postingState(posting),
    times.length > 0 && el("details", {}, el("summary", {}, count), el("ul", {}, ...times)),
    ...messages.map((it) => messageBox(it, dialog)),
  );
}

/**
 * @param {LeftMessage} message
 * @param {HTMLDialogElement} dialog
 */
function messageBox({ name, card, words, at_ms }, dialog) {
  const warning = t(
    "Anyone could have left this, under any name. If you write to them they get your card, which names your home gateway, and they can learn which gateway you are at.",
  );
  const answer = () =>
    showConfirm(t("Answer"), warning, t("Add a contact"), async () => {
      dialog.close();
      showAddContact(`${name} ${card}`);
    });
  const from = name ? t("{name} (unconfirmed)", { name }) : t("Not verified. Anyone could have posted this.");
  const box = el(
    "div",
    { className: "left" },
    el("p", { className: "said" }, icon("chat"), el("bdi", {}, from), el("small", {}, ago(at_ms))),
    el("p", { dir: "auto" }, words),
    button(t("Answer"), answer, "primary"),
  );
  box.dataset.key = card;
  return box;
}

/** @param {Posting[]} postings Those of a volunteer's lists */
function listRow(postings) {
  const done = postings.filter((it) => it.progress === "done").length;
  const takeAllBack = async () => {
    for (const { who } of postings.filter((it) => it.record)) await change({ kind: "take_back", who });
  };
  const title = t("Take all back");
  const row = (/** @type {Posting} */ it) =>
    el("li", {}, heading(it.who, takeBackButton(it)), el("bdi", {}, it.record?.name), ...postingState(it));
  const summary = t("Posted for others: {count}. In the register: {done}.", { count: postings.length, done });
  const details = el("details", {}, el("summary", {}, summary));
  // There may be thousands, so they are drawn only while they are wanted.
  details.ontoggle = () => {
    isListOpen = details.open;
    if (details.open && details.children.length === 1) details.append(el("ul", {}, ...postings.map(row)));
  };
  details.open = isListOpen;
  const warning = t("Nobody will find these people in the register through your lists.");
  return el(
    "li",
    {},
    details,
    button(title, () => showConfirm(title, warning, title, takeAllBack), "plain"),
  );
}
