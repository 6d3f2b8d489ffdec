// Calls that no gateway has saved yet. The tab keeps them, as a change to or from the temporary identity would strand them.

import { ask } from "../backend.js";
import { fromTab, keepInTab } from "../tab.js";

/** @import {Commands, Conversation, Message} from "../types.js" */
/** @typedef {{id: number, fields: Commands["call"][0]}} Waiting */

const KEY = "waiting calls";

/** @type {Waiting[]} */
let waiting = fromTab(KEY, []);

/** @param {Waiting[]} calls */
function keep(calls) {
  if (calls.length + waiting.length > 0) keepInTab(KEY, (waiting = calls));
}

/**
 * @param {string} line A `call` command
 * @param {Message} message What became of it
 */
export function noteCall(line, { id, state }) {
  const { label, words, with_name, position, details } = JSON.parse(line);
  const others = waiting.filter(({ fields }) => fields.label !== label);
  keep(state === "waiting" ? [...others, { id, fields: { label, words, with_name, position, details } }] : others);
}

/**
 * Calls go in order, so one that is too early to be listed waits only while the first that is listed does.
 * @param {Conversation} dispatch
 */
export function noteProgress({ calls }) {
  keep(waiting.filter(({ id }) => calls.find((call) => call.id >= id)?.state === "waiting"));
}

export function forgetCalls() {
  keep([]);
}

/** The identity that made a call knows its label, and so makes no second one. None is for a network that is visited. */
export function callAgain() {
  return Promise.any(waiting.map(({ fields }) => ask("call", fields, ""))).catch(() => undefined);
}
