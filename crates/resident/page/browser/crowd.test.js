// A desk with more open calls than a page holds. With CALLERS=5000 it is the benchmark that the docs quote.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { PAGE_ROWS } from "../web/types.js";
import { Cove, QUAY } from "./cove.js";
import { HARBOR } from "./programs.js";
import { LAPTOP, Screen, launch } from "./screen.js";
import { Village } from "./village.js";

const CALLERS = Number(process.env.CALLERS ?? PAGE_ROWS + 10);
const AT_ONCE = 8;

/**
 * Each is an app of its own, and three in four give a position.
 * @param {Cove} cove
 * @param {number} number
 */
async function callAndLeave(cove, number) {
  const folder = join(cove.folder, `caller-${number}`);
  const script = (/** @type {string[]} */ ...words) =>
    promisify(execFile)(HARBOR, ["app", "--folder", folder, ...words]);
  const position = `${QUAY.latitude + 0.03 * Math.sin(number)}, ${QUAY.longitude + 0.06 * Math.abs(Math.cos(number ** 2))}`;
  await script("--region", cove.plan, "init", `Caller ${number}`, "quay");
  await script(
    "call",
    "--until",
    "saved",
    ...(number % 4 ? ["--at", position] : []),
    `Water in house ${number}, come quickly`,
  );
  rmSync(folder, { recursive: true });
}

test(`a desk with ${CALLERS} open calls`, { timeout: 3_600_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  const village = new Village([]);
  await Promise.all([cove.setUp(), village.ready()]);
  cove.script("Maria", "map", join(village.folder, "demo/map.pmtiles"));
  await village.close();
  const { link } = await cove.startApp("Maria");
  const numbers = Array.from({ length: CALLERS }, (_, number) => number).values();
  const caller = async () => {
    for (const number of numbers) await callAndLeave(cove, number);
  };
  await Promise.all(Array.from({ length: AT_ONCE }, caller));

  const desk = await Screen.open(browser, link, LAPTOP);
  const { page } = desk;
  const rows = desk.list.locator(".row");
  await page.locator("#filters").getByText(`New ${CALLERS}`, { exact: true }).waitFor();
  await desk.inspect("crowd");

  /** @type {Record<string, number[]>} */
  const times = {};
  /** Playwright's own waits back off, so the page is watched at each frame. @type {(name: string, act: () => Promise<unknown>, selector: string, text: string) => Promise<void>} */
  const time = async (name, act, selector, text) => {
    const start = performance.now();
    await act();
    await page.waitForFunction(
      ([selector, text]) => document.querySelector(selector)?.textContent?.includes(text),
      [selector, text],
    );
    (times[name] ??= []).push(Math.round(performance.now() - start));
  };
  const click = (/** @type {import("playwright-core").Locator} */ target) => () => target.dispatchEvent("click");
  for (let round = 1; round <= 3; round++) {
    await time("reload", () => page.reload(), "#list", "Water in house");
    const words = /Water in house \d+,/.exec(await page.locator(".row.urgent").first().innerText())?.[0] ?? "";
    await time("open a call", click(page.locator(".row.urgent").first()), "#prompt", words);
    await time("take it", click(page.getByRole("button", { name: "Take the call" })), "#filters", `Taken ${round}`);
    const last = `house ${CALLERS - round},`;
    await time("search", () => page.getByRole("searchbox").fill(last), "#list > :last-child", "Messages");
    await rows.filter({ hasText: last }).waitFor();
    await time("the queue", () => page.getByRole("searchbox").fill(""), "#list .rows-new", "Water in house");
    await time(
      "the map",
      click(page.locator("#prompt").getByRole("button", { name: "Plot" })),
      "dialog",
      "A made-up map",
    );
    await page.keyboard.press("Escape");
    const start = performance.now();
    const { stdout } = await cove.scriptAside("Maria", "calls");
    (times["harbor app calls"] ??= []).push(Math.round(performance.now() - start));
    assert.equal(stdout.trim().split("\n").length, CALLERS);
  }

  await desk.press("Show more");
  await rows.nth(PAGE_ROWS + 5).waitFor();
  await desk.press("Closed");
  const start = performance.now();
  const log = readFileSync(await desk.save("Export all as CSV"), "utf8");
  times.export = [Math.round(performance.now() - start)];
  assert.equal(new Set(log.match(/Water in house \d+/g)).size, CALLERS);
  context.diagnostic(`Milliseconds: ${JSON.stringify(times)}`);
});
