// The app's side of the first screen. It makes the call that was sent there, and takes over words that were not.

import { status } from "../backend.js";
import { keepDraft } from "../dialogs/emergency.js";
import { setLanguage } from "../language.js";
import { setMemo } from "../memos.js";
import { facts, onFacts, tell } from "./first/handover.js";
import { callAsOwn } from "./linked-call.js";

let isHandled = false;
/** @type {string | undefined} */
let language;

function follow() {
  if (facts.app !== "identity" && facts.app !== "no identity") return;
  if (facts.language && facts.language !== language) {
    setMemo("language", (language = facts.language));
    setLanguage(language);
  }
  const { draft } = facts;
  if (isHandled || !draft?.words || (!draft.sentMs && facts.app !== "identity")) return;
  isHandled = true;
  const { words, label, need, name } = draft;
  const call = { words, label, with_name: false, position: null, details: { need } };
  const taking = draft.sentMs
    ? callAsOwn(call, name || (status().me?.shares_name ? (status().me?.name ?? "") : ""))
    : keepDraft(words, need);
  taking.then(() => tell({ isTaken: true }));
}

/** @param {import("./first/handover.js").Facts["app"]} app */
export function tellFirstScreen(app) {
  if (app !== facts.app) tell({ app });
}

onFacts(follow);
