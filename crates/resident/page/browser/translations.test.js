// Every text that a resident can meet has a row in the table, and every row is of use.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import table from "../web/translations.js";

/**
 * @param {string} folder Under crates/
 * @param {RegExp} names
 */
function source(folder, names) {
  const root = join(import.meta.dirname, "../../..", folder);
  const files = readdirSync(root, { recursive: true, encoding: "utf8" }).filter((name) => names.test(name));
  return files.map((name) => readFileSync(join(root, name), "utf8").split("#[cfg(test)]\nmod tests {")[0]).join("\n");
}

/**
 * @param {string} text
 * @param {RegExp} pattern
 */
function all(text, pattern) {
  return Array.from(text.matchAll(pattern), ([, found]) => found.trim());
}

const scripts = source("resident/page/web", /^(?!phone\/bundles).*(?<!translations)\.js$/);
const html = source("resident/page/web", /^index\.html$/).replace(/^.*<body>|<noscript>.*/gs, "");

test("every text is translated", () => {
  const texts = [
    ...all(scripts, /\bt\(\s*"([^"]+)"/g),
    ...all(html, />([^<>]*[a-z][^<>]*)</g),
    ...all(html, /(?:aria-label|title|placeholder)="([^"]+)"/g),
    ...all(source("resident/engine/src/engine", /^network\.rs$/), /"([A-Z][^"\n]* [^"\n]*)"/g),
    ...all(source("resident/engine/src/store", /^events\.rs$/), /Refusal::\w+[^=\n]*=>\s*\{?\s*\(\s*"([^"]+)"/g),
    ...all(
      source("resident/engine/src", /\.rs$/),
      /Problem::invalid\(\s*(?:format_args!\(\s*)?"(?!not a command)([^"]+)"/g,
    ),
  ];
  const missing = new Set(texts.filter((text) => text !== "Harbor Reach" && !Object.hasOwn(table, text)));
  assert.deepEqual([...missing], []);
});

test("every row has three languages, keeps its values, and belongs to a text", () => {
  const rust = [
    "resident/engine",
    "resident/wasm",
    "resident/client",
    "common/region",
    "common/applink",
    "common/notice",
  ]
    .map((crate) => source(`${crate}/src`, /\.rs$/))
    .join("\n");
  for (const [english, row] of Object.entries(table)) {
    assert(
      [scripts, html, rust].some((text) => text.includes(english)),
      `nothing says "${english}"`,
    );
    assert.equal(row.filter(Boolean).length, 3, english);
    for (const text of row) assert.deepEqual(all(text, /(\{\w+\})/g).sort(), all(english, /(\{\w+\})/g).sort());
  }
});
