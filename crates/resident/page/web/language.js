// The page's language. Its texts are written in English, and each is its own key in translations.js.

/** Each in its own words, and in the order of the columns of translations.js. */
export const LANGUAGES = { en: "English", es: "Español", ht: "Kreyòl ayisyen", zh: "中文（简体）" };
/** Browsers have no dates in Haitian Creole, and would fall back on English. */
const FORMATS = { en: "en-US", es: "es-US", ht: "fr-HT", zh: "zh-CN" };
/** Letters and controls that would reorder the sentence around them. */
const RIGHT_TO_LEFT =
  /[\u0590-\u08ff\u200f\u202a-\u202e\u2066-\u2069\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

/** The first screen comes first. */
const PREFETCH_MS = 1000;

/** @typedef {keyof typeof LANGUAGES} Language */

/** @type {Language} */
export let language = "en";
export let locale = FORMATS.en;
/** @type {Record<string, string[]>} bundle.js fills it in for a walk-up phone's first screen. */
const BUILT_IN = {};
let table = BUILT_IN;
let failedLoads = 0;
/** @type {(() => void)[]} */
const listeners = [];

/**
 * @param {string} english With a name in braces for each value
 * @param {Record<string, string | number>} values
 */
export function t(english, values = {}) {
  const column = Object.keys(LANGUAGES).indexOf(language) - 1;
  const text = (Object.hasOwn(table, english) && table[english][column]) || english;
  return text.replace(/\{(\w+)\}/g, (whole, name) => (name in values ? isolated(String(values[name])) : whole));
}

/** @param {string} text */
export function isolated(text) {
  return RIGHT_TO_LEFT.test(text) ? `\u2068${text}\u2069` : text;
}

/** False if it is out of reach. */
async function loadTable() {
  if (Object.keys(table).length > 0) return true;
  // A browser remembers for good that a module's address has failed.
  const address = `./translations.js${failedLoads ? `?${failedLoads}` : ""}`;
  const loaded = await import(address).catch(() => void failedLoads++);
  table = loaded?.default ?? table;
  return Boolean(loaded);
}

/**
 * A text of the app's, whose values are filled in already.
 * @param {string} english
 */
export function translated(english) {
  if (Object.hasOwn(table, english)) return t(english);
  for (const template of Object.keys(table).filter((it) => /^[a-z].*\{/.test(it))) {
    const pattern = template.replace(/[.*+?^$()|[\]\\]/g, "\\$&").replace(/\{(\w+)\}/g, "(?<$1>.+)");
    const values = new RegExp(`^${pattern}$`).exec(english)?.groups;
    if (values) return t(template, values);
  }
  return english;
}

/** @param {string} [chosen] Without it, the browser's own */
export async function setLanguage(chosen = "") {
  const codes = [chosen, ...navigator.languages].map((tag) => tag.split("-")[0]);
  const asked = /** @type {Language} */ (codes.find((code) => Object.hasOwn(LANGUAGES, code)) ?? "en");
  // Without the table, English is still better than no page.
  const wanted = asked === "en" || (await loadTable()) ? asked : "en";
  language = wanted;
  locale = (wanted !== "ht" && navigator.languages.find((tag) => tag.split("-")[0] === wanted)) || FORMATS[wanted];
  document.documentElement.lang = wanted === "zh" ? "zh-Hans" : wanted;
  listeners.forEach((listener) => listener());
}

/** @param {() => void} listener */
export function onLanguage(listener) {
  listeners.push(listener);
}

/** The texts of index.html, before any view has added to it. */
function watchFixedTexts() {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  /** @type {Node[]} */
  const nodes = [];
  while (walker.nextNode()) nodes.push(walker.currentNode);
  for (const name of ["aria-label", "title", "placeholder"]) {
    for (const element of document.querySelectorAll(`[${name}]`))
      nodes.push(element.attributes.getNamedItem(name) ?? element);
  }
  for (const node of nodes) {
    const english = node.nodeValue?.trim();
    if (english && !node.parentElement?.closest(".first")) onLanguage(() => (node.nodeValue = t(english)));
  }
}

if (Object.keys(BUILT_IN).length === 0) watchFixedTexts();
await setLanguage();
// By the time that someone changes the language, there may be no gateway in reach.
setTimeout(loadTable, PREFETCH_MS);
