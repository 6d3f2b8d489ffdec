// A bundle runs modules that import each other in an order that nobody chose, so the phone's driver needs none.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { build } from "esbuild";

test("no module that a phone's driver needs imports itself by way of others", async () => {
  const driver = "web/phone/driver.js";
  const { metafile } = await build({
    absWorkingDir: join(import.meta.dirname, ".."),
    entryPoints: [driver],
    bundle: true,
    format: "esm",
    write: false,
    metafile: true,
  });
  const done = new Set();
  const visit = (/** @type {string} */ name, /** @type {string[]} */ trail) => {
    assert.ok(!trail.includes(name), [...trail, name].join(" > "));
    if (done.has(name)) return;
    for (const { path, kind } of metafile.inputs[name]?.imports ?? [])
      if (kind === "import-statement") visit(path, [...trail, name]);
    done.add(name);
  };
  visit(driver, []);
  assert.ok(done.has("web/words.js"));
});
