// A group of a prepared phone, a walk-up phone and a laptop. BROWSER chooses the phones.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { County, WALK_UP, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

const GROUP = "Rivera";
const make = process.env.BROWSER === "firefox" ? "firefox" : "chromium";
const county = new County();
const [prepared, walkUp] = ["prepared", "walk-up"].map((name) => new Phone(make, county.path(name)));
/** @type {Website} */
let website;

before(async () => {
  await county.start();
  website = new Website(county);
});

after(async () => {
  await Promise.all([prepared.close(), walkUp.close()]);
  await website.setUp(false);
  await county.close();
});

test("phones of both kinds make a group, write to it, clear it and change its list", async () => {
  await website.setUp(true);
  let ana = await prepared.prepare("Ana", "quay");
  const cai = await walkUp.open(WALK_UP);
  await cai.page.getByLabel("Your name").fill("Cai");
  await cai.press("Create my identity");
  await cai.isTold(/at quay/);
  const caiCard = String(await cai.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`));
  for (const card of [county.benCard, `Cai ${caiCard}`]) {
    await ana.press("Add a contact");
    await ana.dialog.getByLabel("Their card").fill(card);
    await ana.isTold(/Card found/);
    await ana.press("Add");
    await ana.dialog.waitFor({ state: "detached" });
    await ana.press("Back to conversations");
  }
  await ana.press("New group");
  await ana.dialog.getByLabel("Group’s name").fill(GROUP);
  for (const name of ["Ben", "Cai"]) await ana.click(ana.dialog.getByLabel(name));
  await ana.press("Make the group");
  await ana.dialog.waitFor({ state: "detached" });
  await ana.say("We are at the school");
  await ana.click(ana.dialog.getByRole("button", { name: "Agree" }));
  await ana.sees("We are at the school", /Delivered(?! to)/);

  await cai.openChat(GROUP);
  await cai.sees("~Ana", "We are at the school");
  await cai.say("On my way");
  await cai.click(cai.dialog.getByRole("button", { name: "Agree" }));
  await cai.sees("On my way", /Delivered(?! to)/);
  await county.script("ben", "agree", GROUP);
  await county.script("ben", "send", "--to", GROUP, "--at", "41.5, -71.3", "The boat");
  await county.script("ben", "send", "--to", GROUP, "--file", county.plan);
  await cai.sees("~Ben", "region.plan");

  await prepared.close();
  ana = await prepared.open(PREPARED);
  await ana.openChat(GROUP);
  await ana.sees("Cai", "On my way");
  await ana.sees("Ben", "The boat");
  await ana.sees("Ben", "region.plan");
  for (const name of ["Group details", "Clear messages", "Clear"]) await ana.press(name);
  await ana.thread.getByText("On my way").waitFor({ state: "detached" });
  await ana.press("Group details");
  await ana.click(ana.dialog.getByRole("button", { name: "Cai" }));
  await ana.press("Remove from the group");
  await ana.press("Remove from the group");
  await cai.isTold(/You are not in this group/);
  await ana.say("The key is here");
  await ana.sees("The key is here", /Delivered(?! to)/);
  await until(async () => (await county.list("ben", GROUP)).some(({ text }) => text === "The key is here"));
  assert.equal(await cai.thread.getByText("The key is here").count(), 0);
  assert.deepEqual([...ana.faults, ...cai.faults], []);
});
