// The stretch of a conversation that the page holds: a page or a few, kept up to date by its changes.

import { ask, status } from "../backend.js";
import { PAGE_ROWS } from "../types.js";

/** @import {Message} from "../types.js" */

export class Lines {
  /** @type {Message[]} In the order of their places. */
  messages = [];
  /** They are as of this revision. */
  revision = -1;
  hasEarlier = false;
  hasLater = false;
  /** @type {{after: number, reading: Promise<{changes: Message[], revision: number}>} | undefined} */
  #ahead;

  /** @param {string} contact */
  constructor(contact) {
    this.contact = contact;
  }

  /** @param {number} id */
  has(id) {
    return this.messages.some((message) => message.id === id);
  }

  /**
   * @param {Message} message
   * @param {number | undefined} id Of a line that is held
   */
  isAbove(message, id) {
    return message.place < (this.messages.find((line) => line.id === id)?.place ?? "");
  }

  /** @param {number?} [around] Without it, the last page */
  async load(around) {
    const [{ contact }, { revision }] = [this, status()];
    let messages = await ask("messages", { contact, before: null });
    let hasLater = false;
    const hasEarlier = messages.length === PAGE_ROWS;
    if (around && hasEarlier && !messages.some(({ id }) => id === around)) {
      const before = await ask("messages", { contact, before: around });
      messages = [...before, ...(await ask("messages_from", { contact, first: around }))];
      hasLater = true;
    }
    Object.assign(this, { messages, hasLater, revision });
    this.hasEarlier = hasLater ? messages.length === 2 * PAGE_ROWS : hasEarlier;
  }

  async loadEarlier() {
    const page = await ask("messages", { contact: this.contact, before: this.messages[0]?.id ?? null });
    this.messages.unshift(...page);
    this.hasEarlier = page.length === PAGE_ROWS;
  }

  async loadLater() {
    const page = await ask("messages_from", { contact: this.contact, first: this.messages.at(-1)?.id ?? 0 });
    this.messages.push(...page.filter(({ id }) => !this.has(id)));
    this.hasLater = page.length === PAGE_ROWS;
  }

  /**
   * Reads some of those that are held again, as an emergency's handling, a member's name and a count of machines change no revision.
   * @param {(message: Message) => unknown} isStale
   */
  async reread(isStale) {
    let reached = "";
    for (const { id, place } of this.messages.filter(isStale)) {
      if (place <= reached) continue;
      const page = await ask("messages_from", { contact: this.contact, first: id });
      page.filter((it) => isStale(it) && this.has(it.id)).forEach((it) => this.#merge(it));
      reached = page.at(-1)?.place ?? place;
    }
  }

  /** Asks now for what the next `catchUp` needs, so that it need not wait for the app. */
  readAhead() {
    if (this.revision < 0) return;
    this.#ahead = { after: this.revision, reading: this.#readChanges() };
    this.#ahead.reading.catch(() => {});
  }

  /** Returns what has changed, whether or not it lies within the stretch. */
  async catchUp() {
    const reading = this.#ahead?.after === this.revision ? this.#ahead.reading : this.#readChanges();
    this.#ahead = undefined;
    const { changes, revision } = await reading;
    this.revision = Math.max(revision, changes.at(-1)?.revision ?? 0);
    changes.forEach((change) => this.#merge(change));
    return changes;
  }

  async #readChanges() {
    const [after, { revision }] = [this.revision, status()];
    /** @type {Message[]} */
    const changes = [];
    for (let isBehind = after < revision; isBehind;) {
      const page = await ask("changes", { contact: this.contact, after: changes.at(-1)?.revision ?? after });
      changes.push(...page);
      isBehind = page.length === PAGE_ROWS;
    }
    return { changes, revision };
  }

  /** @param {Message} change */
  #merge(change) {
    this.messages = this.messages.filter(({ id, place }) => id !== change.id || place === change.place);
    const before = this.messages.findLastIndex(({ place }) => place <= change.place);
    const isOutside = before < 0 ? this.hasEarlier : before === this.messages.length - 1 && this.hasLater;
    if (this.messages[before]?.id === change.id) this.messages[before] = change;
    else if (!isOutside) this.messages.splice(before + 1, 0, change);
  }

  /** Past three pages, forgets all but the last. */
  trim() {
    if (this.messages.length <= 3 * PAGE_ROWS) return;
    this.messages = this.messages.slice(-PAGE_ROWS);
    this.hasEarlier = true;
  }
}
