// Sends again what the app never answered for, and tells the resident of what can't be.

import { keepEmergency } from "../dialogs/emergency.js";
import { memo, setMemo } from "../memos.js";
import { UNANSWERED, handOver, interrupted } from "../unstored.js";
import { giveBack, clearProblem } from "./composer.js";
import { tellOfUnsentFile } from "./tips.js";

/** Call once the memos are loaded, and whenever the app is back. */
export function resumeSends() {
  for (const sending of interrupted()) {
    const { kind, key, text } = sending;
    // The app may still have the draft as it was at the last pause in typing.
    const draft = `draft ${kind ? "emergency" : key}`;
    if (kind !== "file" && text.startsWith(memo(draft).trim())) setMemo(draft, "");
    clearProblem();
    handOver(sending).catch((error) => {
      if (error.cause === UNANSWERED || !error.cause) return;
      if (kind === "file") tellOfUnsentFile(text);
      else if (kind) keepEmergency(text, error);
      else giveBack(sending, error);
    });
  }
}
