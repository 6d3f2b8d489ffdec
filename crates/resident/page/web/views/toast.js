// A passing word about what just happened, and perhaps a way to undo it.

import { button, byId, el, fill } from "../dom.js";
import { t } from "../language.js";
import { onRoute, openKey, topDialog } from "../route.js";

const LIFE_MS = 10_000;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let subject = "";

onRoute(() => subject && (openKey() ?? subject) !== subject && hideToast());

/**
 * @param {string} text
 * @param {() => Promise<unknown>} [undo]
 * @param {string} [about] A conversation. The toast ends when another is opened.
 */
export function toast(text, undo, about = "") {
  subject = about;
  fill(byId("toast"), el("p", {}, text), undo && button(t("Undo"), () => undo().then(hideToast), "plain"));
  clearTimeout(timer);
  timer = setTimeout(hideToast, LIFE_MS);
}

/**
 * A dialog would hide a toast, so the problem goes into it.
 * @param {string} text
 */
export function complain(text) {
  const dialog = topDialog();
  if (!dialog) return toast(text);
  dialog.querySelector(":scope > .complaint")?.remove();
  dialog.firstElementChild?.after(el("p", { className: "problem complaint", role: "alert" }, text));
  dialog.scrollTop = 0;
}

export function hideToast() {
  fill(byId("toast"));
}
