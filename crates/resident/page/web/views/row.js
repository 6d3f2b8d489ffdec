// One row of the list: a conversation, or a message that was looked for.

import { ago } from "../ago.js";
import { status } from "../backend.js";
import { actText, deedsOf, rankOf, urgency } from "../calls/triage.js";
import { holders, leading, located, standing, whereabouts } from "../calls/words.js";
import { el, icon, unseen } from "../dom.js";
import { t } from "../language.js";
import { memo } from "../memos.js";
import { openKey } from "../route.js";
import { clock, hasFailed, nameOf, ownState, summary, when } from "../words.js";
import { avatar } from "./avatar.js";

/** @import {Conversation, Found} from "../types.js" */

/**
 * All that a row shows, so that it is drawn again only when this changes.
 * @typedef {object} Row
 * @property {string} id
 * @property {Conversation} conversation
 * @property {number} [message] The one to go to
 * @property {{network: string, name: string}} [visit] The one that has this conversation
 * @property {string} time
 * @property {string} [tag]
 * @property {string} preview
 * @property {string[]} [later] A caller's other words, below their first
 * @property {string} [urgency]
 * @property {import("../types.js").Rank} [rank]
 * @property {string} [note] A dispatcher's latest, or news of a crew
 * @property {string} [place]
 * @property {"urgent" | "taken" | "failed" | ""} [mood]
 * @property {number} [unread]
 * @property {{icon: string, text: string}} [mark]
 */

/** A row has room for about this much, and a word that was looked for stands near its start. */
const PREVIEW_LETTERS = 200;
const LEAD_LETTERS = 24;

/**
 * @param {Conversation} conversation
 * @returns {Row}
 */
export function conversationRow(conversation) {
  const { key: id, unread, last, trust, emergency, failed, calls } = conversation;
  if (emergency) return callRow(conversation);
  const draft = id !== openKey() && unread === 0 && memo(`draft ${id}`);
  const relation = trust === "blocked" ? t("Blocked") : trust === "stranger" && unread > 0 && t("Request");
  // A call that is open speaks for its row, though a later one is closed.
  const marked = last?.call?.stage === "closed" && calls.length > 0 ? leading(calls).lead : last;
  const latest = marked ? summary(marked) : t("No messages yet");
  // The mark must not seem to be about a later message that did arrive.
  const failure = last && hasFailed(last) ? latest : t("an earlier message");
  const fate = last?.state === "refused" && hasFailed(last) ? t("Not delivered") : t("Not confirmed");
  return {
    id,
    conversation,
    time: last ? when(last.written_at_ms) : "",
    tag: failed ? fate : draft ? t("Draft") : relation || "",
    preview: (failed ? failure : draft || latest).slice(0, PREVIEW_LETTERS),
    mood: failed ? "failed" : "",
    unread,
    mark: failed ? { icon: "alert", text: "" } : (!draft && marked && ownState(marked)) || undefined,
  };
}

/**
 * It shows the caller's own words, whatever has been replied.
 * @param {Conversation} conversation
 * @returns {Row}
 */
function callRow(conversation) {
  const { key: id, calls, unread, open_emergencies } = conversation;
  const [isDesk, first, last, call] = [status().me?.is_desk, calls[0], calls[calls.length - 1], located(calls)];
  const deed = deedsOf(calls).findLast(({ act }) => act.kind !== "rank");
  return {
    id,
    conversation,
    message: last.id,
    time: ago(first.written_at_ms),
    tag: (isDesk ? standing(calls) : t("Emergency")) + (open_emergencies > 1 ? ` ×${open_emergencies}` : ""),
    preview: summary(first),
    later: calls.slice(1).map(summary),
    urgency: urgency(calls),
    rank: rankOf(calls),
    note: deed && actText(deed.act),
    place: isDesk && call ? whereabouts(call) : "",
    unread,
    mood: holders(calls).mood,
  };
}

/**
 * @param {Found} found
 * @param {string} words
 * @returns {Row}
 */
export function foundRow({ conversation, message }, words) {
  const text = message.text ?? message.file?.name ?? "";
  const from = Math.max(0, text.toLowerCase().indexOf(words.toLowerCase().split(/\s/)[0]) - LEAD_LETTERS);
  const preview = (from ? "…" : "") + text.slice(from, from + PREVIEW_LETTERS).toWellFormed();
  const isCall = status().me?.is_desk && message.state === "received" && message.call;
  const tag = isCall ? (message.is_open ? standing(conversation.calls) : t("Closed")) : "";
  const row = {
    id: String(message.id),
    conversation,
    message: message.id,
    time: when(message.written_at_ms),
    tag,
    preview,
  };
  if (!isCall || !message.is_open) return row;
  const { calls } = conversation;
  return { ...row, mood: holders(calls).mood, urgency: urgency(calls), rank: rankOf(calls) };
}

/**
 * One for each call, in the order in which they are given.
 * @param {Found[]} closed
 */
export function closedRows(closed) {
  const inOrder = closed.toSorted((a, b) => (a.message.place < b.message.place ? -1 : 1));
  /** @type {Map<string, Found[]>} Each caller's latest call so far */
  const latest = new Map();
  const calls = inOrder.map((word) => {
    const call = (word.message.call?.is_follow_up && latest.get(word.conversation.key)) || [];
    latest.set(word.conversation.key, call);
    call.push(word);
    return call;
  });
  return [...new Set(closed.map((word) => calls[inOrder.indexOf(word)]))].map(closedRow);
}

/**
 * @param {Found[]} words
 * @returns {Row}
 */
function closedRow(words) {
  const [found, { message: last }] = [words[0], words[words.length - 1]];
  const { handled_at_ms, call } = last;
  const place = call?.by.length ? t("Closed by {name}", { name: call.by.join(", ") }) : "";
  return {
    ...foundRow(found, ""),
    time: handled_at_ms ? clock(handled_at_ms) : "",
    tag: "",
    later: words.slice(1).map(({ message }) => summary(message)),
    place,
    mark: { icon: "check", text: t("Closed") },
  };
}

/** @param {Row} row */
export function drawRow({
  conversation,
  visit,
  time,
  tag,
  preview,
  later = [],
  urgency,
  rank,
  note,
  place,
  unread,
  mark,
}) {
  return [
    avatar(conversation),
    el(
      "span",
      { className: "name" },
      el("bdi", {}, visit ? `${t("Dispatch desk")} · ${visit.name}` : nameOf(conversation)),
    ),
    el("span", { className: "when" }, time),
    el("span", { className: "preview" }, tag && el("span", { className: "tag" }, `${tag} `), el("bdi", {}, preview)),
    unread
      ? el("span", { className: "mark count" }, String(unread), unseen(` ${t("unread")}`))
      : mark && el("span", { className: "mark", title: mark.text }, icon(mark.icon), unseen(mark.text)),
    ...later.map((words) => el("span", { className: "more newest" }, "… ", el("bdi", {}, words))),
    urgency && el("span", { className: `more rank ${rank}` }, urgency),
    note && el("span", { className: "more deed" }, el("bdi", {}, note)),
    place && el("span", { className: "more" }, place),
  ];
}
