// A desk tells the village where the water is, while the fiber is cut.

import assert from "node:assert/strict";
import { test } from "node:test";

import { LAPTOP, PHONE, Screen } from "./screen.js";
import { begin } from "./story.js";

test("the notice board", { timeout: 900_000 }, async (context) => {
  const { village, browser, step } = await begin(context);
  const desk = await Screen.open(browser, village.desk.link, LAPTOP);
  const ana = await Screen.open(browser, village.ana.link, PHONE);
  const ben = await Screen.open(browser, village.ben.link, { ...PHONE, locale: "es-MX" });
  const water = (/** @type {Screen} */ screen) => screen.dialog.getByRole("article", { name: "Water · Town Hall" });
  await village.pressEnter();

  await step("a notice comes by radio with no sound, with its hours and its age", async () => {
    await desk.press("Notices");
    await desk.press("Post a notice");
    await desk.dialog.getByLabel("Place").fill("Town Hall");
    await desk.dialog.getByLabel("Opening hours").fill("8 am to 6 pm");
    await desk.dialog.getByLabel("Anything more").fill("<b>Bring a jug</b>");
    await desk.inspect("notice-form");
    await desk.press("Post the notice");
    await ana.press("Notices: 1");
    assert.match(
      await water(ana).innerText(),
      /Hours: 8 am to 6 pm\s+<b>Bring a jug<\/b>\s+Posted (just now|\d+ min ago)/,
    );
    assert.equal(
      await ana.page.getByRole("button", { name: /Post a notice|Take it down|I have read this/ }).count(),
      0,
    );
    await ana.inspect("notices");
    await ben.press("Avisos: 1");
    await ben.dialog.getByRole("article", { name: "Agua · Town Hall" }).waitFor();
  });

  await step("an update takes its place", async () => {
    await desk.press("Update");
    await desk.dialog.getByLabel("Anything more").fill("Two jugs each");
    await desk.press("Post the notice");
    await water(ana).getByText("Two jugs each").waitFor();
    assert.equal(await ana.dialog.getByRole("article").count(), 1);
  });

  await step("it is taken down", async () => {
    await desk.press("Take it down");
    await desk.press("Take it down");
    await ana.dialog.getByText("Nothing here yet.").waitFor();
  });

  await step("any number print on one page, which says how many it lacks", async () => {
    await desk.page.evaluate(async (module) => {
      const { ask } = await import(module);
      for (let number = 0; number < 40; number++) {
        const text = "Bring your own jugs. ".repeat(number % 11);
        const draft = { kind: "water", place: `Well ${number}`, near: null, hours: "All day", text, lifetime_s: 3600 };
        await ask("post_notice", { draft });
      }
      window.print = () => {};
    }, "./backend.js");
    await desk.dialog.getByRole("article").nth(39).waitFor();
    await desk.press("Print");
    const sheet = desk.page.locator("#notice-sheet");
    const printed = await sheet.locator("article").count();
    assert.ok(printed >= 10 && (await sheet.textContent())?.endsWith(`: ${40 - printed}`), `${printed}`);
    for (const format of ["A4", "Letter"]) {
      const pdf = await desk.page.pdf({ format, margin: { top: "12mm", bottom: "12mm", left: "12mm", right: "12mm" } });
      assert.equal(pdf.toString("latin1").match(/\/Type \/Page\b/g)?.length, 1);
    }
  });

  assert.deepEqual([...desk.faults, ...ana.faults, ...ben.faults], []);
});
