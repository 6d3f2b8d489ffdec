// A walk-up phone's store: the files are in memory, and each commit saves their changed blocks to IndexedDB.
//
// `sizes` has each file's size by its path, and `blocks` has its bytes by [path, number]. `notes` has the
// owning tab's number, and either the reserve or the database's size when that was given up.

import { BLOCK_BYTES, Volume } from "./files.js";
import { Halt } from "./halt.js";
import { AMPLE_BYTES, FREEING_MS, PROBE_EVERY_MS, STEP_BYTES, ballast } from "./reserve.js";
import { FOLDERS, findFiles } from "./sqlite.js";

const VERSION = 1;
/** What browsers throw where storage is turned off, or is absent. */
const BLOCKED = /^(Security|InvalidState|Reference)Error|denied permission/;
/** And where the disk is too full for the store even to open, for which Chromium has no name. */
const FULL = /^(QuotaExceeded|Unknown)Error/;
const STORES = ["notes", "sizes", "blocks"];
/** Of blocks. Firefox fails a request whose answer is over 256 MiB. */
const LOADED_AT_ONCE = (32 << 20) / BLOCK_BYTES;
/** Chromium lets a full origin run some way over its quota, and counts each rewritten block anew for a while. */
const RESERVE_BYTES = 6 << 20;
/** What the database itself may grow by. */
const USABLE_BYTES = 1 << 20;
/** A trial that fails has taken the disk's last byte. Chromium may erase the store if it writes before that is back. */
const REST_MS = 500;
/** Chromium may also close the store for such a trial. The app then attaches anew, and fetches again the files that wait. */
const WARY_PROBE_EVERY_MS = 120_000;

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
function result(request) {
  const answer = new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
  // Nobody waits for it if another step fails first, or if the worker is ended meanwhile.
  answer.catch(() => {});
  return answer;
}

class Store {
  /** @type {number | undefined} */
  #owner;
  /** @type {Promise<unknown>} Each write waits for the one before, and for the rest after a failure. */
  #turn = Promise.resolve();

  /** @param {IDBDatabase} database */
  constructor(database) {
    this.database = database;
  }

  /**
   * From now on no older tab can write, so what is read after this stays true.
   * @returns {Promise<boolean>} False if the browser took no write
   */
  claim() {
    const [owner] = crypto.getRandomValues(new Uint32Array(1));
    const claimed = this.#transact(async ([notes]) => void notes.put(owner, "owner"));
    return claimed.then(
      () => Boolean((this.#owner = owner) + 1),
      () => false,
    );
  }

  /** Chromium frees the room a moment after the record, so this waits until a write is taken again. */
  async giveUpReserve() {
    await this.#transact(async ([notes]) => void notes.delete("reserve")).catch(() => {});
    const ends = performance.now() + FREEING_MS;
    while (
      performance.now() < ends &&
      !(await this.tryRoom(STEP_BYTES).then(
        () => true,
        () => false,
      ))
    ) {
      await new Promise((resolve) => setTimeout(resolve, FREEING_MS / 30));
    }
  }

  /**
   * Rejects unless this much fits. One long value that fails leaves nothing behind, whereas many short ones
   * leave Chromium over its quota, and taking no write at all.
   * @param {number} bytes
   */
  async tryRoom(bytes) {
    await this.#transact(async ([notes]) => void notes.put(ballast(bytes), "trial"));
    await this.#transact(async ([notes]) => void notes.delete("trial"));
  }

  async load() {
    const volume = new Volume();
    const transaction = this.database.transaction(STORES);
    const [notes, sized, filled] = STORES.map((name) => transaction.objectStore(name));
    const hasReserve = result(notes.count("reserve"));
    const fullAt = /** @type {Promise<number | undefined>} */ (result(notes.get("full at")));
    /** @type {IDBRequest<any[]>[]} */
    const requests = [sized.getAllKeys(), sized.getAll(), filled.getAllKeys()];
    const [paths, sizes, places] = await Promise.all(requests.map(result));
    paths.forEach((path, at) => Object.assign(volume.file(path), { size: sizes[at], savedSize: sizes[at] }));
    while (places.length) {
      const some = places.splice(0, LOADED_AT_ONCE);
      const blocks = await result(filled.getAll(IDBKeyRange.lowerBound(some[0]), some.length));
      some.forEach(([path, number], at) => (volume.file(path).blocks[number] = blocks[at]));
    }
    return { volume, hasReserve: Boolean(await hasReserve), fullAt: await fullAt };
  }

  /**
   * Resolves once it is on the disk. Nothing is written unless this tab still owns the store.
   * @param {(stores: IDBObjectStore[]) => void} change
   */
  write(change) {
    return this.#transact(async (stores) => {
      // The change needn't wait for the answer, as the transaction can be aborted until that has been handled.
      const reading = result(stores[0].get("owner"));
      change(stores);
      const owner = await reading;
      if (owner !== this.#owner) throw new Halt({ stop: owner === undefined ? "erased" : "elsewhere" });
    });
  }

  /** @param {(stores: IDBObjectStore[]) => Promise<void>} work */
  #transact(work) {
    const done = this.#turn.then(() => this.#attempt(work));
    this.#turn = done.catch(() => new Promise((resolve) => setTimeout(resolve, REST_MS)));
    return done;
  }

  /** @param {(stores: IDBObjectStore[]) => Promise<void>} work */
  #attempt(work) {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(STORES, "readwrite", { durability: "strict" });
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
      // Firefox would report each request that goes down with it as an error of the page.
      transaction.onerror = (event) =>
        /** @type {IDBRequest} */ (event.target).error?.name === "AbortError" && event.preventDefault();
      work(STORES.map((name) => transaction.objectStore(name))).catch((error) => {
        reject(error);
        // A second abort would throw.
        if (error?.name !== "AbortError") transaction.abort();
      });
    });
  }
}

/**
 * @param {Store} store
 * @param {Volume} volume
 */
async function save(store, volume) {
  const changed = [...volume.files].filter(([, file]) => file.changed.size || file.size !== file.savedSize);
  if (!changed.length) return;
  const bytes = changed.reduce((sum, [, file]) => sum + file.size - file.savedSize, 0);
  if (bytes > 2 * STEP_BYTES) await store.tryRoom(3 * bytes);
  await store.write(([, sizes, blocks]) => {
    for (const [path, file] of changed) {
      if (file.size !== file.savedSize) sizes.put(file.size, path);
      for (const number of file.changed) {
        if (file.blocks[number]) blocks.put(file.blocks[number], [path, number]);
        else if (number * BLOCK_BYTES < file.savedSize) blocks.delete([path, number]);
      }
    }
  });
  for (const [, file] of changed) {
    file.changed.clear();
    file.savedSize = file.size;
  }
}

/** @param {Volume} volume */
function filesIn(volume) {
  const folder = `${FOLDERS.join("/")}/`;
  const handles = [...volume.files].filter(([path]) => path.startsWith(folder)).map(([, file]) => file);
  return findFiles(handles, (name) => volume.file(folder + name));
}

/**
 * A browser that blocks storage can still call for help, as in a private tab. All is lost with the page.
 * @param {import("../messages.js").Fleeting} [fleeting]
 * @returns {Promise<import("./main.js").Disk>}
 */
export async function openFleeting(fleeting) {
  const files = await filesIn(new Volume());
  return { files, fleeting, commit: async () => {}, topUp: () => true, left: () => 0, spend: () => false };
}

async function openDatabase() {
  const request = indexedDB.open("harbor", VERSION);
  request.onupgradeneeded = () => STORES.forEach((name) => request.result.createObjectStore(name));
  return result(request);
}

/**
 * @param {import("../messages.js").Restart} last
 * @param {(error: Halt) => void} halt
 * @returns {Promise<import("./main.js").Disk>}
 */
export async function openIndexed({ isReadOnly, wasClosed, wasProbed }, halt) {
  // Any other failure may be of a store that holds an identity.
  const database = await openDatabase().catch((error) =>
    BLOCKED.test(String(error)) ? "blocked" : FULL.test(String(error)) ? "full" : Promise.reject(error),
  );
  if (typeof database === "string") return openFleeting(database);
  database.onversionchange = () => halt(new Halt({ stop: "erased" }));
  database.onclose = () => halt(new Halt({ restart: wasClosed ? { standIn: "full" } : { wasClosed: true } }));
  const store = new Store(database);
  if (wasClosed) await store.giveUpReserve();
  const isOurs = (await store.claim()) || (await store.giveUpReserve().then(() => store.claim()));
  const { volume, hasReserve, fullAt } = await store.load();
  if (wasClosed && !volume.files.size) throw new Halt({ stop: "erased" });
  const files = await filesIn(volume);
  volume.isReadOnly = isReadOnly || !isOurs;

  // A failed save gives the reserve up. So a store that has none is short of room, unless it is new.
  let isAmple = !volume.isReadOnly && (hasReserve || !files.database.size());
  // What texts have taken stays taken through a reload. The half that is for emergencies is always offered.
  const takenSteps = isAmple || fullAt === undefined ? 0 : Math.floor((files.database.size() - fullAt) / STEP_BYTES);
  let spareBytes = USABLE_BYTES - Math.min(Math.max(takenSteps, 0) * STEP_BYTES, USABLE_BYTES / 2);
  if (volume.isReadOnly) spareBytes = 0;
  const keepReserve = () =>
    store.write(([notes]) => {
      notes.put(ballast(RESERVE_BYTES), "reserve");
      notes.delete("full at");
    });
  let hasProbed = wasProbed;
  const probe = async () => {
    hasProbed = true;
    try {
      // Another tab may have written since this one read.
      if (!isOurs) return (await store.claim()) ? halt(new Halt({ restart: {} })) : probeLater();
      // The largest file must fit beside the reserve, or it would be fetched and dropped again after each probe.
      await store.tryRoom(AMPLE_BYTES + RESERVE_BYTES + USABLE_BYTES);
      await keepReserve();
      [isAmple, volume.roomBytes, volume.isReadOnly, spareBytes] = [true, Infinity, false, USABLE_BYTES];
    } catch {
      // The browser may have found room for a text, if not for a file.
      if (volume.isReadOnly) [volume.isReadOnly, volume.roomBytes] = [false, 2 * STEP_BYTES];
      probeLater();
    }
  };
  const probeLater = () => void setTimeout(probe, wasProbed ? WARY_PROBE_EVERY_MS : PROBE_EVERY_MS);
  // A new version may have to migrate the database, which comes before the engine can ask for room.
  let lentBytes = 2 * STEP_BYTES;
  if (!isAmple) {
    volume.roomBytes = lentBytes;
    if (isOurs && fullAt === undefined) {
      await store.write(([notes]) => notes.put(files.database.size(), "full at")).catch(() => {});
    }
    probeLater();
  } else if (!hasReserve) {
    keepReserve().catch(() => {});
  }

  let isSaving = false;
  database.onclose = () =>
    halt(
      new Halt({ restart: { wasClosed: true, isReadOnly: isSaving && !isAmple, wasProbed: hasProbed && !isAmple } }),
    );

  return {
    files,
    async commit() {
      [volume.roomBytes, lentBytes] = [Math.max(volume.roomBytes - lentBytes, 0), 0];
      isSaving = true;
      await save(store, volume).catch(async (error) => {
        if (error instanceof Halt) throw error;
        await store.giveUpReserve();
        if (isAmple) throw new Halt({ restart: {} });
        // The room that a failed probe took may have come back only now.
        await save(store, volume).catch((error) => {
          throw error instanceof Halt ? error : new Halt({ restart: { isReadOnly: true } });
        });
      });
      isSaving = false;
    },
    topUp: () => isAmple,
    left: () => spareBytes / USABLE_BYTES,
    spend() {
      if (!spareBytes) return false;
      spareBytes -= STEP_BYTES;
      volume.roomBytes += STEP_BYTES;
      return true;
    },
  };
}
