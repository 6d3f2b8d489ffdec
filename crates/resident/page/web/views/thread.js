// A conversation's messages on screen: where it opens, how it scrolls, and what counts as read.

import { ask, status } from "../backend.js";
import { announce, arrange, byId, el, fill, icon, isWatched, stepFocus } from "../dom.js";
import { language, t } from "../language.js";
import { day, nameOf, notice, onWall, ownState, summary } from "../words.js";
import { Lines } from "./lines.js";
import { bubble, noticeLine, showHandover } from "./message.js";

/** @import {Conversation, Message} from "../types.js" */

const NEAR_PX = 80;

const [scroller, list, earlier, later, jump] = ["scroller", "thread", "earlier", "later", "jump"].map(byId);
/** @type {Thread | undefined} The one that owns the elements above. */
let current;
let isAtEnd = true;

function scrollToEnd() {
  scroller.scrollTop = scroller.scrollHeight;
}

export class Thread {
  #conversation;
  #lines;
  /** @type {Map<string, HTMLElement>} By all that each one's look depends on. */
  #items = new Map();
  /** @type {{id: number, count: number} | undefined} The divider stands above this message. */
  #unread;
  /** @type {Message | undefined} One that filled a gap above the view. */
  #late;
  /** Loads and updates take turns. */
  #turn = Promise.resolve();
  #isPaging = false;
  #marked = "";
  #lastOwn = 0;

  /** @param {Conversation} conversation */
  constructor(conversation) {
    this.key = conversation.key;
    this.cleared = conversation.cleared;
    this.#conversation = conversation;
    this.#lines = new Lines(this.key);
    this.#lastOwn = conversation.last?.id ?? 0;
    current = this;
    list.replaceChildren();
    earlier.hidden = later.hidden = jump.hidden = isAtEnd = true;
    earlier.onclick = () => this.#page(true);
    later.onclick = () => this.#page(false);
    scroller.onscroll = () => this.#onScroll();
  }

  get revision() {
    return this.#lines.revision;
  }

  readAhead() {
    this.#lines.readAhead();
  }

  /** @param {() => Promise<unknown>} work */
  #inTurn(work) {
    const done = this.#turn.then(() => (current === this ? work() : undefined));
    this.#turn = done.then(
      () => {},
      () => {},
    );
    return done;
  }

  /**
   * @param {Conversation} conversation
   * @param {number} [target] The message to go to
   */
  update(conversation, target) {
    return this.#inTurn(async () => {
      const { first_unread, unread } = conversation;
      const isOpening = this.revision < 0;
      // The divider stays where it is while they read, and moves only to what comes while they are away.
      const isFresh =
        isOpening || (!isWatched() && (this.#conversation.unread === 0 || this.#unread?.id === first_unread));
      if (first_unread && isFresh) this.#unread = { id: first_unread, count: unread };
      const wasHandled =
        conversation.open_emergencies !== this.#conversation.open_emergencies ||
        conversation.emergency?.id !== this.#conversation.emergency?.id;
      const [before, after] = [this.#conversation, conversation].map(({ group }) => JSON.stringify(group?.members));
      this.#conversation = conversation;
      if (isOpening) return this.#goTo(target ?? first_unread, Boolean(target));

      const changes = await this.#lines.catchUp();
      await this.#lines.reread((it) => it.state === "saved" && !changes.includes(it));
      if (wasHandled) await this.#lines.reread((it) => it.is_emergency);
      if (before !== after) await this.#lines.reread((it) => it.group).then(() => this.#items.clear());
      const written = changes.findLast((change) => ownState(change) && change.id > this.#lastOwn);
      if (written) [this.#lastOwn, this.#unread] = [written.id, undefined];
      if (target || written) await this.#goTo(target, Boolean(target));
      if (isAtEnd) this.#lines.trim();
      this.#paint();
      for (const change of changes.slice(-3).filter(({ state }) => state !== "vacant")) {
        announce(ownState(change)?.text ?? notice(change) ?? `${nameOf(conversation)}: ${summary(change)}`);
      }
      const top = this.#inSight()[0];
      this.#late = changes.findLast((it) => it.state === "received" && this.#lines.isAbove(it, top)) ?? this.#late;
      this.#settle();
    });
  }

  /**
   * @param {number | null | undefined} id Without it, the end
   * @param {boolean} isPointedOut
   */
  async #goTo(id, isPointedOut) {
    const isHeld = this.revision >= 0 && (id ? this.#lines.has(id) : !this.#lines.hasLater);
    if (!isHeld) await this.#lines.load(id);
    if (current !== this) return;
    isAtEnd = !id;
    this.#paint();
    const line = list.querySelector(isPointedOut ? `[data-id="${id}"]` : ".divider");
    if (id) line?.scrollIntoView({ block: isPointedOut ? "center" : "start" });
    if (isPointedOut) line?.animate({ outline: ["3px solid orange", "3px solid transparent"] }, 2500);
    this.#onScroll();
  }

  #onScroll() {
    const isNearEnd = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < NEAR_PX;
    isAtEnd = isNearEnd && !this.#lines.hasLater;
    if (isNearEnd && this.#lines.hasLater) this.#page(false);
    else if (scroller.scrollTop < NEAR_PX && !isNearEnd && this.#lines.hasEarlier) this.#page(true);
    this.#settle();
  }

  /** @param {boolean} isEarlier */
  async #page(isEarlier) {
    if (this.#isPaging) return;
    this.#isPaging = true;
    const turn = this.#inTurn(async () => {
      await (isEarlier ? this.#lines.loadEarlier() : this.#lines.loadLater());
      if (current !== this) return;
      const fromEnd = scroller.scrollHeight - scroller.scrollTop;
      isAtEnd = false;
      this.#paint();
      if (isEarlier) scroller.scrollTop = scroller.scrollHeight - fromEnd;
    });
    await turn.finally(() => (this.#isPaging = false));
  }

  /** The revision at which the resident asked to see what is folded. */
  #unfoldedAt = -1;

  /**
   * @param {import("../types.js").Message} message
   * @returns {import("../types.js").Message}
   */
  #unfolded(message) {
    const { folded, revision } = message;
    return folded && revision <= this.#unfoldedAt ? { ...message, ...folded, state: "received" } : message;
  }

  /** Works back from the end, as a message that filled a gap belongs to the day of the one after it. */
  #paint() {
    if (current !== this) return;
    /** @type {Map<string, HTMLElement>} */
    const items = new Map();
    const add = (/** @type {string} */ look, /** @type {() => HTMLElement} */ make) =>
      items.set(look, this.#items.get(look) ?? make());
    const messages = this.#lines.messages.filter(({ state }) => state !== "vacant").map((it) => this.#unfolded(it));
    const unfold = () => {
      this.#unfoldedAt = this.revision;
      this.#paint();
    };
    // A stranger's picture is not put before the resident's eyes unasked, but a desk needs to see it.
    const showsPictures = !["stranger", "blocked"].includes(this.#conversation.trust) || Boolean(status().me?.is_desk);
    const album = () => this.#lines.messages.map((it) => this.#unfolded(it)).filter(({ file }) => file?.picture);
    let [placedMs, count] = [Infinity, 0];
    for (let at = messages.length - 1; at >= 0; at--) {
      const [message, previous] = [messages[at], messages[at - 1]];
      const isLate = message.state === "received" && message.at_ms > placedMs;
      placedMs = Math.min(placedMs, message.at_ms);
      count += message.count;
      if (notice(message) && previous && notice(previous, 1) === notice(message, 1)) continue;
      const setting = { isLate, dayMs: placedMs, showsPictures, album };
      const look = `${message.id} ${message.revision} ${message.state} ${message.machines} ${message.handled_at_ms} ${count} ${language} ${+onWall(message.at_ms)} ${showsPictures && Boolean(message.file)}`;
      add(look, () => (notice(message) ? noticeLine(message, count, unfold) : bubble(message, setting)));
      count = 0;
      if (message.id === this.#unread?.id) {
        const { count } = this.#unread;
        const text = count > 1 ? t("{count} unread messages", { count }) : t("1 unread message");
        add(text, () => el("li", { className: "divider" }, text));
      }
      const today = day(placedMs);
      if (!previous || day(Math.min(previous.at_ms, placedMs)) !== today) {
        add(today, () => el("li", { className: "day" }, today));
      }
    }
    this.#items = items;
    arrange(list, [...items.values()].reverse());
    // Tab stops once in the thread's details, and the arrow keys go on from there.
    const stops = [...list.querySelectorAll("button.facts")];
    stops.forEach((stop) => stop.setAttribute("tabindex", stop === stops.at(-1) ? "0" : "-1"));
    [earlier.hidden, later.hidden] = [!this.#lines.hasEarlier, !this.#lines.hasLater];
    showHandover(list, status().handover);
    if (isAtEnd) scrollToEnd();
  }

  /** The ids of the messages of which more than an edge shows. */
  #inSight() {
    const view = scroller.getBoundingClientRect();
    const shows = (/** @type {Element} */ line) => {
      const { top, bottom, height } = line.getBoundingClientRect();
      return Math.min(bottom, view.bottom) - Math.max(top, view.top) > Math.min(height / 2, view.height / 2);
    };
    return [...list.querySelectorAll("[data-id]")].filter(shows).map((line) => Number(line.getAttribute("data-id")));
  }

  markSeen() {
    if (current !== this || this.#conversation.unread === 0 || !isWatched()) return;
    const ids = this.#inSight();
    const in_sight = /** @type {[number, number]} */ ([ids[0], ids[ids.length - 1]]);
    const mark = { contact: this.key, revision: this.revision, in_sight };
    if (ids.length === 0 || this.#marked === JSON.stringify(mark)) return;
    this.#marked = JSON.stringify(mark);
    // A device that can't store the mark says so already.
    ask("mark_read", mark).catch(() => {});
  }

  /** Marks what is in sight, and offers a way to the most pressing thing that is not. */
  #settle() {
    if (current !== this) return;
    this.markSeen();
    const { emergency, unread } = this.#conversation;
    const ids = emergency || this.#late ? this.#inSight() : [];
    if (ids.includes(this.#late?.id ?? 0)) this.#late = undefined;
    // A desk has its open emergency beside the composer already.
    const call = emergency && !status().me?.is_desk && !ids.includes(emergency.id) ? emergency : undefined;
    const goal = call ?? this.#late;
    const text = call
      ? t("Emergency")
      : goal
        ? t("An earlier message has arrived")
        : unread
          ? `${unread} ${t("unread")}`
          : "";
    jump.hidden = !goal && isAtEnd;
    jump.className = call ? "danger" : text ? "primary" : "tool";
    jump.ariaLabel = text || t("Go to the latest message");
    if (jump.dataset.look !== text + goal?.id)
      fill(jump, icon(goal && this.#lines.isAbove(goal, ids[0]) ? "up" : "down"), text);
    jump.dataset.look = text + goal?.id;
    jump.onclick = () => {
      // The button is about to go, and would take the focus with it.
      scroller.focus({ preventScroll: true });
      this.#inTurn(() => this.#goTo(goal?.id, Boolean(goal)));
    };
  }
}

list.onkeydown = (/** @type {KeyboardEvent} */ event) => stepFocus(event, list.querySelectorAll("button.facts"));
// A picture that loads, a keyboard or a growing draft must not push the last message out of sight.
const resizes = new ResizeObserver(() => {
  if (isAtEnd) scrollToEnd();
  current?.markSeen();
});
[scroller, list].forEach((element) => resizes.observe(element));
