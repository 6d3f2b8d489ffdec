// The page's only way to the app: commands out, answers and status in. Nothing else knows which driver runs it.

import { closeChat } from "./route.js";
import { fromTab, keepInTab } from "./tab.js";

/** @import {Commands, Output, Status} from "./types.js" */

/**
 * What a driver tells the page.
 * @typedef {object} Listener
 * @property {(write: (line: string) => void) => void} onOpen The app is ready, perhaps again, for commands.
 * @property {(output: Output) => void} onOutput
 * @property {(why?: string) => void} onLost
 */

export const LOST = "This page can’t reach the app. Run “harbor app”, and open the link that it prints.";

/** Why a command has no answer when the app is out of reach. The page says that once, and not for each command. */
export class Lost extends Error {}

/** @type {{line: string, resolve: (answer: unknown) => void, reject: (error: Error) => void}[]} */
const unanswered = [];
/** @type {((line: string) => void) | undefined} */
let write;
/** @type {string | undefined} */
let whyLost;
/** @type {Status | undefined} */
let latest;

const VIEWED = "viewed network";
/** These are the device's, whichever network is on screen. */
const OF_DEVICE = ["memos", "set_memo", "add_gateway", "visit"];
const DRAIN_MS = 20;

/** The network that the resident is visiting on screen, or "" for their own. */
export let viewed = fromTab(VIEWED, "");
let tellStatus = () => {};
/** @type {(network: string, contact: string) => void} */
let tellMoved = () => {};

/** @param {typeof tellMoved} listener Told when the app has made a call in another network than it was written in. */
export function onCallMoved(listener) {
  tellMoved = listener;
}

/** @type {(attach: (listener: Listener) => void) => void} A phone's bundle has its driver, and gives it. */
export let useDriver;
/** @type {Promise<(listener: Listener) => void>} */
const phonesDriver = new Promise((resolve) => (useDriver = resolve));

/** A phone shows its list a moment before the app has started. */
export function hasStarted() {
  return Boolean(latest);
}

/**
 * A prepared phone adds the `site` that it came from, and a walk-up phone the gateway `here` that served it.
 * A full phone's identity `isTemporary`, and all that the page keeps is then still the resident's own identity's.
 * @returns {Status & {site?: string, here?: string, isTemporary?: boolean}}
 */
export function ownStatus() {
  if (!latest) throw new Error(whyLost ?? LOST);
  return latest;
}

/** That of the network on screen. */
export function status() {
  const own = ownStatus();
  return viewed ? { ...own, ...own.visits.find(({ network }) => network === viewed)?.status } : own;
}

/** @param {string} network */
export async function view(network) {
  closeChat();
  // What a view has read of one network must not lead it to a command in another.
  do await new Promise((resolve) => setTimeout(resolve, DRAIN_MS));
  while (unanswered.length > 0);
  keepInTab(VIEWED, (viewed = network));
  if (!whyLost) tellStatus();
}

export function isLost() {
  return Boolean(whyLost);
}

/**
 * @param {() => void} onStatus
 * @param {(why: string) => void} onLost
 */
export async function connect(onStatus, onLost) {
  tellStatus = onStatus;
  const isPhone = document.querySelector("meta[name=way-in]");
  const attach = isPhone ? await phonesDriver : (await import("./laptop.js")).attach;
  attach({
    onOpen(writeLine) {
      [write, whyLost] = [writeLine, undefined];
      unanswered.forEach(({ line }) => writeLine(line));
    },
    onOutput(output) {
      if ("status" in output) {
        latest = output.status;
        if (viewed && latest.visits.every(({ network }) => network !== viewed)) {
          keepInTab(VIEWED, (viewed = ""));
          closeChat();
        }
        onStatus();
      } else if ("problem" in output) {
        unanswered.shift()?.reject(new Error(output.problem.text, { cause: output.problem.cause }));
      } else {
        unanswered.shift()?.resolve(output.answer);
        const { network, contact } = Object(output.answer);
        if (typeof network === "string" && contact) tellMoved(network, contact);
      }
    },
    onLost(why = LOST) {
      whyLost = why;
      unanswered.splice(0).forEach(({ reject }) => reject(new Lost(why)));
      onLost(why);
    },
  });
}

/**
 * A command that is not carried out rejects with the problem's text and cause.
 * @template {keyof Commands} Name
 * @param {Name} name
 * @param {Commands[Name][0]} fields
 * @param {string} [network] Otherwise the one on screen
 * @returns {Promise<Commands[Name][1]>}
 */
export function ask(name, fields, network = viewed) {
  const command = { do: name, ...fields };
  const input = network && !OF_DEVICE.includes(name) ? { do: "as_guest", network, command } : command;
  // Half of a surrogate pair is no UTF-8.
  const line = JSON.stringify(input, (_, it) => (typeof it === "string" ? it.toWellFormed() : it));
  return new Promise((resolve, reject) => {
    if (whyLost) throw new Lost(whyLost);
    unanswered.push({ line, resolve: (answer) => resolve(/** @type {Commands[Name][1]} */ (answer)), reject });
    write?.(line);
  });
}

/** A command that is repeated after a lost connection keeps its label, and so is carried out once. */
export function newLabel() {
  const [random] = crypto.getRandomValues(new BigUint64Array(1));
  return Number(BigInt.asUintN(53, random));
}
