// The residents' handout, as a gateway serves it.

import assert from "node:assert/strict";
import { test } from "node:test";

import translations from "../web/translations.js";
import { launch } from "./screen.js";
import { Village } from "./village.js";

test("the handout prints on one page, and names each button as the app does", async (context) => {
  const [village, browser] = [new Village(["--bare", "--listen", "127.0.0.1"]), await launch()];
  context.after(() => browser.close().then(() => village.close()));
  await village.said(/Scan this/);
  const [gateway] = await village.said(/http:\S+/);
  const page = await browser.newPage();
  await page.goto(`${gateway}handout`);

  const buttons = (/** @type {string} */ language) => page.locator(`section[lang=${language}] b`).allInnerTexts();
  const english = await buttons("en");
  assert(english.includes("Emergency"));
  for (const [place, language] of ["es", "ht", "zh"].entries()) {
    const expected = english.map((words) => translations[words][place]);
    assert.deepEqual(await buttons(language), expected);
  }
  for (const format of ["A4", "Letter"]) {
    const pdf = (await page.pdf({ format })).toString("latin1");
    assert.equal(pdf.match(/\/Type \/Page\b/g)?.length, 1, format);
  }
});
