// Where this device is. A call never waits for that.

import { choice } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";

/** A rougher one was guessed from an internet address, and would send a crew to the wrong place. */
const ROUGHEST_M = 500;
/** Someone on foot is still near where they were this long ago. */
const OLDEST_MS = 60_000;
const ASKING = { enableHighAccuracy: true, maximumAge: OLDEST_MS };
/** With no network to help it, a receiver needs most of this. */
const LONGEST_SEARCH_MS = 60_000;
const DECLINED = "declined position";

/** @returns {Promise<import("../types.js").Degrees?>} */
export function locate() {
  return new Promise((resolve) =>
    navigator.geolocation.getCurrentPosition(
      (fix) => resolve(ifExact(fix)),
      () => resolve(null),
      { ...ASKING, timeout: LONGEST_SEARCH_MS },
    ),
  );
}

/** @param {GeolocationPosition} fix */
function ifExact({ coords: { latitude, longitude, accuracy } }) {
  return accuracy <= ROUGHEST_M ? { latitude, longitude } : null;
}

/** A checkbox, which asks the device for as long as it is ticked. */
export class PositionChoice {
  /** @type {import("../types.js").Degrees?} */
  position = null;
  #box = el("input", { type: "checkbox", checked: !memo(DECLINED) });
  #note = el("span", { role: "status" });
  /** @type {number | undefined} */
  #watch;
  element = choice(this.#box, t("Send my position"), this.#note);

  /** Browsers give no position to a page that came over plain http. */
  static isPossible() {
    return isSecureContext && "geolocation" in navigator;
  }

  constructor() {
    this.#box.onchange = () => {
      setMemo(DECLINED, this.#box.checked ? "" : "yes");
      this.#restart();
    };
    this.#restart();
  }

  stop() {
    if (this.#watch !== undefined) navigator.geolocation.clearWatch(this.#watch);
    [this.#watch, this.position, this.#note.textContent] = [undefined, null, ""];
  }

  #restart() {
    this.stop();
    if (!this.#box.checked) return;
    this.#note.textContent = t("Looking…");
    const tell = () => (this.#note.textContent = this.position ? t("Found") : t("Not found. Say where you are."));
    const take = (/** @type {GeolocationPosition} */ fix) => {
      this.position = ifExact(fix) ?? this.position;
      tell();
    };
    this.#watch = navigator.geolocation.watchPosition(take, tell, ASKING);
  }
}
