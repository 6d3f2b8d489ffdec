// One phone's life through a storm, against real gateways. BROWSER and WAY choose the phone: see run-tests.sh.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";

import { County, DESK, WALK_UP, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, WEB_HOST, Website } from "./website.js";

const make = process.env.BROWSER === "firefox" ? "firefox" : "chromium";
const isWalkUp = process.env.WAY !== "prepared";
const link = isWalkUp ? WALK_UP : PREPARED;
const PASSPHRASE = "correct horse battery";

const county = new County();
const phone = new Phone(make, county.path("profile"));
/** @type {Website} */
let website;
/** @type {import("../browser/screen.js").Screen} */
let ana;

before(async () => {
  await county.start();
  website = new Website(county);
});

afterEach(async (context) => {
  if ("passed" in context && !context.passed)
    console.log("On screen:", JSON.stringify(await ana.page.locator("body").innerText()));
});

after(async () => {
  await phone.close();
  await website.setUp(false);
  await county.close();
});

/** @param {string[]} words A text, or `--file` and a path */
const benSends = (...words) => county.script("ben", "send", "--to", "Ana", ...words);
const benDelivers = (/** @type {string} */ text) => benSends(text, "--until", "delivered", "--timeout-s", "180");
const benHas = async (/** @type {string} */ state) =>
  (await county.list("ben", "Ana")).filter((it) => it.state === state);

/** @param {string | RegExp} text */
function lines(text) {
  return ana.thread.getByRole("listitem").filter({ hasText: text });
}

async function reopen() {
  ana = await phone.open(link);
  await ana.openChat("Ben");
}

/** @param {string} words */
async function talk(words) {
  await ana.say(`Ana: ${words}`);
  await ana.sees(`Ana: ${words}`, "Delivered");
  await benDelivers(`Ben: ${words}`);
  await ana.sees(`Ben: ${words}`);
  assert.equal(await lines(words).count(), 2);
  assert.deepEqual(ana.faults, []);
}

/** @param {string} text */
async function callForHelp(text) {
  await ana.click(
    ana.page.getByRole("button", { name: /^(Emergency|Send an emergency text)$/ }).filter({ visible: true }),
  );
  await ana.dialog.getByLabel("Emergency text").fill(text);
  await ana.press("Send emergency text");
  await ana.sees(text, "Shown at a desk");
  assert((await county.script("desk", "calls")).includes(text));
}

async function openSettings() {
  await ana.press("Back to conversations");
  await ana.press("Settings");
}

async function backUp() {
  await ana.press("Back up");
  await ana.dialog.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  await ana.dialog.getByLabel("Passphrase again").fill(PASSPHRASE);
  return phone.download(() => ana.press("Save the backup"));
}

/** @param {Buffer} buffer */
async function restoreInPreparedApp(buffer) {
  await website.setUp(true);
  ana = await phone.open(PREPARED);
  await ana.press("Restore from a backup");
  await ana.dialog.getByLabel("Backup").setInputFiles({ name: "backup", mimeType: "application/octet-stream", buffer });
  await ana.dialog.getByLabel("Passphrase").fill(PASSPHRASE);
  await ana.press("Restore");
  await ana.openChat("Ben");
}

if (isWalkUp) {
  test("a newcomer calls for help and reads the answer, before the text model has come", async () => {
    const browser = await phone.start();
    await browser.route("**/text-v1.bin", (route) => route.abort());
    ana = await phone.open(link);
    await ana.isTold(/Less private/);
    await ana.page.getByLabel("Your name").fill("Ana");
    assert.equal(await ana.page.getByRole("button", { name: "Restore from a backup" }).count(), 0);
    await ana.press("Create my identity");
    await callForHelp("Water in the kitchen at 4 Quay Street");

    const [caller] = await county.list("desk");
    assert.equal(caller.is_walk_up, true);
    await county.script("desk", "send", "--to", String(caller.key), "A boat is on its way to you");
    await ana.sees("A boat is on its way to you");
    await browser.unrouteAll();
    await ana.isTold(/Less private/);
  });
} else {
  test("a phone that was prepared at home opens with no internet, finds a gateway and calls for help", async () => {
    county.walkTo("nowhere");
    await website.setUp(true);
    ana = await phone.open(link);
    await ana.page.getByLabel("Your name").fill("Ana");
    await ana.page.getByText(/Storing the app|not stored/).waitFor({ state: "hidden" });
    await ana.page.getByLabel("Home").selectOption("quay");
    await ana.press("Create my identity");
    await ana.isTold(/No gateway in reach/);
    await phone.close();
    await website.setUp(false);

    ana = await phone.open(link);
    await ana.isTold(/No gateway in reach/);
    county.walkTo("quay");
    await callForHelp("Water in the kitchen at 4 Quay Street");
    assert.equal((await county.list("desk"))[0].is_walk_up, false);
    // The phone came by its data channel, and not by a WebSocket.
    assert.doesNotMatch(county.runAt("quay", "ss -Htn sport = 4557"), /ESTAB.*10\.73\.0\.50/);
  });
}

test("cards, texts and files pass both ways", async () => {
  await ana.press("Back to conversations");
  await ana.press("My card");
  const shared = await ana.dialog.getByRole("textbox").inputValue();
  await ana.page.keyboard.press("Escape");
  await county.script("ben", "add", shared, "--name", "Ana");
  if (isWalkUp) {
    await ana.press("Add a contact");
    await ana.dialog.getByLabel("Their card").fill(county.benCard);
  } else {
    assert(shared.startsWith(`${link}#name=Ana&card=HARBOR`), shared);
    await ana.dialog.waitFor({ state: "detached" });
    await ana.page.evaluate((card) => void (location.hash = `name=Ben&card=${card}`), county.benCard.split(" ")[1]);
  }
  await ana.isTold(/Card found/);
  await ana.press("Add");
  if (isWalkUp) {
    await ana.say("Too soon");
    await ana.isTold(/This is less private/);
    await ana.press("Close");
    assert.equal(await ana.page.getByRole("textbox", { name: "Message" }).inputValue(), "Too soon");
    await ana.dialog.waitFor({ state: "detached" });
    await ana.press("Agree");
    await ana.page.getByRole("button", { name: "Agree" }).waitFor({ state: "detached" });
    await county.script("ben", "agree", "Ana");
    assert.equal(await ana.page.locator("#composer-problem").textContent(), "");
  }
  await talk("are you safe?");
  assert.equal((await county.list("ben")).find((it) => it.name === "Ana")?.is_walk_up, isWalkUp);

  const bytes = randomBytes(3 << 20);
  writeFileSync(county.path("map.bin"), bytes);
  await benSends("--file", county.path("map.bin"), "--until", "delivered", "--timeout-s", "180");
  assert(
    bytes.equals(await phone.download(() => ana.click(lines("map.bin").getByRole("button", { name: /map.bin/ })))),
  );
  await ana.pick("Attach a photo or file", { name: "back.bin", mimeType: "application/octet-stream", buffer: bytes });
  await ana.click(ana.dialog.getByRole("button", { name: "Send" }));
  await ana.sees("back.bin", "Delivered");
  await county.script("ben", "save", String((await benHas("received")).at(-1)?.id), county.path("back.bin"));
  assert(readFileSync(county.path("back.bin")).equals(bytes));
  if (make === "chromium") await ana.inspect(isWalkUp ? "walk-up" : "prepared");
});

if (!isWalkUp) {
  test("the list shows before the engine has started, with nothing that was deleted, and no press is lost", async () => {
    await ana.say("Soon deleted");
    await ana.sees("Soon deleted", "Delivered");
    const lastList = () => ana.page.evaluate(`caches.match("last-list").then((it) => it?.text() ?? "")`).then(String);
    await until(async () => (await lastList()).includes("Soon deleted"));
    await ana.page.evaluate(`import("./main.js").then(async ({ ask }) => {
      const { last } = await ask("open", { contact: "Ben" });
      await ask("erase", { message: last.id });
    })`);
    await until(async () => !(await lastList()).includes("Soon deleted"));
    await ana.press("Back to conversations");

    // Whoever has this lock keeps the next engine from starting.
    const holder = await phone.open(`${link}logo.svg`);
    await holder.page.evaluate(`void navigator.locks.request("store", () => new Promise(() => {}))`);
    await ana.page.bringToFront();
    await ana.page.reload();
    await ana.list.getByText("back.bin").waitFor();
    await ana.isTold(/Not connected/);
    await ana.press("Emergency");
    await holder.page.close();
    await ana.dialog.getByLabel("Emergency text").waitFor();
    await ana.press("Close");
    await ana.openChat("Ben");
  });
}

test("texts go by radio when the fiber is cut", async () => {
  county.cutFiber(true);
  await talk("by radio");
  county.cutFiber(false);
  await ana.isTold(/arrive in seconds/);
});

test("a browser that is killed while mail comes shows each message once", async () => {
  const texts = Array.from({ length: 60 }, (_, at) => `Count ${at}.`);
  const before = (await benHas("delivered")).length;
  const sending = (async () => {
    for (const text of texts) await benSends(text);
  })();
  for (const count of [5, 20]) {
    await until(async () => (await benHas("delivered")).length >= before + count);
    await phone.kill();
    await reopen();
  }
  await sending;
  await until(async () => (await benHas("delivered")).length === before + texts.length);
  await ana.sees("Count 59.");
  assert.deepEqual(
    (await lines(/Count \d/).allTextContents()).map((line) => /Count \d+\./.exec(line)?.[0]),
    texts,
  );
});

test("the newest tab has the app, and an older one can take it back", async () => {
  const first = ana;
  await reopen();
  await first.isTold(/open in another tab/);
  await talk("in the second tab");
  const second = ana;
  ana = first;
  await ana.page.bringToFront();
  await ana.press("Use it here");
  await second.isTold(/open in another tab/);
  await ana.sees("Ben: in the second tab");
  await talk("in the first tab");
  await second.page.close();
});

test("the phone keeps its identity on a walk from one gateway to another", async () => {
  county.walkTo("nowhere");
  await ana.isTold(/No gateway in reach/);
  await ana.say("Written on the way");
  await benSends("Sent while you walked");
  county.walkTo("hill");
  await ana.sees("Written on the way", "Delivered");
  await ana.sees("Sent while you walked");
  await ana.page.reload();
  await ana.page.getByText("at hill").waitFor({ state: "attached" });
  await talk("on the hill");
  county.walkTo("quay");
  await ana.page.getByText("at quay").waitFor({ state: "attached" });
  await talk("home again");
});

test("a full phone acknowledges nothing that it can't keep, and still calls for help", async () => {
  await phone.fillUp(link);
  await reopen();
  writeFileSync(county.path("film.bin"), randomBytes(7 << 20));
  for (let count = 0; count < 3; count++) await benSends("--file", county.path("film.bin"));
  await ana.isTold(/device is (almost )?full/);
  await callForHelp("The phone is full and the roof is off");
  assert.equal((await county.list("ben", "Ana")).at(-1)?.state, "saved");
  await ana.openChat("Ben");
  await ana.sees("Ben: are you safe?");

  await ana.page.evaluate(() => new Promise((resolve) => (indexedDB.deleteDatabase("junk").onsuccess = resolve)));
  await until(async () => (await county.list("ben", "Ana")).slice(-3).every(({ state }) => state === "delivered"));
  await talk("there is room again");
  assert.equal(await lines("film.bin").count(), 3);
  await phone.close();
  await reopen();
});

test("reloads that cut the engine's download short do no harm", async () => {
  for (let count = 0; count < 10; count++) await ana.page.reload();
  await ana.sees("Ben: there is room again");
  await talk("after ten reloads");
});

test("an update keeps the history, and half of one changes nothing", async () => {
  county.amend((region) => region.replace(DESK, "Storm Desk"));
  if (isWalkUp) {
    county.nodes.quay.kill("SIGHUP");
    const plan = readFileSync(county.plan);
    await until(async () => plan.equals(Buffer.from(await (await fetch(`${WALK_UP}region.plan`)).arrayBuffer())));
  } else {
    const isWaiting = () =>
      ana.page.evaluate(async () => Boolean((await navigator.serviceWorker.getRegistration())?.waiting));
    website.publish();
    website.publishWith(`document.body.dataset.version = "new";`);
    const main = county.path("www/reach/main.js");
    const newMain = readFileSync(main);
    writeFileSync(main, newMain.subarray(0, 100));
    await website.setUp(true);
    website.requests.length = 0;
    await ana.page.reload();
    await until(() => website.requests.includes("/reach/main.js"));
    await talk("during a broken update");
    assert(!(await isWaiting()));

    writeFileSync(main, newMain);
    await ana.page.reload();
    await ana.sees("Ben: during a broken update");
    await until(isWaiting);
    assert(!website.requests.includes("/reach/text-v1.bin"));
    await website.setUp(false);
  }
  await ana.page.reload();
  if (!isWalkUp) await ana.page.locator("body[data-version=new]").waitFor();
  await ana.sees("Ben: are you safe?");
  const desks = await ana.page.evaluate(`import("./main.js").then((it) => it.status().desks.map((it) => it.name))`);
  assert.deepEqual(desks, ["Storm Desk"]);
  await talk("after the update");
});

if (isWalkUp) {
  test("the identity moves to the prepared app, and stays marked", async () => {
    await openSettings();
    await ana.press("Move to a safer app");
    assert.equal(await ana.dialog.getByRole("button", { name: "Erase this copy" }).count(), 0);
    const backup = await backUp();
    await benSends("Sent between the backup and the erasing");
    await ana.press("Erase this copy");
    await ana.press("Erase this copy");
    await ana.isTold(/Welcome to Harbor Reach/);
    await restoreInPreparedApp(backup);
    await ana.sees("Sent between the backup and the erasing");
    await talk("from the safer app");
    await openSettings();
    await ana.isTold(/may know its keys/);
  });

  test("a page whose storage is erased says so, and takes no more mail", async () => {
    ana = await phone.open(link);
    await ana.page.getByLabel("Your name").fill("Cy");
    await ana.press("Create my identity");
    await ana.isTold(/at quay/);
    await ana.page.evaluate(() => void indexedDB.deleteDatabase("harbor"));
    await ana.isTold(/has erased this app’s data/);
    await ana.press("Start again");
    await ana.isTold(/Welcome to Harbor Reach/);
  });
} else {
  test("a page whose storage is evicted says so and takes no more mail, which a backup then gets", async () => {
    await openSettings();
    const backup = await backUp();
    await website.setUp(true);
    await (await phone.open(`https://${WEB_HOST}/evict`)).page.close();
    await benSends("Sent after the eviction");
    await ana.isTold(/has erased this app’s data/);
    assert.equal((await county.list("ben", "Ana")).at(-1)?.state, "saved");
    await restoreInPreparedApp(backup);
    await ana.sees("Sent after the eviction");
    await talk("from the backup");
  });
}
