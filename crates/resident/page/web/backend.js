// The page's only way to the app: commands out, answers and status in. Nothing else knows which driver runs it.

/** @import {Commands, Content, Output, Status} from "./types.js" */

/**
 * What a driver tells the page.
 * @typedef {object} Listener
 * @property {(write: (line: string) => void) => void} onOpen The app is ready, perhaps again, for commands.
 * @property {(output: Output) => void} onOutput
 * @property {(why?: string) => void} onLost
 */

export const LOST = "This page can’t reach the app. Run “harbor app”, and open the link that it prints.";

/** @type {{line: string, resolve: (answer: unknown) => void, reject: (error: Error) => void}[]} */
const unanswered = [];
/** @type {((line: string) => void) | undefined} */
let write;
/** @type {string | undefined} */
let whyLost;
/** @type {Status | undefined} */
let latest;

/** A phone shows its list a moment before the app has started. */
export function hasStarted() {
  return Boolean(latest);
}

/**
 * A prepared phone adds the `site` that it came from, and a walk-up phone the gateway `here` that served it.
 * A full phone's identity `isTemporary`, and all that the page keeps is then still the resident's own identity's.
 * @returns {Status & {site?: string, here?: string, isTemporary?: boolean}}
 */
export function status() {
  if (!latest) throw new Error(whyLost ?? LOST);
  return latest;
}

/**
 * @param {(status: Status) => void} onStatus
 * @param {(why: string) => void} onLost
 */
export async function connect(onStatus, onLost) {
  const isPhone = document.querySelector("meta[name=way-in]");
  const { attach } = await (isPhone ? import("./phone/driver.js") : import("./laptop.js"));
  attach({
    onOpen(writeLine) {
      [write, whyLost] = [writeLine, undefined];
      unanswered.forEach(({ line }) => writeLine(line));
    },
    onOutput(output) {
      if ("status" in output) {
        latest = output.status;
        onStatus(latest);
      } else if ("problem" in output) {
        unanswered.shift()?.reject(new Error(output.problem.text, { cause: output.problem.cause }));
      } else {
        unanswered.shift()?.resolve(output.answer);
      }
    },
    onLost(why = LOST) {
      whyLost = why;
      unanswered.splice(0).forEach(({ reject }) => reject(new Error(why)));
      onLost(why);
    },
  });
}

/**
 * A command that is not carried out rejects with the problem's text and cause.
 * @template {keyof Commands} Name
 * @param {Name} name
 * @param {Commands[Name][0]} fields
 * @returns {Promise<Commands[Name][1]>}
 */
export function ask(name, fields) {
  // Half of a surrogate pair is no UTF-8.
  const line = JSON.stringify({ do: name, ...fields }, (_, it) => (typeof it === "string" ? it.toWellFormed() : it));
  return new Promise((resolve, reject) => {
    if (whyLost) throw new Error(whyLost);
    unanswered.push({ line, resolve: (answer) => resolve(/** @type {Commands[Name][1]} */ (answer)), reject });
    write?.(line);
  });
}

/**
 * @param {string} contact
 * @param {Content} content
 */
export function send(contact, content, label = newLabel()) {
  return ask("send", { contact, label, content });
}

/** A command that is repeated after a lost connection keeps its label, and so is carried out once. */
export function newLabel() {
  const [random] = crypto.getRandomValues(new BigUint64Array(1));
  return Number(BigInt.asUintN(53, random));
}
