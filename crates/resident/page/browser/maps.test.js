// The report, the live map and the operator's page, in a real browser.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";

import axe from "axe-core";

import { LAPTOP, PHONE, launch } from "./screen.js";
import { HARBOR } from "./programs.js";
import { Village } from "./village.js";

/** @type {import("playwright-core").Browser} */
let browser;
before(async () => (browser = await launch()));
after(() => browser.close());

/** @param {import("playwright-core").Page} page */
async function assertAccessible(page) {
  const rules = await page.evaluate(`${axe.source}; axe.run().then((it) => it.violations.map((rule) => rule.id))`);
  assert.deepEqual(rules, []);
}

/**
 * Zooms in, and follows the table's last name to its node.
 * @param {import("playwright-core").Page} page
 */
async function assertZoomsAndFinds(page) {
  const map = page.getByRole("img", { name: "Map of the region" });
  const width = async () => (await map.boundingBox())?.width ?? 0;
  const whole = await width();
  await page.getByLabel("4×").check();
  assert.equal(Math.round((await width()) / whole), 4);

  const table = page.getByRole("region", { name: "Table of nodes" });
  // A live table may be sorted again under the pointer, so only the click tells which name it met.
  await page.evaluate(() =>
    addEventListener("click", ({ target }) => (document.documentElement.dataset.clicked = Object(target).hash)),
  );
  await table.getByRole("link").last().click();
  const clicked = (await page.locator("html").getAttribute("data-clicked")) ?? new URL(page.url()).hash;
  const ring = page.locator(`${clicked} .found`);
  await ring.waitFor({ state: "visible" });
  const [box, window] = [await ring.boundingBox(), page.viewportSize()];
  assert(box && window && box.x > 0 && box.y > 0 && box.x < window.width && box.y < window.height, JSON.stringify(box));
}

test("the report zooms and finds a node without any script, and fits a phone", async (context) => {
  const cwd = mkdtempSync(join(tmpdir(), "harbor-"));
  context.after(() => rmSync(cwd, { recursive: true }));
  for (const words of ["scenario village in", "sim in --out out", "report in out"]) {
    execFileSync(HARBOR, words.split(" "), { cwd, stdio: "ignore" });
  }
  const link = pathToFileURL(join(cwd, "out/report.html")).href;
  const page = await browser.newPage({ ...LAPTOP, javaScriptEnabled: false });
  await page.goto(link);
  for (const name of ["Waits by place", "Channels", "Modems"]) {
    const card = page.locator("section", { has: page.getByRole("heading", { name, exact: true }) });
    assert((await card.getByRole("rowheader").count()) > 1, name);
  }
  await assertZoomsAndFinds(page);

  for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
    const phone = await browser.newPage({ ...PHONE, colorScheme });
    await phone.goto(link);
    assert.equal(await phone.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
    await assertAccessible(phone);
  }
});

/**
 * The process of one of this village's nodes.
 * @param {Village} village
 */
function someNode(village) {
  // `harbor watch` names the node's folder too.
  const isTheNode = (/** @type {string} */ pid) => {
    try {
      const [, command, ...words] = readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0");
      return command === "node" && words.some((word) => word.startsWith(join(village.folder, "demo/nodes/0001")));
    } catch {
      return false;
    }
  };
  const [pid, ...others] = readdirSync("/proc").filter(isTheNode);
  assert(pid && others.length === 0, `the node's processes: ${pid} ${others}`);
  return Number(pid);
}

test("the live map outlasts failed requests, and shows faults that nobody scripted", async (context) => {
  const village = new Village();
  context.after(() => village.close());
  await village.ready();
  const page = await browser.newPage(LAPTOP);
  page.setDefaultTimeout(120_000);
  page.on("pageerror", assert.ifError);
  await page.goto(village.map);
  const says = (/** @type {RegExp} */ hasText) => page.getByRole("status").filter({ hasText }).waitFor();
  await says(/Nothing is cut/);
  await assertAccessible(page);
  await assertZoomsAndFinds(page);

  await page.route("**/scene", (route) => route.abort());
  await says(/No answer since/);
  await page.unrouteAll();
  await says(/Nothing is cut/);
  assert(await page.getByLabel("4×").isChecked());

  process.kill(someNode(village), "SIGSTOP");
  await says(/1 node down/);
  process.kill(someNode(village), "SIGCONT");
  await says(/Nothing is cut/);
  process.kill(someNode(village), "SIGKILL");
  await says(/1 node down/);
  await says(/Nothing is cut/);

  await page.getByRole("button", { name: "Cut the fiber" }).click();
  await says(/fiber links cut/);
});

test("the operator's page shows every node with its age, and says when no gateway answers", async (context) => {
  const village = new Village();
  context.after(() => village.close());
  await village.ready();
  const nodes = join(village.folder, "demo/nodes");
  const names = readdirSync(nodes).filter((name) => /^\d/.test(name));
  const folder = join(nodes, names.find((name) => name.startsWith("0001")) ?? "");
  const [, apps] = /listen\.apps=(\S+)/.exec(readFileSync(join(folder, "log"), "utf8")) ?? [];
  const link = await village.watch(folder, apps);

  const page = await browser.newPage(LAPTOP);
  page.setDefaultTimeout(120_000);
  page.on("pageerror", assert.ifError);
  await page.goto(link);
  const rows = page.getByRole("region", { name: "Table of nodes" }).getByRole("row");
  await rows
    .filter({ hasText: /relay.*up.*\d s ago.*latest/ })
    .nth(2)
    .waitFor();
  assert.equal(await rows.count(), names.length + 1);
  await assertAccessible(page);
  await assertZoomsAndFinds(page);

  const stranger = await browser.newPage(LAPTOP);
  await stranger.goto(link.replace(/#.*/, ""));
  await stranger.getByText("Open the whole link").waitFor();
  assert.equal(await stranger.getByRole("row").count(), 0);

  process.kill(someNode(village), "SIGKILL");
  await page
    .getByRole("status")
    .filter({ hasText: /No gateway has answered for/ })
    .waitFor();
  assert.equal(await rows.count(), names.length + 1);
});
