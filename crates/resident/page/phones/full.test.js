// A prepared phone whose disk is really full, and not only its site's quota. BROWSER chooses the phone.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, rmSync, statSync, truncateSync } from "node:fs";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { County, WALK_UP, run, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

const make = process.env.BROWSER === "firefox" ? "firefox" : "chromium";
const county = new County();
const [DISK, VIDEOS] = [county.path("disk"), county.path("disk/videos")];
/** @type {Website} */
let website;
/** @type {Phone} */
let phone;
/** @type {import("../browser/screen.js").Screen} */
let ana;

before(async () => {
  await county.start();
  await county.startNextCounty();
  website = new Website(county);
  mkdirSync(DISK);
});

beforeEach(async () => {
  run(`mount -t tmpfs -o size=400m none ${DISK}`);
  await website.setUp(true);
  phone = new Phone(make, `${DISK}/profile`);
  ana = await phone.prepare("Ana", "quay");
  await website.setUp(false);
});

afterEach(async (context) => {
  if ("passed" in context && !context.passed) console.log("On screen:", JSON.stringify(await phone.words()));
  await phone.close();
  run(`umount -l ${DISK}`);
});

after(async () => {
  await website.setUp(false);
  await county.close();
});

/** @param {number} leftBytes */
function fillDisk(leftBytes) {
  spawnSync("sh", ["-c", 'cat /dev/zero >> "$0"', VIDEOS]);
  truncateSync(VIDEOS, statSync(VIDEOS).size - leftBytes);
}

/** @param {string} words */
async function callForHelp(words) {
  await ana.isTold(/at quay/);
  await ana.call(words);
  await until(async () => (await county.script("desk", "calls")).includes(words));
  assert.deepEqual(ana.faults, []);
}

for (const leftBytes of [100_000, 0]) {
  test(`a phone with ${leftBytes} bytes left calls after a reload`, async () => {
    fillDisk(leftBytes);
    await ana.page.reload();
    await callForHelp(`The roof is off at number ${leftBytes}.`);
  });

  test(`a phone with ${leftBytes} bytes left calls in the next county`, async (context) => {
    fillDisk(leftBytes);
    county.walkTo("ford");
    context.after(() => county.walkTo("quay"));
    await ana.page.reload();
    await ana.isTold(/Another network is in reach/);
    await ana.call(`We are in room ${leftBytes}.`);
    await until(async () => (await county.script("host", "calls")).includes(`We are in room ${leftBytes}.`));
  });
}

// With no byte left, only Firefox needs the temporary identity.
test("a page that is frozen after its call gets the answer", { skip: make !== "firefox" }, async () => {
  const words = "The cellar is flooded";
  fillDisk(0);
  await ana.page.reload();
  await callForHelp(words);
  await ana.page.evaluate(() => ["freeze", "resume"].forEach((name) => document.dispatchEvent(new Event(name))));
  const call = (await county.script("desk", "calls")).split("\n").find((line) => line.includes(words));
  await county.script("desk", "send", "--to", JSON.parse(call ?? "").contact, "Where are you?");
  await ana.isTold(/Where are you\?/);
});

// Chromium then drops every site's service worker, so nothing of the app can open offline.
test(
  "a browser that has started on a full disk calls from the gateway's page, and keeps its identity",
  { skip: make !== "chromium" },
  async () => {
    await phone.close();
    fillDisk(0);
    await phone.open(PREPARED).catch(() => {});
    await phone.close();
    rmSync(VIDEOS);
    ana = await phone.open(WALK_UP);
    await ana.page.getByLabel("Your name").fill("Ana again");
    await ana.press("Create my identity");
    await callForHelp("The water is in the house");
    await website.setUp(true);
    await (await phone.open(PREPARED)).isTold(/Ana · at quay/);
  },
);
