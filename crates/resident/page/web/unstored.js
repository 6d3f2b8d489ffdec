// What the resident has sent, until the app says that it has stored it. The tab keeps it through a reload. A phone's
// tab may be closed for good, so it leaves that for the next tab too. Each has a label, and so goes once.

import { ask, hasStarted, isLost, ownStatus } from "./backend.js";
import { t } from "./language.js";
import { fromDevice, fromTab, keepInTab, keepOnDevice } from "./tab.js";

/**
 * @typedef {object} Sending
 * @property {"emergency" | "call" | "file"} [kind] Otherwise a text
 * @property {string} [network] One that the resident is visiting
 * @property {string} key The contact's
 * @property {string} text Or a file's name. Its bytes are not kept
 * @property {number} label
 * @property {boolean} [with_name]
 * @property {import("./types.js").Degrees | null} [position]
 * @property {import("./types.js").CallDetails} [details]
 */

const [IN_TAB, ON_DEVICE] = ["unanswered sends", "left sends"];
/** The cause of an error, when the app was lost before it answered. */
export const UNANSWERED = "unanswered";
/** A laptop's app has a text as soon as it is written to the socket, and its page's address may later be another's. */
const isPhone = Boolean(document.querySelector("meta[name=way-in]"));

/** @type {Sending[]} In the order of writing. */
let unstored = fromTab(IN_TAB, []);
/** @type {Set<number>} The labels that this page is seeing to. */
const underWay = new Set();

/** The app has yet to say that it has stored a text. */
export function isSending() {
  return unstored.some(({ kind, label }) => kind !== "file" && underWay.has(label));
}

/** @param {Sending} sending It is yet to be handed over. */
export function expect(sending) {
  underWay.add(sending.label);
  if (unstored.every(({ label }) => label !== sending.label)) keepInTab(IN_TAB, (unstored = [...unstored, sending]));
  // A browser that is killed gives no warning. Private words are not put outside the store for that alone.
  if (sending.kind === "call" || document.hidden) leave();
}

/** @param {Sending} sending It is stored, refused or given up. */
export function forget(sending) {
  const isOther = (/** @type {Sending} */ { label }) => label !== sending.label;
  underWay.delete(sending.label);
  keepInTab(IN_TAB, (unstored = unstored.filter(isOther)));
  const { owner, sendings } = left();
  if (!sendings.every(isOther)) setLeft(owner, sendings.filter(isOther));
}

/** @param {Sending} sending The app was lost before it had answered. */
export function interrupt({ label }) {
  underWay.delete(label);
  leave();
}

/**
 * It rejects with the cause UNANSWERED if the app may have it, and is then among the interrupted.
 * @param {Sending} sending
 * @param {string} [bytes] A file's. Without them, this only asks whether the app has that file
 */
export async function handOver(sending, bytes) {
  const wasLost = isLost();
  if (!wasLost) expect(sending);
  try {
    const message = await command(sending, bytes);
    forget(sending);
    return message;
  } catch (error) {
    if (!(error instanceof Error) || wasLost) throw error;
    if (error.cause) forget(sending);
    else interrupt(sending);
    throw Object.assign(error, { cause: error.cause ?? UNANSWERED });
  }
}

/**
 * @param {Sending} sending
 * @param {string} [bytes]
 */
function command(
  { kind, network = "", key: contact, text, label, with_name = false, position = null, details },
  bytes,
) {
  if (kind === "call") {
    // If that fails, the call says why.
    if (network) ask("visit", { network }).catch(() => {});
    return ask("call", { label, words: text, with_name, position, details }, network);
  }
  // An empty text is refused, unless the app has had its label.
  const file = bytes === undefined ? { text: "" } : { file: { name: text, bytes } };
  const content = kind === "file" ? file : kind === "emergency" ? { emergency: text } : { text };
  return ask("send", { contact, label, content }, network);
}

/** @param {string} text The app was lost before it said that it had this. */
export function unanswered(text) {
  return t("“{text}” may not have gone yet. It goes once, when this page has the app again.", { text });
}

/** What an earlier page, or this one, had no answer for. Those of an identity that has been erased are dropped. */
export function interrupted() {
  const [{ me, isTemporary }, { owner, sendings }] = [ownStatus(), left()];
  if (!isTemporary && owner !== me?.key) setLeft(owner, []);
  const theirs = sendings.filter(({ kind }) => (isTemporary ? kind === "call" : owner === me?.key));
  return joined(theirs, unstored).filter(({ label }) => !underWay.has(label));
}

/** @param {Sending[][]} lists */
function joined(...lists) {
  return [...new Map(lists.flat().map((it) => [it.label, it])).values()];
}

/** @returns {{owner: string, sendings: Sending[]}} */
function left() {
  const none = { owner: "", sendings: [] };
  return isPhone ? fromDevice(ON_DEVICE, none) : none;
}

/**
 * @param {string} owner The identity that wrote them
 * @param {Sending[]} sendings
 */
function setLeft(owner, sendings) {
  keepOnDevice(ON_DEVICE, sendings.length > 0 ? { owner, sendings } : null);
}

function leave() {
  if (!isPhone || !hasStarted() || unstored.length === 0) return;
  const { me, isTemporary } = ownStatus();
  if (me && !isTemporary) setLeft(me.key, joined(left().owner === me.key ? left().sendings : [], unstored));
}

addEventListener("pagehide", leave);
document.addEventListener("visibilitychange", () => document.hidden && leave());
// A laptop's next tab can't be told, so the browser asks before this one goes.
addEventListener("beforeunload", (event) => {
  if (!isPhone && unstored.some(({ kind, label }) => kind === "file" && underWay.has(label))) event.preventDefault();
});
