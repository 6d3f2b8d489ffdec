// A prepared phone's store: SQLite writes and flushes the browser's private files itself.

import { Halt } from "./halt.js";
import { AMPLE_BYTES, PROBE_EVERY_MS, RESERVE_BYTES, STEP_BYTES, ballast } from "./reserve.js";

/** A tab that is running gives way at once. One that the phone has frozen must be closed by hand. */
const TAKEOVER_MS = 10_000;
const RETRY_MS = 50;

/** @returns {Promise<import("./main.js").Disk>} */
export async function openOpfs() {
  const root = await navigator.storage?.getDirectory?.().catch(() => undefined);
  if (!root || !navigator.locks) throw new Halt({ stop: "unsupported" });
  const signal = AbortSignal.timeout(TAKEOVER_MS);
  await new Promise((resolve, reject) => {
    const hold = () => new Promise(() => resolve(undefined));
    navigator.locks.request("store", { signal }, hold).catch(() => reject(new Halt({ stop: "elsewhere" })));
  });
  const open = async (/** @type {string} */ name) =>
    take(await root.getFileHandle(name, { create: true }), AbortSignal.timeout(TAKEOVER_MS));
  /** Chromium counts a file against the quota until it is removed, however short it has become. */
  const remove = (/** @type {string} */ name, /** @type {FileSystemSyncAccessHandle} */ file) => {
    file.close();
    return root.removeEntry(name);
  };
  let reserve = await open("reserve");
  const hasRoom = async (/** @type {number} */ bytes) => {
    const probe = await open("probe").catch(() => undefined);
    const fits = Boolean(probe) && succeeds(() => probe?.truncate(bytes));
    if (probe) await remove("probe", probe);
    return fits;
  };
  const refill = () => {
    const at = reserve.getSize();
    return at >= RESERVE_BYTES || succeeds(() => reserve.write(ballast(RESERVE_BYTES - at), { at }));
  };
  let isAmple = (await hasRoom(RESERVE_BYTES)) && refill();
  if (!isAmple) {
    // Without room for SQLite's journal, nothing at all could be written.
    await remove("reserve", reserve);
    reserve = await open("reserve");
  }
  let probedAt = -Infinity;

  return {
    // After an eviction, Firefox has closed the files. In Chromium, writes to them go on succeeding.
    async commit() {
      const isThere = await root.getFileHandle("reserve").then(Boolean, () => false);
      if (!isThere || !succeeds(() => reserve.getSize())) throw new Halt({ stop: "erased" });
    },
    // The engine asks as it starts, and then only after a write has failed. So each yes needs a new probe.
    topUp() {
      const answer = isAmple;
      isAmple = false;
      if (!answer && performance.now() - probedAt > PROBE_EVERY_MS) {
        probedAt = performance.now();
        hasRoom(AMPLE_BYTES).then(
          (fits) => (isAmple = fits && refill()),
          () => {},
        );
      }
      return answer;
    },
    spend() {
      let left = 0;
      succeeds(() => reserve.truncate((left = Math.max(reserve.getSize() - STEP_BYTES, 0))));
      return left ? left / RESERVE_BYTES : undefined;
    },
  };
}

/** @param {() => unknown} act */
function succeeds(act) {
  try {
    act();
    return true;
  } catch {
    return false;
  }
}

/**
 * A worker that has just ended may hold its files for a moment after its lock.
 * @param {FileSystemFileHandle} file
 * @param {AbortSignal} signal
 */
async function take(file, signal) {
  while (!signal.aborted) {
    const handle = await file.createSyncAccessHandle().catch(() => undefined);
    if (handle) return handle;
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
  throw new Halt({ stop: "elsewhere" });
}
