// A long conversation opens at its first unread message or its end, scrolls through, and can be searched.
// MESSAGES sets its length.

import assert from "node:assert/strict";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { PAGE_ROWS } from "../web/types.js";
import { LAPTOP } from "./screen.js";
import { begin } from "./story.js";

const MESSAGES = Number(process.env.MESSAGES ?? 3 * PAGE_ROWS + 50);
const OPENINGS = 5;

test("a long conversation", { timeout: 900_000 }, async (context) => {
  const { village, settle, open } = await begin(context);
  const [writer, reader] = [settle("Writer"), settle("Reader")];
  village.script("Reader", "add", writer);
  const [screen] = await Promise.all([open("Reader", LAPTOP), village.startApp("Writer")]);
  const { page, thread } = screen;

  const socket = connect(join(village.folder, "Writer/app.sock")).resume();
  for (let label = 1; label <= MESSAGES; label++) {
    const content = { text: `Report ${label}: the water stands at the third step, and the road is still open.` };
    socket.write(JSON.stringify({ do: "send", contact: reader, label, content }) + "\n");
  }
  await screen.list.getByText(`${MESSAGES} unread`).waitFor({ timeout: 0 });
  socket.destroy();

  await screen.openChat("Writer");
  await screen.sees(`${MESSAGES} unread messages`);
  assert(await isInSight(thread.getByText("Report 1:")), "the first unread message is out of sight");
  await screen.click(page.getByRole("button", { name: /^\d+ unread$/ }));
  await screen.list.getByText("unread").waitFor({ state: "hidden" });
  await page.keyboard.press("Escape");
  await thread.waitFor({ state: "hidden" });

  const timesMs = [];
  for (let round = 0; round < OPENINGS; round++) {
    // Closing a conversation is a step back in the history, which would abort the reload.
    await page.waitForFunction(() => history.state.depth === 0);
    await page.reload();
    await screen.list.getByRole("listitem").waitFor();
    timesMs.push(Math.round(await page.evaluate(timeOpening)));
    assert.equal(await thread.getByText(/^Report/).count(), PAGE_ROWS);
    assert(await isInSight(thread.getByText(`Report ${MESSAGES}:`)), "the last message is out of sight");
    await page.keyboard.press("Escape");
    await thread.waitFor({ state: "hidden" });
  }
  context.diagnostic(`${MESSAGES} messages, from the click to the painted page: ${timesMs.join(", ")} ms`);

  await page.keyboard.press("Enter");
  await thread.getByText(`Report ${MESSAGES}:`).waitFor();
  for (let shown = PAGE_ROWS; shown < MESSAGES; shown += PAGE_ROWS) {
    await thread.evaluate((scroller) => scroller.scrollTo(0, 0));
    await thread.getByText(`Report ${MESSAGES - shown}:`).waitFor();
  }
  const numbers = (await thread.getByText(/^Report/).allTextContents()).map((text) => parseInt(text.slice(7)));
  assert.deepEqual(
    numbers,
    Array.from({ length: MESSAGES }, (_, index) => index + 1),
  );

  await page.keyboard.press("Escape");
  const start = performance.now();
  await page.getByRole("searchbox").fill("REPORT 17: water");
  const hit = screen.list.getByText("Report 17:");
  await hit.waitFor();
  context.diagnostic(`from typing to the search's results: ${Math.round(performance.now() - start)} ms`);
  await hit.click();
  await thread.getByText("Report 17:").waitFor();
  assert(await isInSight(thread.getByText("Report 17:")), "the message that was found is out of sight");
  await screen.inspect("search");
  for (let shown = 16 + PAGE_ROWS; shown < Math.min(MESSAGES, 4 * PAGE_ROWS); shown += PAGE_ROWS) {
    await thread.evaluate((scroller) => scroller.scrollTo(0, scroller.scrollHeight));
    await thread.getByText(`Report ${shown + 1}:`).waitFor();
  }
});

/** @param {import("playwright-core").Locator} line */
async function isInSight(line) {
  const box = await line.boundingBox();
  return box && box.y > 0 && box.y < LAPTOP.viewport.height;
}

/** Runs in the page. */
async function timeOpening() {
  const [start, frame] = [performance.now(), () => new Promise(requestAnimationFrame)];
  /** @type {HTMLElement} */ (document.querySelector(".row")).click();
  while (!document.querySelector(".bubble")) await frame();
  await frame();
  return performance.now() - start;
}
