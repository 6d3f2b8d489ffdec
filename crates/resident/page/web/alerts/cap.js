// An alerter opens a CAP file, reads what it would do, and confirms it.

import { ask, status } from "../backend.js";
import { choice, form, showDialog } from "../dialogs/dialog.js";
import { el, fill } from "../dom.js";
import { encode, pickFiles } from "../files.js";
import { t } from "../language.js";
import { clock, sentence } from "../words.js";
import { card, placesOf } from "./card.js";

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
  const read = async () => {
    const fields = { file: await encode(blob), everywhere: everywhere.checked };
    const order = await ask("read_cap", fields);
    if (order.issued) return [el("p", {}, t("This file has been issued already.")), card(order.issued)];
    const issue = async () => {
      await ask("issue_cap", fields);
      dialog.close();
      onIssued();
    };
    return [form(describe(order), order.draft ? t("Send the alert") : t("Cancel the alert"), issue, "danger")];
  };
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

/** @param {CapOrder} order */
function describe({ draft, further_drafts, cancels, cautions }) {
  return [
    ...(draft ? [draft, ...further_drafts].flatMap(describeDraft) : []),
    ...cautions.map((caution) => el("p", { className: "problem" }, sentence(caution))),
    cancels.length > 0 && el("p", {}, t("It cancels:")),
    ...cancels.map((alert) => card(alert)),
  ];
}

/** @param {AlertDraft} draft */
function describeDraft({ thread, wordings, lifetime_s, is_test, area }) {
  const details = [
    thread !== null && t("Update the alert"),
    is_test && t("This is only a test"),
    t("Until {time}", { time: clock(Date.now() + 1000 * lifetime_s) }),
  ];
  const nodes = area.flatMap((shape) => ("near" in shape ? [shape.near.node] : []));
  const whom =
    area.length > 0
      ? `${t("This warns everyone near the file’s area.")} ${placesOf(nodes)}`
      : t("This warns everyone in {region}.", { region: status().region ?? "" });
  return [
    ...wordings.map(({ language, text }) => el("p", { className: "words", lang: language, dir: "auto" }, text)),
    el("p", { className: "hint" }, details.filter(Boolean).join(" · ")),
    el("p", {}, whom),
  ];
}
