// A gateway's page makes the calls that an app of another version has opened it with.
//
// Anybody can write such a link. So it does by itself only what its writer could do with an identity of their own: it
// asks before it speaks for an identity or in a call that another has made, and sends no name that was withheld.

import { ask, status, viewed } from "../backend.js";
import { ownWriter, readCallLink } from "../call-link.js";
import { showConfirm } from "../dialogs/dialog.js";
import { keepEmergency } from "../dialogs/emergency.js";
import { coalesced } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { fromDevice, fromTab, keepInTab, keepOnDevice } from "../tab.js";
import { callBy, latestCall, otherWay } from "../visits.js";
import { isWalkUp } from "./way.js";

const KEY = "linked call";
/** The identity that this browser has here may be of another network. By now the gateway has said so. */
const SEARCH_MS = 5000;
/** Who wrote the last link that made an identity or a call, and the last message of the call then. */
const FOLLOWED = "followed link";
/** A call that is older has outlived every copy of itself. */
const RECENT_MS = 72 * 3_600_000;

if (isWalkUp && readCallLink(location.hash).calls.length > 0) {
  keepInTab(KEY, location.hash);
}
let linked = readCallLink(isWalkUp ? fromTab(KEY, location.hash) : "");
// The words stay out of the address bar.
if (linked.calls.length > 0) history.replaceState(history.state, "", location.pathname);
/** @type {ReturnType<typeof setTimeout> | undefined} */
let search;
let hasSearched = false;
/** @type {(() => void) | undefined} Set while the call is one that was typed on this page, which needs no question. */
let onOwnCall;

/**
 * @param {import("../call-link.js").Call} call
 * @param {string} name
 * @returns {Promise<void>} Once the app has it
 */
export function callAsOwn(call, name) {
  linked = { name, writer: ownWriter(), calls: [call] };
  return new Promise((resolve) => ((onOwnCall = resolve), followCallLink()));
}

/** Call at each status. */
export const followCallLink = coalesced(async () => {
  const { name, writer, calls } = linked;
  if (calls.length === 0) return;
  if (!status().me) {
    keepOnDevice(FOLLOWED, { writer });
    await ask("create_identity", { name: name || t("Unknown"), home: await home() });
  }
  search ??= setTimeout(() => ((hasSearched = true), followCallLink()), SEARCH_MS);
  if (!status().gateway && !otherWay() && !hasSearched) return;
  linked = readCallLink("");
  try {
    await follow(writer, name, calls);
  } catch (error) {
    keepEmergency(calls.map(({ words }) => words).join("\n"), error);
  }
  keepInTab(KEY, null);
  onOwnCall?.();
});

/**
 * @param {string} writer
 * @param {string} name
 * @param {import("../call-link.js").Call[]} calls
 */
async function follow(writer, name, calls) {
  const way = otherWay();
  const visit = way?.by === "visit" ? way : undefined;
  const network = visit?.network ?? viewed;
  if (network) await ask("visit", { network });
  const earlier = await latestCall(network);
  // A gateway's page that has loaded a later version of itself is handed calls that it has already.
  const fresh = calls.filter((call) => earlier.every(({ label }) => label !== call.label));
  if (fresh.length === 0) return;
  const call = async (isVouched = true) => {
    if (isVouched && name && status().me?.name === t("Unknown")) await ask("rename", { name }).catch(() => {});
    const { me } = status();
    const with_name = Boolean(name) && (name === me?.name || (isVouched && me?.shares_name === true));
    const key = await callBy(
      visit,
      fresh.map((it) => ({ ...it, with_name })),
    );
    keepOnDevice(FOLLOWED, { writer, label: (await latestCall(network)).at(-1)?.label });
    if (key) openChat(key);
  };
  const [last, followed] = [earlier.at(-1), fromDevice(FOLLOWED, { writer: "", label: 0 })];
  const isOpen = last && last.call?.stage !== "closed" && Date.now() - last.at_ms <= RECENT_MS;
  const isTheirs = writer === followed.writer && (!isOpen || last.label === followed.label);
  if (isTheirs || writer === ownWriter()) return call();
  // Nobody knows a visit's identity before its first call.
  if (network && !last) return call(false);
  const words = fresh.map((it) => it.words).join("\n");
  const question = isOpen ? t("Add this to your call?") : t("Call for help with these words?");
  const dialog = showConfirm(question, words, t("Send emergency text"), () => call());
  // The tab keeps the link until then, so that a reload asks again.
  await new Promise((resolve) => dialog.addEventListener("close", resolve));
}

async function home() {
  const homes = await ask("homes", {});
  return homes.find((it) => it === status().here) ?? homes[0];
}
