// A prepared phone's store: SQLite writes and flushes the browser's private files itself.

import { Halt } from "./halt.js";
import { AMPLE_BYTES, FREEING_MS, PROBE_EVERY_MS, RESERVE_BYTES, STEP_BYTES, ballast } from "./reserve.js";
import { FOLDERS, RoomyJournal, findFiles } from "./sqlite.js";

/** A tab that is running gives way at once. One that the phone has suspended keeps its files until it is closed. */
const TAKEOVER_MS = 10_000;
const RETRY_MS = 50;
/** How often a store that is only read is checked for eviction. The engine takes a turn every 2 s. */
const CHECK_EVERY_MS = 1500;

/** @returns {Promise<import("./main.js").Disk>} */
export async function openOpfs() {
  if (!navigator.storage?.getDirectory || !navigator.locks) throw new Halt({ stop: "unsupported" });
  const root = await navigator.storage.getDirectory().catch(({ name }) => {
    // That is Chromium's word for a full disk. Asking it again may make it erase the site's files.
    throw new Halt(name === "InvalidStateError" ? { restart: { standIn: "full" } } : { stop: "unsupported" });
  });
  const signal = AbortSignal.timeout(TAKEOVER_MS);
  await new Promise((resolve, reject) => {
    const hold = () => new Promise(() => resolve(undefined));
    navigator.locks.request("store", { signal }, hold).catch(() => reject(new Halt({ restart: { standIn: "held" } })));
  });
  /** A full phone may refuse even an empty file. */
  const open = async (/** @type {string} */ name) => {
    try {
      return await take(await root.getFileHandle(name, { create: true }));
    } catch (error) {
      if (error instanceof Halt) throw error;
    }
  };
  const remove = (/** @type {string} */ name, /** @type {FileSystemSyncAccessHandle | undefined} */ file) => {
    file?.close();
    return root.removeEntry(name).catch(() => {});
  };
  const hasRoom = async (/** @type {number} */ bytes) => {
    const probe = await open("probe");
    if (!probe) return false;
    const fits = succeeds(() => probe.truncate(bytes));
    // Or Chromium may subtract its growth twice, and in the end count 4 GB in use.
    succeeds(() => probe.truncate(0));
    await remove("probe", probe);
    return fits;
  };
  let reserve = await open("reserve");
  const refill = async () => {
    const file = (reserve ??= await open("reserve"));
    const at = file?.getSize() ?? 0;
    return at >= RESERVE_BYTES || Boolean(file && succeeds(() => file.write(ballast(RESERVE_BYTES - at), { at })));
  };
  let isAmple = (await hasRoom(RESERVE_BYTES)) && (await refill());
  if (!isAmple) {
    // Without room for SQLite's journal, nothing at all could be written. The room comes a moment later.
    // It must not be emptied first: Chromium gives back only what a file has as it is removed.
    await remove("reserve", reserve);
    reserve = undefined;
    const ends = performance.now() + FREEING_MS;
    while (performance.now() < ends && !(await hasRoom(STEP_BYTES))) await pause();
  }
  // On a full disk Firefox opens no file at all, and may refuse to remove one.
  const files = await filesIn(root).catch((error) =>
    isAmple || error instanceof Halt ? Promise.reject(error) : undefined,
  );
  if (!files) throw new Halt({ restart: { standIn: "full" } });
  let [probedAt, checkedAt] = [-Infinity, performance.now()];

  return {
    files,
    // After an eviction, Firefox has closed the files. In Chromium, writes to them go on succeeding.
    async commit() {
      if (!files.wereWritten() && performance.now() - checkedAt < CHECK_EVERY_MS) return;
      checkedAt = performance.now();
      const isThere = await root.getDirectoryHandle(FOLDERS[0]).then(Boolean, () => false);
      if (!isThere || !succeeds(() => reserve?.getSize())) throw new Halt({ stop: "erased" });
    },
    // The engine asks as it starts, and then only after a write has failed. So each yes needs a new probe.
    topUp() {
      const answer = isAmple;
      isAmple = false;
      if (!answer && performance.now() - probedAt > PROBE_EVERY_MS) {
        probedAt = performance.now();
        hasRoom(AMPLE_BYTES)
          .then(async (fits) => (isAmple = fits && (await refill())))
          .catch(() => {});
      }
      return answer;
    },
    left: () => (reserve?.getSize() ?? 0) / RESERVE_BYTES,
    spend() {
      let left = 0;
      succeeds(() => reserve?.truncate((left = Math.max(reserve.getSize() - STEP_BYTES, 0))));
      return left > 0;
    },
  };
}

/** @param {FileSystemDirectoryHandle} folder The root */
async function filesIn(folder) {
  for (const name of FOLDERS) folder = await folder.getDirectoryHandle(name, { create: true });
  const handles = [];
  for await (const file of folder.values()) handles.push(take(/** @type {FileSystemFileHandle} */ (file)));
  return findFiles(
    await Promise.all(handles),
    (name) => folder.getFileHandle(name, { create: true }).then(take),
    (file) => new RoomyJournal(file),
  );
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

function pause() {
  return new Promise((resolve) => setTimeout(resolve, RETRY_MS));
}

/**
 * A worker that has just ended may hold its files for a moment after its lock.
 * @param {FileSystemFileHandle} file
 */
async function take(file) {
  for (const ends = performance.now() + TAKEOVER_MS; performance.now() < ends; await pause()) {
    try {
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (Object(error).name !== "NoModificationAllowedError") throw error;
    }
  }
  throw new Halt({ restart: { standIn: "held" } });
}
