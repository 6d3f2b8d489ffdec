// Ana uses a gateway's own page in Firefox, on a disk with plenty of room. Ben sends her 34 videos of 8 MB, and each is
// delivered. She reloads the page. Right: it opens with her messages, and she can call. (CONTROL=1: he sends 30.)

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { test } from "node:test";

import { County, WALK_UP, until } from "./county.js";
import { Phone } from "./phone.js";

const VIDEOS = process.env.CONTROL ? 30 : 34;

test("a walk-up page opens all that it has confirmed", async (context) => {
  const county = new County();
  await county.start();
  const phone = new Phone(process.env.BROWSER === "chromium" ? "chromium" : "firefox", county.path("phone"));
  context.after(() => phone.close().then(() => county.close()));
  let ana = await phone.open(WALK_UP);
  await ana.page.getByLabel("Your name").fill("Ana");
  await ana.press("Create my identity");
  await ana.isTold(/at quay/);
  const card = String(await ana.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`));
  await county.script("ben", "add", card, "--name", "Ana");
  await county.script("ben", "agree", "Ana");
  for (let count = 0; count < VIDEOS; count++) {
    const video = county.path("video.mp4");
    writeFileSync(video, randomBytes(8_000_000));
    await county.script("ben", "send", "--to", "Ana", "--file", video, "--until", "delivered", "--timeout-s", "120");
  }

  const screens = [];
  for (const isNewBrowser of [false, true]) {
    if (isNewBrowser) ana = await phone.close().then(() => phone.open(WALK_UP));
    else await ana.page.reload();
    await ana.isTold(/Ana · at quay|The app has stopped/);
    screens.push(String(await phone.words()));
  }
  assert(
    screens.every((words) => words.includes("video.mp4")),
    `after a reload, and in a new browser: ${JSON.stringify(screens)}`,
  );
  await ana.call("The water is in the house");
  await until(async () => (await county.script("desk", "calls")).includes("The water is in the house"));
});
