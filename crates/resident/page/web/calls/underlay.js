// The road map beneath one plot. Tiles take a moment, so the last picture is moved and stretched until the next is ready.

import { coalesced } from "../dom.js";

/** @import {View, openRoads} from "../roads.js" */
/** @typedef {{origin: import("../types.js").Degrees, view: View, width: number, height: number}} Frame */

/** A variable, so that no bundle takes it in. */
const SCRIPT = "/roads.js";
/** @type {ReturnType<typeof openRoads> | undefined} */
let opening;

/** Only a laptop's app has a map. Its library is fetched only if it does. */
async function open() {
  if (document.querySelector("meta[name=way-in]") || !(await fetch("/map.pmtiles", { method: "HEAD" })).ok) return;
  return (await import(SCRIPT)).openRoads();
}

export class Underlay {
  credit = "";
  /** @type {{frame: Frame, picture: HTMLCanvasElement} | undefined} */
  #last;
  /** @type {Frame | undefined} */
  #wanted;
  #look = "";
  #render;

  /** @param {() => void} onReady */
  constructor(onReady) {
    this.#render = coalesced(async () => {
      const roads = await (opening ??= open().catch(() => undefined));
      const frame = this.#wanted;
      if (!roads || !frame) return;
      const picture = await roads.draw(frame.origin, frame.view, frame.width, frame.height);
      [this.#last, this.credit] = [{ frame, picture }, roads.credit];
      onReady();
    });
  }

  /**
   * @param {CanvasRenderingContext2D} pen
   * @param {Frame} frame
   */
  draw(pen, frame) {
    const look = JSON.stringify([frame, devicePixelRatio, matchMedia("(prefers-color-scheme: dark)").matches]);
    if (look !== this.#look) {
      [this.#look, this.#wanted] = [look, frame];
      this.#render();
    }
    if (!this.#last) return;
    const [{ view, width, height }, old] = [frame, this.#last.frame];
    const [wide, tall] = [old.width, old.height].map((side) => (side * view.scale) / old.view.scale);
    const left = (width - wide) / 2 + (old.view.east - view.east) * view.scale;
    const top = (height - tall) / 2 - (old.view.north - view.north) * view.scale;
    pen.drawImage(this.#last.picture, left, top, wide, tall);
  }
}
