// A gateway's page makes the calls that an app of another version has opened it with, and asks nothing first.

import { ask, status } from "../backend.js";
import { readCallLink } from "../call-link.js";
import { keepEmergency } from "../dialogs/emergency.js";
import { coalesced } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { fromTab, keepInTab } from "../tab.js";
import { callBy, otherWay, unmade } from "../visits.js";
import { isWalkUp } from "./way.js";

const KEY = "linked call";
/** The identity that this browser has here may be of another network. By now the gateway has said so. */
const SEARCH_MS = 5000;

if (isWalkUp && readCallLink(location.hash).calls.length > 0) {
  keepInTab(KEY, location.hash);
}
let linked = readCallLink(isWalkUp ? fromTab(KEY, location.hash) : "");
// The words stay out of the address bar.
if (linked.calls.length > 0) history.replaceState(history.state, "", location.pathname);
/** @type {ReturnType<typeof setTimeout> | undefined} */
let search;
let hasSearched = false;

/** Call at each status. */
export const followCallLink = coalesced(async () => {
  const { name, calls } = linked;
  if (calls.length === 0) return;
  if (!status().me) await ask("create_identity", { name: name || t("Unknown"), home: await home() });
  search ??= setTimeout(() => ((hasSearched = true), followCallLink()), SEARCH_MS);
  if (!status().gateway && !otherWay() && !hasSearched) return;
  linked = readCallLink("");
  try {
    if (name && status().me?.name === t("Unknown")) await ask("rename", { name }).catch(() => {});
    const [way, fresh] = [otherWay(), await unmade(calls)];
    const key = fresh.length > 0 && (await callBy(way?.by === "visit" ? way : undefined, fresh));
    if (key) openChat(key);
  } catch (error) {
    keepEmergency(calls.map(({ words }) => words).join("\n"), error);
  }
  keepInTab(KEY, null);
});

async function home() {
  const homes = await ask("homes", {});
  return homes.find((it) => it === status().here) ?? homes[0];
}
