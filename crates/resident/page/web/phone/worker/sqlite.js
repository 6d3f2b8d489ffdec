// The files behind the engine's SQLite file system (crates/resident/wasm/src/vfs.rs), on either kind of store.
//
// They are in store/.opaque/, under any names. Each begins with a header of 4,096 bytes: SQLite's name for it,
// padded with zeros to 512 bytes, and then SQLite's flag for its kind, big-endian. One with no name is free.

/**
 * What the private file system and the files in memory have in common.
 * @typedef {object} Handle
 * @property {() => number} getSize
 * @property {(bytes: Uint8Array, where: {at: number}) => number} read
 * @property {(bytes: Uint8Array, where: {at: number}) => number} write
 * @property {(size: number) => void} truncate
 * @property {() => void} flush
 */

export const FOLDERS = ["store", ".opaque"];
const HEADER_BYTES = 4096;
const NAME_BYTES = 512;
const [OWN_DATABASE, JOURNAL] = ["app.db", "-journal"];
const [DATABASE_KIND, JOURNAL_KIND] = [0x100, 0x800];
/** A text changes some tens of pages. With the header, this is one of Chromium's steps. */
const KEPT_BYTES = (1 << 20) - HEADER_BYTES;
/** SQLite ignores a journal whose first sector is zeros, whatever its length. */
const SECTOR_BYTES = 512;
/** SQLite writes a journal in three scraps a page, and each write to the browser is dear. */
const BATCH_BYTES = 256 << 10;

/** Each method throws if it fails. */
export class SqliteFile {
  #handle;
  /** @type {number | undefined} Asking the browser is as dear as a read, and SQLite asks at every query. */
  #size;
  /** @type {Uint8Array | undefined} At every query, SQLite also reads here whether the file has changed. */
  #firstSector;
  /** Its owner may clear this. */
  wasWritten = false;

  /** @param {Handle} handle */
  constructor(handle) {
    this.#handle = handle;
  }

  size() {
    return (this.#size ??= this.#handle.getSize() - HEADER_BYTES);
  }

  /**
   * @param {Uint8Array} bytes
   * @param {number} at
   */
  read(bytes, at) {
    if (at + bytes.length > SECTOR_BYTES || this.size() < SECTOR_BYTES)
      return this.#handle.read(bytes, { at: HEADER_BYTES + at });
    if (!this.#firstSector) {
      const sector = new Uint8Array(SECTOR_BYTES);
      this.#handle.read(sector, { at: HEADER_BYTES });
      this.#firstSector = sector;
    }
    bytes.set(this.#firstSector.subarray(at, at + bytes.length));
    return bytes.length;
  }

  /**
   * @param {Uint8Array} bytes
   * @param {number} at
   */
  write(bytes, at) {
    this.wasWritten = true;
    if (at < SECTOR_BYTES) this.#firstSector = undefined;
    if (at + bytes.length > (this.#size ?? 0)) this.#size = undefined;
    if (this.#handle.write(bytes, { at: HEADER_BYTES + at }) !== bytes.length) throw new Error("the phone is full");
  }

  /** @param {number} size */
  truncate(size) {
    this.#size = this.#firstSector = undefined;
    this.#handle.truncate(HEADER_BYTES + size);
  }

  flush() {
    this.#handle.flush();
  }
}

/**
 * A journal that keeps its room when it is emptied. Chromium lends quota only in large steps, so on a full phone an
 * empty file can't grow, and then nothing at all could be written. But a file can always be overwritten.
 */
export class RoomyJournal {
  #file;
  /** Only zeros lie past this. */
  #size;
  /** The end of the file, from `#batchAt`, which the browser has yet to be given. */
  #batch = new Uint8Array(BATCH_BYTES);
  /** @type {number | undefined} */
  #batchAt;
  /** The zeros that count are stored. Nobody need wait for the rest, which the system writes out soon. */
  #isErased = false;

  /** @param {SqliteFile} file */
  constructor(file) {
    this.#file = file;
    this.#size = file.size();
  }

  size() {
    return this.#size;
  }

  /** @type {SqliteFile["read"]} */
  read(bytes, at) {
    const [end, batchAt] = [Math.min(at + bytes.length, this.#size), this.#batchAt ?? this.#size];
    const middle = Math.max(at, Math.min(end, batchAt));
    if (middle > at) this.#file.read(bytes.subarray(0, middle - at), at);
    if (end > middle) bytes.set(this.#batch.subarray(middle - batchAt, end - batchAt), middle - at);
    return Math.max(end - at, 0);
  }

  /** @type {SqliteFile["write"]} */
  write(bytes, at) {
    this.#isErased = false;
    const isAtEnd = at === this.#size && bytes.length <= BATCH_BYTES;
    if (!isAtEnd || at + bytes.length > (this.#batchAt ?? at) + BATCH_BYTES) this.#writeBatch();
    this.#size = Math.max(this.#size, at + bytes.length);
    if (isAtEnd) this.#batch.set(bytes, at - (this.#batchAt ??= at));
    else this.#file.write(bytes, at);
  }

  /** @param {number} size */
  truncate(size) {
    if (size) this.#writeBatch();
    [this.#batchAt, this.#isErased] = [undefined, false];
    try {
      if (size) this.#file.truncate(size);
      else this.#erase();
      this.#isErased = !size;
    } catch {
      this.#file.truncate(size);
    }
    this.#size = size;
  }

  flush() {
    this.#writeBatch();
    if (!this.#isErased) this.#file.flush();
  }

  /** A batch that is refused is kept, as SQLite rolls back from it, and no flush may succeed without it. */
  #writeBatch() {
    if (this.#batchAt === undefined) return;
    this.#file.write(this.#batch.subarray(0, this.#size - this.#batchAt), this.#batchAt);
    this.#batchAt = undefined;
  }

  #erase() {
    const [file, kept] = [this.#file, Math.min(this.#file.size(), KEPT_BYTES)];
    const zero = (/** @type {number} */ at, /** @type {number} */ end) =>
      at < end && file.write(new Uint8Array(end - at), at);
    // This is the commit, so it is stored first: a journal that is half erased must never be played back.
    zero(0, Math.min(SECTOR_BYTES, kept));
    file.flush();
    if (file.size() > kept) file.truncate(kept);
    // Old keys and erased messages must not stay in it.
    zero(SECTOR_BYTES, Math.min(this.#size, kept));
    try {
      zero(kept, KEPT_BYTES);
    } catch {
      // The phone is full. The next commit tries again.
    }
  }
}

/**
 * @param {Handle[]} handles All that are in the folder
 * @param {(name: string) => Handle | Promise<Handle>} create
 * @param {(file: SqliteFile) => SqliteFile | RoomyJournal} asJournal
 */
export async function findFiles(handles, create, asJournal = (file) => file) {
  /** @type {Map<string, SqliteFile | RoomyJournal>} */
  const named = new Map();
  const add = (/** @type {string} */ name, /** @type {Handle} */ handle) =>
    named.set(name, name.endsWith(JOURNAL) ? asJournal(new SqliteFile(handle)) : new SqliteFile(handle));
  /** @type {Handle[]} */
  const free = [];
  for (const handle of handles) {
    const bytes = new Uint8Array(NAME_BYTES);
    handle.read(bytes, { at: 0 });
    const [name] = new TextDecoder().decode(bytes).split("\0", 1);
    if (!name) free.push(handle);
    else if (!named.has(name)) add(name, handle);
  }
  /** SQLite can't wait for a file, so a database's two are made before the engine is asked to open it. */
  const provide = async (/** @type {string} */ database) => {
    for (const name of [database, database + JOURNAL].filter((name) => !named.has(name))) {
      const [handle, header] = [free.pop() ?? (await create(`${Date.now()}-${name}`)), new Uint8Array(HEADER_BYTES)];
      header.set(new TextEncoder().encode(name));
      new DataView(header.buffer).setUint32(NAME_BYTES, name === database ? DATABASE_KIND : JOURNAL_KIND);
      handle.truncate(HEADER_BYTES);
      handle.write(header, { at: 0 });
      handle.flush();
      add(name, handle);
    }
  };
  await provide(OWN_DATABASE);
  return {
    named,
    provide,
    database: /** @type {SqliteFile} */ (named.get(OWN_DATABASE)),
    /** Since it was last asked. */
    wereWritten() {
      const written = [...named.values()].filter((file) => file instanceof SqliteFile).filter((it) => it.wasWritten);
      written.forEach((file) => (file.wasWritten = false));
      return written.length > 0;
    },
  };
}
