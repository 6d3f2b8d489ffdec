// Fetches the text model. Until it is here, what we send is longer, and what comes for us waits at the gateway.
// A walk-up page's own gateway may die first, so it also asks the one that it has moved to. The engine checks the bytes.

import { supply_model } from "../built/engine.js";

/** @import {ToPage, ToWorker} from "../messages.js" */

const RETRY_MS = 3000;

/** @type {Map<number, {address: string, isOpen?: boolean}>} */
const sockets = new Map();
/** @type {string | undefined} */
let gateway;
let attempt = new AbortController();

/**
 * The engine keeps one socket, once it has chosen a gateway.
 * @param {(ToPage | ToWorker)[]} messages
 */
export function noteSockets(messages) {
  for (const message of messages) {
    if ("dial" in message) sockets.set(message.dial, { address: message.address });
    else if ("opened" in message) Object.assign(sockets.get(message.opened) ?? {}, { isOpen: true });
    else if ("closed" in message) sockets.delete(message.closed);
    else if ("close" in message) sockets.delete(message.close);
  }
  const open = [...sockets.values()].filter((socket) => socket.isOpen);
  if (open.length !== 1 || open[0].address === gateway) return;
  // A download from a gateway that has gone may hang for minutes.
  if (gateway) attempt.abort();
  gateway = open[0].address;
}

/** @param {string} site */
export async function loadModel(site) {
  for (let tries = 0; !(await fetchModel(gateway && tries % 2 ? `http://${gateway}/` : site)); tries++) {
    // After a move, the new gateway is next.
    if (attempt.signal.aborted) tries = 0;
    else await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

/** @param {string} site */
async function fetchModel(site) {
  attempt = new AbortController();
  try {
    const response = await fetch(new URL("text-v1.bin", site), { signal: attempt.signal });
    return response.ok && supply_model(new Uint8Array(await response.arrayBuffer()));
  } catch {
    return false;
  }
}
