// What the resident has written is in a bubble or in a draft, and never in both, wherever a reload falls.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { LAPTOP, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

/** Runs in the page. From now on the app hears nothing, as when it is busy with a large file. */
function loseCommands() {
  WebSocket.prototype.send = () => {};
}

/** Runs in the page. The app hears the next send, and nothing else passes either way. */
function loseAnswers() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (/** @type {string} */ line) {
    this.onmessage = null;
    if (String(line).includes('"do":"send"')) send.call(this, line);
  };
}

/** Runs in the page. The app hears only the first of two sends, and is then out of reach until `mend()`. */
function breakSocketAfterTwoSends() {
  const [{ send }, token] = [WebSocket.prototype, sessionStorage.getItem("token") ?? ""];
  let sends = 0;
  WebSocket.prototype.send = function (/** @type {string} */ line) {
    this.onmessage = null;
    if (!line.includes('"do":"send"')) return;
    if (++sends === 1) return send.call(this, line);
    WebSocket.prototype.send = send;
    sessionStorage.removeItem("token");
    this.close();
  };
  Object.assign(window, { mend: () => sessionStorage.setItem("token", token) });
}

test("words outlast a reload", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  cove.settle("Ana");
  cove.script("Ana", "add", cove.settle("Ben"));
  const { link } = await cove.startApp("Ana");
  const ana = await Screen.open(browser, link, LAPTOP);
  const draftOn = (/** @type {Screen} */ screen) => screen.page.getByRole("textbox", { name: "Message" });
  const times = (/** @type {string} */ text) => cove.script("Ana", "list", "Ben").split(text).length - 1;
  await ana.openChat("Ben");

  await step("a text that the app had not heard of is sent after the reload", async () => {
    await ana.page.evaluate(loseCommands);
    await ana.say("The bridge is out");
    await ana.page.reload();
    await ana.sees("The bridge is out");
    assert.deepEqual([times("The bridge is out"), await draftOn(ana).inputValue()], [1, ""]);
  });

  await step("one that it had taken is neither sent again nor a draft", async () => {
    await ana.page.evaluate(loseAnswers);
    await ana.say("Take the hill road");
    while (!times("Take the hill road")) await ana.page.waitForTimeout(100);
    await ana.page.reload();
    await ana.say("That is all");
    await ana.sees("That is all");
    assert.deepEqual([times("Take the hill road"), await draftOn(ana).inputValue()], [1, ""]);
  });

  await step("a tab that comes back keeps the draft that another has written meanwhile", async () => {
    await ana.page.evaluate(loseCommands);
    await draftOn(ana).fill("Bring water");
    const other = await Screen.open(browser, link, LAPTOP);
    await other.openChat("Ben");
    await draftOn(other).fill("We need insulin");
    await other.page.waitForFunction(() => sessionStorage.getItem("unsaved memos") === "{}");
    await ana.page.reload();
    await ana.sees("That is all");
    assert.equal(await draftOn(ana).inputValue(), "We need insulin\nBring water");
  });

  await step("a row that shows a draft has no mark of the message before it", async () => {
    await ana.page.keyboard.press("Escape");
    const row = ana.list.getByRole("listitem").filter({ hasText: "Draft We need insulin" });
    await row.waitFor();
    assert.equal(await row.locator(".mark").count(), 0);
  });

  await step(
    "texts that the app had not answered for when it was lost go once it is back, and are no draft",
    async () => {
      await ana.openChat("Ben");
      await ana.page.evaluate(breakSocketAfterTwoSends);
      for (const text of ["Meet at the school", "No, at the church"]) await ana.say(text);
      await ana.isTold(/“Meet at the school” may not have gone yet/);
      await ana.page.evaluate("mend()");
      await ana.sees("No, at the church");
      assert.match(cove.script("Ana", "list", "Ben"), /the school.*the church/s);
      assert.deepEqual([times("the school"), times("the church"), await draftOn(ana).inputValue()], [1, 1, ""]);
      assert.equal(await ana.page.locator("#composer-problem").textContent(), "");
      assert.deepEqual(ana.faults, []);
    },
  );
});
