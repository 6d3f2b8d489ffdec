// Joins the page's sources into the few files that a phone fetches. Its argument is another folder to put them in.

import assert from "node:assert/strict";
import { appendFileSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";

import { build as buildWhole } from "esbuild";
import { build } from "rolldown";

import table from "./web/translations.js";

const dir = process.argv[2] ?? "web/phone/bundles";
const target = ["chrome111", "firefox119", "ios16.4"];
/** @type {import("esbuild").BuildOptions} */
const whole = { outdir: dir, bundle: true, format: "esm", minify: true, target, logLevel: "warning" };

rmSync(dir, { recursive: true, force: true });
await buildWhole({
  ...whole,
  entryPoints: { worker: "web/phone/worker/main.js", style: "web/phone/phone.css" },
});

// The map's libraries ask that their licences go with them.
const roads = await buildWhole({ ...whole, entryPoints: { roads: "web/roads.js" }, metafile: true });
const folders = Object.keys(roads.metafile?.inputs ?? {}).flatMap(
  (path) => /^.*node_modules\/(?:@[^/]+\/)?[^/]+/.exec(path) ?? [],
);
for (const folder of [...new Set(folders)].sort()) {
  const read = (/** @type {string} */ name) => readFileSync(join(folder, name), "utf8");
  const [{ name, license }, file] = [
    JSON.parse(read("package.json")),
    readdirSync(folder).find((it) => /^licen[cs]e/i.test(it)),
  ];
  appendFileSync(join(dir, "roads.js"), `/*! ${name}, under ${license}\n${file ? read(file) : ""}*/\n`);
}

// The first screen has its own copy of what it shares with the app, and the translations of only its own words.
const first = { ...whole, entryPoints: { first: "web/phone/first/main.js" } };
const trial = await buildWhole({ ...first, write: false, charset: "utf8", metafile: true });
assert(!trial.metafile?.inputs["web/route.js"], "a second copy of route.js would fight the app for the history");
const code = trial.outputFiles?.[0].text ?? "";
const rows = Object.entries(table).filter(([english]) => code.includes(JSON.stringify(english)));
const contents = readFileSync("web/language.js", "utf8").replace(
  "const BUILT_IN = {}",
  () => `const BUILT_IN = ${JSON.stringify(Object.fromEntries(rows))}`,
);
await buildWhole({
  ...first,
  charset: "utf8",
  plugins: [{ name: "words", setup: (it) => it.onLoad({ filter: /web.language\.js$/ }, () => ({ contents })) }],
});

// esbuild would split what the screens share with the app into many small files. Here all that stays in one.
await build({
  input: { main: join("web", "phone", "main.js") },
  external: ["./laptop.js"],
  preserveEntrySignatures: "allow-extension",
  transform: { target },
  // A page that outlives its gateway's upgrade must never get a screen of another version.
  output: {
    dir,
    minify: true,
    codeSplitting: { groups: [{ name: "app", tags: ["$initial"] }] },
    chunkFileNames: ({ name }) => (name === "app" ? "app-[hash].js" : "screens/[hash].js"),
    comments: { legal: true },
  },
});
