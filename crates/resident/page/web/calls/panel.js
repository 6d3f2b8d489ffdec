// What stands between a call's thread and its composer: for a caller how far the call has got, and for a
// dispatcher its words, its place and the buttons that work it.

import { ago } from "../ago.js";
import { ask, status } from "../backend.js";
import { copyButton, showConfirm } from "../dialogs/dialog.js";
import { button, el, icon } from "../dom.js";
import { t } from "../language.js";
import { toast } from "../views/toast.js";
import { nameOf, sentence, summary } from "../words.js";
import { showSendCrew } from "./crews.js";
import { deedLines, rankChooser, showAddNote, urgency } from "./triage.js";
import { degrees, holders, leading, located, progress, standing, whereabouts } from "./words.js";
import { screen } from "../screens.js";

/** @import {Child} from "../dom.js" */
/** @import {Conversation, Mark, Message} from "../types.js" */
/** @typedef {(text: string, act: () => unknown, className?: string) => HTMLElement} Answer Makes a button */
/** @typedef {{mood: string, parts: Child[]}} Panel */

/**
 * A take speaks for the call, and a second line for any later words that no person has yet.
 * @param {Message[]} calls The resident's latest, and those that followed it
 * @returns {Panel}
 */
export function callerPanel(calls) {
  const { last, lead } = leading(calls);
  const [call, { is_demoted, refusal, state }] = [lead.call, last];
  if (!call || !last.call) return { mood: "", parts: [] };
  const { text, meaning } = progress(call);
  const latest = lead !== last && t("Your latest words: {stage}", { stage: progress(last.call).text });
  const slow =
    is_demoted &&
    state === "saved" &&
    t("Too many emergency texts have been sent. This one travels as an ordinary text, and may be slow.");
  const mood = state !== "delivered" ? "urgent" : call.stage === "shown" ? "taken" : "";
  const line = el(
    "p",
    { role: "status" },
    el("strong", { className: "stage" }, text),
    el("span", {}, meaning),
    latest && el("span", {}, latest),
    latest && last.call.stage === "nobody_yet" && el("span", {}, progress(last.call).meaning),
    state === "waiting" && refusal && el("span", {}, sentence(refusal.reason)),
    slow && el("span", {}, slow),
  );
  return { mood, parts: [line] };
}

/**
 * The buttons act only on the calls whose words stand beside them.
 * @param {Conversation} conversation
 * @param {Answer} answer
 * @returns {Panel}
 */
export function dispatcherPanel(conversation, answer) {
  const { key, calls, open_emergencies } = conversation;
  const { isTaken, isMine, names, mood } = holders(calls);
  const [isDesk, call] = [Boolean(status().me?.is_desk), located(calls)];
  const heading = [isDesk ? standing(calls) : t("Open emergency"), urgency(calls), ago(calls[0].written_at_ms)];
  if (open_emergencies > calls.length)
    heading.push(t("{count} more above", { count: open_emergencies - calls.length }));
  const words = el(
    "div",
    { className: "words", tabIndex: 0, role: "group", ariaLabel: t("Open emergency") },
    ...calls.map((each) => el("span", { dir: "auto" }, summary(each))),
    ...deedLines(calls),
  );
  const close = (/** @type {string} */ text, className = "") =>
    answer(text, () => mark(conversation, "closed", t("Closed")), className);
  const parts = [
    el(
      "div",
      { className: "call" },
      el("strong", {}, heading.filter(Boolean).join(" · ")),
      words,
      isDesk && call && place(key, call),
      isDesk && tools(calls),
      ...(isDesk ? warnings(calls, names) : []),
    ),
  ];
  if (!isDesk) return { mood: "urgent", parts: [...parts, close(t("Mark as handled"), "primary")] };

  // The dialog may stand open while a colleague marks the call.
  const seen = Math.max(...calls.map(({ call }) => call?.marked_revision ?? 0));
  const takeOver = () =>
    ask("mark_calls", { messages: calls.map(({ id }) => id), mark: "taken", take_over: true, seen });
  const confirm = () =>
    showConfirm(
      t("Take over this call?"),
      t("{name} has it, and will see that it is yours.", { name: names.join(", ") }),
      t("Take over"),
      takeOver,
    );
  const buttons = !isTaken
    ? [
        close(t("Close the call")),
        answer(t("Take the call"), () => mark(conversation, "taken", t("The call is yours.")), "primary"),
      ]
    : !isMine
      ? [answer(t("Take over"), confirm)]
      : names.length > 1
        ? [answer(t("Keep it as mine"), takeOver, "primary")]
        : [
            answer(t("Put back"), () => mark(conversation, "new", t("The call is back in the queue."))),
            close(t("Close the call"), "primary"),
          ];
  return { mood, parts: [...parts, ...buttons] };
}

/** @param {Message[]} calls */
function tools(calls) {
  return el(
    "div",
    { className: "place" },
    rankChooser(calls),
    button(t("Send a crew"), () => showSendCrew(calls[calls.length - 1]), "plain"),
    button(t("Add a note"), () => showAddNote(calls[calls.length - 1]), "plain"),
  );
}

/**
 * @param {string} key
 * @param {import("./words.js").Located} call
 */
function place(key, call) {
  const position = call.position && degrees(call.position);
  return el(
    "div",
    { className: "place" },
    icon("pin"),
    el("span", {}, whereabouts(call)),
    position && Object.assign(copyButton(position, position, "plain"), { title: t("Copy") }),
    button(t("Plot"), async () => (await screen("plot")).showPlotDialog(key), "plain"),
  );
}

/**
 * @param {Message[]} messages
 * @param {string[]} names Those who have taken them
 */
function warnings(messages, names) {
  const calls = messages.flatMap(({ call }) => call ?? []);
  const elsewhere = calls.find((call) => call.elsewhere)?.elsewhere;
  return [
    names.length > 1 && t("Two dispatchers took this call without knowing of each other. Agree who keeps it."),
    calls.some((call) => call.closed_by_former !== null) &&
      t("A former dispatcher’s key closed this call. Anyone might have that key, so check with the caller."),
    calls.some((call) => call.may_be_older) && t("Clocks disagreed, so this call may be older than it seems."),
    elsewhere
      ? t("{name}, at another desk, has this call too.", { name: elsewhere })
      : calls.some((call) => call.may_be_elsewhere) && t("Another desk may have this call too."),
    calls.some((call) => call.is_unshared) &&
      status().desks.length > 0 &&
      t("It was sent to this device. Other dispatchers don’t see what you do with it."),
  ].map((text) => text && el("span", { className: "warning" }, text));
}

/**
 * @param {Conversation} conversation
 * @param {Mark} to
 * @param {string} outcome
 */
async function mark(conversation, to, outcome) {
  const { key, calls } = conversation;
  const set = (/** @type {Mark} */ mark) =>
    ask("mark_calls", { messages: calls.map(({ id }) => id), mark, take_over: false, seen: null });
  await set(to);
  // Later words are their holder's from the click that marked them.
  toast(`${nameOf(conversation)}: ${outcome}`, () => set(holders(calls).isTaken ? "taken" : "new"), key);
}
