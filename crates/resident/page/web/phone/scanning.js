// Reads QR codes in an engine of its own, which holds nothing. A picture can crash the decoder, and in a browser
// that ends the whole engine.

import { decoder } from "../dialogs/scanner.js";
import { compiledEngine } from "./engine.js";
import { SITE, script } from "./way.js";

/** @import {ToPage} from "./messages.js" */

/** For a decoder that hangs, and to give back its memory once the scanning is over. */
const LIFE_MS = 20_000;

/** @type {Worker | undefined} */
let worker;
/** @type {((output?: import("../types.js").Output) => void)[]} */
const unanswered = [];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

function end() {
  if (worker) worker.onmessage = null;
  worker?.terminate();
  worker = undefined;
  unanswered.splice(0).forEach((answer) => answer());
}

/** @param {ToPage} news */
function hear(news) {
  if ("stop" in news) return end();
  const output = "line" in news && JSON.parse(news.line);
  if (output && !("status" in output)) unanswered.shift()?.(output);
}

function start() {
  const started = new Worker(script("engine"), { type: "module" });
  started.onmessage = ({ data }) => data.forEach(hear);
  started.onerror = end;
  started.postMessage({ site: SITE, isWalkUp: true, isScratch: true });
  compiledEngine().then((module) => started.postMessage({ module }));
  return started;
}

decoder.read = async (picture) => {
  if (!unanswered.length) {
    clearTimeout(timer);
    timer = setTimeout(end, LIFE_MS);
  }
  (worker ??= start()).postMessage({ line: JSON.stringify({ do: "read_qr", ...picture }) });
  /** @type {import("../types.js").Output | undefined} */
  const output = await new Promise((resolve) => unanswered.push(resolve));
  if (output && "answer" in output) return String(output.answer);
  throw new Error("no QR code can be read in this picture");
};
