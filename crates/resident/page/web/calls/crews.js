// A job: the dispatcher's choice of a crew, and the crew's two answers.

import { ask, newLabel } from "../backend.js";
import { field, form, showDialog } from "../dialogs/dialog.js";
import { button, el } from "../dom.js";
import { directionsTo } from "../family/position.js";
import { t } from "../language.js";
import { nameOf } from "../words.js";

/** @import {Message} from "../types.js" */

/** @param {Message} call */
export async function showSendCrew({ id }) {
  const all = await ask("conversations", { search: "", skip: null, without_emergencies: true });
  const crews = all.filter(({ party, is_named, trust }) => party === "person" && is_named && trust !== "blocked");
  if (crews.length === 0) {
    return showDialog(t("Send a crew"), el("p", {}, t("Add a crew’s card as a contact first.")));
  }
  const options = crews.map((crew) => el("option", { value: crew.key }, nameOf(crew)));
  const [crew, label] = [el("select", { required: true }, el("option"), ...options), newLabel()];
  const send = () => ask("send_crew", { message: id, crew: crew.value, label }).then(() => dialog.close());
  const hint = t("They get the caller’s name, words and place. Their conversation shows whether it has arrived.");
  const dialog = showDialog(t("Send a crew"), form([field(t("Crew"), crew, hint)], t("Send the job"), send));
}

/**
 * @param {Message} message
 * @param {boolean} isOurs
 */
export function jobActions({ id, job, directions }, isOurs) {
  if (!job || isOurs) return [];
  const answer = (/** @type {string} */ words, /** @type {boolean} */ is_done) =>
    button(words, () => ask("answer_job", { message: id, is_done, words, label: newLabel() }), "inside");
  return [
    job.at && directions && directionsTo(job.at, directions, isOurs),
    answer(t("On our way"), false),
    answer(t("Job done"), true),
  ];
}
