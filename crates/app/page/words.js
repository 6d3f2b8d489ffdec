// Times, sizes and states in a resident's words.

/** @import {Message, NoticeState, OwnState} from "./types.js" */

const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const DATE = new Intl.DateTimeFormat(undefined, { dateStyle: "medium" });
const SHORT_DATE = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });

/** @type {Record<OwnState, {icon: string, text: string, meaning: string}>} */
const OWN_STATES = {
  waiting: { icon: "clock", text: "Waiting for a node", meaning: "It is only on this device, and goes by itself." },
  saved: { icon: "check", text: "Saved", meaning: "A node has it on disk, and it is on its way." },
  delivered: { icon: "checks", text: "Delivered", meaning: "Their app has confirmed it." },
  expired: { icon: "alert", text: "Expired without confirmation", meaning: "It may still have arrived." },
  refused: { icon: "alert", text: "Not sent", meaning: "The node refused it." },
  withheld: {
    icon: "alert",
    text: "May not have been sent",
    meaning: "It was still waiting when the backup was made. It may have gone since, so it will not go by itself.",
  },
};

/** @type {Record<NoticeState, (count: number) => string>} */
const NOTICES = {
  pending: (count) => (count > 1 ? `${count} messages are still on their way` : "A message is still on its way"),
  missing: (count) => `${count > 1 ? `${count} messages` : "A message"} never arrived`,
  unreadable: () => "A message arrived that can’t be read",
  vacant: () => "",
  key_changed: () => "This name now belongs to another key. Compare safety numbers before you trust the new one.",
  restored: () => "An app was restored from a backup. Earlier messages may be absent, out of order or repeated.",
};

/** @param {Message} message */
export function ownState({ state }) {
  return state in OWN_STATES ? OWN_STATES[/** @type {OwnState} */ (state)] : undefined;
}

/** @param {Message} message */
export function notice({ state }, count = 1) {
  return state in NOTICES ? NOTICES[/** @type {NoticeState} */ (state)](count) : undefined;
}

/** @param {Message} message */
export function summary(message) {
  return notice(message) ?? message.text ?? (message.file?.picture ? "Photo" : `File: ${message.file?.name}`);
}

/** @param {number} ms */
export function clock(ms) {
  return CLOCK.format(ms);
}

/** @param {number} ms */
export function day(ms) {
  return isToday(ms) ? "Today" : DATE.format(ms);
}

/** @param {number} ms */
export function when(ms) {
  return isToday(ms) ? clock(ms) : SHORT_DATE.format(ms);
}

/** @param {number} ms */
function isToday(ms) {
  return new Date(ms).toDateString() === new Date().toDateString();
}

/** @param {number} seconds At least a minute */
export function span(seconds) {
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.round(minutes / 60)} h`;
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1024) return `${bytes} bytes`;
  return bytes < 1024 * 1024 ? `${Math.round(bytes / 1024)} KB` : `${+(bytes / 1024 / 1024).toFixed(1)} MB`;
}

/** @param {unknown} error */
export function sentence(error) {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}
