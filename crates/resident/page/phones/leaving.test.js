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
  // The engine hears nothing more, as when it is busy with a large file.
  await ana.page.evaluate(() => void (Worker.prototype.postMessage = () => {}));
  await ana.say("The bridge is out");
  for (let tabs = 0; tabs < 2; tabs++) {
    const closed = ana.page.waitForEvent("close");
    await ana.page.close({ runBeforeUnload: true });
    await closed;
    ana = await phone.open(PREPARED);
    await ana.openChat("Ben");
    await ana.sees("The bridge is out", "Delivered");
    await until(() => ana.page.evaluate(() => localStorage.getItem("left sends") === null));
    await ana.page.waitForFunction(() => (sessionStorage.getItem("unsaved memos") ?? "{}") === "{}");
    assert.equal(await draft().inputValue(), "");
    assert.equal(await ana.page.locator("#chat").getByText("The bridge is out").count(), 1);
  }
});

test("known_issue_a_newer_tab_gets_the_app_from_one_that_is_suspended_untold", async () => {
  await ana.page.addInitScript(() => void (BroadcastChannel.prototype.addEventListener = () => {}));
  await ana.page.reload();
  await ana.page.locator("#me", { hasText: "at quay" }).waitFor({ state: "attached" });
  const newer = await phone.open(PREPARED);
  // This shows the bug. Once that is mended, the newer tab is told that it is at quay.
  await newer.isTold(/open in another tab/);
});
