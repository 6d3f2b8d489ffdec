// Draws a road map beneath the part of the network's map that is in view. It is a style, and so outlasts each redrawing.

/** @typedef {typeof import("../../../resident/page/web/roads.js")} Script */

const SCRIPT = "./roads.js";
const LOOK_EVERY_MS = 250;

const underlay = new CSSStyleSheet();
document.adoptedStyleSheets.push(underlay);
let [underlayLook, underlayAddress] = ["", ""];

/** @param {NonNullable<Awaited<ReturnType<Script["openRoads"]>>>} roads */
async function drawUnderlay({ draw, credit }) {
  const map = document.querySelector("svg.map[data-earth]");
  const view = map?.parentElement;
  if (!(map instanceof SVGSVGElement) || !view) return;
  const [whole, dark] = [map.getBoundingClientRect(), matchMedia("(prefers-color-scheme: dark)").matches];
  const [left, top] = [view.scrollLeft, view.scrollTop];
  const [width, height] = [Math.min(view.clientWidth, whole.width), Math.min(view.clientHeight, whole.height)];
  const look = String([map.dataset.earth, whole.width, whole.height, left, top, width, height, dark]);
  if (look === underlayLook || width < 1 || height < 1) return;
  underlayLook = look;
  const [latitude, longitude, eastKm, northKm, widthKm] = String(map.dataset.earth).split(" ").map(Number);
  const scale = whole.width / widthKm;
  const east = eastKm + (left + width / 2 - whole.width / 2) / scale;
  const north = northKm - (top + height / 2 - whole.height / 2) / scale;
  const canvas = await draw({ latitude, longitude }, { east, north, scale }, width, height);
  /** @type {Blob | null} */
  const picture = await new Promise((resolve) => canvas.toBlob(resolve));
  if (!picture) return;
  URL.revokeObjectURL(underlayAddress);
  underlayAddress = URL.createObjectURL(picture);
  // As shares of the whole, so that it stays in place while the map is zoomed.
  const share = (/** @type {number} */ part, /** @type {number} */ of) => `${of > 0 ? (100 * part) / of : 0}%`;
  const place = `${share(left, whole.width - width)} ${share(top, whole.height - height)}`;
  const size = `${share(width, whole.width)} ${share(height, whole.height)}`;
  underlay.replaceSync(`
    .map { background: url("${underlayAddress}") ${place} / ${size} no-repeat }
    .map :is(.air, .bands) { opacity: 0.6 }
    .zoomable::after { content: "${CSS.escape(credit)}"; display: block; font-size: 12px; text-align: right }`);
}

import(SCRIPT).then(async (/** @type {Script} */ { openRoads }) => {
  const roads = await openRoads();
  while (roads) {
    await drawUnderlay(roads);
    await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
  }
});
