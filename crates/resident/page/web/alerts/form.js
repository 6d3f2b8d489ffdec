// An alerter writes an alert or an update, and confirms it.

import { ask, status } from "../backend.js";
import { choice, field, form, showDialog } from "../dialogs/dialog.js";
import { button, el, fill } from "../dom.js";
import { LANGUAGES, language, t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { clock } from "../words.js";
import { pickCapFile } from "./cap.js";
import { summary } from "./details.js";

/** @import {Alert, Wording} from "../types.js" */

/**
 * @typedef {{isLocal: boolean, places: string[], km: string}} Where
 * @typedef {Where & {wordings: Wording[], hours: string, onset: string, isTest: boolean}} Entries All that the form holds
 */

const DEFAULT_HOURS = 24;
const SHORTEST_HOURS = 0.1;
const LONGEST_HOURS = 168;
const DRAFT_MEMO = "alert-draft";

/**
 * @param {Alert} [earlier]
 * @returns {Entries}
 */
function firstEntries(earlier) {
  // One whose date is in question is dated anew, with its whole lifetime.
  const fromS = earlier?.is_in_question ? earlier.issued_s : Date.now() / 1000;
  const leftHours = earlier?.expires_s ? (earlier.expires_s - fromS) / 3600 : DEFAULT_HOURS;
  const places = earlier?.nodes ?? [];
  /** @type {Entries | Wording[]} Release 0.4 kept only the words. */
  const kept = JSON.parse((!earlier && memo(DRAFT_MEMO)) || "{}");
  return {
    wordings: earlier?.wordings ?? [{ language, text: "" }],
    hours: `${Math.max(SHORTEST_HOURS, Number(leftHours.toFixed(1)))}`,
    onset: earlier?.onset_s ? localTime(1000 * earlier.onset_s) : "",
    isTest: earlier?.is_test ?? false,
    isLocal: places.length > 0,
    places,
    km: "0",
    .../** @type {Partial<Entries>} */ (Array.isArray(kept) ? { wordings: kept } : kept),
  };
}

/**
 * As a field for a date and a time has it.
 * @param {number} ms
 */
function localTime(ms) {
  return new Date(ms - 60_000 * new Date(ms).getTimezoneOffset()).toISOString().slice(0, 16);
}

/** @param {Alert} [earlier] The one to update */
export async function showAlertForm(earlier) {
  const [homes, first] = [await ask("homes", {}), firstEntries(earlier)];
  const rows = first.wordings.map(wordingRow);
  const wordings = () => rows.map(({ tag, text }) => ({ language: tag.value, text: text.value }));
  const texts = el("div", { className: "form" }, ...rows.map((row) => row.element));
  const addLanguage = () => {
    const unused = Object.keys(LANGUAGES).find((tag) => rows.every((row) => row.tag.value !== tag));
    const row = wordingRow({ language: unused ?? "", text: "" });
    rows.push(row);
    texts.append(row.element);
    row.text.focus();
  };

  const hours = el("input", {
    type: "number",
    min: `${SHORTEST_HOURS}`,
    max: `${LONGEST_HOURS}`,
    step: "any",
    required: true,
  });
  hours.value = first.hours;
  const lifetimeS = () => {
    // An update ends when the alert would have, unless the alerter gives it other hours.
    const endS = hours.value === first.hours && !earlier?.is_in_question && earlier?.expires_s;
    const leftS = endS ? endS - Math.floor(Date.now() / 1000) : 0;
    return leftS > 0 ? Math.min(leftS, 3600 * LONGEST_HOURS) : Math.round(3600 * hours.valueAsNumber);
  };
  const onset = el("input", { type: "datetime-local", value: first.onset });
  const isTest = el("input", { type: "checkbox", checked: first.isTest });
  const area = areaFields(homes, first);

  const review = async () => {
    const draft = {
      thread: earlier?.thread ?? null,
      wordings: wordings().filter(({ text }) => text.trim()),
      lifetime_s: lifetimeS(),
      is_test: isTest.checked,
      area: area.shapes(),
      // A file's flags were for its own words.
      details: { onset_s: onset.value ? new Date(onset.value).getTime() / 1000 : null, flags: [], events: [] },
    };
    const issue = async () => {
      await ask("issue_alert", { draft: { ...draft, lifetime_s: lifetimeS() } });
      if (!earlier) setMemo(DRAFT_MEMO, "");
      dialog.close();
    };
    const until = el("p", {}, t("Until {time}", { time: clock(Date.now() + 1000 * draft.lifetime_s) }));
    const kind = draft.is_test ? t("This is a drill.") : t("This is a real alert.");
    const isStale = earlier && !status().alerts.some(({ id }) => id === earlier.id);
    const caution = isStale ? ` ${t("The alert has changed since you opened this form.")}` : "";
    const terms = el("p", {}, `${kind} ${whomItWarns(area.entries())}${caution}`);
    const isKept = (/** @type {Wording} */ { text }) => earlier?.wordings.some((it) => it.text === text.trim());
    const quotes = draft.wordings.flatMap((it) => [
      el("blockquote", { lang: it.language, dir: "auto" }, it.text),
      isKept(it) && el("p", { className: "problem" }, t("This text is unchanged.")),
    ]);
    const send = () => issue().then(() => question.close());
    const question = showDialog(
      t("Send the alert?"),
      form([terms, summary(draft.details, 0), until, ...quotes], t("Send the alert"), send, "danger"),
      button(t("Cancel"), () => question.close()),
    );
  };
  const tags = Object.entries(LANGUAGES).map(([value, name]) => el("option", { value }, name));
  const fields = [
    !earlier && button(t("Open a CAP file"), () => pickCapFile(() => dialog.close())),
    texts,
    el("datalist", { id: "alert-languages" }, ...tags),
    button(t("Add a language"), addLanguage),
    field(t("Hours until it expires"), hours),
    field(t("When the danger begins, if it has yet to"), onset),
    area.element,
    choice(isTest, t("This is only a test")),
  ];
  const dialog = showDialog(earlier ? t("Update the alert") : t("Issue an alert"), form(fields, t("Continue"), review));
  /** @returns {Entries} */
  const entries = () => ({
    wordings: wordings(),
    hours: hours.value,
    onset: onset.value,
    isTest: isTest.checked,
    ...area.entries(),
  });
  if (!earlier) dialog.addEventListener("input", () => setMemo(DRAFT_MEMO, JSON.stringify(entries())));
}

/** @param {Where} where */
function whomItWarns({ isLocal, places, km }) {
  if (!isLocal) return t("This warns everyone in {region}.", { region: status().region ?? "" });
  const values = { places: places.join(", "), km };
  return Number(km) > 0
    ? t("This warns everyone near {places}, and near any gateway within {km} km.", values)
    : t("This warns everyone near {places}.", values);
}

/** @param {Wording} wording */
function wordingRow(wording) {
  const text = el("textarea", { rows: 4, dir: "auto", value: wording.text });
  const tag = el("input", { value: wording.language, autocomplete: "off" });
  tag.setAttribute("list", "alert-languages");
  const hint = t("Say what is happening, where, and what to do. A short alert travels fastest.");
  const element = el("div", { className: "form" }, field(t("Text"), text, hint), field(t("Its language code"), tag));
  return { text, tag, element };
}

/**
 * @param {string[]} homes
 * @param {Where} first
 */
function areaFields(homes, first) {
  const chosen = first.places;
  const isLocal = el("input", { type: "checkbox", checked: first.isLocal });
  const places = el("select", { multiple: true, size: 6 });
  // An earlier alert may be for a gateway that has been revoked since.
  const offered = [...new Set([...homes, ...chosen])];
  fill(places, ...offered.map((value) => el("option", { value, selected: chosen.includes(value) }, value)));
  const km = el("input", { type: "number", min: "0", step: "any", value: first.km });
  const local = el(
    "div",
    { className: "form" },
    field(t("Gateways"), places),
    field(t("And all within this many km"), km),
  );
  isLocal.onchange = () => ([local.hidden, places.required] = [!isLocal.checked, isLocal.checked]);
  isLocal.dispatchEvent(new Event("change"));
  const near = (/** @type {HTMLOptionElement} */ { value }) => ({ near: { node: value, km: km.valueAsNumber || 0 } });
  return {
    element: el("div", { className: "form" }, choice(isLocal, t("Only for a part of the region")), local),
    entries: () => ({
      isLocal: isLocal.checked,
      places: Array.from(places.selectedOptions, (it) => it.value),
      km: km.value,
    }),
    shapes: () => (isLocal.checked ? Array.from(places.selectedOptions, near) : []),
  };
}
