// What every form for a call has. None of it needs the app to have started.

import { choice } from "../dialogs/fields.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { LONGEST_EMERGENCY_BYTES } from "../types.js";

/** @import {Need} from "../types.js" */

/** @type {Need[]} */
export const NEEDS = ["life", "medicine", "supplies", "transport", "information"];
export const LESSER_NEEDS = NEEDS.filter((need) => need !== "life");

/** @param {Need} need */
export function needName(need) {
  return {
    life: t("Life at risk"),
    medicine: t("Medicine"),
    supplies: t("Water, food or fuel"),
    transport: t("A ride"),
    information: t("Information"),
  }[need];
}

/** @type {(value: string, text: string, chosen?: string) => HTMLOptionElement} */
export const option = (value, text, chosen) => el("option", { value, selected: value === chosen }, text);

/** The caller may tick one box, or name a need that can wait. Her call goes as well with neither. */
export class NeedChoice {
  #life = el("input", { type: "checkbox" });
  #lesser = el(
    "select",
    { ariaLabel: t("A need that can wait") },
    option("", t("If it can wait, choose…")),
    ...LESSER_NEEDS.map((need) => option(need, `${t("Can wait")}: ${needName(need)}`)),
  );
  element = el("div", { className: "need" }, choice(this.#life, t("A life is at risk")), this.#lesser);

  constructor() {
    this.#life.onchange = () => (this.#lesser.value = "");
    this.#lesser.onchange = () => (this.#life.checked = false);
  }

  /** @param {Need?} need */
  set need(need) {
    [this.#life.checked, this.#lesser.value] = [need === "life", need === "life" ? "" : (need ?? "")];
  }

  /** @returns {Need?} */
  get need() {
    return this.#life.checked ? "life" : (LESSER_NEEDS.find((need) => need === this.#lesser.value) ?? null);
  }
}

/**
 * The limit is in bytes, of which a letter takes one to four, so the count goes by what is written so far.
 * @param {HTMLTextAreaElement} text
 * @param {HTMLElement} counter
 */
export function count(text, counter) {
  const words = text.value.trim();
  const bytes = new TextEncoder().encode(words).length;
  const letters = (LONGEST_EMERGENCY_BYTES - bytes) / (bytes / [...words].length || 1);
  const isOver = letters < 0;
  counter.textContent = isOver
    ? t("Too long. Letters to remove: {count}", { count: Math.ceil(-letters) })
    : t("Letters left: {count}", { count: Math.floor(letters) });
  counter.classList.toggle("problem", isOver);
  counter.ariaLive = isOver ? "polite" : "off";
  text.setCustomValidity(isOver ? counter.textContent : "");
}
