// Hands calls to a gateway's own page, whatever the versions of the two:
//
//     http://HOST:PORT/#call=WORDS&label=NUMBER[&call=WORDS&label=NUMBER]...[&name=NAME][&latitude=N&longitude=E]
//
// Phones that were put away years ago write this, so every release must read it. It may only gain optional fields.

import { status } from "./backend.js";

/** @typedef {import("./types.js").Commands["call"][0]} Call */

/**
 * @param {string} address
 * @param {Call[]} calls
 */
export function openCallLink(address, calls) {
  const fields = new URLSearchParams();
  for (const { words, label } of calls) {
    fields.append("call", words);
    fields.append("label", String(label));
  }
  if (calls.some((it) => it.with_name)) fields.set("name", status().me?.name ?? "");
  for (const [axis, degrees] of Object.entries(calls.findLast((it) => it.position)?.position ?? {}))
    fields.set(axis, String(degrees));
  const link = new URL(`http://${address}/#${fields}`);
  if (link.origin !== location.origin) return location.assign(link);
  // The gateway has changed under its own page.
  history.replaceState(null, "", link);
  location.reload();
}

/**
 * @param {string} hash
 * @returns {{name: string, calls: Call[]}}
 */
export function readCallLink(hash) {
  const fields = new URLSearchParams(hash.slice(1));
  const [name, labels] = [fields.get("name") ?? "", fields.getAll("label").map(Number)];
  const [latitude, longitude] = ["latitude", "longitude"].map((axis) => parseFloat(fields.get(axis) ?? ""));
  const position = Number.isFinite(latitude + longitude) ? { latitude, longitude } : null;
  const calls = fields
    .getAll("call")
    .map((words, at) => ({ words, label: labels[at], with_name: Boolean(name), position }));
  return { name, calls: calls.filter(({ words, label }) => words && Number.isSafeInteger(label)) };
}
