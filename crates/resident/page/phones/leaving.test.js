// A tab that goes without a word: closed just as it sends, or suspended by a browser that doesn't tell it so.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { County, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

const county = new County();
const phone = new Phone("chromium", county.path("profile"));
/** @type {Website} */
let website;
/** @type {import("../browser/screen.js").Screen} */
let ana;

before(async () => {
  await county.start();
  website = new Website(county);
  await website.setUp(true);
  ana = await phone.prepare("Ana", "quay");
  await ana.page.evaluate(
    `import("./main.js").then(({ ask }) => ask("add_contact", { card: ${JSON.stringify(county.benCard)}, name: "Ben", replace: false }))`,
  );
});

afterEach(async (context) => {
  if ("passed" in context && !context.passed) console.log("On screen:", JSON.stringify(await phone.words()));
});

after(async () => {
  await phone.close();
  await website.setUp(false);
  await county.close();
});

test("a text that the app had not stored when its tab was closed is sent by the next, once", async () => {
  const draft = () => ana.page.getByRole("textbox", { name: "Message" });
  await ana.openChat("Ben");
  await draft().fill("The bridge");
  await ana.page.waitForFunction(() => sessionStorage.getItem("unsaved memos") === "{}");
  await stallEngine();
  await ana.say("The bridge is out");
  for (let tabs = 0; tabs < 2; tabs++) {
    await closeAndOpen();
    await ana.openChat("Ben");
    await ana.sees("The bridge is out", "Delivered");
    await until(() => ana.page.evaluate(() => localStorage.getItem("left sends") === null));
    await ana.page.waitForFunction(() => (sessionStorage.getItem("unsaved memos") ?? "{}") === "{}");
    assert.equal(await draft().inputValue(), "");
    assert.equal(await ana.page.locator("#chat").getByText("The bridge is out").count(), 1);
  }
});

/** From now on the engine hears nothing, as when it is busy with a large file. */
function stallEngine() {
  return ana.page.evaluate(() => void (Worker.prototype.postMessage = () => {}));
}

async function closeAndOpen() {
  const closed = ana.page.waitForEvent("close");
  await ana.page.close({ runBeforeUnload: true });
  await closed;
  ana = await phone.open(PREPARED);
}

test("so are a call and its copy to a contact, and the file that held them up is said not to have gone", async () => {
  const words = "The water is in the house";
  await stallEngine();
  await ana.pick("Attach a photo or file", {
    name: "deeds.pdf",
    mimeType: "application/pdf",
    buffer: Buffer.from("x"),
  });
  await ana.dialog.waitFor();
  await ana.press("Send");
  await ana.press("Close");
  await ana.dialog.waitFor({ state: "hidden" });
  await ana.press("Send an emergency text");
  await ana.dialog.getByLabel("Emergency text").fill(words);
  await ana.dialog.getByLabel("Ben").check();
  await ana.press("Send emergency text");
  await closeAndOpen();
  await ana.isTold(/Not sent, as the page was closed too soon: deeds.pdf/);
  await ana.openChat("Ben");
  await ana.sees(words, "Delivered");
  await until(async () => (await county.script("desk", "calls")).includes(words));
  await closeAndOpen();
  await ana.openChat("Emergency call");
  await ana.sees(words);
  assert.equal(await ana.thread.getByText(words).count(), 1);
});

test("texts that a second tab takes over go once and in order, and the first tab offers neither again", async () => {
  const [first, texts] = [ana, ["Meet at the school", "No, at the church"]];
  await first.openChat("Ben");
  await stallEngine();
  for (const text of texts) await first.say(text);
  const second = await phone.open(PREPARED);
  await first.isTold(/“Meet at the school” may not have gone yet.*“No, at the church” may not/);
  await second.isTold(/at quay/);
  await first.press("Use it here");
  await first.sees(texts[1], "Delivered");
  assert.equal(await first.page.getByRole("textbox", { name: "Message" }).inputValue(), "");
  const [{ key }] = await county.list("ben");
  const came = (await county.list("ben", String(key))).map(({ text }) => String(text));
  assert.deepEqual(
    came.filter((text) => /school|church/.test(text)),
    texts,
  );
  await second.page.close();
});

// This shows the bug, and that help can be called meanwhile. Once it is mended, the newer tab has her own identity.
test("known_issue_a_newer_tab_gets_the_app_from_one_that_is_suspended_untold", async () => {
  await ana.page.addInitScript(() => void (BroadcastChannel.prototype.addEventListener = () => {}));
  await ana.page.reload();
  await ana.page.locator("#me", { hasText: "at quay" }).waitFor({ state: "attached" });
  const newer = await phone.open(PREPARED);
  await newer.isTold(/open in another tab, which doesn’t answer/);
  await newer.call("The roof is off");
  await until(async () => (await county.script("desk", "calls")).includes("The roof is off"));
  await ana.page.close();
  ana = await phone.open(PREPARED);
  await ana.openChat("Ben");
  await ana.sees("The bridge is out");
});
