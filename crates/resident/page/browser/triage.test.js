// A caller says with one tap that a life is at risk, and two dispatchers rank, filter and annotate the queue.
// Callers and the crew are a radio hop from the desk.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { LAPTOP, PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

test("triage at a desk", { timeout: 600_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  cove.isByRadio = true;
  await cove.setUp("Office");
  const step = stepper(context, browser);
  ["Rosa", "Bo", "Cy"].forEach((name) => cove.settle(name));
  /** @type {(name: string, device?: import("playwright-core").BrowserContextOptions) => Promise<Screen>} */
  const open = async (name, device = LAPTOP) => Screen.open(browser, (await cove.startApp(name)).link, device);
  const low = { ...LAPTOP, viewport: { width: 1366, height: 650 } };
  const [maria, dev, rosa] = await Promise.all([open("Maria", low), open("Dev"), open("Rosa", PHONE)]);
  const rows = (/** @type {Screen} */ desk) => desk.list.locator(".rows-new .row");
  /** @type {(desk: Screen, ...words: string[]) => Promise<void>} */
  const lists = async (desk, ...words) => {
    for (const [place, hasText] of words.entries()) await rows(desk).nth(place).filter({ hasText }).waitFor();
    await rows(desk).nth(words.length).waitFor({ state: "detached" });
  };
  const panel = maria.page.locator("#prompt");

  await step("a life at risk is first, and a call with no choice is above one that can wait", async () => {
    cove.script("Bo", "call", "--need", "supplies", "We are out of water");
    cove.script("Cy", "call", "The road is gone");
    await rosa.press("Emergency");
    await rosa.dialog.getByLabel("Emergency text").fill("A child is trapped");
    await rosa.dialog.getByLabel("A life is at risk").check();
    await rosa.inspect("call-need");
    await rosa.click(rosa.dialog.getByRole("button", { name: "Send emergency text" }));
    for (const desk of [maria, dev]) await lists(desk, "A child is trapped", "The road is gone", "We are out of water");
    assert.match(await rows(maria).first().innerText(), /Life at risk/);
    assert.match(await rows(maria).last().innerText(), /Can wait · Water, food or fuel/);
    assert.match(cove.script("Dev", "calls"), /trapped.*\n.*road.*\n.*water/);
  });

  await step("a row has all of its caller's words", async () => {
    for (const words of ["He is not breathing", "Blue house"]) await rosa.say(words);
    await rows(maria)
      .first()
      .filter({ hasText: /trapped.*not breathing.*Blue house/s })
      .waitFor();
  });

  await step("a filter lists one need, and a search shows an untaken call as urgent", async () => {
    await maria.list.getByLabel("Show only").selectOption("Water, food or fuel");
    await lists(maria, "We are out of water");
    await maria.list.getByLabel("Show only").selectOption("All calls");
    await dev.page.locator("#search").fill("road");
    await dev.list.locator(".rows-found .row.urgent").filter({ hasText: "The road is gone" }).waitFor();
    await dev.page.locator("#search").fill("");
  });

  await step("a rank and a note that are made while the gateways restart reach a colleague", async () => {
    await maria.click(rows(maria).filter({ hasText: "out of water" }));
    await cove.stopNodes();
    await panel.getByLabel("Rank").selectOption("Life at risk");
    await maria.press("Add a note");
    await maria.dialog.getByLabel("Note").fill("An infant, 2 days with none");
    await maria.press("Add the note");
    await panel.getByText("An infant").waitFor();
    cove.startNodes();
    await lists(dev, "An infant, 2 days with none", "A child is trapped", "The road is gone");
    await maria.inspect("triage");
  });

  await step("a crew gets the words and the place, and a colleague sees its answers", async () => {
    cove.script("Maria", "add", cove.settle("Boat 4"));
    const crew = await open("Boat 4", PHONE);
    await maria.press("Send a crew");
    await maria.dialog.getByLabel("Crew").selectOption("Boat 4");
    await maria.press("Send the job");
    await crew.openChat("Maria");
    await crew.sees("Bo · quay", "We are out of water");
    await crew.inspect("job");
    await crew.press("On our way");
    await rows(dev).filter({ hasText: "Boat 4 is on the way" }).waitFor();
    await crew.press("Job done");
    await lists(dev, "Boat 4 has finished", "A child is trapped", "The road is gone");
    await lists(maria, "Boat 4 has finished", "A child is trapped", "The road is gone");
  });

  await step("the export has every event, with its author", async () => {
    await dev.click(dev.page.locator("#filters").getByRole("button", { name: "Closed" }));
    const [download] = await Promise.all([dev.page.waitForEvent("download"), dev.press("Export events")]);
    const lines = readFileSync(await download.path(), "utf8").split("\r\n");
    const events = lines.filter((line) => line.includes('"Bo"')).map((line) => line.split(",").slice(3, 5).join());
    assert.deepEqual(events, [
      '"written","Bo"',
      '"arrived",""',
      '"rank","Maria"',
      '"note","Maria"',
      '"crew_sent","Maria"',
      '"crew_on_the_way","Boat 4"',
      '"crew_done","Boat 4"',
    ]);
  });

  await step("on a low screen, two unread alerts leave the first call in sight", async () => {
    for (const words of ["Leave the shore now. ", "Boil all water. "]) {
      cove.script("Office", "alert", "send", words.repeat(8));
      await maria.page.locator("#public-alerts").getByText(words).first().waitFor({ state: "attached" });
    }
    await maria.inspect("triage-under-alerts");
    const [words, list] = [rows(maria).first().locator(".preview"), maria.page.locator("#list-scroller")];
    const [inner, outer] = await Promise.all([words.boundingBox(), list.boundingBox()]);
    assert.ok(inner && outer && inner.y + inner.height <= Math.min(outer.y + outer.height, 650));
  });
});
