// Draws the county's road map beneath a plot. It is served only as a bundle, to a desk's laptop and to the watch.

import {
  CenteredTextSymbolizer,
  LineLabelSymbolizer,
  LineSymbolizer,
  PmtilesSource,
  PolygonSymbolizer,
  Static,
} from "protomaps-leaflet";

/** @import {Degrees} from "./types.js" */
/** @typedef {{east: number, north: number, scale: number}} View Its middle on the plan's grid, and pixels for a kilometre */

const FILE = "map.pmtiles";
/** WGS 84's radius at the equator, and its eccentricity squared. */
const [RADIUS_KM, SQUARED] = [6378.137, 0.00669438];
const RADIANS = Math.PI / 180;
const TILE_PX = 256;
/** What Protomaps, OpenMapTiles and Shortbread call each layer. */
const LAYERS = {
  water: ["water", "ocean", "water_polygons"],
  streams: ["water", "waterway", "water_lines"],
  buildings: ["buildings", "building"],
  roads: ["roads", "transportation", "streets"],
  roadNames: ["roads", "transportation_name", "street_labels"],
  places: ["places", "place", "place_labels"],
};
const MAJOR = /^(highway|major_road|motorway|trunk|primary|secondary)$/;
const UNDRIVEN = /^(path|footway|cycleway|steps|rail|transit|ferry|aerialway|aeroway)$/;
const NAMES = ["name", "name:latin"];
const [LINE, POLYGON] = [2, 3];
const PALETTES = {
  light: { land: "#f4f2ec", water: "#c3dcec", building: "#e2ded5", minor: "#b5afa3", major: "#d0932e", ink: "#4b4842" },
  dark: { land: "#1b2126", water: "#14303f", building: "#272e34", minor: "#55606a", major: "#94733a", ink: "#b4bec6" },
};

/**
 * A point of the plan's grid, to a few metres within 50 km of its origin.
 * @param {Degrees} origin
 * @param {View} view
 */
function middleOf({ latitude, longitude }, { east, north }) {
  const from = latitude * RADIANS;
  const squeeze = (/** @type {number} */ at) => 1 - SQUARED * Math.sin(at) ** 2;
  const across = (/** @type {number} */ at) => RADIUS_KM / Math.sqrt(squeeze(at));
  const along = (/** @type {number} */ at) => (across(at) * (1 - SQUARED)) / squeeze(at);
  const foot = from + north / along(from + north / along(from) / 2);
  const at = foot - (east ** 2 * Math.tan(foot)) / (2 * along(foot) * across(foot));
  const parallelKm = 2 * Math.PI * across(at) * Math.cos(at);
  return { x: longitude + (360 * east) / parallelKm, y: at / RADIANS, parallelKm };
}

/**
 * @param {typeof PALETTES.light} colours
 * @param {string[]} ids The file's layers. If none is known to have its roads, any line may be one
 */
function style({ land, water, building, minor, major, ink }, ids) {
  const roads =
    ids.length === 0 || LAYERS.roads.some((id) => ids.includes(id)) ? LAYERS : { roads: ids, roadNames: ids };
  /** @type {<T>(layers: string[], rule: T) => (T & {dataLayer: string})[]} */
  const each = (layers, rule) => layers.map((dataLayer) => ({ dataLayer, ...rule }));
  /** @type {(form: number, isKind?: (kind: string) => boolean) => import("protomaps-leaflet").Filter} */
  const only =
    (form, isKind = () => true) =>
    (_, { geomType, props }) =>
      geomType === form && isKind(String(props.kind ?? props.class));
  const width = (/** @type {number} */ least) => (/** @type {number} */ zoom) =>
    least * Math.max(1, 1.5 ** (zoom - 14));
  const text = { labelProps: NAMES, fill: ink, stroke: land, width: 2 };
  return {
    backgroundColor: land,
    paintRules: [
      ...each(LAYERS.water, { symbolizer: new PolygonSymbolizer({ fill: water }), filter: only(POLYGON) }),
      ...each(LAYERS.streams, {
        symbolizer: new LineSymbolizer({ color: water, width: width(1.5) }),
        filter: only(LINE),
      }),
      ...each(LAYERS.buildings, { symbolizer: new PolygonSymbolizer({ fill: building }), filter: only(POLYGON) }),
      ...each(roads.roads, {
        symbolizer: new LineSymbolizer({ color: minor, width: 1, dash: [3, 3] }),
        filter: only(LINE, (kind) => UNDRIVEN.test(kind)),
      }),
      ...each(roads.roads, {
        symbolizer: new LineSymbolizer({ color: minor, width: width(1) }),
        filter: only(LINE, (kind) => !UNDRIVEN.test(kind)),
      }),
      ...each(roads.roads, {
        symbolizer: new LineSymbolizer({ color: major, width: width(2.5) }),
        filter: only(LINE, (kind) => MAJOR.test(kind)),
      }),
    ],
    labelRules: [
      ...each(LAYERS.places, {
        symbolizer: new CenteredTextSymbolizer({ ...text, font: "600 12px system-ui, sans-serif" }),
      }),
      ...each(roads.roadNames, {
        symbolizer: new LineLabelSymbolizer({ ...text, font: "11px system-ui, sans-serif" }),
        filter: only(LINE),
        minzoom: 13,
      }),
    ],
  };
}

/** It gives nothing if there is no map. */
export async function openRoads() {
  const { p: file } = new PmtilesSource(FILE, false);
  const header = await file.getHeader().catch(() => undefined);
  if (!header) return undefined;
  const { attribution, vector_layers } = Object(await file.getMetadata().catch(() => ({})));
  const ids = [vector_layers ?? []].flat().map((layer) => String(layer?.id));
  const [light, dark] = [PALETTES.light, PALETTES.dark].map(
    (it) => new Static({ url: file, maxDataZoom: header.maxZoom, ...style(it, ids) }),
  );
  return {
    /** Whom its makers ask to be named, as plain text. */
    credit: String(attribution ?? "")
      .replace(/<[^>]*>/g, "")
      .replaceAll("&copy;", "©")
      .replaceAll("&amp;", "&"),
    /**
     * @param {Degrees} origin
     * @param {View} view
     * @param {number} width
     * @param {number} height
     */
    async draw(origin, view, width, height) {
      const canvas = Object.assign(document.createElement("canvas"), {
        width: width * devicePixelRatio,
        height: height * devicePixelRatio,
      });
      const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
      pen.scale(devicePixelRatio, devicePixelRatio);
      const middle = middleOf(origin, view);
      const painter = matchMedia("(prefers-color-scheme: dark)").matches ? dark : light;
      const zoom = Math.log2((view.scale * middle.parallelKm) / TILE_PX);
      await painter.drawContext(pen, width, height, Object(middle), zoom);
      return canvas;
    },
  };
}
