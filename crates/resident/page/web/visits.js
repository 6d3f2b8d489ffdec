// A gateway in reach that is not of the network on screen: the line that offers it, and the way to call through it.

import { ask, onCallMoved, ownStatus, status, view, viewed } from "./backend.js";
import { openCallLink } from "./call-link.js";
import { button, coalesced, el, fill } from "./dom.js";
import { language, t } from "./language.js";
import { chime, startSiren } from "./ringer.js";
import { openChat, openKey, topDialog } from "./route.js";
import { handOver } from "./unstored.js";

/** @import {Call} from "./call-link.js" */
/** @import {Detour, Message, Status, Visit} from "./types.js" */

/** Someone on the move may be far from a position that is older, and a link to another page can't say its age. */
const OLDEST_POSITION_MS = 600_000;
/** The same words, sent longer than this before a call, were another call. */
const SAME_CALL_MS = 600_000;
const QUOTED_LETTERS = 40;

const banner = el("section", { id: "visit", hidden: true, role: "status" });
let [shown, metHost, toldNews, toldAlarms] = ["", "", 0, 0];
/** Until the network on screen has been in reach, or was chosen, the page opens on whichever is. */
let isSettled = false;
/** @type {string | undefined} The network whose desks took calls at the last look. */
let lastDesks;

/** Each network that the resident has an identity in. Their own has no key. */
function networks() {
  const own = ownStatus();
  const flags = { has_treaty: false, is_here: false, takes_calls: false, is_temporary: false };
  return [{ network: "", name: own.region ?? "", ...flags, status: own }, ...own.visits];
}

/**
 * A host carries the resident's mail, but their own desks are far away.
 * @param {Visit} network
 */
function isInReach({ status }) {
  return Boolean(status.gateway && !status.host);
}

/**
 * @param {Visit} network
 * @returns {Detour}
 */
function wayTo({ network, name, has_treaty }) {
  return { by: "visit", network, name, has_treaty };
}

/** The network whose desks the emergency button calls. The resident has chosen to visit one that has no treaty. */
function desksHere() {
  const [own, ...visits] = networks();
  return visits.find((it) => it.takes_calls || (it.is_here && it.status.can_call)) ?? own;
}

/** Whether the gateway's page would take this one's place, and be too old to open what this one has stored. */
function isDeadEnd() {
  const { detour } = ownStatus();
  return detour?.by === "page" && !detour.takes_calls && new URL(`http://${detour.address}`).origin === location.origin;
}

/** @returns {Detour | undefined} Nothing while a call belongs in the network on screen */
export function otherWay() {
  const { detour, visits } = ownStatus();
  const isVisited = detour?.by === "visit" && visits.some((it) => it.network === detour.network && it.is_here);
  const way = detour && !isVisited && !isDeadEnd() && !networks().some(isInReach) ? detour : wayTo(desksHere());
  return way.by === "page" || way.network !== viewed ? way : undefined;
}

export function isAnyInReach() {
  return Boolean(ownStatus().detour) || networks().some(({ status }) => status.gateway);
}

/**
 * Whether a call that goes this way is to another county's desks, while the resident's own have her open call.
 * @param {Detour | undefined} way Without one, the network on screen
 */
export async function leavesOwnDesk(way) {
  const network = way?.by === "page" ? "" : (way?.network ?? viewed);
  if (!networks().some((it) => it.network === network && it.has_treaty)) return false;
  return (await latestCall("")).some(({ call }) => call && !["closed", "expired"].includes(call.stage));
}

/** @param {Detour} way */
export function describe(way) {
  if (way.by === "page") {
    const reason = t(
      "This app and the gateway are of different versions. Its own page can still call for help, but whoever runs this Wi-Fi could read the call.",
    );
    const action = way.takes_calls
      ? t("Call through the gateway’s own page")
      : t("Open the gateway’s own page, and write the call again there");
    return { action, reason };
  }
  const { network, name, has_treaty } = way;
  const other = has_treaty
    ? t("You are in “{name}”, which carries your messages by treaty. Its desks are the nearest.", { name })
    : t("Another network is in reach, which calls itself “{name}”. Your own does not vouch for it.", { name });
  const { detour } = ownStatus();
  const isMet = detour?.by === "visit" && detour.network === network;
  const isTrue = has_treaty || isMet || networks().some((it) => it.network === network && isInReach(it));
  return {
    action: t("Call the desk of “{name}”", { name }),
    reason: isTrue ? (network ? other : t("Your own network is in reach.")) : "",
  };
}

/** @param {string} network */
export async function enter(network) {
  isSettled = true;
  if (network) await ask("visit", { network });
  await view(network);
}

/**
 * @param {Detour | undefined} way Without one, the network on screen
 * @param {Call[]} calls
 * @returns {Promise<string | undefined>} Their conversation, unless another page has them
 */
export async function callBy(way, calls) {
  if (way?.by === "page") return void openCallLink(way.address, calls);
  const network = way?.network ?? viewed;
  const made = await Promise.all(
    calls.map(({ label, words: text, with_name, position, details }) =>
      handOver({ kind: "call", network, key: "", text, label, with_name, position, details }),
    ),
  );
  if (network !== viewed) await enter(network);
  return made[0].contact;
}

onCallMoved((network, contact) => enter(network).then(() => openChat(contact)));

/** @param {string} network */
export async function dispatchIn(network) {
  const all = await ask("conversations", { search: "", skip: null }, network);
  return all.find(({ party }) => party === "dispatch");
}

/**
 * Each of its messages has a label that is the same at every press.
 * @param {string} network
 */
export async function latestCall(network) {
  const calls = (await dispatchIn(network))?.calls ?? [];
  return calls.map((it) => ({ ...it, label: 1000 * it.at_ms + (it.id % 1000) }));
}

/**
 * The app adds its age to the words of an old call.
 * @param {Message} later
 * @param {Message} call
 */
function isCopy(later, { text, at_ms }) {
  return (later.text === text || later.text?.startsWith(`${text} (`)) && later.at_ms > at_ms - SAME_CALL_MS;
}

/** The app makes a waiting call again where the resident arrives. If that call is on screen, its copy takes its place. */
async function followBroughtCall() {
  const [before, { network }] = [lastDesks, desksHere()];
  lastDesks = network;
  if (before !== viewed || network === viewed) return;
  const call = (await latestCall(viewed)).findLast(({ contact }) => contact === openKey());
  if (!call || !(await latestCall(network)).some((it) => isCopy(it, call))) return;
  await enter(network);
  openChat(call.contact);
}

/**
 * Those that wait for any network, whichever is on screen, and have not been sent this way.
 * @param {Detour} way
 * @returns {Promise<(Call & {written_at_ms: number})[]>} They have no name, as that was given only for the desks that they were written to
 */
async function waitingCalls(way) {
  const to = networks().find((it) => way.by === "visit" && it.network === way.network);
  const unreached = networks().filter((it) => it.network !== to?.network && !isInReach(it));
  const all = (await Promise.all(unreached.map((it) => latestCall(it.network)))).flat();
  // A host saves a call for the resident's own desks, which may be gone.
  const stranded = all.filter(({ state }) => state === "waiting" || (state === "saved" && ownStatus().host));
  const contact = to && stranded.length > 0 && (await dispatchIn(to.network))?.key;
  const sent = contact ? await ask("messages", { contact, before: null }, to.network) : [];
  // A call that has been copied may wait in two networks.
  const waiting = stranded
    .filter((call) => stranded.find(({ text }) => text === call.text) === call)
    .filter((call) => !sent.some((it) => isCopy(it, call)));
  return waiting.map(({ label, written_at_ms, text, call }) => ({
    label,
    words: text ?? "",
    with_name: false,
    position:
      ((way.by === "visit" || Date.now() - written_at_ms < OLDEST_POSITION_MS) && call?.position?.degrees) || null,
    details: { need: call?.need },
    written_at_ms,
  }));
}

/** @param {Status} of */
function newsIn({ attention, alerts }) {
  return attention.unread + alerts.filter((it) => it.is_news).length;
}

/** The emergencies that the resident has yet to see, in the networks that are not on screen. */
export function alarmsElsewhere() {
  const others = networks().filter((it) => it.network !== viewed);
  return others.reduce((sum, it) => sum + it.status.attention.unseen_emergencies, 0);
}

export const refreshVisits = coalesced(async () => {
  await followBroughtCall();
  const [way, others] = [otherWay(), networks().filter((it) => it.network !== viewed)];
  const { detour } = ownStatus();
  // A phone's engine can store a visit only when it is asked to.
  const host = detour?.by === "visit" && detour.has_treaty ? detour.network : "";
  if (host && host !== metHost) ask("visit", { network: host }).catch(() => {});
  metHost = host;
  const attached = others.find((it) => it.status.gateway && !it.has_treaty);
  isSettled ||= Boolean(status().gateway || status().me?.is_desk);
  const here = networks().find((it) => it.network === viewed);
  const callWay = here && isInReach(here) ? wayTo(here) : way;
  const calls = callWay ? await waitingCalls(callWay) : [];
  if (attached && !isSettled && !calls.length && !openKey() && !topDialog()) return enter(attached.network);

  const news = others.reduce((sum, it) => sum + newsIn(it.status), 0);
  if (alarmsElsewhere() > toldAlarms) startSiren();
  else if (news > toldNews) chime();
  [toldNews, toldAlarms] = [news, alarmsElsewhere()];
  const doors = others.map((it) => ({ network: it.network, name: it.name, count: newsIn(it.status) }));
  if (way?.by === "visit" && doors.every((it) => it.network !== way.network)) doors.push({ ...way, count: 0 });
  const look = JSON.stringify([language, viewed, here?.is_temporary, way, isDeadEnd(), callWay, doors, calls]);
  if (look === shown) return;
  shown = look;

  const lines = [
    viewed && t("You are visiting “{name}”, which is not your own network.", { name: here?.name ?? "" }),
    here?.is_temporary && t("This device can’t store the visit, so keep the app open."),
    way && describe(way).reason,
    isDeadEnd() &&
      t("This gateway is of an older version. To call for help through it, open this address in a private tab."),
    calls.length > 0 && t("Still waiting to be sent: “{text}”", { text: calls[0].words.slice(0, QUOTED_LETTERS) }),
  ].filter(Boolean);
  const door = (/** @type {(typeof doors)[number]} */ { network, name, count }) => {
    const text = network ? t("Visit “{name}”", { name }) : t("Back to {name}", { name });
    return button(count ? `${text} (${count})` : text, () => enter(network));
  };
  const aged = (/** @type {(typeof calls)[number]} */ { written_at_ms, ...call }) => ({
    ...call,
    details: { ...call.details, age_s: Math.max(0, Math.round((Date.now() - written_at_ms) / 1000)) },
  });
  const call = () => callBy(callWay, calls.map(aged)).then((key) => key && openChat(key));
  fill(
    banner,
    lines.length > 0 && el("p", {}, lines.join(" ")),
    callWay && calls.length > 0 && button(describe(callWay).action, call, "danger"),
    ...doors.map(door),
  );
  banner.hidden = !banner.hasChildNodes();
  // Above a host's alerts, too.
  if (!banner.isConnected) document.body.prepend(banner);
});

export function hideVisits() {
  [banner.hidden, shown] = [true, ""];
}
