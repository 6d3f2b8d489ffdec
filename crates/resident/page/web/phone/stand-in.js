// A walk-up phone that is too full to store even a call makes it from a new identity, which lasts as long as the page.

import { t } from "../language.js";
import { fromTab, keepInTab } from "../tab.js";
import { post } from "./engine.js";

const KEY = "name";

/** @param {import("../types.js").Me} me */
export function rememberName({ name, shares_name }) {
  keepInTab(KEY, { name, shares_name });
}

/** @type {string | undefined} The key of the conversation with the desks */
let dispatch;

/** @param {import("../types.js").Conversation} conversation */
export function rememberDispatch({ key }) {
  dispatch = key;
}

/**
 * The command that calls for help with the same words, if this one does or adds to a call. A new identity has no call to add to.
 * @param {string} line
 */
export function asCall(line) {
  const { do: name, contact, label, content } = JSON.parse(line);
  if (name === "call") return line;
  const words = name === "send" && contact === dispatch && (content.text ?? content.emergency);
  return words ? JSON.stringify({ do: "call", label, words, with_name: false, position: null }) : undefined;
}

/** Makes that identity, before the page asks the engine anything. */
export class StandIn {
  #here;
  #onMade;
  #me = fromTab(KEY, { name: t("Unknown"), shares_name: false });
  /** @type {"homes" | "create_identity" | "share_name" | undefined} */
  #awaited;

  /**
   * @param {string | undefined} here The gateway that served the page
   * @param {() => void} onMade
   */
  constructor(here, onMade) {
    this.#here = here;
    this.#onMade = onMade;
    this.#ask("homes", {});
  }

  isBusy() {
    return Boolean(this.#awaited);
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
