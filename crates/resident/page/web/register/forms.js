// What a resident puts in the register. Each form first says who can read it.

import { ask, status } from "../backend.js";
import { choice, field, form, showDialog } from "../dialogs/dialog.js";
import { button, el, fill } from "../dom.js";
import { people } from "../family/items.js";
import { pickFiles } from "../files.js";
import { t } from "../language.js";
import { MOST_PEOPLE } from "../types.js";
import { sentence } from "../words.js";
import { showRegister } from "./screen.js";

/** @import {LookUp, RegisterChange, SafeList} from "../types.js" */

/** Past the app's own limit, which it then tells. */
const MOST_READ_BYTES = 9 << 20;

/** @param {RegisterChange} change */
export function change(change) {
  return ask("change_register", { change });
}

/**
 * A keyboard must not correct it, and a borrowed phone must not remember it.
 * @param {Partial<HTMLInputElement>} properties
 */
export function plainInput(properties = {}) {
  return el("input", { dir: "auto", autocomplete: "off", autocapitalize: "none", spellcheck: false, ...properties });
}

export function abroadHint() {
  return t("Begin a foreign number with + and its country code.");
}

export function showPost() {
  const [who, word, words] = [plainInput({ required: true }), plainInput(), el("input", { dir: "auto" })];
  words.autocomplete = "off";
  const name = plainInput({ required: true, value: status().me?.name ?? "" });
  const [safe, supplies] = [true, false].map((checked) => el("input", { type: "radio", name: "word", checked }));
  const count = el("select", {}, el("option", { value: "" }, t("Don’t say")));
  for (let it = 1; it <= MOST_PEOPLE; it++) count.append(el("option", { value: String(it) }, people(it)));
  const title = t("Post that I’m safe");
  const submit = async () => {
    const record = { name: name.value, needs_supplies: supplies.checked, people: Number(count.value) || null };
    await change({ kind: "post", who: who.value, word: word.value, words: words.value, ...record });
    dialog.close();
    await showRegister();
  };
  const risk = t(
    "Anyone who knows or guesses your number can read this, and learns that you are in this region. Someone may be waiting for it already. If someone must not find you, don’t post, or use a new family word that they have never known.",
  );
  const fields = [
    el("p", { className: "note" }, risk),
    status().post_offices.length > 0 &&
      el("p", { className: "hint" }, t("People outside the region may be able to ask for it through the post office.")),
    field(t("Your phone number or email address"), who, abroadHint()),
    // The button is always in sight, so she must meet this before she has filled in all that it needs.
    field(t("Family word, if you have one"), word, t("Then only those who know the word can find the record.")),
    field(t("Your name"), name, t("A nickname will do.")),
    el(
      "div",
      { className: "pair word", role: "radiogroup", ariaLabel: title },
      choice(safe, t("I’m safe")),
      choice(supplies, t("I need supplies")),
    ),
    el("div", { className: "beside" }, field(t("How many of you?"), count)),
    field(
      t("Words (optional)"),
      words,
      t(
        "The record gives no place, unless you write one here. But someone who can read it and listens to the radio can learn which gateway you posted at.",
      ),
    ),
    el("p", { className: "hint" }, t("It lasts 30 days, or until you take it back on this device. No desk is told.")),
  ];
  const dialog = showDialog(title, form(fields, t("Post"), submit));
}

/** @param {LookUp} lookUp */
export function showLeaveMessage({ who, has_word, message }) {
  const words = el("input", { dir: "auto", autocomplete: "off", required: true, value: message?.[0] ?? "" });
  const risk = has_word
    ? t(
        "Anyone who knows this number and family word can get these words, your name and your card, which names your home gateway.",
      )
    : t("Anyone who posts under this number gets these words, your name and your card, which names your home gateway.");
  const submit = () => change({ kind: "leave_message", who, words: words.value }).then(() => dialog.close());
  const fields = [el("p", { className: "note" }, risk), field(t("Message"), words)];
  const dialog = showDialog(t("Leave a message"), form(fields, t("Send"), submit));
}

export function showPostList() {
  const found = el("div", { className: "form" });
  const show = (/** @type {SafeList} */ { people: all, left_out }) => {
    const progress = el("progress", { max: all.length, value: 0, ariaLabel: t("Post") });
    const submit = async () => {
      for (const [done, [name, who]] of all.entries()) {
        await change({ kind: "post_for", who, name });
        progress.value = done + 1;
      }
      dialog.close();
    };
    const leftOut = left_out.map(([line, why]) =>
      el("li", {}, t("Line {line} is left out: {why}", { line, why: sentence(why) })),
    );
    const agreed = choice(el("input", { type: "checkbox", required: true }), t("Each of these people has agreed"));
    const count = el("p", { role: "status" }, t("Numbers and addresses to post: {count}", { count: all.length }));
    fill(
      found,
      count,
      el("ul", { className: "problem" }, ...leftOut),
      all.length > 0 && form([agreed, progress], t("Post"), submit),
    );
  };
  const read = (/** @type {File} */ file) =>
    textOf(file)
      .then((text) => ask("read_safe_list", { text }))
      .then(show, (error) => fill(found, el("p", { className: "problem", role: "alert" }, sentence(error))));
  const about = t(
    "Choose a CSV file with the columns Name, Phone or Email, and Agreed. Anyone who knows a number can then read that its owner was reported safe in this region. No shelter is named.",
  );
  const dialog = showDialog(
    t("Post a list"),
    el("p", {}, about),
    el(
      "p",
      { className: "note" },
      t(
        "Ask each person alone, and leave out anyone who must not be found. They are told of no look-up, and only this device can take their record back.",
      ),
    ),
    button(t("Choose a file"), () => pickFiles({ accept: ".csv,.tsv,.txt" }, ([file]) => file && read(file))),
    found,
  );
}

/**
 * Unlike `Blob.text`, this follows a byte-order mark.
 * @param {File} file
 * @returns {Promise<string>}
 */
function textOf(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    [reader.onload, reader.onerror] = [() => resolve(String(reader.result)), () => reject(reader.error)];
    reader.readAsText(file.slice(0, MOST_READ_BYTES));
  });
}
