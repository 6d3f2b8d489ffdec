// Where the resident writes. Each conversation keeps its own draft.

import { newLabel, send, status } from "../backend.js";
import { showAttach } from "../dialogs/attach.js";
import { byId } from "../dom.js";
import { pickFiles } from "../files.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { openKey } from "../route.js";
import { fromTab, keepInTab } from "../tab.js";
import { LONGEST_EMERGENCY_BYTES, LONGEST_TEXT_BYTES } from "../types.js";
import { bytesIn, sentence } from "../words.js";
import { forgetSend, leaveSends, leftSends } from "./left-sends.js";
import { toast } from "./toast.js";

/** @import {Conversation} from "../types.js" */

const form = /** @type {HTMLFormElement} */ (byId("composer"));
const draft = /** @type {HTMLTextAreaElement} */ (byId("draft"));
const problem = byId("composer-problem");
const isTouch = matchMedia("(pointer: coarse)");
/** Safari ends a composition before the Enter that ends it, and marks that key only by this code. */
const COMPOSING = 229;
/** @type {Conversation} */
let to;

/** @typedef {{key: string, text: string, label: number}} Sending */

const [UNANSWERED, GIVEN_BACK] = ["unanswered sends", "send given back"];
const NO_SENDING = { key: "", text: "", label: 0 };
/** @type {Sending[]} They have left their drafts, so the tab keeps them until the app has them. */
let unanswered = [];
/** @type {Sending[]} What the page had left so before it was reloaded. */
const interrupted = fromTab(UNANSWERED, []);
/** @type {string | undefined} */
let owner;
let isLeaving = false;

/** The app has yet to say that it has stored a text. */
export function isSending() {
  return unanswered.length > 0;
}

/** Call once the memos are loaded. A text that the app did get has the same label, and so goes once. */
export function resumeSends() {
  owner = status().me?.key;
  const left = leftSends(owner).filter((it) => interrupted.every(({ label }) => label !== it.label));
  // The app still has the draft as it was at the last pause in typing.
  for (const { key, text } of left) if (text.startsWith(memo(`draft ${key}`).trim())) setMemo(`draft ${key}`, "");
  [...left, ...interrupted.splice(0)].forEach(handOver);
  const { key, text, label } = fromTab(GIVEN_BACK, NO_SENDING);
  // An empty text is refused, unless the app has had its label.
  if (key)
    send(key, { text: "" }, label).then(
      () => takeFromDraft(key, text),
      () => {},
    );
}

/**
 * @param {string} key
 * @param {string} text It was given back, and proves to have been sent
 */
function takeFromDraft(key, text) {
  keepInTab(GIVEN_BACK, null);
  setMemo(`draft ${key}`, memo(`draft ${key}`).replace(text, "").trim());
  if (to) write(memo(`draft ${to.key}`));
}

/** @param {Sending} sending */
async function handOver(sending) {
  const { key, text, label } = sending;
  keepInTab(UNANSWERED, (unanswered = [...unanswered, sending]));
  try {
    await send(key, { text }, label);
    forgetSend(owner, label);
  } catch (error) {
    // It is a draft again, unless the app was lost because this tab is going.
    if (!(isLeaving && error instanceof Error && !error.cause)) forgetSend(owner, label);
    problem.textContent = `${t("Not sent")}. ${sentence(error)}`;
    if (status().isTemporary && openKey() !== key)
      toast(t("Your text was not sent, and is kept as a draft in this tab."));
    setMemo(`draft ${key}`, [text, memo(`draft ${key}`)].filter(Boolean).join("\n"));
    // If the app was lost before it answered, it may have the text all the same.
    keepInTab(GIVEN_BACK, sending);
    if (to) write(memo(`draft ${to.key}`));
  }
  keepInTab(UNANSWERED, (unanswered = unanswered.filter((it) => it !== sending)));
}

/**
 * @param {Conversation} conversation
 * @param {boolean} isNew It has just been opened
 */
export function composeTo(conversation, isNew) {
  to = conversation;
  if (!isNew) return;
  problem.textContent = "";
  write(memo(`draft ${to.key}`));
  // On a phone, the keyboard would cover what there is to read.
  (isTouch.matches || form.hidden ? byId("chat-name") : draft).focus();
}

/** @param {string} text */
function write(text) {
  if (draft.value !== text) draft.value = text;
  setMemo(`draft ${to.key}`, text);
  draft.style.height = "auto";
  draft.style.height = `${draft.scrollHeight}px`;
}

/**
 * @param {Event} event
 * @param {FileList | undefined} files
 */
function takeFiles(event, files) {
  if (!files?.length) return;
  event.preventDefault();
  if (!form.hidden && !byId("attach").hidden) showAttach(to, [...files]);
}

form.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  const [{ key }, text] = [to, draft.value.trim()];
  if (!text) return;
  const longest = to.party === "dispatch" || to.party === "caller" ? LONGEST_EMERGENCY_BYTES : LONGEST_TEXT_BYTES;
  problem.textContent = bytesIn(text) > longest ? t("This is too long for one message. Send it in parts.") : "";
  if (problem.textContent) return;
  const last = fromTab(GIVEN_BACK, NO_SENDING);
  keepInTab(GIVEN_BACK, null);
  handOver({ key, text, label: last.key === key && last.text === text ? last.label : newLabel() });
  write("");
  draft.focus();
};
draft.oninput = () => {
  keepInTab(GIVEN_BACK, null);
  write(draft.value);
};
draft.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || event.keyCode === COMPOSING || isTouch.matches)
    return;
  event.preventDefault();
  if (!event.repeat) form.requestSubmit();
};
// An office program puts a picture of the copied words beside them.
draft.onpaste = (/** @type {ClipboardEvent} */ event) =>
  void (event.clipboardData?.types.includes("text/rtf") || takeFiles(event, event.clipboardData?.files));
byId("attach").onclick = () => pickFiles({ multiple: true }, (files) => showAttach(to, files));
byId("chat").ondrop = (event) => takeFiles(event, event.dataTransfer?.files);
for (const name of ["visibilitychange", "pagehide"]) {
  addEventListener(name, () => {
    isLeaving = document.hidden || name === "pagehide";
    if (isLeaving) leaveSends(owner, unanswered);
    else forgetSend(owner, fromTab(GIVEN_BACK, NO_SENDING).label);
  });
}
// A file that misses the conversation would replace the page.
for (const drag of /** @type {const} */ (["dragover", "drop"])) {
  addEventListener(drag, (event) => event.dataTransfer?.types.includes("Files") && event.preventDefault());
}
