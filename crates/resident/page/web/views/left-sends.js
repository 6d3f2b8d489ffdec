// Texts that a phone's tab had not yet stored as it left the screen. It may be closed for good, so the next tab sends them.

import { hasStarted, status } from "../backend.js";
import { fromDevice, keepOnDevice } from "../tab.js";

/** @import {Sending} from "./composer.js" */

const NAME = "left sends";
/** A laptop's app has a text as soon as it is written to the socket, and its page's address may later be another's. */
const isPhone = Boolean(document.querySelector("meta[name=way-in]"));

/**
 * @param {string | undefined} owner The identity that wrote them
 * @returns {Sending[]}
 */
function read(owner) {
  const left = fromDevice(NAME, { owner: "", sendings: [] });
  return owner && left.owner === owner ? left.sendings : [];
}

/**
 * @param {string | undefined} owner
 * @param {Sending[]} sendings
 */
function write(owner, sendings) {
  if (hasStarted() && status().isTemporary) return;
  keepOnDevice(NAME, sendings.length ? { owner, sendings } : null);
}

/**
 * @param {string | undefined} owner
 * @param {Sending[]} sendings
 */
export function leaveSends(owner, sendings) {
  if (!isPhone || !sendings.length) return;
  const others = read(owner).filter((left) => sendings.every(({ label }) => label !== left.label));
  write(owner, [...others, ...sendings]);
}

/**
 * @param {string | undefined} owner
 * @param {number} label
 */
export function forgetSend(owner, label) {
  const others = read(owner).filter((left) => left.label !== label);
  write(owner, others);
}

/**
 * Those of an identity that has been erased are dropped.
 * @param {string | undefined} owner
 */
export function leftSends(owner) {
  const sendings = read(owner);
  write(owner, sendings);
  return sendings;
}
