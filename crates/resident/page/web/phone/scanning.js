// Reads QR codes in a worker of its own, which holds nothing, as a picture can crash the decoder.

import { decoder } from "../dialogs/scanner.js";
import { compiledEngine } from "./engine.js";
import { SITE, isWalkUp, script } from "./way.js";

/** For a decoder that hangs, and to give back its memory once the scanning is over. */
const LIFE_MS = 20_000;
/** The first screen and a first call come first. */
const PREFETCH_MS = 10_000;

/** @type {Promise<WebAssembly.Module | undefined> | undefined} */
let compiled;
/** @type {Worker | undefined} */
let worker;
/** @type {((text: string) => void)[]} */
const unanswered = [];
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

function compiledScanner() {
  const forget = () => (compiled = undefined);
  return (compiled ??= WebAssembly.compileStreaming(fetch(`${SITE}phone/built/scanner_bg.wasm`)).catch(forget));
}

function end() {
  if (worker) worker.onmessage = null;
  worker?.terminate();
  worker = undefined;
  unanswered.splice(0).forEach((answer) => answer(""));
}

function start() {
  const started = new Worker(script("kept engine"), { type: "module" });
  started.onmessage = ({ data }) => (data === null ? end() : unanswered.shift()?.(data));
  started.onerror = end;
  return started;
}

decoder.read = async (picture) => {
  const scanner = await compiledScanner();
  if (!unanswered.length) {
    clearTimeout(timer);
    timer = setTimeout(end, LIFE_MS);
  }
  if (scanner) (worker ??= start()).postMessage({ scanner, ...picture });
  /** @type {string | undefined} */
  const text = scanner && (await new Promise((resolve) => unanswered.push(resolve)));
  if (text) return text;
  throw new Error("no QR code can be read in this picture");
};

// A walk-up page's gateway may be gone by the time that it is needed.
if (isWalkUp) compiledEngine().then(() => setTimeout(compiledScanner, PREFETCH_MS));
