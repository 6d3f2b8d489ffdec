// Where the resident writes. Each conversation keeps its own draft.

import { newLabel, status, viewed } from "../backend.js";
import { showAttach } from "../dialogs/attach.js";
import { byId } from "../dom.js";
import { withConsent } from "../family/consent.js";
import { showSendPosition } from "../family/position.js";
import { pickFiles } from "../files.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { openKey } from "../route.js";
import { LONGEST_EMERGENCY_BYTES, LONGEST_TEXT_BYTES } from "../types.js";
import { UNANSWERED, handOver, unanswered } from "../unstored.js";
import { bytesIn, sentence } from "../words.js";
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
let lastStanding = "";

/** What has come back to the start of a draft, so that the next goes after it. */
let givenBack = "";

export function clearProblem() {
  problem.textContent = "";
}

/**
 * A text that is known not to have been sent is a draft again.
 * @param {import("../unstored.js").Sending} sending
 * @param {unknown} error
 */
export function giveBack({ key, text }, error) {
  if (Object(error).cause === UNANSWERED) return problem.append(`${unanswered(text)} `);
  problem.textContent = `${t("Not sent")}. ${sentence(error)}`;
  if (status().isTemporary && openKey() !== key)
    toast(t("Your text was not sent, and is kept as a draft in this tab."));
  const old = memo(`draft ${key}`);
  const before = old.startsWith(givenBack) ? givenBack : "";
  givenBack = [before, text].filter(Boolean).join("\n");
  setMemo(`draft ${key}`, [givenBack, old.slice(before.length).trimStart()].filter(Boolean).join("\n"));
  if (to) write(memo(`draft ${to.key}`));
}

/**
 * @param {Conversation} conversation
 * @param {boolean} isNew It has just been opened
 */
export function composeTo(conversation, isNew) {
  // The reason for a refusal may no longer hold.
  const standing = JSON.stringify([conversation.consent, conversation.trust, status().room === "ample"]);
  if (isNew || (standing !== lastStanding && status().room === "ample")) clearProblem();
  [to, lastStanding] = [conversation, standing];
  if (!isNew) return;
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
  if (!form.hidden && !byId("attach").hidden) attach([...files]);
}

/** @param {File[]} files */
function attach(files) {
  return withConsent(to, () => showAttach(to, files));
}

form.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  const [{ key }, text] = [to, draft.value.trim()];
  if (!text) return;
  const longest = to.party === "dispatch" || to.party === "caller" ? LONGEST_EMERGENCY_BYTES : LONGEST_TEXT_BYTES;
  problem.textContent = bytesIn(text) > longest ? t("This is too long for one message. Send it in parts.") : "";
  if (problem.textContent) return;
  const sending = { network: viewed, key, text, label: newLabel() };
  withConsent(to, () => {
    handOver(sending).catch((error) => giveBack(sending, error));
    write("");
    draft.focus();
  });
};
draft.oninput = () => write(draft.value);
draft.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || event.keyCode === COMPOSING || isTouch.matches)
    return;
  event.preventDefault();
  if (!event.repeat) form.requestSubmit();
};
// An office program puts a picture of the copied words beside them.
draft.onpaste = (/** @type {ClipboardEvent} */ event) =>
  void (event.clipboardData?.types.includes("text/rtf") || takeFiles(event, event.clipboardData?.files));
byId("attach").onclick = () => pickFiles({ multiple: true }, attach);
byId("send-position").onclick = () => withConsent(to, () => showSendPosition(to));
byId("chat").ondrop = (event) => takeFiles(event, event.dataTransfer?.files);
// A file that misses the conversation would replace the page.
for (const drag of /** @type {const} */ (["dragover", "drop"])) {
  addEventListener(drag, (event) => event.dataTransfer?.types.includes("Files") && event.preventDefault());
}
