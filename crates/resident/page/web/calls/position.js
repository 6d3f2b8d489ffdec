// Where this device is. A call never waits for that.

import { choice } from "../dialogs/dialog.js";
import { el, setText } from "../dom.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";

/** A rougher one was guessed from an internet address, and would send a crew to the wrong place. */
const ROUGHEST_M = 500;
/** Someone on foot is still near where they were this long ago. */
const OLDEST_MS = 60_000;
const RENEWAL_MS = OLDEST_MS / 4;
const ASKING = { enableHighAccuracy: true, maximumAge: RENEWAL_MS };
const DEGREE_M = 111_195;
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

/** Follows the device until it is stopped. */
export class Locator {
  /** @type {import("../types.js").Degrees?} */
  #latest = null;
  #foundAtMs = 0;

  /** @param {() => unknown} tell It is called whenever the position may have changed */
  constructor(tell) {
    const take = (/** @type {GeolocationPosition} */ fix) => {
      const exact = ifExact(fix);
      if (exact) [this.#latest, this.#foundAtMs] = [exact, Date.now()];
      else if (this.#latest && metresBetween(this.#latest, fix.coords) > fix.coords.accuracy) this.#latest = null;
      tell();
    };
    const watch = navigator.geolocation.watchPosition(take, tell, ASKING);
    // A device that stands still tells of no change, and nor does one that has lost the sky.
    const askAgain = () => navigator.geolocation.getCurrentPosition(take, tell, { ...ASKING, timeout: RENEWAL_MS });
    const timer = setInterval(askAgain, RENEWAL_MS);
    this.stop = () => {
      navigator.geolocation.clearWatch(watch);
      clearInterval(timer);
    };
  }

  get position() {
    return Math.abs(Date.now() - this.#foundAtMs) <= OLDEST_MS - RENEWAL_MS ? this.#latest : null;
  }
}

/**
 * @param {import("../types.js").Degrees} a
 * @param {import("../types.js").Degrees} b
 */
function metresBetween(a, b) {
  const east = (a.longitude - b.longitude) * Math.cos((a.latitude * Math.PI) / 180);
  return DEGREE_M * Math.hypot(a.latitude - b.latitude, east);
}

/** A checkbox, which asks the device for as long as it is ticked. */
export class PositionChoice {
  #box = el("input", { type: "checkbox", checked: !memo(DECLINED) });
  #note = el("span", { role: "status" });
  /** @type {Locator | undefined} */
  #locator;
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

  get position() {
    return this.#locator?.position ?? null;
  }

  stop() {
    this.#locator?.stop();
    [this.#locator, this.#note.textContent] = [undefined, ""];
  }

  #restart() {
    this.stop();
    if (!this.#box.checked) return;
    this.#note.textContent = t("Looking…");
    this.#locator = new Locator(() => {
      const note = this.position ? t("Found") : t("Not found. Say where you are.");
      if (this.#locator) setText(this.#note, note);
    });
  }
}
