// Two relatives report one person as missing, and a dispatcher exports her once.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { launch } from "./screen.js";
import { Speaker } from "./speaker.js";

test("a record marks a missing person, and a dispatcher closes the report", { timeout: 300_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  ["Ana", "Ben", "Cai"].forEach((name) => cove.settle(name));
  const ben = await Speaker.begin(browser, (await cove.startApp("Ben")).link, "es");
  await ben.show("Find someone");
  await ben.dialog.getByLabel(ben.t("Name, phone number or email address")).fill("(828) 555-0134");
  await ben.press("Look up");
  await ben.show("Report as missing");
  await ben.dialog.getByLabel(ben.t("Their name")).fill("Ana");
  await ben.inspect("missing-report");
  await ben.submit("Report as missing");
  await ben.reads("Missing: {name} ({who})", { name: "Ana", who: "(828) 555-0134" });
  cove.script("Cai", "register", "report", "+1 828 555 0134", "Ana Ruiz", "=Creek Road");
  cove.script("Ana", "register", "post", "8285550134");
  const person = JSON.parse(cove.script("Maria", "register", "missing"));
  assert.deepEqual([person.is_open, person.reports.length, person.records.length], [true, 2, 1]);

  const maria = await Speaker.begin(browser, (await cove.startApp("Maria")).link, "en");
  await maria.click(maria.page.getByRole("button", { name: /^Find someone/ }));
  await maria.dialog.waitFor();
  await maria.show("Missing people");
  await maria.reads("Open: 1. Of those, reported safe: 1.");
  await maria.inspect("missing-people");
  const [download] = await Promise.all([maria.page.waitForEvent("download"), maria.press("Export all as CSV")]);
  const [, row, ...rest] = readFileSync(await download.path(), "utf8").split("\r\n");
  assert.match(row, /^"\(828\) 555-0134","Ana \/ Ana Ruiz","reported safe",.*"'=Creek Road".*not verified"$/);
  assert.deepEqual(rest, [""]);
  await maria.show("Close the report");
  await maria.submit("Close the report", "Close the report");
  await maria.reads("Open: 0. Of those, reported safe: 0.");
  await ben.reads("The report about {name} ({who}) is closed", { name: "Ana", who: "(828) 555-0134" });
});
