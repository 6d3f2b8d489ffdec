// An evacuee's phone in a county that has a treaty with hers. BROWSER chooses the phone.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";

import { HARBOR } from "../browser/programs.js";
import { LAPTOP, Screen, eavesdrop, launch } from "../browser/screen.js";
import { County, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

const ALERT = "The shelter has room";
const county = new County();
const phone = new Phone(process.env.BROWSER === "firefox" ? "firefox" : "chromium", county.path("profile"));
/** @type {Website} */
let website;

before(async () => {
  await county.start();
  await county.startNextCounty();
  const treat = (/** @type {string} */ line) =>
    execFileSync(HARBOR, ["region", "treaty", ...line.split(" ")], { cwd: county.folder, stdio: "pipe" });
  treat("region.toml keys marsh/region.plan --link hill ford");
  treat("marsh.toml marsh keys/region.plan");
  await county.script("desk", "--region", county.plan, "publish");
  await county.script("host", "--region", county.path("marsh/region.plan"), "publish");
  await county.script("host", "alert", "send", ALERT);
  website = new Website(county);
});

after(async () => {
  await phone.close();
  await website.setUp(false);
  await county.close();
});

test("a prepared phone has its own mail at a host, shows its alert, and calls its desk", async () => {
  await website.setUp(true);
  let ana = await phone.prepare("Anastasia", "quay");
  await website.setUp(false);
  await ana.isTold(/at quay/);
  await ana.press("Add a contact");
  await ana.dialog.getByLabel("Their card").fill(county.benCard);
  await ana.isTold(/Card found/);
  await ana.press("Add");
  await ana.dialog.waitFor({ state: "detached" });
  await ana.say("We are leaving");
  await until(async () => (await county.list("ben")).length > 0);
  await ana.page.close();
  const key = String((await county.list("ben"))[0].key);
  await county.script("ben", "send", "--to", key, "Where are you now?");

  county.walkTo("ford");
  ana = await phone.open(PREPARED);
  await ana.isTold(/You are in “Marsh”, which carries your messages/);
  await ana.isTold(new RegExp(ALERT));
  await ana.press("I have read this");
  await ana.page.getByRole("button", { name: "Alerts in force: 1" }).waitFor();
  await ana.openChat("Ben");
  await ana.sees("Where are you now?");
  await ana.say("Safe at the ford");
  await until(async () => (await county.list("ben", key)).some(({ text }) => text === "Safe at the ford"));

  await ana.press("Back to conversations");
  await ana.call("We need insulin");
  await until(async () => (await county.script("host", "calls")).includes("We need insulin"));
  assert.doesNotMatch(await county.script("desk", "calls"), /insulin/);
  await ana.isTold(/You are visiting/);
  await ana.page.evaluate(eavesdrop);
  await county.script("ben", "send", "--emergency", "--to", key, "Trapped on the roof");
  await ana.isSignalled(/siren/);
  await ana.press("Back to conversations");
  await ana.press("My card");
  await ana.dialog.waitFor();
  assert.doesNotMatch(await ana.page.locator("#visit").innerText(), /You are visiting/);
  await ana.page.keyboard.press("Escape");
  await ana.page.locator("#list").getByText("We need insulin").waitFor();

  county.walkTo("nowhere");
  await ana.isTold(/offline/);
  await ana.call("He has fainted");
  county.walkTo("ford");
  await until(async () => (await county.script("host", "calls")).includes("He has fainted"));
  await ana.click(ana.page.getByRole("button", { name: "Back to Sound" }));
  county.walkTo("quay");
  await ana.isTold(/at quay/);
  await county.script("ben", "send", "--to", key, "Welcome home");
  await ana.openChat("Ben");
  await ana.sees("Welcome home");

  await ana.press("Back to conversations");
  county.walkTo("nowhere");
  await ana.isTold(/offline/);
  await ana.call("The road is under water");
  await ana.sees("The road is under water");
  county.walkTo("ford");
  await ana.isTold(/You are visiting/);
  await ana.sees("The road is under water");
});

test("a dispatcher's page at a host sounds its alarm until she is back in her county", async (context) => {
  const card = await county.script("maria", "--region", county.plan, "init", "Maria", "quay");
  execFileSync(HARBOR, ["region", "desk", county.path("region.toml"), "Maria", card], { stdio: "pipe" });
  county.amend((region) => region);
  await county.script("desk", "--region", county.plan, "publish");
  await county.script("maria", "--region", county.plan, "card");
  county.walkTo("ford");
  const [browser, app] = await Promise.all([launch(), county.startLaptop("maria")]);
  context.after(() => browser.close());
  const maria = await Screen.open(browser, app.link, LAPTOP);
  await maria.isTold(/You are in “Marsh”/);
  await maria.page.waitForFunction(() => document.title.startsWith("No calls can reach this desk"));
  await maria.isSignalled(/siren/);

  county.walkTo("quay");
  await until(async () => !(await maria.page.title()).startsWith("No calls"));
});
