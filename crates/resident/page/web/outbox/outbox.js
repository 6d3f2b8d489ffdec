// The demo's post office sends only to this page, where a newcomer answers as the world outside.

import { byId, el } from "../dom.js";

/** @typedef {{token: string, to: string, subject: string, body: string}} Letter */

const POLL_MS = 1000;
const shown = new Set();

/** @param {{from: unknown, words: unknown, token?: string} | null} written */
async function exchange(written) {
  const headers = { authorization: location.hash.slice(1), "content-type": "application/json" };
  const answer = await fetch("/letters", { method: "POST", headers, body: JSON.stringify(written) }).catch(() => {});
  byId("problem").textContent = answer?.ok ? "" : "The demo has stopped, or this link is not whole.";
  /** @type {Letter[]} */
  const letters = answer?.ok ? await answer.json() : [];
  for (const letter of letters.reverse().filter(({ token }) => !shown.has(token))) {
    shown.add(letter.token);
    byId("letters").prepend(row(letter));
  }
}

/** @param {Letter} letter */
function row({ token, to, subject, body }) {
  const code = /Start your reply with (\w+)$/.exec(body)?.[1];
  const words = el("input", {
    defaultValue: code ? `${code} ` : "",
    required: true,
    dir: "auto",
    ariaLabel: `Answer as ${to}`,
  });
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    exchange({ from: to, words: words.value, token });
    words.value = words.defaultValue;
  };
  return el(
    "li",
    {},
    el("h2", {}, `To ${to}`),
    subject && el("strong", { dir: "auto" }, subject),
    el("p", { dir: "auto" }, body),
    el("form", { className: "form", onsubmit }, words, el("button", {}, "Answer")),
  );
}

byId("new").onsubmit = (event) => {
  event.preventDefault();
  const fields = new FormData(/** @type {HTMLFormElement} */ (event.target));
  exchange({ from: fields.get("from"), words: fields.get("words") });
};
setInterval(exchange, POLL_MS, null);
