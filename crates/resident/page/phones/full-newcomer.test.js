// Ana has never used the network, and her phone has 2 MB free. She opens a gateway's own page in Firefox. Another program
// takes the last room while she types her name. She presses "Create my identity".
// Right: she can call, if only from a temporary identity. (CONTROL=1: the last room goes before she opens the page.)

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, statSync, truncateSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { County, WALK_UP, run, until } from "./county.js";
import { Phone } from "./phone.js";

test("a newcomer whose phone can't store an identity can call", async (context) => {
  const county = new County();
  await county.start();
  const [disk, videos] = [county.path("disk"), county.path("disk/videos")];
  mkdirSync(disk);
  run(`mount -t tmpfs -o size=300m none ${disk}`);
  const phone = new Phone(process.env.BROWSER === "chromium" ? "chromium" : "firefox", `${disk}/profile`);
  context.after(async () => {
    await phone.close();
    run(`umount -l ${disk}`);
    await county.close();
  });
  const fillDisk = (/** @type {number} */ leftBytes) => {
    spawnSync("sh", ["-c", 'cat /dev/zero >> "$0"', videos]);
    truncateSync(videos, statSync(videos).size - leftBytes);
  };
  const ana = await phone.open(`${WALK_UP}poster`);
  await sleep(8000);
  fillDisk(process.env.CONTROL ? 0 : 2_000_000);
  await ana.page.goto(WALK_UP);
  await ana.isTold(/Create my identity|at quay/);
  await sleep(3000);
  fillDisk(0);
  const isWelcomed = async () => String(await phone.words()).includes("Create my identity");
  if (await isWelcomed()) {
    await ana.page.getByLabel("Your name").fill("Ana");
    await ana.press("Create my identity");
  }
  for (let seconds = 0; seconds < 36 && (await isWelcomed()); seconds++) await sleep(1000);
  assert(!(await isWelcomed()), JSON.stringify(await phone.words()));
  await ana.call("The water is in the house");
  await until(async () => (await county.script("desk", "calls")).includes("The water is in the house"));
});
