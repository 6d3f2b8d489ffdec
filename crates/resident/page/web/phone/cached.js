// Short texts that a prepared phone keeps outside its store. Unlike localStorage, a cache opens on a disk with no room.

import { coalesced } from "../dom.js";

/** @param {string} name Of both the cache and its one entry */
export async function fromCache(name) {
  return (await caches.match(name, { cacheName: name }))?.text();
}

/**
 * An older copy may hold words that have been erased since, so it goes even if there is no room for a newer.
 * @param {string} name
 * @returns {(text: string) => void} Takes "" for no copy
 */
export function cacheKeeper(name) {
  let wanted = "";
  /** @type {string | undefined} */
  let kept;
  const keep = coalesced(async () => {
    // Writing the same again could fail, and so lose it.
    kept ??= await fromCache(name).catch(() => undefined);
    if (wanted === kept) return;
    kept = wanted;
    const forget = () => caches.delete(name).catch(() => {});
    const put = async () => (await caches.open(name)).put(name, new Response(kept));
    await (kept ? put().catch(forget) : forget());
  });
  return (text) => {
    wanted = text;
    keep();
  };
}
