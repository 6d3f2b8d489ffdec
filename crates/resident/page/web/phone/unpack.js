// A gateway serves plain http, over which a browser unpacks only gzip. So it sends the engine as xz, which is a fifth smaller.

import { XzReadableStream } from "xz-decompress";

/**
 * The engine's WebAssembly, as it comes. It fails with a TypeError if that can't be fetched.
 *
 * @param {string} site
 * @param {boolean} isWalkUp
 * @param {(share: number) => void} [onProgress]
 */
export async function fetchEngine(site, isWalkUp, onProgress) {
  if (!isWalkUp) return fetch(`${site}phone/built/engine_bg.wasm`);
  const { ok, body, status, headers } = await fetch(`${site}phone/engine.xz`);
  if (!ok || !body) throw new TypeError(`the engine: ${status}`);
  let bytes = 0;
  const counter = new TransformStream({
    transform(piece, next) {
      onProgress?.(Math.min(1, (bytes += piece.length) / Number(headers.get("content-length"))));
      next.enqueue(piece);
    },
  });
  return new Response(new XzReadableStream(body.pipeThrough(counter)), {
    headers: { "Content-Type": "application/wasm" },
  });
}
