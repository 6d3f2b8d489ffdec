// A prepared phone's latest plan, for a temporary identity. Its site's may lack the addresses that gateways have now.
// Unlike the store, a cache opens on a disk with no room.

const nameAt = (/** @type {string} */ site) => `${site}last-plan.1`;

/** @type {number | null | undefined} */
let keptSerial;

/** @param {string} site */
export async function lastPlan(site) {
  try {
    const kept = await caches.match(nameAt(site), { cacheName: nameAt(site) });
    return kept && new Uint8Array(await kept.arrayBuffer());
  } catch {
    return undefined;
  }
}

/**
 * @param {string} site
 * @param {number | null} serial
 * @param {() => Uint8Array | undefined} read
 */
export async function keepPlan(site, serial, read) {
  if (serial === keptSerial) return;
  keptSerial = serial;
  const plan = read()?.slice();
  if (!plan) return;
  try {
    // Writing the same again could fail, and so lose it.
    const kept = await lastPlan(site);
    if (kept?.length === plan.length && kept.every((byte, at) => byte === plan[at])) return;
    await (await caches.open(nameAt(site))).put(nameAt(site), new Response(plan));
  } catch {
    // The next start tries again.
  }
}
