// What a clock says of a message is a label on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Cove } from "./cove.js";
import { fakeClocks } from "./programs.js";
import { PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

const LABEL = "May have been written while blocked";

test("clocks only label", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  const [ana, ben, cy] = ["Ana", "Ben", "Cy"].map((name) => cove.settle(name));
  cove.script("Ana", "add", ben);
  for (const card of [ana, cy]) cove.script("Ben", "add", card);

  await step("texts from a block are folded until they are asked for, and an emergency is not", async () => {
    cove.script("Ana", "trust", "Ben", "blocked");
    await setTimeout(2000);
    for (const text of ["Rude", "Ruder"]) cove.script("Ben", "send", "--to", "Ana", text);
    cove.script("Ben", "send", "--to", "Ana", "--emergency", "The roof is off");
    await setTimeout(5000);
    await cove.stopNodes();
    cove.script("Ana", "trust", "Ben", "accepted");
    cove.startNodes();
    const screen = await Screen.open(browser, (await cove.startApp("Ana")).link, PHONE);
    await screen.openChat("Ben");
    await screen.thread.getByText(`${LABEL} (2)`).waitFor();
    await screen.sees("The roof is off", LABEL);
    assert.equal(await screen.page.getByText("Rude").count(), 0);
    await screen.inspect("folded");
    await screen.press("Show");
    await screen.sees("Ruder", LABEL);
  });

  await step("an app that opens days later with no gateway says whose clock calls a text overdue", async () => {
    cove.script("Ben", "send", "--to", "Cy", "Are you there?");
    await cove.stopNodes();
    fakeClocks({ FAKETIME: "+4d", FAKETIME_DONT_FAKE_MONOTONIC: "1" });
    const screen = await Screen.open(browser, (await cove.startApp("Ben")).link, PHONE);
    await screen.openChat("Cy");
    await screen.sees("Are you there?", "Overdue");
    await screen.sees("by this device’s clock. The app keeps trying.");
    await screen.inspect("overdue");
  });
});
