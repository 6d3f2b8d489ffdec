// Runs the engine's worker for as long as this tab is the newest. It starts on import, ahead of the page's views.

import { closedCalls } from "./closed-calls.js";
import { tell as tellFirst } from "./first/handover.js";
import { takeUpdate } from "./install.js";
import { lookForApp } from "./releases.js";
import { dial } from "./sockets.js";
import { fetchEngine } from "./unpack.js";
import { SITE, isWalkUp, keepEngine, script } from "./way.js";

/** @import {Restart, Stop, ToPage, ToWorker} from "./messages.js" */
/** @typedef {Extract<ToPage, {ready: true} | {line: string} | {stop: Stop}>} News */

/** Tabs that start this close together may each hear the other's claim. A claim that seems older still is by a clock that was put back. */
const CROSSING_MS = 10_000;

const tabs = otherTabs();
/** The fraction parts two tabs of one millisecond. */
const openedAt = Date.now() + Math.random();
let hasGivenWay = false;
/** @type {Map<number, import("./sockets.js").Socket>} */
const sockets = new Map();
/** @type {News[]} */
const early = [];
/** @type {(news: News) => void} */
let tell = (news) => void early.push(news);
/** @type {Worker | undefined} */
let worker;
/** @type {Promise<WebAssembly.Module | undefined> | undefined} */
let compiled;
let isReady = false;
/** It holds no store, and its identity would end with it. */
let isFleeting = false;
let hasFleetingGuest = false;
/** @type {Uint8Array<ArrayBuffer> | undefined} */
let keptPlan;

/** @param {(news: News) => void} listener */
export function listen(listener) {
  tell = listener;
  early.splice(0).forEach(listener);
}

/** @param {import("../types.js").Status} status A guest that lives in memory would end with the worker. */
export function noteGuests({ visits }) {
  hasFleetingGuest = visits.some((it) => it.is_temporary);
}

/** @param {ToWorker} message */
export function post(message) {
  // The page writes all its unanswered commands again when a worker is ready, and each must have one answer.
  if ("line" in message && !isReady) return;
  worker?.postMessage(message, "record" in message ? [message.record] : []);
}

/** Ends a walk-up identity in this browser. */
export async function erase() {
  end();
  await new Promise((resolve) => (indexedDB.deleteDatabase("harbor").onsuccess = resolve));
  location.reload();
  // It never returns, as closing the dialog would step back in the history, which cancels the reload.
  await new Promise(() => {});
}

/** A Firefox that blocks storage blocks this too. */
function otherTabs() {
  try {
    return new BroadcastChannel(SITE);
  } catch {
    return undefined;
  }
}

/** @param {Restart} last */
export function restart(last) {
  end();
  start(last);
}

/** @param {Restart} last */
function start(last = {}) {
  const plan = keptPlan;
  const own = (worker = new Worker(script(plan ? "kept engine" : "engine"), { type: "module" }));
  // One order may end it, and the rest of its batch are then void.
  worker.onmessage = ({ data }) => /** @type {ToPage[]} */ (data).forEach((order) => worker === own && obey(order));
  worker.onerror = ({ message }) => obey(message ? { stop: "broken", detail: message } : { stop: "unreachable" });
  started.then(() => own.postMessage({ site: SITE, keptPlan: plan, isWalkUp, closedCalls: closedCalls(), ...last }));
  compiledEngine().then((module) => own.postMessage({ module }));
}

export function compiledEngine() {
  return (compiled ??= compile());
}

/** The engine comes while the worker's own scripts do. If this fails the worker tries, and can say why. */
async function compile() {
  try {
    return await WebAssembly.compileStreaming(fetchEngine(SITE, isWalkUp, (share) => tellFirst({ share })));
  } catch {
    return undefined;
  }
}

function end() {
  if (worker) worker.onmessage = null;
  worker?.terminate();
  [worker, isReady, isFleeting] = [undefined, false, false];
  sockets.forEach((socket) => socket.close());
  sockets.clear();
}

/** @param {ToPage} order */
function obey(order) {
  if (!worker) return;
  if ("dial" in order) {
    const id = order.dial;
    const socket = dial(order.address, {
      onOpen() {
        post({ opened: id });
        if (!isWalkUp) lookForApp(order.address);
      },
      onRecord: (record) => post({ heard: id, record }),
      onClose: () => post({ closed: id }),
    });
    sockets.set(id, socket);
  } else if ("write" in order) {
    sockets.get(order.write)?.send(order.record);
  } else if ("close" in order) {
    sockets.get(order.close)?.close();
    sockets.delete(order.close);
  } else if ("restart" in order) {
    restart(order.restart);
  } else {
    if ("stop" in order) end();
    if ("ready" in order) [isReady, isFleeting] = [true, Boolean(order.fleeting)];
    if (isWalkUp && "ready" in order && !keptPlan)
      keepEngine().then(
        (plan) => (keptPlan = plan),
        () => {},
      );
    tell(order);
  }
}

// This only spares the older tab a wait. The store itself never lets two tabs write.
tabs?.addEventListener("message", ({ data }) => {
  if (isFleeting || (data < openedAt && openedAt - data < CROSSING_MS)) return;
  hasGivenWay = true;
  obey({ stop: "elsewhere" });
});
addEventListener("online", () => post({ moved: true }));
document.addEventListener("visibilitychange", () => document.hidden || post({ moved: true }));
// A page that is kept for the back button would hold the store.
addEventListener("pagehide", end);
// So would one that the phone freezes, which can't give way to a newer tab. A walk-up tab holds nothing.
document.addEventListener("freeze", () => {
  if (isWalkUp || isFleeting || hasFleetingGuest || !worker) return;
  end();
  document.addEventListener("resume", () => start(), { once: true });
});
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

/** The worker loads meanwhile, but an update goes before it runs, as its downloads would hold that up. */
export const started = (isWalkUp ? Promise.resolve() : takeUpdate().catch(() => {})).then(() => {
  if (!hasGivenWay) tabs?.postMessage(openedAt);
});
start();
