// Family says only what a relative's latest words bear out.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { launch } from "./screen.js";
import { Speaker } from "./speaker.js";
import { stepper } from "./story.js";

test("Family tells the truth", { timeout: 600_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  const anaCard = cove.settle("Ana");
  for (const name of ["Ben", "Cai"]) {
    cove.script("Ana", "add", cove.settle(name));
    cove.script(name, "family", "add", anaCard);
    await cove.startApp(name);
  }
  cove.script("Ana", "family", "add", "Ben", "Cai");
  const ana = await Speaker.begin(browser, (await cove.startApp("Ana")).link, "en");
  const row = (/** @type {string[]} */ ...texts) =>
    texts.reduce((it, hasText) => it.filter({ hasText }), ana.dialog.getByRole("listitem"));
  const ben = (/** @type {string[]} */ ...words) => cove.script("Ben", ...words, "--until", "delivered");

  await step("an emergency takes the place of an earlier check-in, and needs stand together", async () => {
    ben("check-in");
    ben("send", "--to", anaCard, "--emergency", "Trapped on the roof");
    ben("send", "--to", anaCard, "Blue house");
    await ana.openChat("Ben");
    await ana.sees("Blue house");
    await ana.back();
    await ana.show("Family");
    await row("Ben", "Trapped on the roof", "Blue house").waitFor();
    assert.equal(await row("Ben", "I’m safe").count(), 0);
    ["insulin", "water"].forEach((words) => ben("check-in", "--supplies", words));
    await row("Ben", "insulin", "water").waitFor();
  });

  await step("someone whom she has unticked hears that her need is over, and nothing else", async () => {
    cove.script("Ana", "check-in", "--supplies", "fuel", "--until", "delivered");
    cove.script("Ana", "family", "remove", "Cai");
    cove.script("Ana", "check-in");
    await row("Ben", "You: I’m safe", "You: I need supplies").waitFor();
    await ana.show("Tell your family");
    await ana.click(ana.dialog.getByLabel("I no longer need supplies"));
    await ana.dialog.getByText(/Cai.* will hear only/).waitFor();
    await ana.submit("Tell your family");
    await row("Cai").waitFor({ state: "detached" });
    const hers = () => JSON.parse(cove.script("Cai", "family"));
    while (hers().need) await ana.page.waitForTimeout(200);
    assert.deepEqual([hers().heard.item, hers().is_safe], [{ kind: "need_ended" }, false]);
    cove.script("Ben", "check-in", "--to", cove.script("Cai", "card"), "--supplies", "insulin");
    cove.script("Ben", "check-in", "--to", cove.script("Cai", "card"), "--supplies", "water");
    ben("check-in", "--to", cove.script("Cai", "card"), "--replace-need");
    await row("Ben", "My earlier call for supplies is over").waitFor();
    assert.equal(await row("Ben", "water").count(), 0);
  });

  await step("a group's details follow its list", async () => {
    cove.script("Ana", "group", "make", "Street", "Ben");
    await ana.press("Close");
    await ana.openChat("Street");
    await ana.show("Group details", "Street");
    cove.script("Ana", "group", "add", "Street", "Cai");
    await row("Cai").waitFor();
  });
});
