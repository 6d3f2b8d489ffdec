// What a walk-up phone can do before it has the engine, with the fiber cut and a radio hop to the desk.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launch } from "../browser/screen.js";
import { LANGUAGES, Speaker } from "../browser/speaker.js";
import { County, WALK_UP, until } from "./county.js";

const NOT_YET = "Not sent yet. It goes by itself once the app has loaded, so keep this page open.";
/** A second of a Wi-Fi of 600 kbit/s. The other second is for round trips. */
const MOST_BYTES = 75_000;

const [county, browser] = [new County(), await launch()];
const serves = (/** @type {string} */ name, /** @type {string} */ words) =>
  fetch(WALK_UP + name).then(
    async (answer) => (await answer.text()).includes(words),
    () => false,
  );
let thread = "";

before(async () => {
  await county.start();
  county.cutFiber(true);
  await county.script("desk", "notice", "post", "water", "--place", "Town Hall", "Bring a jug");
  thread = String(JSON.parse(await county.script("desk", "alert", "send", "--hours", "2", "Go uphill now")).thread);
  await until(async () => (await serves("notices.json", "Town Hall")) && serves("alerts.json", "Go uphill"));
});
after(() => Promise.all([browser.close(), county.close()]));

/**
 * A phone whose engine, or whose whole app, is held up until `release`.
 * @param {string} locale
 */
async function arrive(locale, held = /engine\.xz/) {
  const phone = await Speaker.begin(browser, `${WALK_UP}here.txt`, locale);
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(undefined)));
  await phone.page.context().route(held, (route) => released.then(() => route.continue()).catch(() => {}));
  await phone.page.goto(WALK_UP, { waitUntil: "commit" });
  return { phone, release, words: phone.page.getByLabel(phone.t("Tell the dispatch desk")) };
}

/** @param {string} words */
async function atDesk(words) {
  const lines = (await county.script("desk", "calls")).split("\n").filter((line) => line.includes(words));
  return lines.map((line) => JSON.parse(line));
}

for (const locale of LANGUAGES) {
  test(`alerts, notices and a form come first, and the call goes by itself, in ${locale}`, async () => {
    const { phone, release, words } = await arrive(locale, /engine\.xz|app-|main\.js|translations/);
    await phone.page.getByText("Go uphill now").waitFor();
    await phone.page.getByText("Bring a jug").waitFor();
    await words.fill(`On the roof, ${locale}`);
    const bytes = await phone.page.evaluate(() =>
      performance.getEntries().reduce((sum, it) => sum + (Object(it).transferSize ?? 0), 0),
    );
    assert(bytes > 0 && bytes < MOST_BYTES, `${bytes} bytes`);
    await phone.page.getByLabel(phone.t("A life is at risk")).check();
    await phone.page.getByLabel(phone.t("Name (optional)")).fill("Cai");
    await phone.press("Call for help");
    await phone.reads(NOT_YET);
    assert.deepEqual(await atDesk(`On the roof, ${locale}`), []);

    release();
    await phone.sees(`On the roof, ${locale}`, phone.t("Shown at a desk"));
    const [{ call }, ...others] = await atDesk(`On the roof, ${locale}`);
    assert.deepEqual([call.name, call.need, others], ["Cai", "life", []]);
    await phone.inspect("first-call");
    await phone.page.close();
  });
}

test("a call that is sent by Enter in the name's field goes", async () => {
  const { phone, release, words } = await arrive("en");
  await words.fill("Sent by the keyboard");
  await phone.page.getByLabel("Name (optional)").pressSequentially("Cai\n");
  await phone.reads(NOT_YET);
  release();
  await until(async () => (await atDesk("Sent by the keyboard")).length === 1);
  await phone.page.close();
});

test("a call outlasts a restart of the gateway while the engine loads, and goes once", async () => {
  const { phone, release, words } = await arrive("en");
  await words.fill("Cellar is flooding");
  await phone.press("Call for help");
  await phone.reads("The app is loading: {percent}%.", { percent: "0" });
  await phone.inspect("first-waiting");
  await phone.page.getByText("Go uphill now").waitFor();
  await Promise.all([phone.page.waitForEvent("framenavigated"), county.reboot("quay")]);
  await phone.reads(NOT_YET);
  await phone.page.getByText("Go uphill now").waitFor();
  await phone.page.getByText("Bring a jug").waitFor();
  release();
  await phone.sees("Cellar is flooding", "Shown at a desk");
  await phone.page.reload();
  await phone.sees("Cellar is flooding");
  assert.equal((await atDesk("Cellar is flooding")).length, 1);
  await phone.page.close();
});

test("words that are half typed stay as the app starts, and move to its own form with an identity", async () => {
  const { phone, release, words } = await arrive("en");
  await words.pressSequentially("Tree on");
  release();
  await phone.page.getByLabel("Your name").waitFor();
  await phone.page.keyboard.type(" the house");
  await phone.inspect("first-with-welcome");
  await phone.page.getByLabel("Your name").fill("Dee");
  await phone.press("Create my identity");
  assert.equal(await phone.dialog.getByLabel("Emergency text").inputValue(), "Tree on the house");
  await phone.page.close();
});

test("a screen that could not be fetched is fetched when it is asked for", async () => {
  const phone = await Speaker.begin(browser, `${WALK_UP}here.txt`, "en");
  await phone.page.route(/screens\//, (route) => route.abort());
  await phone.page.goto(WALK_UP);
  await phone.page.getByLabel("Your name").fill("Eve");
  await phone.press("Create my identity", "Family");
  await phone.reads("This screen can’t be loaded until a gateway is in reach.");
  await phone.page.unroute(/screens\//);
  await phone.show("Family");
  await phone.page.close();
});

test("with big text on a small screen, no banner pushes Emergency out of sight", async (context) => {
  const big = await launch(["--blink-settings=defaultFontSize=24"]);
  context.after(() => big.close());
  const phone = await Speaker.begin(big, WALK_UP, "es", { viewport: { width: 320, height: 568 } });
  await phone.page.getByLabel(phone.t("Your name")).fill("Fay");
  await phone.press("Create my identity");
  await phone.reads("at {gateway}", { gateway: "quay" });
  await phone.page.evaluate(() => scrollTo(0, 0));
  await phone.hasInSight(phone.page.locator("#emergency"));
  await phone.show("I’m safe", "Tell your family");
});

test("an alert that is cancelled leaves a page that is open", async () => {
  const { phone } = await arrive("en");
  await phone.page.getByText("Go uphill now").waitFor();
  await county.script("desk", "alert", "cancel", thread);
  await phone.page.getByText("Go uphill now").waitFor({ state: "detached" });
  await phone.page.close();
});
