// A resident follows a region that has been founded anew, with nothing but the page.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { PHONE, Screen, launch } from "./screen.js";

test("a plan of another key is taken only when the resident says so", { timeout: 300_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => browser.close().then(() => cove.close()));
  await cove.setUp();
  cove.settle("Ana");
  const keyOfAna = () => JSON.parse(cove.script("Ana", "status")).me.key;
  const before = keyOfAna();

  await cove.stopNodes();
  for (const name of ["Maria", "Dev"]) cove.run("region", "revoke", "cove.toml", name, "--desk");
  rmSync(join(cove.folder, "cove"), { recursive: true });
  cove.run("region", "keys", "cove.toml", "cove");
  cove.sign();
  cove.startNodes();

  const ana = await Screen.open(browser, (await cove.startApp("Ana")).link, PHONE);
  await ana.press("Settings");
  await ana.press("Update the region");
  await ana.dialog.getByLabel("Region plan").setInputFiles(cove.plan);
  await ana.press("Update");
  await ana.dialog.getByText(/not signed by this region.s operator/).waitFor();
  await ana.dialog.getByLabel("My network has been set up again with a new key").check();
  await ana.press("Update");
  await ana.isTold(/at quay/);
  assert.equal(keyOfAna(), before);
});
