// Callers and gateways on the plan's own grid, with north up. They are on a road map if there is one. It is a canvas
// so that thousands of callers cost nothing. The queue has the same facts as text.

import { ask, status } from "../backend.js";
import { showDialog } from "../dialogs/dialog.js";
import { coalesced, el, fill, setText, tool } from "../dom.js";
import { language, t } from "../language.js";
import { openChat } from "../route.js";
import { Underlay } from "./underlay.js";
import { distance } from "./words.js";

/** @import {Pin, Plot as Points} from "../types.js" */
/** @typedef {{x: number, y: number, radius: number, pins: Pin[]}} Marker One caller, or all at a gateway who gave no position */

const MARGIN_PX = 64;
const DOT_PX = 6;
/** Past this many callers, their dots are half as wide. */
const CROWD = 500;
/** A fingertip. */
const REACH_PX = 16;
const ZOOM_STEP = 1.6;
/** A call's position is good to 10 m, and a region is within a few hundred kilometres. */
const PIXELS_A_KM = { least: 0.1, most: 2000, near: 150 };
const FONT = "12px system-ui, sans-serif";

/** @type {Set<Plot>} */
const plots = new Set();

export const refreshPlots = coalesced(async () => {
  const look = `${status().revision} ${language}`;
  const stale = [...plots].filter((plot) => plot.look !== look && plot.element.offsetParent);
  if (stale.length === 0) return;
  const points = await ask("plot", {});
  stale.forEach((plot) => plot.show(points, look));
});

/** @param {string} [key] The caller to point out */
export function showPlotDialog(key) {
  const plot = new Plot(key, () => dialog.close());
  const dialog = showDialog(t("Plot"), plot.element);
  dialog.classList.add("wide");
  dialog.addEventListener("close", () => plot.stop());
}

export class Plot {
  look = "";
  #canvas = el("canvas", { role: "img", ariaLabel: t("Plot") });
  #legend = el("p", { className: "legend" });
  #tools = el("div", { className: "tools" });
  element = el("div", { className: "plot" }, this.#canvas, this.#tools, this.#legend);
  /** @type {Points} */
  #points = { gateways: [], callers: [], origin: null };
  /** @type {{east: number, north: number, scale: number} | undefined} Until it is moved, it fits all. */
  #view;
  /** @type {Marker[]} */
  #markers = [];
  #resizes = new ResizeObserver(() => (this.draw(), refreshPlots()));
  #pointedOut;
  #roads = new Underlay(() => this.draw());
  #credit = el("span", { className: "credit" });

  /**
   * @param {string} [pointedOut]
   * @param {() => void} [onOpen]
   */
  constructor(pointedOut, onOpen) {
    this.#pointedOut = pointedOut;
    const canvas = this.#canvas;
    let [draggedPx, lastX, lastY] = [0, 0, 0];
    canvas.onpointerdown = ({ pointerId, offsetX, offsetY }) => {
      [draggedPx, lastX, lastY] = [0, offsetX, offsetY];
      canvas.setPointerCapture(pointerId);
    };
    canvas.onpointermove = ({ pointerId, isPrimary, offsetX, offsetY }) => {
      canvas.style.cursor = this.#markerAt(offsetX, offsetY) ? "pointer" : "";
      if (!isPrimary || !canvas.hasPointerCapture(pointerId)) return;
      const [right, down, { east, north, scale }] = [offsetX - lastX, offsetY - lastY, this.#currentView()];
      [draggedPx, lastX, lastY] = [draggedPx + Math.hypot(right, down), offsetX, offsetY];
      this.#move({ east: east - right / scale, north: north + down / scale, scale });
    };
    canvas.onclick = ({ offsetX, offsetY }) => {
      const marker = draggedPx < DOT_PX && this.#markerAt(offsetX, offsetY);
      if (!marker) return;
      onOpen?.();
      openChat((marker.pins.find((pin) => !pin.is_taken) ?? marker.pins[0]).contact);
    };
    canvas.onwheel = (/** @type {WheelEvent} */ event) => {
      event.preventDefault();
      this.#zoom(
        ZOOM_STEP ** (-Math.sign(event.deltaY) / 2),
        event.offsetX - canvas.clientWidth / 2,
        event.offsetY - canvas.clientHeight / 2,
      );
    };
    plots.add(this);
    this.#resizes.observe(canvas);
  }

  stop() {
    plots.delete(this);
    this.#resizes.disconnect();
  }

  /**
   * @param {Points} points
   * @param {string} look
   */
  show(points, look) {
    const pin = !this.look && points.callers.find(({ contact }) => contact === this.#pointedOut);
    if (!this.look.endsWith(language)) this.#label();
    [this.#points, this.look] = [points, look];
    if (pin)
      this.#view = { east: pin.east_km, north: pin.north_km, scale: Math.min(PIXELS_A_KM.near, 4 * this.#fit().scale) };
    this.#canvas.ariaLabel = t("Plot of gateways and open calls: {count}", { count: points.callers.length });
    this.draw();
  }

  #label() {
    const entry = (/** @type {string} */ className, /** @type {string} */ text) =>
      el("span", {}, el("i", { className }), text);
    fill(
      this.#legend,
      entry("new", t("New")),
      entry("taken", t("Taken")),
      entry("ring", t("No position")),
      entry("gateway", t("Gateway")),
      this.#credit,
    );
    const tools = [
      tool("plus", t("Zoom in"), () => this.#zoom(ZOOM_STEP)),
      tool("minus", t("Zoom out"), () => this.#zoom(1 / ZOOM_STEP)),
      tool("fit", t("Show all"), () => this.#move(undefined)),
    ];
    tools.forEach((each) => each.classList.add("repeats"));
    fill(this.#tools, ...tools);
  }

  /** @param {{east: number, north: number, scale: number} | undefined} view */
  #move(view) {
    this.#view = view;
    this.draw();
  }

  /**
   * The point at `x` and `y` from the middle stays where it is.
   * @param {number} factor
   */
  #zoom(factor, x = 0, y = 0) {
    const old = this.#currentView();
    const scale = Math.min(PIXELS_A_KM.most, Math.max(PIXELS_A_KM.least, old.scale * factor));
    const shift = 1 / old.scale - 1 / scale;
    this.#move({ east: old.east + x * shift, north: old.north - y * shift, scale });
  }

  #currentView() {
    return this.#view ?? this.#fit();
  }

  /** A caller's position is only their word, so one that is far outside the region doesn't shrink the rest. */
  #fit() {
    const bounds = (/** @type {{east_km: number, north_km: number}[]} */ places) => {
      const [east, north] = [places.map((it) => it.east_km), places.map((it) => it.north_km)].map((all) => {
        const [least, most] = [
          all.reduce((a, b) => Math.min(a, b), Infinity),
          all.reduce((a, b) => Math.max(a, b), -Infinity),
        ];
        return { middle: (least + most) / 2, span: most - least };
      });
      return { east, north };
    };
    const gateways = this.#points.gateways.map(([, place]) => place);
    const region = bounds(gateways);
    const farKm = Math.max(region.east.span, region.north.span, 20);
    const isNear = (/** @type {Pin} */ pin) =>
      Math.hypot(pin.east_km - region.east.middle, pin.north_km - region.north.middle) < farKm;
    const { east, north } = bounds([...gateways, ...this.#points.callers.filter(isNear)]);
    const [width, height] = [this.#canvas.clientWidth, this.#canvas.clientHeight].map((side) =>
      Math.max(1, side - 2 * MARGIN_PX),
    );
    return {
      east: east.middle,
      north: north.middle,
      scale: Math.min(width / east.span, height / north.span, PIXELS_A_KM.near),
    };
  }

  /** @type {(x: number, y: number) => Marker | undefined} */
  #markerAt(x, y) {
    const gap = (/** @type {Marker} */ it) => Math.hypot(it.x - x, it.y - y);
    return this.#markers.filter((it) => gap(it) <= Math.max(REACH_PX, it.radius)).sort((a, b) => gap(a) - gap(b))[0];
  }

  draw() {
    const [canvas, { gateways, callers, origin }] = [this.#canvas, this.#points];
    const { clientWidth: width, clientHeight: height } = canvas;
    if (width === 0 || gateways.length === 0) return;
    [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    const [ink, page, fresh, taken] = ["ink", "page", "danger-ink", "accent-ink"].map((name) =>
      style.getPropertyValue(`--${name}`),
    );
    const { east, north, scale } = this.#currentView();
    const at = (/** @type {{east_km: number, north_km: number}} */ it) => ({
      x: width / 2 + (it.east_km - east) * scale,
      y: height / 2 - (it.north_km - north) * scale,
    });
    if (origin) this.#roads.draw(pen, { origin, view: { east, north, scale }, width, height });
    setText(this.#credit, this.#roads.credit);
    Object.assign(pen, { font: FONT, textAlign: "center", textBaseline: "middle" });

    this.#markers = markers(callers, at);
    // Calls are drawn last, so that no name hides one.
    Object.assign(pen, { fillStyle: ink, strokeStyle: page, lineWidth: 4, lineJoin: "round" });
    const rings = new Map(
      this.#markers.filter(({ pins }) => !pins[0].is_exact).map((it) => [`${it.x} ${it.y}`, it.radius]),
    );
    drawGateways(
      pen,
      gateways.map(([name, place]) => ({ name, ...at(place) })),
      rings,
    );
    for (const { x, y, radius, pins } of this.#markers) {
      const [colour, { is_exact }] = [pins.every((pin) => pin.is_taken) ? taken : fresh, pins[0]];
      Object.assign(pen, {
        fillStyle: is_exact ? colour : page,
        strokeStyle: is_exact ? page : colour,
        lineWidth: is_exact ? 1 : 2,
      });
      pen.beginPath();
      // Shape tells taken from new, for those who can't by colour.
      if (is_exact && colour === taken)
        [
          [0, -1],
          [1, 0],
          [0, 1],
          [-1, 0],
        ].forEach(([dx, dy]) => pen.lineTo(x + dx * (radius + 1), y + dy * (radius + 1)));
      else pen.arc(x, y, radius, 0, 2 * Math.PI);
      pen.fill();
      pen.stroke();
      pen.fillStyle = colour;
      if (!is_exact) pen.fillText(String(pins.length), x, y + 1);
    }
    Object.assign(pen, { fillStyle: ink, strokeStyle: page, lineWidth: 4, lineJoin: "round" });
    drawScale(pen, scale, height);
    const pointed = this.#markers.find(({ pins }) => pins.some(({ contact }) => contact === this.#pointedOut));
    if (!pointed) return;
    Object.assign(pen, { strokeStyle: ink, lineWidth: 2 });
    pen.beginPath();
    pen.arc(pointed.x, pointed.y, pointed.radius + DOT_PX, 0, 2 * Math.PI);
    pen.stroke();
  }
}

/**
 * In the order in which to draw them: new callers lie on top.
 * @param {Pin[]} callers
 * @param {(pin: Pin) => {x: number, y: number}} at
 * @returns {Marker[]}
 */
function markers(callers, at) {
  /** @type {Map<string, Pin[]>} */
  const groups = new Map();
  for (const pin of callers) {
    const id = pin.is_exact ? pin.contact : `${pin.east_km} ${pin.north_km}`;
    if (!groups.has(id)) groups.set(id, []);
    groups.get(id)?.push(pin);
  }
  const rank = (/** @type {Pin[]} */ [{ is_exact, is_taken }]) => (is_exact ? (is_taken ? 0 : 1) : 2);
  const radius = (/** @type {Pin[]} */ pins) =>
    pins[0].is_exact ? DOT_PX / (callers.length > CROWD ? 2 : 1) : DOT_PX + 1 + 3 * String(pins.length).length;
  return [...groups.values()]
    .sort((a, b) => rank(a) - rank(b))
    .map((pins) => ({ ...at(pins[0]), radius: radius(pins), pins }));
}

/**
 * A name is left out where it would run into another.
 * @param {CanvasRenderingContext2D} pen
 * @param {{name: string, x: number, y: number}[]} gateways
 * @param {Map<string, number>} rings The radius of each ring of callers, by its place. It stands for its gateway
 */
function drawGateways(pen, gateways, rings) {
  /** @type {{x: number, y: number, half: number}[]} */
  const labels = [];
  for (const { name, x, y } of gateways) {
    const ring = rings.get(`${x} ${y}`);
    if (!ring) pen.strokeRect(x - DOT_PX / 2, y - DOT_PX / 2, DOT_PX, DOT_PX);
    if (!ring) pen.fillRect(x - DOT_PX / 2, y - DOT_PX / 2, DOT_PX, DOT_PX);
    const half = pen.measureText(name).width / 2 + DOT_PX;
    if (labels.some((it) => Math.abs(it.y - y) < 2 * REACH_PX && Math.abs(it.x - x) < it.half + half)) continue;
    labels.push({ x, y, half });
    const below = y + (ring ?? DOT_PX) + REACH_PX / 2;
    pen.strokeText(name, x, below);
    pen.fillText(name, x, below);
  }
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {number} scale
 * @param {number} height
 */
function drawScale(pen, scale, height) {
  const power = 10 ** Math.floor(Math.log10((2 * MARGIN_PX) / scale));
  const km = power * ([5, 2].find((step) => step * power * scale <= 2 * MARGIN_PX) ?? 1);
  pen.fillRect(REACH_PX, height - DOT_PX, km * scale, 2);
  pen.fillText(distance(km), REACH_PX + (km * scale) / 2, height - REACH_PX);
  pen.fillText("↑ N", 1.5 * REACH_PX, REACH_PX);
}

matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plots.forEach((plot) => plot.draw()));
