// A contact's circle. Its colour comes from the key, so a new key looks new.

import { el, icon } from "../dom.js";

/** @type {Intl.Segmenter | undefined} It is slow to make, and Firefox has had it only since 125. */
let letters;

/** @param {string} word */
function firstLetter(word) {
  // Nothing joins two letters of Latin-1.
  if (/^[ -\xff]{2}/.test(word) || !Intl.Segmenter) return [...word][0];
  return [...(letters ??= new Intl.Segmenter()).segment(word)][0]?.segment;
}

/** @param {import("../types.js").Conversation} conversation */
export function avatar({ key, name, is_desk, is_named, party }) {
  const word = name.replace(/^[\p{P}\p{Sm}\s]+/u, "") || name;
  const first = firstLetter(word) ?? "";
  const face =
    party === "group"
      ? icon("people")
      : is_desk || party === "dispatch"
        ? icon("shield")
        : is_named
          ? first.toUpperCase()
          : icon("person");
  const circle = el("span", { className: "avatar", ariaHidden: "true" }, face);
  circle.style.setProperty("--hue", String(parseInt(key.slice(0, 4), 16) % 360));
  return circle;
}
