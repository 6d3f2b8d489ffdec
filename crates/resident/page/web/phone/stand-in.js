// A phone that can't open its store, or is too full to keep even a call there, calls from a new identity, which lasts as long as the page.

import { t } from "../language.js";
import { fromDevice, fromTab, keepInTab, keepOnDevice } from "../tab.js";
import { cacheKeeper, fromCache } from "./cached.js";
import { post } from "./engine.js";
import { SITE, isWalkUp } from "./way.js";

const KEY = `${SITE}resident`;
/** The resident would take what these make for their own identity's, or for stored. */
const LASTING = ["set_memo", "backup", "move_out"];

/** @typedef {Pick<import("../types.js").Me, "name" | "shares_name" | "home">} Resident */

const hasCache = !isWalkUp && Boolean(globalThis.caches);
const keepInCache = cacheKeeper(KEY);
/** @type {Resident | null} As an earlier launch left it. The engine takes far longer to start than this to be read. */
let earlier = hasCache ? null : fromDevice(KEY, null);
if (hasCache) {
  fromCache(KEY)
    .then((text) => (earlier = JSON.parse(text ?? "null")))
    .catch(() => {});
}

/** @returns {Resident} */
function recallResident() {
  return fromTab(KEY, earlier) ?? { name: t("Unknown"), shares_name: false, home: "" };
}

/**
 * A later launch may be unable to open the store, and must still call from the resident's home.
 * @param {Resident | null} me
 */
export function rememberResident(me) {
  const resident = me && { name: me.name, shares_name: me.shares_name, home: me.home };
  keepInTab(KEY, resident);
  earlier = resident;
  if (hasCache) return keepInCache(resident ? JSON.stringify(resident) : "");
  // An older copy could offer a name that its owner has since withheld.
  if (!keepOnDevice(KEY, resident)) keepOnDevice(KEY, null);
}

/** @type {{key: string, isNamed: boolean} | undefined} The conversation with the desks, and its latest call */
let dispatch;

/** @param {import("../types.js").Conversation} conversation */
export function rememberDispatch({ key, calls }) {
  dispatch = { key, isNamed: typeof calls[0]?.call?.name === "string" };
}

/**
 * The command that calls for help with the same words, if this one does or adds to a call.
 * @param {string} line
 */
export function asCall(line) {
  const { do: name, contact, label, content } = JSON.parse(line);
  if (name === "call") return line;
  const words = name === "send" && contact === dispatch?.key && (content.text ?? content.emergency);
  const with_name = Boolean(dispatch?.isNamed);
  return words ? JSON.stringify({ do: "call", label, words, with_name, position: null }) : undefined;
}

/** @param {string} line */
export function isOfGuest(line) {
  return line.startsWith('{"do":"as_guest"');
}

/** @param {string} line */
function isLasting(line) {
  return LASTING.includes(JSON.parse(line).do);
}

/** Makes that identity, before the page asks the engine anything, and then stands between the two. */
export class StandIn {
  #here;
  #onMade;
  #me = recallResident();
  /** @type {"homes" | "create_identity" | "share_name" | undefined} */
  #awaited;
  #hasCalled = false;

  /**
   * @param {string | undefined} here The gateway that served the page
   * @param {() => void} onMade
   */
  constructor(here, onMade) {
    this.#here = here ?? this.#me.home;
    this.#onMade = onMade;
    this.#ask("homes", {});
  }

  isBusy() {
    return Boolean(this.#awaited);
  }

  /**
   * What the engine gets for a command of the page's. A refused one needs an answer in its turn, too.
   * @param {string} line
   */
  command(line) {
    if (isLasting(line)) return JSON.stringify({ do: "homes" });
    // A new identity has no call to add words to.
    return (!this.#hasCalled && asCall(line)) || line;
  }

  /**
   * @param {string} line
   * @param {import("../types.js").Output} output The engine's answer to what it got for that
   * @returns {import("../types.js").Output}
   */
  answer(line, output) {
    this.#hasCalled ||= "answer" in output && Boolean(asCall(line));
    const text = t("This page uses a temporary identity, which keeps nothing.");
    return isLasting(line) ? { problem: { cause: "storage", text } } : output;
  }

  /**
   * False if the output is the page's.
   * @param {import("../types.js").Output} output
   */
  takes(output) {
    if (!this.#awaited) return false;
    if ("status" in output) return !output.status.me;
    if ("answer" in output && this.#awaited === "homes") {
      const homes = /** @type {string[]} */ (output.answer);
      this.#ask("create_identity", { name: this.#me.name, home: homes.find((it) => it === this.#here) ?? homes[0] });
    } else if ("answer" in output && this.#awaited === "create_identity") {
      this.#ask("share_name", { is_shared: this.#me.shares_name });
    } else {
      this.#awaited = undefined;
      this.#onMade();
    }
    return true;
  }

  /**
   * @param {"homes" | "create_identity" | "share_name"} name
   * @param {object} fields
   */
  #ask(name, fields) {
    this.#awaited = name;
    post({ line: JSON.stringify({ do: name, ...fields }) });
  }
}
