// How urgent a call is: its rank, its log and the queue's filter.

import { ask } from "../backend.js";
import { field, form, showDialog } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { complain } from "../views/toast.js";
import { clock, sentence } from "../words.js";
import { LESSER_NEEDS, needName, option } from "./fields.js";

/** @import {Act, Deed, Message, Only, Rank} from "../types.js" */

/** @type {Rank[]} The most urgent first */
const RANKS = ["life", "usual", "lesser"];

/** @param {Rank} rank */
export function rankName(rank) {
  return { life: t("Life at risk"), usual: t("Ordinary"), lesser: t("Can wait") }[rank];
}

/** @param {Message[]} messages A caller's open calls */
export function rankOf(messages) {
  return RANKS.find((rank) => messages.some(({ call }) => call?.rank === rank)) ?? "usual";
}

/**
 * Their rank, unless it is the usual one, and the lesser needs that their caller has named.
 * @param {Message[]} messages
 */
export function urgency(messages) {
  const needs = LESSER_NEEDS.filter((need) => messages.some(({ call }) => call?.need === need));
  const rank = rankOf(messages);
  return [rank !== "usual" && rankName(rank), ...needs.map(needName)].filter(Boolean).join(" · ");
}

/** @param {Message[]} messages */
export function rankChooser(messages) {
  const shown = rankOf(messages);
  const chooser = el("select", { ariaLabel: t("Rank") }, ...RANKS.map((rank) => option(rank, rankName(rank), shown)));
  chooser.onchange = () =>
    ask("rank_calls", { messages: messages.map(({ id }) => id), rank: RANKS[chooser.selectedIndex] }).catch((error) => {
      chooser.value = shown;
      complain(sentence(error));
    });
  return chooser;
}

/**
 * @param {Only?} chosen
 * @param {(only: Only?) => void} onChoice
 */
export function queueFilter(chosen, onChoice) {
  /** @type {[Only | null, string][]} */
  const choices = [[null, t("All calls")]];
  RANKS.forEach((rank) => choices.push([{ rank }, rankName(rank)]));
  LESSER_NEEDS.forEach((need) => choices.push([{ need }, needName(need)]));
  const options = choices.map(([only, text]) => option(JSON.stringify(only), text, JSON.stringify(chosen)));
  const filter = el("select", { ariaLabel: t("Show only") }, ...options);
  filter.onchange = () => onChoice(choices[filter.selectedIndex][0]);
  return filter;
}

/** @param {Message} message */
export function showAddNote({ id }) {
  const text = el("textarea", { required: true, rows: 3, autofocus: true, dir: "auto" });
  const add = () => ask("note_call", { message: id, text: text.value }).then(() => dialog.close());
  const hint = t("Every dispatcher who has this call sees it. The caller doesn’t.");
  const dialog = showDialog(t("Add a note"), form([field(t("Note"), text, hint)], t("Add the note"), add));
}

/**
 * What has been done with these words, but for marks. One deed may be about several.
 * @param {Message[]} messages
 * @returns {Deed[]}
 */
export function deedsOf(messages) {
  const all = messages.flatMap(({ call }) => call?.log ?? []).filter(({ act }) => act.kind !== "mark");
  return [...new Map(all.map((deed) => [JSON.stringify(deed), deed])).values()].sort((a, b) => a.at_ms - b.at_ms);
}

/** @param {Act} act */
export function actText(act) {
  if (act.kind === "note") return act.text;
  if (act.kind === "rank") return `${t("Rank")}: ${rankName(act.rank)}`;
  if (act.kind === "mark") return "";
  const { name } = act;
  return {
    sent: t("Job sent to {name}", { name }),
    on_the_way: t("{name} is on the way", { name }),
    done: t("{name} has finished", { name }),
  }[act.step];
}

/** @param {Message[]} messages */
export function deedLines(messages) {
  return deedsOf(messages).map(({ at_ms, by, act, is_only_here }) =>
    el(
      "span",
      { className: "deed" },
      `${clock(at_ms)} ${by || t("Unknown")}: `,
      el("bdi", {}, actText(act)),
      is_only_here && ` · ${t("only at this desk")}`,
    ),
  );
}
