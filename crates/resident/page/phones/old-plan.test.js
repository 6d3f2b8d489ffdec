// Ana prepares her phone in Firefox, and the internet fails. A new plan gives her gateway another address, and her phone
// gets that plan from the gateway. Her disk fills, and she opens the app again and calls.
// Right: the call reaches the desk. (CONTROL=1: her disk doesn't fill.)

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { County, run, until } from "./county.js";
import { Phone } from "./phone.js";
import { Website } from "./website.js";

test("a full phone keeps to its latest plan", async (context) => {
  const county = new County();
  await county.start();
  const [website, disk] = [new Website(county), county.path("disk")];
  mkdirSync(disk);
  run(`mount -t tmpfs -o size=400m none ${disk}`);
  const phone = new Phone("firefox", `${disk}/profile`);
  context.after(async () => {
    await phone.close();
    run(`umount -l ${disk}`);
    await county.close();
  });
  await website.setUp(true);
  const ana = await phone.prepare("Ana", "quay");
  await website.setUp(false);

  const plan = () => ana.page.evaluate(`import("./main.js").then((it) => it.status().plan)`);
  const earlier = await plan();
  county.amend((region) => region.replace("0.0.0.0:4557", "10.73.0.9:4557"));
  await county.script("desk", "--region", county.path("keys/region.plan"), "publish");
  await until(async () => (await plan()) !== earlier);
  county.runAt("quay", "ip address del 10.73.0.1/20 dev wifi");
  county.runAt("quay", "ip address add 10.73.0.9/20 dev wifi");
  county.walkTo("quay");
  await ana.page.reload();
  await ana.isTold(/Ana · at quay/);

  if (!process.env.CONTROL) spawnSync("sh", ["-c", 'cat /dev/zero > "$0"', `${disk}/videos`]);
  await ana.page.reload();
  await ana.isTold(/Ana · /);
  await ana.call("The water is in the house");
  const hasCome = async () => (await county.script("desk", "calls")).includes("The water is in the house");
  for (let seconds = 0; seconds < 45 && !(await hasCome()); seconds++) await sleep(1000);
  assert(await hasCome(), `plan ${await plan()}, and the site's is ${earlier}: ${JSON.stringify(await phone.words())}`);
});
