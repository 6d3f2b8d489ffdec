// A desk's calls, or every event of them, as a CSV file that spreadsheets open safely.

import { ask } from "../backend.js";
import { download } from "../files.js";
import { PAGE_ROWS } from "../types.js";

/** @import {Found} from "../types.js" */

/** @type {Record<string, (found: Found) => string>} */
const COLUMNS = {
  written: ({ message }) => localTime(message.written_at_ms),
  arrived: ({ message }) => localTime(message.at_ms),
  state: ({ message }) => (message.is_open ? "open" : "handled"),
  handled: ({ message }) => localTime(message.handled_at_ms),
  caller: ({ message, conversation }) => message.call?.name ?? conversation.name,
  home: ({ message, conversation }) => message.call?.gateway ?? conversation.home,
  text: ({ message }) => message.text ?? "",
  card: ({ conversation }) => conversation.card,
  stage: ({ message: { call } }) => (call?.stage === "shown" ? "new" : (call?.stage ?? "")),
  dispatcher: ({ message: { call } }) => call?.by.join(", ") ?? "",
  latitude: ({ message: { call } }) => call?.position?.degrees?.latitude.toFixed(5) ?? "",
  longitude: ({ message: { call } }) => call?.position?.degrees?.longitude.toFixed(5) ?? "",
  other_desk: ({ message: { call } }) => call?.elsewhere ?? (call?.may_be_elsewhere ? "maybe" : ""),
  caller_id: ({ conversation }) => callerId(conversation.key),
};

/**
 * Callers may share a name, or change theirs. The letter keeps a spreadsheet from reading it as a number.
 * @param {string} key
 */
function callerId(key) {
  return `C${key.slice(0, 12).toUpperCase()}`;
}

export async function exportEvents() {
  /** @type {import("../types.js").CallerLog[]} */
  const callers = [];
  for (let skip = 0; callers.length === skip; skip += PAGE_ROWS) callers.push(...(await ask("call_log", { skip })));
  const events = callers.flatMap(({ contact, name, events }) => events.map((it) => ({ ...it, contact, name })));
  events.sort((a, b) => Math.floor(a.at_ms / 1000) - Math.floor(b.at_ms / 1000));
  save("call-events", [
    ["time", "caller", "caller_id", "event", "author", "text", "detail"],
    ...events.map((it) => [
      localTime(it.at_ms),
      it.name,
      callerId(it.contact),
      it.event,
      it.author,
      it.text,
      it.detail,
    ]),
  ]);
}

export async function exportLog() {
  /** @type {Found[]} */
  const calls = [];
  for (let skip = 0; calls.length === skip; skip += PAGE_ROWS) {
    calls.push(...(await ask("emergencies", { only_handled: false, skip })));
  }
  const place = (/** @type {Found} */ { message }) => message.written_at_ms - (message.call?.clock_ahead_ms ?? 0);
  calls.sort((a, b) => place(a) - place(b));
  const rows = [Object.keys(COLUMNS), ...calls.map((call) => Object.values(COLUMNS).map((read) => read(call)))];
  save("emergencies", rows);
}

/**
 * @param {string} name
 * @param {string[][]} rows
 */
function save(name, rows) {
  // Without the byte-order mark, Excel reads it in the machine's old code page.
  const text = "\ufeff" + rows.map((row) => row.map(cell).join(",") + "\r\n").join("");
  download(new Blob([text], { type: "text/csv" }), `${name}-${localTime(Date.now()).slice(0, 10)}.csv`);
}

/**
 * A caller's words must not run as a formula, even where the spreadsheet splits cells at semicolons or lines.
 * @param {string} text
 */
export function cell(text) {
  if (/^-?\d+\.\d+$/.test(text)) return text;
  return `"${text.replace(/(^|[;\t\r\n])(?=[\s"]*[=+\-@＝＋－＠])/g, "$1'").replaceAll('"', '""')}"`;
}

/**
 * With its offset, as one hour comes twice when the clocks go back.
 * @param {number?} ms
 */
export function localTime(ms) {
  if (ms === null) return "";
  const aheadMs = -new Date(ms).getTimezoneOffset() * 60_000;
  const offset = (aheadMs < 0 ? "-" : "+") + new Date(Math.abs(aheadMs)).toISOString().slice(11, 16);
  return new Date(ms + aheadMs).toISOString().slice(0, 19).replace("T", " ") + offset;
}
