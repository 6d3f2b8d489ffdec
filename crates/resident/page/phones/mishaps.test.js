// Browsers and web hosts that are not as they should be, and stores from the last release. BROWSER chooses the phone.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { get } from "node:http";
import { after, afterEach, before, test } from "node:test";
import { gunzipSync } from "node:zlib";

import { County, DESK, GATEWAY_HOST, WALK_UP, until } from "./county.js";
import { Phone } from "./phone.js";
import { plantPrepared, plantWalkUp } from "./stores.js";
import { PREPARED, Website } from "./website.js";

const make = process.env.BROWSER === "firefox" ? "firefox" : "chromium";
const county = new County();
/** @type {Website} */
let website;
/** @type {Phone[]} */
const phones = [];

before(async () => {
  await county.start();
  website = new Website(county);
});

afterEach(async (context) => {
  if ("passed" in context && !context.passed) console.log("On screen:", await phones.at(-1)?.words());
  await phones.at(-1)?.close();
  await website.setUp(false);
  website.publish();
});

after(() => county.close());

/** @param {Parameters<Phone["start"]>[0]} [settings] */
async function newPhone(settings) {
  const phone = new Phone(make, county.path(`profile-${phones.length}`));
  phones.push(phone);
  await website.setUp(true);
  return { phone, browser: await phone.start(settings) };
}

/**
 * @param {RegExp} names
 * @param {(text: string) => string} change
 */
function alterSite(names, change) {
  const files = readdirSync(county.path("www"), { recursive: true, encoding: "utf8" });
  for (const path of files.filter((name) => names.test(name)).map((name) => county.path(`www/${name}`))) {
    writeFileSync(path, change(readFileSync(path, "utf8")));
  }
}

/** @param {Phone} phone */
async function walkUp(phone) {
  const ana = await phone.open(WALK_UP);
  await ana.page.getByLabel("Your name").fill("Ana");
  await ana.press("Create my identity");
  await ana.isTold(/at quay/);
  return ana;
}

test("a browser without WebAssembly is told what to change", async () => {
  const { phone } = await newPhone({ lacks: "WebAssembly" });
  for (const link of [WALK_UP, PREPARED]) {
    const screen = await phone.open(link);
    await screen.isTold(/turn off Lockdown Mode.*try another browser/);
    assert.doesNotMatch(await screen.page.locator("body").innerText(), /Error|still on this phone/);
  }
});

test("a browser that blocks storage can call for help from a gateway's page, and is told the price", async () => {
  const { phone } = await newPhone({ lacks: "storage" });
  const ana = await walkUp(phone);
  await ana.isTold(/blocks storage, so your identity and messages are lost/);
  await ana.press("Emergency");
  await ana.dialog.getByLabel("Emergency text").fill("The roof is off");
  await ana.press("Send emergency text");
  await ana.sees("The roof is off", "Shown at a desk");
  assert.deepEqual(ana.faults, []);
  await (await phone.open(PREPARED)).isTold(/allow cookies and site data/);
});

test("a text that needs the model waits at the gateway until the phone has it", async () => {
  const { phone, browser } = await newPhone();
  await browser.route("**/text-v1.bin", (route) => route.abort());
  const ana = await walkUp(phone);
  const card = await ana.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`);
  await county.script("ben", "add", String(card), "--name", "Ana");
  await county.script("ben", "send", "--to", "Ana", "--emergency", "Leave the house now");
  await ana.isTold(/Leave the house now/);
  await county.script("ben", "agree", "Ana");
  await ana.page.evaluate(
    `import("./main.js").then(({ ask }) => ask("agree", { contact: ${JSON.stringify(county.benCard)} }))`,
  );
  await county.script("ben", "check-in", "--to", "Ana", "--until", "delivered");
  await county.script("ben", "send", "--to", "Ana", "We are at the school");
  await county.script("ben", "send", "--to", "Ana", "--emergency", "Take the hill road", "--until", "delivered");
  const school = async () => (await county.list("ben", "Ana")).find((it) => it.text === "We are at the school");
  assert.equal((await school())?.state, "saved");
  await browser.unrouteAll();
  await until(async () => (await school())?.state === "delivered");
});

test("a walk-up phone makes a group, and says where it is with no position of its own", async () => {
  const ana = await walkUp((await newPhone()).phone);
  await ana.press("I’m safe");
  await ana.isTold(/You have no contacts yet/);
  await ana.press("Add a contact");
  await ana.dialog.getByLabel("Their card").fill(county.benCard);
  await ana.isTold(/Card found/);
  const submit = (/** @type {string} */ name) => ana.press(name).then(() => ana.dialog.waitFor({ state: "detached" }));
  await submit("Add");
  await ana.press("Back to conversations");
  await ana.press("New group");
  await ana.dialog.getByLabel("Group’s name").fill("Mill Lane");
  await ana.click(ana.dialog.getByLabel("Ben"));
  await submit("Make the group");
  await ana.press("Agree");
  await ana.page.getByRole("button", { name: "Agree" }).waitFor({ state: "detached" });
  await ana.press("Send a position");
  await ana.click(ana.dialog.getByLabel("Type a position"));
  await ana.dialog.getByLabel("Latitude and longitude").fill("the school");
  await ana.press("Send");
  await ana.isTold(/Type a latitude and a longitude/);
  await ana.dialog.getByLabel("Latitude and longitude").fill("18.5392° N, 72.335° W");
  await submit("Send");
  await ana.sees("18.53920, -72.33500", "Delivered");
  assert.equal(Object((await county.list("ben", "Mill Lane")).at(-1)?.directions).link, "geo:18.5392,-72.335");
});

test("a text to a desk needs its sender to agree, unless there is an emergency", async () => {
  const ana = await walkUp((await newPhone()).phone);
  await ana.page.getByRole("searchbox").fill("Dispatch");
  await ana.openChat(DESK);
  await ana.isTold(/Agree before you write/);
  await ana.say("My door code is 1234");
  await ana.isTold(/This is less private/);
  await ana.press("Close");
  await ana.page.evaluate(
    `import("./main.js").then(({ ask }) => ask("send", { contact: "${DESK}", label: 1, content: { emergency: "Help" } }))`,
  );
  await ana.page.getByRole("button", { name: "Agree" }).waitFor({ state: "detached" });
  await ana.press("Send");
  await ana.sees("My door code is 1234", "Delivered");
});

test("the poster shows the gateway's address, also after a request with a long host", async () => {
  const { phone } = await newPhone();
  const headers = { host: `${GATEWAY_HOST}:${"0".repeat(4000)}4557` };
  const [answer] = await once(get(`${WALK_UP}poster`, { headers, agent: false }), "response");
  assert.equal(answer.resume().statusCode, 200);
  await (await phone.open(`${WALK_UP}poster`)).isTold(new RegExp(WALK_UP));
});

test("an alert is read by a phone that comes later, and has no model", async (context) => {
  const { thread } = JSON.parse(
    await county.script("desk", "alert", "send", "Boil all tap water until further notice"),
  );
  context.after(() => county.script("desk", "alert", "cancel", String(thread)));
  const { phone, browser } = await newPhone();
  await browser.route("**/text-v1.bin", (route) => route.abort());
  await (await walkUp(phone)).isTold(/Boil all tap water until further notice/);
});

test("a tab that is taken over shows no alert, as it would never hear of its end", async (context) => {
  const { thread } = JSON.parse(await county.script("desk", "alert", "send", "Keep away from the pier"));
  context.after(() => county.script("desk", "alert", "cancel", String(thread)));
  const { phone } = await newPhone();
  const first = await walkUp(phone);
  await first.isTold(/Keep away from the pier/);
  await (await phone.open(WALK_UP)).isTold(/Keep away from the pier/);
  await first.isTold(/open in another tab/);
  await first.page.locator("#public-alerts").waitFor({ state: "hidden" });
});

test("a site whose host adds to its page, and changes its line ends, opens with no internet", async () => {
  alterSite(/index\.html$/, (text) => text.replace("</body>", "<!-- served by web3 --></body>"));
  alterSite(/\.(html|css|js|svg|json)$/, (text) => text.replaceAll("\n", "\r\n"));
  const { phone } = await newPhone();
  const ana = await phone.open(PREPARED);
  await ana.isTold(/Create my identity/);
  await ana.page.getByText("Storing the app").waitFor({ state: "hidden" });
  await website.setUp(false);
  await ana.page.reload();
  await ana.isTold(/Create my identity/);
});

test("a site with any other change is named as the fault", async () => {
  alterSite(/style\.css$/, (text) => text.replaceAll(";", "; "));
  const { phone } = await newPhone();
  await (await phone.open(PREPARED)).isTold(/site has a faulty file \(style.css\)/);
});

test("the captive portal's button leads on to the gateway's address", async () => {
  const { phone } = await newPhone({ resolvesNames: true });
  const window = await phone.open(`http://captive.test:4557/hotspot-detect.html`);
  await window.page.getByRole("link", { name: /Stay on this Wi-Fi/ }).click();
  await window.isTold(/Press Done/);
  await window.isTold(new RegExp(WALK_UP));
  await window.page.goto(`http://captive.test:4557/hotspot-detect.html`);
  assert.equal(await window.page.title(), "Success");
});

for (const [way, link, plant] of /** @type {const} */ ([
  ["walk-up", WALK_UP, plantWalkUp],
  ["prepared", PREPARED, plantPrepared],
])) {
  test(`what a ${way} phone of 0.2.0 stored opens, and takes more`, async () => {
    const store = JSON.parse(
      gunzipSync(readFileSync(`${import.meta.dirname}/samples/${way}-0.2.0.json.gz`)).toString(),
    );
    const { phone } = await newPhone();
    await (
      await phone.open(`${link}logo.svg`)
    ).page.evaluate(/** @type {(store: unknown) => unknown} */ (plant), store);
    const ana = await phone.open(link);
    await ana.openChat("County Dispatch");
    await ana.sees("Water in the kitchen", "Delivered");
    await ana.sees("A boat is on its way");
    await ana.say("We are on the roof");
    await ana.sees("We are on the roof");
    await ana.page.reload();
    await ana.sees("We are on the roof");
    assert.deepEqual(ana.faults, []);
  });
}

test("a page that has been moved out of doesn't say that its waiting call goes by itself", async (context) => {
  const ana = await walkUp((await newPhone()).phone);
  county.walkTo("nowhere");
  context.after(() => county.walkTo("quay"));
  await ana.call("The stairs are gone");
  await ana.isTold(/It goes by itself/);
  await ana.page.evaluate(`import("./main.js").then(({ ask }) => ask("move_out", { passphrase: "a long phrase" }))`);
  await ana.isTold(/This copy sends nothing/);
});
