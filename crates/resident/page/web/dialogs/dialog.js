// What every dialog and form shares. The browser's own dialog keeps the focus inside, and closes on Escape.

import { button, el, tool } from "../dom.js";
import { copy } from "../files.js";
import { t } from "../language.js";
import { keepHistory } from "../route.js";
import { sentence } from "../words.js";

/** @import {Child} from "../dom.js" */

export { choice, field } from "./fields.js";

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function showDialog(title, ...children) {
  // Pressing twice, before the first has opened, asks for it only once.
  [...document.querySelectorAll("dialog")].find((open) => open.ariaLabel === title)?.close();
  const close = tool("close", t("Close"), () => dialog.close());
  const header = el("div", { className: "heading" }, el("h2", { dir: "auto" }, title), close);
  const dialog = el("dialog", { ariaLabel: title, onclose: () => dialog.remove() }, header, ...children);
  document.body.append(dialog);
  dialog.showModal();
  keepHistory();
  return dialog;
}

/**
 * If `submit` fails, the form says why and keeps what was typed.
 * @param {Child[]} fields
 * @param {string} action The text of its button
 * @param {() => Promise<unknown>} submit
 */
export function form(fields, action, submit, className = "primary") {
  const problem = el("p", { className: "problem", role: "alert" });
  const go = el("button", { className }, action);
  /** @param {SubmitEvent} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    if (go.ariaDisabled) return;
    [go.ariaDisabled, problem.textContent] = ["true", ""];
    await submit().catch((error) => (problem.textContent = sentence(error)));
    go.ariaDisabled = null;
  };
  return el("form", { className: "form", onsubmit }, ...fields, problem, go);
}

/**
 * @param {string} title
 * @param {string} warning
 * @param {string} action
 * @param {() => Promise<unknown>} act
 */
export function showConfirm(title, warning, action, act) {
  const confirm = form([el("p", {}, warning)], action, () => act().then(() => dialog.close()), "danger");
  const dialog = showDialog(
    title,
    confirm,
    button(t("Cancel"), () => dialog.close()),
  );
  return dialog;
}

/**
 * @param {string} label
 * @param {string} text
 */
export function copyButton(label, text, className = "") {
  const tell = (/** @type {string} */ outcome) => (it.textContent = outcome);
  const it = button(
    label,
    () =>
      copy(text).then(
        () => tell(t("Copied")),
        (error) => tell(sentence(error)),
      ),
    className,
  );
  it.ariaLive = "polite";
  return it;
}
