// The top of the list as it last was, which a prepared phone shows while its engine starts.

import { hasStarted, status, viewed } from "../backend.js";
import { byId } from "../dom.js";
import { language, setLanguage } from "../language.js";
import { openKey } from "../route.js";
import { showReach } from "../views/chat.js";
import { drawChats, onChats } from "../views/list.js";
import { cacheKeeper, fromCache } from "./cached.js";
import { SITE, isWalkUp } from "./way.js";

/** @import {Row} from "../views/row.js" */

/** More than a phone's screen holds. */
const MOST_ROWS = 12;
/** Of the stored rows. Those of another are not shown. */
const VERSION = 1;
const NAME = `${SITE}last-list`;

const keep = cacheKeeper(NAME);

async function showLast() {
  const isBlank = () => !hasStarted() && !byId("trouble").textContent && !openKey();
  const text = await fromCache(NAME);
  if (!text) return;
  /** @type {{version: number, language: string, rows: Row[]}} */
  const last = JSON.parse(text);
  if (last.version !== VERSION) return;
  if (last.language !== language && isBlank()) await setLanguage(last.language);
  if (!isBlank()) return;
  drawChats(last.rows);
  showReach(byId("network"), undefined);
  byId("app").hidden = false;
}

if (!isWalkUp && globalThis.caches) {
  // The true rows follow in any case.
  showLast().catch(() => {});
  onChats((rows) => {
    if (status().isTemporary || viewed) return;
    // "5:30 PM" would be untrue on another day.
    const top = rows.slice(0, MOST_ROWS).map((row) => ({ ...row, time: "" }));
    const isKept = status().room === "ample" && top.length > 0;
    keep(isKept ? JSON.stringify({ version: VERSION, language, rows: top }) : "");
  });
}
