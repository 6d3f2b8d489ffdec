// Times and dates, as the resident reads them.

import { locale, t } from "./language.js";

/** @type {Record<string, Intl.DateTimeFormatOptions>} */
const STYLES = {
  clock: { timeStyle: "short" },
  date: { dateStyle: "medium" },
  shortDate: { month: "short", day: "numeric" },
};
/** @type {Map<string, Intl.DateTimeFormat>} Making one takes as long as drawing a message. */
const formats = new Map();
const DAY_MS = 24 * 3600 * 1000;

/**
 * @param {string} style
 * @param {number} ms
 */
function format(style, ms) {
  const key = `${locale} ${style}`;
  if (!formats.has(key)) formats.set(key, new Intl.DateTimeFormat(locale, { ...STYLES[style], timeZone: "UTC" }));
  return formats.get(key)?.format(onWall(ms)) ?? "";
}

/**
 * The date whose UTC fields are those of the device's clock. A format would keep the zone that it was made in.
 * @param {number} ms
 */
export function onWall(ms) {
  return new Date(ms - new Date(ms).getTimezoneOffset() * 60_000);
}

/** @param {number} ms */
function dayNumber(ms) {
  return Math.floor(onWall(ms).getTime() / DAY_MS);
}

/**
 * The time of day, with the date unless it is that of `besideMs`.
 * @param {number} ms
 */
export function clock(ms, besideMs = Date.now()) {
  return isSameDay(ms, besideMs) ? format("clock", ms) : `${format("shortDate", ms)}, ${format("clock", ms)}`;
}

/** @param {number} ms */
export function day(ms) {
  if (isSameDay(ms, Date.now())) return t("Today");
  return dayNumber(ms) === dayNumber(Date.now()) - 1 ? t("Yesterday") : format("date", ms);
}

/** @param {number} ms */
export function when(ms) {
  return format(isSameDay(ms, Date.now()) ? "clock" : "shortDate", ms);
}

/**
 * @param {number} a
 * @param {number} b
 */
function isSameDay(a, b) {
  return dayNumber(a) === dayNumber(b);
}
