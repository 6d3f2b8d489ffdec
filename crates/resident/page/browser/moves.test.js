// A line that proves to be older moves up in an open thread. The app's answers are edited to say so.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { LAPTOP, Screen, launch } from "./screen.js";

/** @type {(key: string, value: any) => unknown} */
const lift = (_, value) => (value?.text === "third" && value.state === "delivered" ? { ...value, place: "0" } : value);

test("a line that changes its place is shown once, at the new one", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  cove.settle("Ana");
  cove.script("Ana", "add", cove.settle("Ben"));
  const ana = await Screen.open(browser, (await cove.startApp("Ana")).link, LAPTOP);
  await ana.isTold(/at quay/);
  await ana.page.routeWebSocket(/socket/, (page) => {
    page.connectToServer().onMessage((line) => page.send(JSON.stringify(JSON.parse(String(line), lift))));
  });
  await ana.page.reload();
  await ana.openChat("Ben");
  const order = async () => (await ana.thread.innerText()).match(/^(first|second|third)/gm);
  for (const text of ["first", "second", "third"]) {
    await ana.say(text);
    await ana.sees(text);
  }
  assert.deepEqual(await order(), ["first", "second", "third"]);
  await cove.startApp("Ben");
  await ana.sees("third", "Delivered");
  assert.deepEqual(await order(), ["third", "first", "second"]);
  assert.deepEqual(ana.faults, []);
});
