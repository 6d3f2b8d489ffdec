// Calls that a temporary identity has made, and a desk has closed. The resident's own identity may still have them waiting,
// and must not make them again. It does make one that is still open, as the desk has no other way left to answer.

import { fromDevice, fromTab, keepInTab, keepOnDevice } from "../tab.js";
import { SITE } from "./way.js";

const KEY = `${SITE}closed calls.1`;
/** As many as a call has words. */
const MOST = 64;

/** @type {Map<number, number>} Each call's label, by its message */
const labels = new Map();

/** @returns {number[]} Their labels. A full device may have kept them only in the tab. */
export function closedCalls() {
  return fromTab(KEY, null) ?? fromDevice(KEY, []);
}

/**
 * @param {string} line A `call` command of a temporary identity
 * @param {import("../types.js").Message} message What became of it
 */
export function noteTemporaryCall(line, { id }) {
  labels.set(id, JSON.parse(line).label);
}

/** @param {import("../types.js").Conversation} dispatch A temporary identity's */
export function noteCloses({ calls }) {
  const before = closedCalls();
  const closed = new Set(before);
  for (const { id, call } of calls) {
    const label = labels.get(id);
    if (label === undefined) continue;
    if (call?.stage === "closed") closed.add(label);
    else closed.delete(label);
  }
  const after = [...closed].slice(-MOST);
  if (String(after) === String(before)) return;
  keepInTab(KEY, after);
  keepOnDevice(KEY, after);
}
