// Fetches a later app from a gateway, for the service worker to check. The exchange is frozen, as it must work when the
// engine and the gateway no longer understand each other. `crates/node/daemon/src/phones/app.rs` has the other end.

import { dial } from "./sockets.js";

const QUESTION = [0xff, 0x41];
const LARGEST_BYTES = 32 << 20;
const ASK_EVERY_MS = 20_000;
/** Other phones may be ahead of this one. */
const PATIENCE_MS = 120_000;

let [isAsking, hasArrived, askedAt] = [false, false, -Infinity];
/** How often a gateway has sent what the service worker refused. Each time doubles the pause. */
let refusals = 0;
let tell = () => {};

/** @param {() => void} listener */
export function onNewApp(listener) {
  tell = listener;
  if (hasArrived) tell();
}

/** @param {ArrayBuffer | "number"} question */
function askLoader(question) {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = ({ data }) => resolve(data);
    navigator.serviceWorker.controller?.postMessage(question, [port2]);
    setTimeout(resolve, PATIENCE_MS);
  });
}

/**
 * @param {string} address
 * @param {number} number Of the newest release that the phone has
 * @returns {Promise<ArrayBuffer | undefined>}
 */
function download(address, number) {
  return new Promise((resolve) => {
    /** @type {Uint8Array<ArrayBuffer> | undefined} */
    let app;
    let filled = 0;
    const end = (/** @type {ArrayBuffer | undefined} */ whole) => (clearTimeout(timer), resolve(whole), socket.close());
    const wait = () => setTimeout(() => end(undefined), PATIENCE_MS);
    let timer = wait();
    const socket = dial(address, {
      onOpen: () => socket.send(new Uint8Array([...QUESTION, number >> 8, number])),
      onRecord(record) {
        clearTimeout(timer);
        timer = wait();
        if (!app) {
          const length = record.byteLength === 4 ? new DataView(record).getUint32(0) : 0;
          if (length && length <= LARGEST_BYTES) app = new Uint8Array(length);
          else end(undefined);
        } else {
          app.set(new Uint8Array(record).subarray(0, app.length - filled), filled);
          if ((filled += record.byteLength) >= app.length) end(app.buffer);
        }
      },
      // It may come before `dial` has returned.
      onClose: () => queueMicrotask(() => end(undefined)),
    });
  });
}

/** @param {string} address Where a gateway has just taken a connection */
export async function lookForApp(address) {
  if (isAsking || !navigator.serviceWorker?.controller) return;
  if (performance.now() - askedAt < ASK_EVERY_MS * 2 ** refusals) return;
  isAsking = true;
  const number = await askLoader("number");
  const app = typeof number === "number" && (await download(address, number));
  if (app && (await askLoader(app))) {
    hasArrived = true;
    tell();
  } else if (app) {
    refusals++;
  }
  [isAsking, askedAt] = [false, performance.now()];
}
