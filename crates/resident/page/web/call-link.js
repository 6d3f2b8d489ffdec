// Hands calls to a gateway's own page, whatever the versions of the two:
//
//     http://HOST:PORT/#call=WORDS&label=NUMBER[&call=WORDS&label=NUMBER]...[&name=NAME][&latitude=N&longitude=E][&need=NEED][&from=SECRET]
//
// Phones that were put away years ago write this, so every release must read it. It may only gain optional fields.

import { newLabel, status } from "./backend.js";
import { NEEDS } from "./calls/fields.js";
import { fromDevice, keepOnDevice } from "./tab.js";

/** @typedef {import("./types.js").Commands["call"][0]} Call */

const WRITER = "link writer";

/** A secret by which a gateway's page knows two links to be from one app. It is empty until this one has written any. */
export function ownWriter() {
  return fromDevice(WRITER, { secret: "" }).secret;
}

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
  const need = calls.some((it) => it.details?.need === "life") ? "life" : calls.length === 1 && calls[0].details?.need;
  if (need) fields.set("need", need);
  const secret = ownWriter() || String(newLabel());
  keepOnDevice(WRITER, { secret });
  fields.set("from", secret);
  const link = new URL(`http://${address}/#${fields}`);
  if (link.origin !== location.origin) return location.assign(link);
  // The gateway has changed under its own page.
  history.replaceState(null, "", link);
  location.reload();
}

/**
 * @param {string} hash
 * @returns {{name: string, writer: string, calls: Call[]}}
 */
export function readCallLink(hash) {
  const fields = new URLSearchParams(hash.slice(1));
  const [name, labels] = [fields.get("name") ?? "", fields.getAll("label").map(Number)];
  const [latitude, longitude] = ["latitude", "longitude"].map((axis) => parseFloat(fields.get(axis) ?? ""));
  const position = Number.isFinite(latitude + longitude) ? { latitude, longitude } : null;
  const details = { need: NEEDS.find((need) => need === fields.get("need")) };
  const calls = fields
    .getAll("call")
    .map((words, at) => ({ words, label: labels[at], with_name: Boolean(name), position, details }));
  const writer = fields.get("from") || String(labels[0]);
  return { name, writer, calls: calls.filter(({ words, label }) => words && Number.isSafeInteger(label)) };
}
