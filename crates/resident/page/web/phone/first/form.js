// The call that she types while the engine loads. Only the engine can seal it, so until then it stays on this phone.

import { NeedChoice, count } from "../../calls/fields.js";
import { field } from "../../dialogs/fields.js";
import { button, el, fill, setText } from "../../dom.js";
import { t } from "../../language.js";
import { fromDevice, fromTab, keepInTab, keepOnDevice } from "../../tab.js";
import { facts, onFacts, tell } from "./handover.js";

/** @import {Draft} from "./handover.js" */

const KEPT = "first call";
/** A call that has waited longer in a page that was closed may be of no use by now, so she must send it again. */
const LONGEST_CLOSED_MS = 600_000;
const LONGEST_NAME = 40;

/** Scripts that drive a new page take its first `<form>` for the one that makes an identity. */
export const callForm = el("div", { className: "form", role: "form" });
const words = el("textarea", { required: true, rows: 3, dir: "auto" });
const name = el("input", { autocomplete: "section-call name", dir: "auto", maxLength: LONGEST_NAME });
const [counter, state] = [el("span", { className: "counter" }), el("p", { role: "status" })];
const [bar, action] = [el("progress", { max: 1 }), el("div", { className: "form" })];
let needs = new NeedChoice();
let look = "";

/** @type {Draft?} */
const kept = fromTab(KEPT, fromDevice(KEPT, null));
/** @type {Draft} */
let draft = kept ?? { words: "", name: "", need: null, label: Math.floor(Math.random() * Number.MAX_SAFE_INTEGER) };
if (Math.abs(Date.now() - (draft.sentMs ?? 0)) > LONGEST_CLOSED_MS) delete draft.sentMs;
[words.value, name.value] = [draft.words, draft.name];
tell({ draft });

export function isWaiting() {
  return Boolean(draft.sentMs) && !facts.isTaken;
}

/** @param {number} [sentMs] */
function keep(sentMs) {
  draft = { label: draft.label, words: words.value.trim(), name: name.value.trim(), need: needs.need, sentMs };
  keepInTab(KEPT, draft);
  keepOnDevice(KEPT, sentMs ? draft : null);
  tell({ draft });
}

function send() {
  if (words.reportValidity() && words.value.trim() && !draft.sentMs) keep(Date.now());
}

/** @param {boolean} isReturning Her identity has a name, and says whether calls give it */
export function drawForm(isReturning) {
  needs = new NeedChoice();
  [needs.need, words.placeholder, look] = [draft.need, t("Who are you, where are you, and what has happened?"), ""];
  fill(
    callForm,
    el("h2", {}, t("Do you need help?")),
    field(t("Tell the dispatch desk"), words, counter),
    needs.element,
    !isReturning && field(t("Name (optional)"), name),
    action,
    state,
    bar,
  );
  callForm.ariaLabel = t("Do you need help?");
  count(words, counter);
  drawState();
}

function drawState() {
  const { app, share = 0 } = facts;
  const [isLoading, hasStopped] = [!app, app === "stopped"];
  const loading = t("The app is loading: {percent}%.", { percent: Math.floor(100 * share) });
  const promise = hasStopped
    ? t("This page can’t send it. Try any other way to get help.")
    : t("Not sent yet. It goes by itself once the app has loaded, so keep this page open.");
  const idle = isLoading ? `${loading} ${t("You can write and send meanwhile.")}` : "";
  setText(state, draft.sentMs ? `${promise} ${isLoading ? loading : ""}` : idle);
  // A screen reader would say each percent.
  [state.className, state.ariaLive] = [
    draft.sentMs ? "note" : "hint",
    draft.sentMs && share < 1 && look === "true" ? "off" : "polite",
  ];
  [bar.value, bar.hidden, bar.ariaLabel] = [share, !isLoading, t("Loading")];
  if (look === String(Boolean(draft.sentMs))) return;
  look = String(Boolean(draft.sentMs));
  for (const control of callForm.querySelectorAll("textarea, input, select"))
    control.toggleAttribute("disabled", Boolean(draft.sentMs));
  fill(
    action,
    draft.sentMs
      ? button(t("Change it"), () => facts.app === "no identity" || keep())
      : button(t("Call for help"), send, "danger"),
  );
}

name.onkeydown = (/** @type {KeyboardEvent} */ { key, isComposing }) =>
  void (key === "Enter" && !isComposing && send());
callForm.oninput = callForm.onchange = () => {
  // A field that still has the focus tells of its change only after the call is sent, which must not take that back.
  if (draft.sentMs) return;
  count(words, counter);
  keep();
};
onFacts(() => {
  if (!facts.isTaken) return drawState();
  keepInTab(KEPT, null);
  keepOnDevice(KEPT, null);
});
