// A worker that is given pictures only reads them, and starts no engine.

import init, { read_qr } from "../built/scanner.js";

/** @type {Promise<unknown> | undefined} */
let started;

/** @param {import("../messages.js").Picture} picture */
export async function scan({ scanner, width, pixels }) {
  try {
    await (started ??= init({ module_or_path: scanner }));
    const bytes = Uint8Array.from(atob(pixels), (it) => it.charCodeAt(0));
    postMessage(read_qr(width, bytes) ?? "");
  } catch {
    // It has crashed.
    postMessage(null);
  }
}
