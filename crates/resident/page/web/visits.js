// A gateway in reach that is not of the network on screen: the line that offers it, and the way to call through it.

import { ask, ownStatus, status, view, viewed } from "./backend.js";
import { openCallLink } from "./call-link.js";
import { button, coalesced, el, fill } from "./dom.js";
import { language, t } from "./language.js";
import { chime } from "./ringer.js";
import { openChat, openKey, topDialog } from "./route.js";
import { handOver } from "./unstored.js";

/** @import {Call} from "./call-link.js" */
/** @import {Detour, Status} from "./types.js" */

/** Someone on the move may be far from a position that is older. */
const OLDEST_POSITION_MS = 600_000;

const banner = el("section", { id: "visit", hidden: true, role: "status" });
let [shown, toldNews] = ["", 0];
/** Until the network on screen has been in reach, or was chosen, the page opens on whichever is. */
let isSettled = false;

/** Each network that the resident has an identity in. Their own has no key. */
function networks() {
  const own = ownStatus();
  return [{ network: "", name: own.region ?? "", is_temporary: false, status: own }, ...own.visits];
}

/** @returns {Detour | undefined} Nothing while the network on screen is in reach */
export function otherWay() {
  if (status().gateway) return;
  const [attached, { detour }] = [networks().find((it) => it.status.gateway), ownStatus()];
  if (attached) return { by: "visit", network: attached.network, name: attached.name };
  return detour && (detour.by === "page" || detour.network !== viewed) ? detour : undefined;
}

/** @param {Detour} way */
export function describe(way) {
  if (way.by === "page") {
    return {
      action: t("Call through the gateway’s own page"),
      reason: t(
        "This app and the gateway are of different versions. Its own page can still call for help, but whoever runs this Wi-Fi could read the call.",
      ),
    };
  }
  const { network, name } = way;
  return {
    action: t("Call the desk of “{name}”", { name }),
    reason: network
      ? t("Another network is in reach, which calls itself “{name}”. Your own does not vouch for it.", { name })
      : t("Your own network is in reach."),
  };
}

/** @param {string} network */
async function enter(network) {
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
    calls.map(({ label, words: text, with_name, position }) =>
      handOver({ kind: "call", network, key: "", text, label, with_name, position }),
    ),
  );
  if (network !== viewed) await enter(network);
  return made[0].contact;
}

/** The latest call in the network on screen, each message with a label that is the same at every press. */
async function ownCalls() {
  const all = await ask("conversations", { search: "", skip: null });
  const calls = all.find(({ party }) => party === "dispatch")?.calls ?? [];
  return calls.map((it) => ({ ...it, label: 1000 * it.at_ms + (it.id % 1000) }));
}

/** @returns {Promise<Call[]>} They have no name, as that was given only for the desks that they were written to */
async function waitingCalls() {
  const waiting = (await ownCalls()).filter(({ state }) => state === "waiting");
  return waiting.map(({ label, written_at_ms, text, call }) => ({
    label,
    words: text ?? "",
    with_name: false,
    position: (Date.now() - written_at_ms < OLDEST_POSITION_MS && call?.position?.degrees) || null,
  }));
}

/**
 * A gateway's page that has loaded a later version of itself is handed calls that it has already.
 * @param {Call[]} calls
 */
export async function unmade(calls) {
  const own = await ownCalls();
  return calls.filter((call) => own.every(({ label }) => label !== call.label));
}

/** @param {Status} of */
function newsIn({ attention, alerts }) {
  return attention.unread + alerts.filter((it) => it.is_news).length;
}

export const refreshVisits = coalesced(async () => {
  const [way, others] = [otherWay(), networks().filter((it) => it.network !== viewed)];
  const attached = others.find((it) => it.status.gateway);
  isSettled ||= Boolean(status().gateway || status().me?.is_desk);
  const calls = way ? await waitingCalls() : [];
  if (attached && !isSettled && !calls.length && !openKey() && !topDialog()) return enter(attached.network);

  const news = others.reduce((sum, it) => sum + newsIn(it.status), 0);
  if (news > toldNews) chime();
  toldNews = news;
  const here = networks().find((it) => it.network === viewed);
  const doors = others.map((it) => ({ network: it.network, name: it.name, count: newsIn(it.status) }));
  if (way?.by === "visit" && doors.every((it) => it.network !== way.network)) doors.push({ ...way, count: 0 });
  const look = JSON.stringify([language, viewed, here?.is_temporary, way, doors, calls]);
  if (look === shown) return;
  shown = look;

  const lines = [
    viewed && t("You are visiting “{name}”, which is not your own network.", { name: here?.name ?? "" }),
    here?.is_temporary && t("This device can’t store the visit, so keep the app open."),
    way && describe(way).reason,
  ].filter(Boolean);
  const door = (/** @type {(typeof doors)[number]} */ { network, name, count }) => {
    const text = network ? t("Visit “{name}”", { name }) : t("Back to {name}", { name });
    return button(count ? `${text} (${count})` : text, () => enter(network));
  };
  const call = () => callBy(way, calls).then((key) => key && openChat(key));
  fill(
    banner,
    lines.length > 0 && el("p", {}, lines.join(" ")),
    way && calls.length > 0 && button(describe(way).action, call, "danger"),
    ...doors.map(door),
  );
  banner.hidden = !banner.hasChildNodes();
  // Above a host's alerts, too.
  if (!banner.isConnected) document.body.prepend(banner);
});

export function hideVisits() {
  [banner.hidden, shown] = [true, ""];
}
