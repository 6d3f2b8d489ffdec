// Tells the resident of what happens out of their sight: by sound, by notification, and in the tab's title.

import { ask, status } from "./backend.js";
import { announce, coalesced, isWatched } from "./dom.js";
import { t } from "./language.js";
import { memo } from "./memos.js";
import { chime, startSiren, stopSiren } from "./ringer.js";
import { openChat, openKey } from "./route.js";
import { PAGE_ROWS } from "./types.js";
import { alarmsElsewhere } from "./visits.js";
import { hasFailed, ownState, senderOf, summary } from "./words.js";

/** @import {Message} from "./types.js" */

/** Of a burst, only this many conversations get a notification. */
const MOST_NOTIFIED = 5;

/** Longer than a move to another gateway takes. */
const OFFLINE_GRACE_MS = 20_000;
/** A desk's page asks its app something this often. */
const PULSE_MS = 5000;

/** A call that comes again has its minute anew, and changes no revision. */
const ATTEND_EVERY_MS = 1000;

let [toldRevision, attendedRevision, attendedAt] = [-1, -1, 0];
/** @type {string | undefined} Each identity counts its own revisions. */
let toldKey;
let [isDesk, ownName, isDeaf] = [false, "", false];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let deafTimer;
let isUnanswered = false;

// An app that hangs leaves its socket open, and its last status says that all is well.
setInterval(async () => {
  if (!isDesk || isUnanswered) return;
  isUnanswered = true;
  const timer = setTimeout(tellLost, OFFLINE_GRACE_MS - PULSE_MS);
  try {
    await ask("changes", { contact: null, after: Number.MAX_SAFE_INTEGER });
    if (isDeaf) await tellNews();
  } catch {
    // A lost app has been told of already.
  }
  clearTimeout(timer);
  isUnanswered = false;
}, PULSE_MS);

// A touch stops the alarm, and so is what keeps this desk's calls from going on to the next.
for (const touch of ["click", "keydown"]) addEventListener(touch, attend, true);

function attend() {
  if (!isDesk || (attendedRevision === status().revision && performance.now() - attendedAt < ATTEND_EVERY_MS)) return;
  [attendedRevision, attendedAt] = [status().revision, performance.now()];
  ask("attend", {}).catch(() => (attendedRevision = -1));
}

/** The app has stopped. */
export function tellLost() {
  watchLink(false, 0);
}

/**
 * A desk that no call can reach is as quiet as one that nobody calls, so it sounds the alarm.
 * @param {boolean} isAttached
 * @param {number} graceMs
 */
function watchLink(isAttached, graceMs) {
  if (isAttached || graceMs === 0) deafTimer = void clearTimeout(deafTimer);
  if (isAttached) isDeaf = false;
  if (isAttached || isDeaf || !isDesk) return;
  deafTimer ??= setTimeout(() => {
    const warning = t("No calls can reach this desk");
    [isDeaf, document.title] = [true, `${warning}! ${ownName} · Harbor Reach`];
    startSiren();
    notify(warning, { tag: "deaf", requireInteraction: true });
  }, graceMs);
}

export const tellNews = coalesced(async () => {
  const { revision, attention, me, gateway, host, network, leaves_emergencies } = status();
  const count = attention.unread ? `(${attention.unread}) ` : "";
  [isDesk, ownName] = [Boolean(me?.is_desk), me?.name ?? ""];
  const getsCalls = Boolean(gateway) && !host && !me?.is_listed_elsewhere && !leaves_emergencies;
  watchLink(getsCalls, network.pace === "displaced" ? 0 : OFFLINE_GRACE_MS);
  if (!isDeaf) document.title = `${awaitsPerson() ? `${t("Emergency")}! ` : ""}${count}${me?.name} · Harbor Reach`;
  navigator.setAppBadge?.(attention.unread).catch(() => {});
  if (toldRevision < 0 || toldKey !== me?.key) {
    [toldRevision, toldKey] = [revision, me?.key];
    if (attention.unseen_emergencies > 0) startSiren();
  }
  /** @type {Map<string, Message>} The latest of each conversation, but an emergency before any other. */
  const news = new Map();
  for (let isBehind = toldRevision < revision; isBehind;) {
    const page = await ask("changes", { contact: null, after: toldRevision });
    for (const message of page.filter((it) => it.state === "received" || hasFailed(it) || isTaken(it))) {
      if (message.is_emergency || !news.get(message.contact)?.is_emergency) news.set(message.contact, message);
    }
    isBehind = page.length === PAGE_ROWS;
    toldRevision = Math.max(page.at(-1)?.revision ?? 0, isBehind ? 0 : revision);
  }
  const messages = [...news.values()].sort((a, b) => +b.is_emergency - +a.is_emergency);
  const unseen = messages.filter(({ contact }) => contact !== openKey() || !isWatched());
  if (messages.some((it) => it.is_emergency && !isTaken(it))) startSiren();
  else if (unseen.length > 0) chime();
  // A desk's window may have the focus while its chair is empty.
  if (status().attention.unseen_emergencies + alarmsElsewhere() === 0 && !(isDesk && awaitsPerson()) && !isDeaf)
    stopSiren();
  unseen.slice(0, MOST_NOTIFIED).forEach(tell);
});

function awaitsPerson() {
  const { new_callers, own_callers_with_news } = status().attention;
  return new_callers + own_callers_with_news > 0;
}

/** @param {Message} message */
function isTaken({ state, call }) {
  return state === "delivered" && call?.stage === "taken";
}

/** @type {Map<string | undefined, () => void>} By tag, for the notifications that a service worker shows */
const clickHandlers = new Map();

/** @param {Message} message */
async function tell(message) {
  const { contact, is_emergency } = message;
  const name = senderOf(message, status().desks);
  const arrival = is_emergency ? t("Emergency from {name}", { name }) : t("New message from {name}", { name });
  const title = isTaken(message)
    ? (ownState(message)?.meaning ?? "")
    : hasFailed(message)
      ? `${ownState(message)?.text}: ${name}`
      : arrival;
  if (document.hasFocus()) return announce(title);
  const body = memo("discreet") ? "" : summary(message);
  // No emergency takes another's place.
  const tag = is_emergency ? `${contact} ${message.id}` : contact;
  await notify(title, { body, tag, requireInteraction: is_emergency }, () => openChat(contact, message.id));
}

/**
 * @param {string} title
 * @param {NotificationOptions} details
 * @param {() => void} [onClick]
 */
export async function notify(title, details, onClick) {
  if (notificationState() !== "granted") return;
  // Without `renotify`, one that replaces another of its tag makes no sound.
  const options = { ...details, renotify: true, icon: "logo.svg" };
  try {
    const notification = new Notification(title, options);
    notification.onclick = () => {
      focus();
      onClick?.();
      notification.close();
    };
  } catch {
    // Android shows only a service worker's notifications.
    if (onClick) clickHandlers.set(details.tag, onClick);
    await (await navigator.serviceWorker?.getRegistration())?.showNotification(title, options);
  }
}

navigator.serviceWorker?.addEventListener(
  "message",
  ({ data }) => data?.clicked && clickHandlers.get(data.clicked)?.(),
);

/** Plain http has none, and nor has iOS outside an installed app. */
export function notificationState() {
  return isSecureContext && "Notification" in window ? Notification.permission : "unavailable";
}
