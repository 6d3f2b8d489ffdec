// The engine's worker. Nothing that the engine says leaves it until the browser has stored what led to it.

import init, { Phone } from "../built/engine.js";
import { fetchEngine } from "../unpack.js";
import { Halt } from "./halt.js";
import { openFleeting, openIndexed } from "./indexed.js";
import { keepPlan, lastPlan } from "./last-plan.js";
import { loadModel, noteSockets } from "./model.js";
import { openOpfs } from "./opfs.js";
import { scan } from "./scanner.js";

/** @import {Start, ToPage, ToWorker} from "../messages.js" */

/**
 * @typedef {object} Disk
 * @property {Awaited<ReturnType<typeof import("./sqlite.js").findFiles>>} files
 * @property {import("../messages.js").Fleeting} [fleeting]
 * @property {() => Promise<void>} commit Resolves once all that was written is stored, and is still ours.
 * @property {() => boolean} topUp As the engine's `Reserve`.
 * @property {() => number} left
 * @property {() => boolean} spend
 */

/** The first screen comes first. */
const MODEL_DELAY_MS = 1000;
/** A new engine has heard from any gateway in reach by then. */
const SEARCH_MS = 10_000;
const VISIT = /^\{"do":"visit","network":"([0-9a-f]{64})"/;

/** @type {ToWorker[]} */
const inputs = [];
/** @type {ToPage[]} */
const held = [];
let wake = () => {};
/** @type {(module?: WebAssembly.Module) => void} */
let takeModule;
/** @type {Promise<WebAssembly.Module | undefined>} */
const compiled = new Promise((resolve) => (takeModule = resolve));

/** @param {ToWorker} input */
function give(input) {
  inputs.push(input);
  wake();
}

/** @param {string} address */
async function download(address) {
  const response = await fetch(address);
  if (!response.ok) throw new Error(`${address}: ${response.status}`);
  return new Uint8Array(await response.arrayBuffer());
}

/** @returns {never} */
function unreachable() {
  throw new Halt({ stop: "unreachable" });
}

/** @param {Start} start */
async function run({ site, keptPlan, isWalkUp, standIn, closedCalls, ...last }) {
  if (typeof WebAssembly === "undefined") throw new Halt({ stop: "no_webassembly" });
  const [disk, plan, names] = await Promise.all([
    standIn ? openFleeting(standIn) : isWalkUp ? openIndexed(last, halt) : openOpfs(),
    keptPlan ?? download(`${site}region.plan`).catch(unreachable),
    isWalkUp ? undefined : download(`${site}names.json`).catch(unreachable),
    compiled
      .then((module) => init({ module_or_path: module ?? fetchEngine(site, isWalkUp) }))
      .catch((error) => (error instanceof TypeError ? unreachable() : Promise.reject(error))),
  ]);
  let status = "";
  const host = {
    file: (/** @type {string} */ name) => disk.files.named.get(name),
    topUp: disk.topUp,
    left: disk.left,
    spend: disk.spend,
    wallMs: Date.now,
    steadyMs: () => performance.now(),
    say: (/** @type {string} */ line) => {
      if (line.startsWith('{"status"')) status = line;
      held.push({ line });
    },
    dial: (/** @type {number} */ dial, /** @type {string} */ address) => held.push({ dial, address }),
    write: (/** @type {number} */ write, /** @type {Uint8Array<ArrayBuffer>} */ record) => held.push({ write, record }),
    close: (/** @type {number} */ close) => held.push({ close }),
  };
  const phone = await Promise.resolve()
    .then(() => Phone.open(host, isWalkUp))
    .catch((error) => {
      // As when a gateway of a later release has served this address.
      throw disk.fleeting ? error : new Halt({ restart: { standIn: "unreadable" } });
    });
  held.push({ ready: true, fleeting: disk.fleeting });
  const latest = disk.fleeting && !isWalkUp && (await lastPlan(site));
  if (latest) {
    try {
      phone.introduce(latest, undefined, "");
    } catch {
      // A later release may have kept it.
    }
  }
  phone.give_up_calls(JSON.stringify(closedCalls));
  if (plan) {
    phone.introduce(plan, isWalkUp ? new URL(site).origin : undefined, new TextDecoder().decode(names));
    setTimeout(() => loadModel(site).then(() => wake()), MODEL_DELAY_MS);
  }

  /** @type {string[]} */
  const commands = [];
  const searchEnds = performance.now() + SEARCH_MS;
  // After a restart the page repeats a visit and its call at once, and this engine has yet to meet that network.
  const isCommandDue = () =>
    commands.length > 0 && (status.includes(VISIT.exec(commands[0])?.[1] ?? "") || performance.now() > searchEnds);

  for (;;) {
    const heard = inputs.splice(0);
    for (const input of heard) {
      if ("line" in input) commands.push(input.line);
      else if ("opened" in input) phone.opened(input.opened);
      else if ("heard" in input) phone.heard(input.heard, new Uint8Array(input.record));
      else if ("closed" in input) phone.closed(input.closed);
      else phone.moved();
    }
    while (isCommandDue()) {
      const [line] = commands.splice(0, 1);
      const [, network] = VISIT.exec(line) ?? [];
      // Without its files, the guest lives in memory.
      if (network) await disk.files.provide(`visit-${network}.db`).catch(() => {});
      phone.command(line);
    }
    const patienceMs = phone.turn();
    if (isWalkUp) noteSockets([...heard, ...held]);
    const woken = new Promise((resolve) => (wake = () => resolve(undefined)));
    const timer = setTimeout(wake, inputs.length > 0 || isCommandDue() ? 0 : patienceMs);
    await disk.commit();
    if (held.length) postMessage(held.splice(0));
    if (status && !isWalkUp && !disk.fleeting) keepPlan(site, JSON.parse(status).status.plan, () => phone.plan());
    await woken;
    clearTimeout(timer);
  }
}

/** @param {unknown} error */
function halt(error) {
  postMessage([error instanceof Halt ? error.order : { stop: "broken", detail: String(error) }]);
  close();
}

onmessage = ({ data }) => {
  if ("module" in data) takeModule(data.module);
  else if ("isWalkUp" in data) run(data).catch(halt);
  else if ("scanner" in data) scan(data);
  else give(data);
};
