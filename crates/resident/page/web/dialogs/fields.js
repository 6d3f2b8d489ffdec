// A control with its label.

import { el } from "../dom.js";

/**
 * @param {string} label
 * @param {HTMLElement} control
 * @param {string | HTMLElement} [hint]
 */
export function field(label, control, hint) {
  // The first screen of a walk-up phone has another copy of this module.
  control.id = `field-${Math.random().toString(36).slice(2)}`;
  const note = hint && el("div", { className: "hint", id: `${control.id}-hint` }, hint);
  if (note) control.setAttribute("aria-describedby", note.id);
  return el("div", { className: "field" }, el("label", { htmlFor: control.id }, label), control, note);
}

/**
 * @param {HTMLInputElement} input A checkbox or a radio button
 * @param {string} label
 * @param {string | HTMLElement} [note]
 */
export function choice(input, label, note) {
  return el("label", { className: "choice" }, input, el("bdi", {}, label), note && el("small", {}, note));
}
