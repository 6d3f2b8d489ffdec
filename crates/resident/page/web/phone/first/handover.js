// What the first screen and the app tell each other. They are separate scripts, and either may be the first to run.

/** @import {Need} from "../../types.js" */

/**
 * @typedef {object} Draft
 * @property {string} words
 * @property {string} name
 * @property {Need?} need
 * @property {number} label It makes the call only once
 * @property {number} [sentMs] When she pressed the button
 */

/**
 * @typedef {object} Facts
 * @property {Draft} [draft]
 * @property {string} [language] One that she has chosen
 * @property {number} [share] Of the engine's bytes, that have come
 * @property {"unreachable" | "stopped" | "no identity" | "identity"} [app]
 * @property {boolean} [isTaken] The app has the draft, as a call or as a draft of its own
 */

const NAME = "first screen";

/** @type {Facts} */
export const facts = (Object(globalThis)[Symbol.for(NAME)] ??= {});

/** @param {Facts} news */
export function tell(news) {
  Object.assign(facts, news);
  dispatchEvent(new Event(NAME));
}

/** @param {() => void} listener */
export function onFacts(listener) {
  addEventListener(NAME, listener);
}
