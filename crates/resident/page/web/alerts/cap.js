// An alerter opens a CAP file, reads what it would do, and confirms it.

import { ask, status } from "../backend.js";
import { choice, field, form, showDialog } from "../dialogs/dialog.js";
import { el, fill } from "../dom.js";
import { encode, pickFiles } from "../files.js";
import { t } from "../language.js";
import { clock, sentence } from "../words.js";
import { card } from "./card.js";
import { placesOf, summary } from "./details.js";

/** @import {AlertDraft, CapOrder} from "../types.js" */

/** @param {() => void} onIssued */
export function pickCapFile(onIssued) {
  pickFiles({}, ([blob]) => blob && showCapFile(blob, onIssued));
}

/**
 * @param {File} blob
 * @param {() => void} onIssued
 */
async function showCapFile(blob, onIssued) {
  const everywhere = el("input", { type: "checkbox" });
  const review = el("div", { className: "form", ariaLive: "polite" });
  /** @type {number | undefined} How far this device's clock is behind the time that the alerter has given. */
  let behindMs;
  const read = async () => {
    const now_s = behindMs === undefined ? null : Math.round((Date.now() + behindMs) / 1000);
    const fields = { file: await encode(blob), everywhere: everywhere.checked, now_s };
    const order = await ask("read_cap", fields);
    if (order.issued) return [el("p", {}, t("This file has been issued already.")), card(order.issued)];
    if (order.unsure_s) {
      const answer = (/** @type {number} */ nowMs) => {
        behindMs = nowMs - Date.now();
        return refresh();
      };
      return [askTime(order.unsure_s, answer)];
    }
    const issue = async () => {
      await ask("issue_cap", fields);
      dialog.close();
      onIssued();
    };
    if (order.draft) return [form(describe(order), t("Send the alert"), issue, "danger")];
    if (order.cancels.length + order.lifts.length === 0) return [form(describe(order), t("Continue"), issue)];
    return [form(describe(order), t("Cancel the alert"), issue, "danger")];
  };
  /** @returns {Promise<void>} */
  const refresh = async () => {
    const refusal = (/** @type {unknown} */ error) => [
      el("p", { className: "problem", role: "alert" }, sentence(error)),
    ];
    fill(review, ...(await read().catch(refusal)));
  };
  everywhere.onchange = refresh;
  await refresh();
  const dialog = showDialog(blob.name, choice(everywhere, t("Warn the whole region, whatever the file says")), review);
}

/**
 * @param {[number, number]} times
 * @param {(nowMs: number) => Promise<void>} answer
 */
function askTime(times, answer) {
  const [early, late] = times.map((seconds) => clock(1000 * seconds));
  const why = t("This file’s alerts depend on the time, which may be anything from {early} to {late}.", {
    early,
    late,
  });
  const time = el("input", { type: "datetime-local", required: true });
  // A device whose clock is in doubt may be set to another zone than the alerter's watch.
  const { timeZone } = new Intl.DateTimeFormat().resolvedOptions();
  const fields = [el("p", {}, why), field(`${t("The true date and time")} (${timeZone})`, time)];
  return form(fields, t("Continue"), () => answer(new Date(time.value).getTime()));
}

/** @param {CapOrder} order */
function describe({ draft, further_drafts, cancels, lifts, leaves, cautions }) {
  return [
    ...(draft ? [draft, ...further_drafts].flatMap(describeDraft) : []),
    ...cautions.map((caution) => el("p", { className: "problem" }, sentence(caution))),
    ...leaves.map((alert) => card(alert)),
    cancels.length > 0 && el("p", {}, t("It cancels:")),
    ...cancels.map((alert) => card(alert)),
    ...lifts.flatMap((alert) => [
      el("p", {}, t("It cancels this alert only in a part of its area:"), " ", placesOf(alert.nodes)),
      card(alert),
    ]),
  ];
}

/** @param {AlertDraft} draft */
function describeDraft({ thread, wordings, lifetime_s, is_test, area, details }) {
  const terms = [
    thread !== null && t("Update the alert"),
    is_test ? t("This is a drill.") : t("This is a real alert."),
    t("Until {time}", { time: clock(Date.now() + 1000 * lifetime_s) }),
  ];
  const nodes = area.flatMap((shape) => ("near" in shape ? [shape.near.node] : []));
  const whom =
    area.length > 0
      ? `${t("This warns everyone near the file’s area.")} ${placesOf(nodes)}`
      : t("This warns everyone in {region}.", { region: status().region ?? "" });
  return [
    ...wordings.flatMap(({ language, text }, place) => [
      summary(details, place),
      el("p", { className: "words", lang: language, dir: "auto" }, text),
    ]),
    el("p", { className: "hint" }, terms.filter(Boolean).join(" · ")),
    el("p", {}, whom),
  ];
}
