// Drafts and settings. The app keeps them, and the tab does for the moment until the app has them.

import { ask } from "./backend.js";
import { fromTab, keepInTab } from "./tab.js";

/** A pause in typing. Each save is a write to disk. */
const PAUSE_MS = 800;
const UNSAVED = "unsaved memos";
const REPLACED = "replaced memos";

/** @type {Record<string, string>} */
let saved = {};
/** @type {Record<string, string>} */
const unsaved = fromTab(UNSAVED, {});
/** @type {Record<string, string[]>} For each of those, what this tab has seen in the app or sent to it. */
const replaced = fromTab(REPLACED, {});
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

export async function loadMemos() {
  saved = await ask("memos", {});
  for (const [key, ours] of Object.entries(unsaved)) {
    const theirs = saved[key] ?? "";
    if (!key.startsWith("draft ") || !replaced[key] || replaced[key].includes(theirs)) continue;
    // Another tab has written there since, and neither's words may be lost.
    unsaved[key] = theirs.includes(ours) ? theirs : [theirs, ours].filter(Boolean).join("\n");
    replaced[key] = [theirs];
  }
  save();
}

/** @param {string} key */
export function memo(key) {
  return unsaved[key] ?? saved[key] ?? "";
}

/**
 * @param {string} key
 * @param {string} text
 */
export function setMemo(key, text) {
  if (text === memo(key)) return;
  unsaved[key] = text;
  replaced[key] ??= [saved[key] ?? ""];
  keep();
  clearTimeout(timer);
  // Words that were sent must not come back as a draft, so an emptied one is saved at once.
  if (text) timer = setTimeout(save, PAUSE_MS);
  else save();
}

/** One that can't be saved stays with the tab, and is tried again with the next. */
function save() {
  for (const [key, text] of Object.entries(unsaved)) {
    const done = () => {
      saved[key] = text;
      if (unsaved[key] === text) [unsaved, replaced].forEach((kept) => delete kept[key]);
      keep();
    };
    if (!(replaced[key] ??= []).includes(text)) replaced[key].push(text);
    ask("set_memo", { key, text }).then(done, () => {});
  }
  keep();
}

function keep() {
  keepInTab(UNSAVED, unsaved);
  keepInTab(REPLACED, replaced);
}

document.addEventListener("visibilitychange", save);
