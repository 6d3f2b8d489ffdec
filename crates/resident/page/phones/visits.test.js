// Calling for help at a gateway that is of another county, or of another version. BROWSER chooses the phone.

import assert from "node:assert/strict";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";

import { HARBOR } from "../browser/programs.js";
import { County, WALK_UP, run, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

/** @import {Screen} from "../browser/screen.js" */

const ALERT = "The dam is failing, leave now";
const make = process.env.BROWSER === "firefox" ? "firefox" : "chromium";
const county = new County();
/** @type {Website} */
let website;
/** @type {Phone} */
let phone;
let count = 0;

before(async () => {
  await county.start();
  await county.startNextCounty();
  await county.startNextCounty("Ridge", "pass", "far-host");
  await county.script("host", "alert", "send", ALERT);
  website = new Website(county);
});

afterEach(async (context) => {
  if ("passed" in context && !context.passed) console.log("On screen:", JSON.stringify(await phone.words()));
  await phone.close();
  await website.setUp(false);
});

after(() => county.close());

/**
 * Ana, at home with no internet, and a way to start her app again.
 * @param {"walk-up phone" | "prepared phone" | "laptop"} device
 */
async function resident(device) {
  const folder = `ana-${++count}`;
  county.walkTo("quay");
  phone = new Phone(make, county.path(`profile-${count}`));
  if (device === "prepared phone") {
    await website.setUp(true);
    const ana = await phone.prepare("Anastasia", "quay");
    await website.setUp(false);
    return { ana, reopen: () => phone.open(PREPARED) };
  }
  if (device === "walk-up phone") {
    const ana = await phone.open(WALK_UP);
    await ana.page.getByLabel("Your name").fill("Anastasia");
    await ana.press("Create my identity");
    return { ana, reopen: () => phone.open(WALK_UP) };
  }
  await county.script(folder, "--region", county.plan, "init", "Anastasia", "quay");
  let app = await county.startLaptop(folder);
  const reopen = () => app.stop().then(async () => phone.open((app = await county.startLaptop(folder)).link));
  return { ana: await phone.open(app.link), reopen };
}

/**
 * @param {"desk" | "host" | "far-host"} desk
 * @param {string} words
 */
async function callAt(desk, words) {
  const lines = async () => (await county.script(desk, "calls")).split("\n").filter((line) => line.includes(words));
  await until(async () => (await lines()).length > 0);
  const [line, ...others] = await lines();
  assert.deepEqual(others, []);
  const reply = (/** @type {string} */ text) => county.script(desk, "send", "--to", JSON.parse(line).contact, text);
  return { line, reply };
}

/** All that the next county's gateway and desk have written. */
function hostsFiles() {
  // A running browser's folders come and go, so the walk keeps out of them.
  const names = ["marsh", "host"].flatMap((folder) =>
    readdirSync(county.path(folder), { recursive: true, encoding: "utf8" }).map((name) => `${folder}/${name}`),
  );
  const theirs = names.filter((name) => /^(marsh\/.*\.log|host\/app\.db(-wal)?)$/.test(name));
  return Buffer.concat(theirs.map((name) => readFileSync(county.path(name))));
}

/**
 * @param {Screen} screen
 * @param {string} name
 */
async function inspect(screen, name) {
  if (make === "chromium") await screen.inspect(`${name}-${count}`);
}

for (const device of /** @type {const} */ (["walk-up phone", "prepared phone", "laptop"])) {
  test(`an evacuee's ${device} calls the next county's desk and shows its alert, and keeps her own mail`, async () => {
    let { ana, reopen } = await resident(device);
    await ana.isTold(/at quay/);
    await ana.call(`The road is gone, says the ${device}`);
    const atHome = await callAt("desk", `The road is gone, says the ${device}`);
    await atHome.reply("Go to the bus");
    await ana.sees("Go to the bus");
    await ana.page.close();

    county.walkTo("ford");
    ana = await reopen();
    await ana.isTold(/Another network is in reach, which calls itself “Marsh”/);
    assert.equal(await ana.page.getByText(ALERT).count(), 0, "a stranger's alert shows only once she visits");
    await inspect(ana, "visit-offered");
    await ana.press("Emergency");
    await ana.dialog.getByLabel("Emergency text").fill(`Chest pain, says the ${device}`);
    await inspect(ana, "visit-dialog");
    await ana.press("Send emergency text");
    await (await callAt("host", `Chest pain, says the ${device}`)).reply("A nurse is coming");
    await ana.sees("A nurse is coming");
    await ana.isTold(new RegExp(ALERT));
    if (make === "chromium") {
      await ana.page.setViewportSize({ width: 375, height: 553 });
      await ana.hasInSight(ana.thread.getByText("A nurse is coming"));
    }
    await inspect(ana, "visit-call");
    assert(hostsFiles().includes("A nurse is coming") && !hostsFiles().includes("Anastasia"));
    await ana.page.close();

    await atHome.reply("Welcome home");
    ana = await reopen();
    await ana.isTold(/You are visiting “Marsh”/);
    await ana.openChat("Emergency call");
    await ana.sees("A nurse is coming");
    county.walkTo("quay");
    await ana.isTold(/Your own network is in reach/);
    await ana.click(ana.page.getByRole("button", { name: "Back to Sound" }));
    await ana.page.getByText(ALERT).first().waitFor({ state: "hidden" });
    await ana.openChat("Emergency call");
    await ana.sees("Go to the bus");
    await ana.sees("Welcome home");
    assert.doesNotMatch(await ana.thread.innerText(), /Chest pain|nurse/);
    assert.doesNotMatch(await county.script("desk", "calls"), /Chest pain/);
    assert.deepEqual(ana.faults, []);
  });
}

test("a call goes to the desk that she chose, though its Wi-Fi drops while she types", async () => {
  const { ana } = await resident("prepared phone");
  county.walkTo("ford");
  await ana.isTold(/Another network is in reach/);
  await ana.press("Emergency");
  await ana.dialog.getByLabel("Emergency text").fill("The ford is rising");
  county.walkTo("nowhere");
  await ana.dialog.getByText(/No gateway is in reach/).waitFor();
  assert(await ana.dialog.getByLabel("Call the desk of “Marsh”").isChecked());
  await ana.press("Send emergency text");
  await ana.sees("The ford is rising");
  county.walkTo("ford");
  await callAt("host", "The ford is rising");
});

test("a call that was written out of reach goes to the next county with one press, and once", async () => {
  const { ana } = await resident("prepared phone");
  county.walkTo("nowhere");
  await ana.isTold(/offline/);
  await ana.call("Our bus is in a ditch");
  await ana.sees("Our bus is in a ditch");
  county.walkTo("ford");
  await ana.press("Call the desk of “Marsh”");
  await ana.isTold(/You are visiting/);
  await ana.sees("Our bus is in a ditch");
  // The call that waits for her own desk is handed over again at each start.
  await ana.page.waitForFunction(() => history.state.depth === 1);
  await ana.page.reload();
  await ana.sees("Our bus is in a ditch");
  assert.equal(await ana.thread.getByText("Our bus is in a ditch").count(), 1);
  await callAt("host", "Our bus is in a ditch");
  await ana.press("Back to Sound");
  await ana.page.getByRole("button", { name: "Visit “Marsh”" }).waitFor();
  assert.equal(await ana.page.getByRole("button", { name: "Call the desk" }).count(), 0);
  await callAt("host", "Our bus is in a ditch");
});

for (const [place, desk, name] of /** @type {const} */ ([
  ["quay", "desk", "Sound"],
  ["pass", "far-host", "Ridge"],
])) {
  test(`a call that waits for a county that she has left can go to the desk of ${name} after a restart`, async () => {
    let { ana, reopen } = await resident("prepared phone");
    county.walkTo("ford");
    await ana.press("Visit “Marsh”");
    await ana.isTold(/at ford/);
    county.walkTo("nowhere");
    await ana.isTold(/offline/);
    await ana.call(`We have crashed on the road to ${name}`);
    await ana.sees("We have crashed");
    await phone.kill();
    county.walkTo(place);
    ana = await reopen();
    await ana.press(`Call the desk of “${name}”`);
    await callAt(desk, `We have crashed on the road to ${name}`);
    await ana.page.getByRole("button", { name: "Call the desk" }).waitFor({ state: "hidden" });
  });
}

test("a visitor who first looks at the host's alerts can still send it her waiting call", async () => {
  const { ana } = await resident("prepared phone");
  county.walkTo("nowhere");
  await ana.isTold(/offline/);
  await ana.call("My son has a fever");
  county.walkTo("ford");
  await ana.press("Visit “Marsh”");
  await ana.isTold(/at ford/);
  await ana.press("Call the desk of “Marsh”");
  await callAt("host", "My son has a fever");
});

test("a walk-up phone calls in two other counties, and its browser is killed after each call", async () => {
  const { ana, reopen } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.page.close();
  const called = new Set();
  for (const [place, desk, name] of /** @type {const} */ ([
    ["ford", "host", "Marsh"],
    ["pass", "far-host", "Ridge"],
    ["ford", "host", "Marsh"],
  ])) {
    const words = `We need insulin, for ${++count} days`;
    county.walkTo(place);
    const visitor = await reopen();
    await visitor.isTold(new RegExp(`(calls itself${called.has(name) ? "|You are visiting" : ""}) “${name}”`));
    called.add(name);
    await visitor.call(words);
    await visitor.sees(words);
    await phone.kill();
    const later = await reopen();
    await (await callAt(desk, words)).reply(`Go to room ${count}`);
    await later.isTold(new RegExp(`Go to room ${count}`));
    await later.page.close();
  }
});

test("a full walk-up phone calls as a visitor, and gets the answer", async () => {
  const { ana, reopen } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await phone.fillUp(WALK_UP);
  county.walkTo("ford");
  const visitor = await reopen();
  await visitor.isTold(/Another network is in reach/);
  await visitor.call("The cot has collapsed");
  await (await callAt("host", "The cot has collapsed")).reply("Which room?");
  await visitor.isTold(/Which room/);
});

test("a visitor's first call outlasts a restart of the engine, as when a full phone fails to save it", async () => {
  const { ana, reopen } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  county.walkTo("ford");
  const visitor = await reopen();
  await visitor.isTold(/Another network is in reach/);
  await visitor.page.evaluate(() => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (/** @type {any[]} */ ...given) {
      if (!/^\{"do":"visit"/.test(given[0].line)) return Reflect.apply(postMessage, this, given);
      Worker.prototype.postMessage = postMessage;
      this.dispatchEvent(new MessageEvent("message", { data: [{ restart: {} }] }));
    };
  });
  await visitor.call("The stairs have gone");
  await callAt("host", "The stairs have gone");
});

test("a visitor follows the host's new plan", async () => {
  const { ana } = await resident("prepared phone");
  county.walkTo("pass");
  await ana.press("Visit “Ridge”");
  await ana.isTold(/at pass/);
  const [file, keys] = ["ridge.toml", "ridge"].map((name) => county.path(name));
  writeFileSync(file, readFileSync(file, "utf8").replaceAll("Ridge Dispatch", "Storm Desk"));
  run(`${HARBOR} region sign ${file} ${keys}`);
  await county.script("far-host", "--region", `${keys}/region.plan`, "publish");
  await county.script("far-host", "alert", "send", "The pass is shut");
  await ana.isTold(/Storm Desk/);
  await ana.call("We are snowed in");
  await callAt("far-host", "We are snowed in");
});

/** Runs in the page. The prepared app seems to be of the link's version before, and the gateway to it of the next, or as given. */
function outdate(/** @type {number | undefined} */ gateways) {
  if (location.protocol !== "https:" && !gateways) return;
  for (const { prototype } of [WebSocket, RTCDataChannel]) {
    const { send } = prototype;
    prototype.send = function (/** @type {any} */ record) {
      const hear = /** @type {Function} */ (Object(this).onmessage);
      Object(this).onmessage = (/** @type {MessageEvent} */ event) => (
        (new Uint8Array(event.data)[0] = gateways ?? new Uint8Array(event.data)[0] + 1),
        hear(event)
      );
      record[0]--;
      Reflect.apply(send, this, [record]);
    };
  }
}

test("a phone that is older than the gateway calls through the gateway's page, with no further press", async () => {
  const { ana } = await resident("prepared phone");
  const words = "Água & fogo: #4, 100% + 救命";
  await ana.page.addInitScript(outdate);
  await ana.page.reload();
  await ana.isTold(/of different versions/);
  await ana.press("Emergency");
  await ana.dialog.getByLabel("Emergency text").fill(words);
  await ana.dialog.getByLabel("Send my name").check();
  await inspect(ana, "outdated");
  await ana.press("Send emergency text");
  const call = await callAt("desk", words);
  assert.match(call.line, /Anastasia/);
  await call.reply("A boat is coming");
  await ana.sees("A boat is coming");
  assert.equal(await ana.page.evaluate(() => location.href), WALK_UP);
});

test("a phone says that a call must be written again on the page of a gateway that reads no link", async () => {
  const { ana } = await resident("prepared phone");
  await ana.page.addInitScript(outdate, 4);
  await ana.page.reload();
  await ana.isTold(/of different versions/);
  await ana.press("Emergency");
  await ana.dialog.getByLabel("write the call again there").waitFor();
});

test("a walk-up page keeps its call where the gateway's own page could not start", async () => {
  const { ana } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.page.addInitScript(outdate, 4);
  await ana.page.reload();
  await ana.isTold(/open this address in a private tab/);
  await ana.call("The dyke has gone");
  await ana.sees("The dyke has gone");
  await ana.page.close();
  await phone.open(WALK_UP);
  await callAt("desk", "The dyke has gone");
});

test("known_issue_a_walk_up_page_offers_a_way_to_call_at_a_gateway_of_0_4_0", { todo: true }, async () => {
  const { ana } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.page.addInitScript(outdate, 4);
  await ana.page.reload();
  await ana.isTold(/private tab|of different versions/);
  assert.equal(await ana.page.getByText("open this address in a private tab").count(), 0);
});

// Over plain HTTP, a browser can't tell a host that serves the same address from the one that she started at.
test("a walk-up page warns that any Wi-Fi where it is opened could read what it has stored", async () => {
  const { ana } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.isTold(/or any Wi-Fi where you open this page, could read your messages and pose as you/);
  county.walkTo("ford");
  await ana.page.goto(`${WALK_UP}logo.svg`);
  const stored = await ana.page.evaluate(async () => {
    const result = (/** @type {IDBRequest} */ it) =>
      new Promise((resolve) => (it.onsuccess = () => resolve(it.result)));
    const blocks = (await result(indexedDB.open("harbor"))).transaction("blocks").objectStore("blocks");
    return new Blob(await result(blocks.getAll())).text();
  });
  await ana.page.close();
  assert(stored.includes("Anastasia"), "the warning is no longer needed");
});

test("a browser that has erased its storage is as a new one, and its first screen says that it may have", async () => {
  const { ana, reopen } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.page.goto(`${WALK_UP}logo.svg`);
  await ana.page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("harbor").onsuccess = resolve)));
  await ana.page.evaluate(() => localStorage.clear());
  await ana.page.context().clearCookies();
  const later = await reopen();
  await later.isTold(/A browser can erase this app’s identity and messages.*If you have started before, it may have/);
  await later.page.getByRole("button", { name: "Create my identity" }).waitFor();
});

test("a phone that is both outdated and from another county calls twice, with one press each time", async () => {
  const { ana } = await resident("prepared phone");
  county.walkTo("ford");
  await ana.page.addInitScript(outdate);
  for (const words of ["The bus has no fuel", "The driver is ill"]) {
    await ana.page.goto(PREPARED);
    await ana.isTold(/of different versions/);
    await ana.call(words);
    await callAt("host", words);
    await ana.sees(words);
  }
});

test("a stranger's link adds nothing to a resident's call until she sends it", async () => {
  const { ana } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.call("My mother can't breathe");
  await callAt("desk", "My mother can't breathe");
  const lured = await phone.open(`${WALK_UP}#call=False+alarm&label=5`);
  await lured.dialog.getByText("False alarm").waitFor();
  assert.doesNotMatch(await county.script("desk", "calls"), /False alarm/);
  await lured.press("Send emergency text");
  await callAt("desk", "False alarm");
});

test("a stranger's link begins no call until the resident sends it, nor gives a name that she has withheld", async () => {
  county.walkTo("quay");
  phone = new Phone(make, county.path(`profile-${++count}`));
  const ana = await phone.open(WALK_UP);
  await ana.page.getByLabel("Your name").fill("Philippa");
  await ana.page.getByLabel("Give my name").uncheck();
  await ana.press("Create my identity");
  await ana.isTold(/at quay/);
  const lured = await phone.open(`${WALK_UP}#call=Who+am+I&label=6&name=x`);
  await lured.dialog.getByText("Who am I").waitFor();
  assert.doesNotMatch(await county.script("desk", "calls"), /Who am I/);
  await lured.press("Send emergency text");
  assert.doesNotMatch((await callAt("desk", "Who am I")).line, /Philippa/);
});

// Phones that were put away have this form built in, so this link must never change.
const FROZEN_LINK = `${WALK_UP}#call=We+are+on+the+roof&label=71&call=Three+of+us&label=72&name=Eve&latitude=41.5&longitude=-71.3`;

test("the link of this release makes its calls once, even where the browser holds another county's identity", async () => {
  const { ana } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.page.close();
  county.walkTo("ford");
  for (let times = 0; times < 2; times++) {
    const eve = await phone.open(FROZEN_LINK);
    await eve.sees("Three of us");
    assert.equal(await eve.thread.getByText(/We are on the roof|Three of us/).count(), 2);
    await Promise.all(["We are on the roof", "Three of us"].map((words) => callAt("host", words)));
    await eve.page.close();
  }
});

/** Runs in the page. It sets SQLite's `user_version` in a walk-up phone's store, and returns the one before. */
async function setStoreVersion(/** @type {number} */ version) {
  const result = (/** @type {IDBRequest} */ it) => new Promise((resolve) => (it.onsuccess = () => resolve(it.result)));
  const transaction = (await result(indexedDB.open("harbor"))).transaction("blocks", "readwrite");
  const blocks = transaction.objectStore("blocks");
  const [places, all] = await Promise.all([blocks.getAllKeys(), blocks.getAll()].map(result));
  const at = all.findIndex((/** @type {Uint8Array} */ it) => new TextDecoder().decode(it).startsWith("app.db\0"));
  const old = all[at][4096 + 63];
  all[at][4096 + 63] = version;
  blocks.put(all[at], places[at]);
  await new Promise((resolve) => (transaction.oncomplete = resolve));
  return old;
}

test("a walk-up phone whose store is of a later release calls, and leaves that store as it is", async () => {
  const { ana, reopen } = await resident("walk-up phone");
  await ana.isTold(/at quay/);
  await ana.call("Before the move");
  await callAt("desk", "Before the move");
  await ana.page.goto(`${WALK_UP}logo.svg`);
  const version = await ana.page.evaluate(setStoreVersion, 200);
  const later = await reopen();
  await later.isTold(/can’t open what this phone has stored/);
  await later.call("At the older gateway");
  await callAt("desk", "At the older gateway");
  await later.page.close();
  assert.equal(await ana.page.evaluate(setStoreVersion, version), 200);
  await (await reopen()).isTold(/Before the move/);
});
