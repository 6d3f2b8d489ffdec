// A tab that the phone freezes, a site that hangs, an update at the wrong moment, and a picture that crashes the decoder.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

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

// What the last test closed is a step back in the history, which would abort a reload.
beforeEach(() => ana.page.waitForFunction(() => history.state.depth === 0));

afterEach(async (context) => {
  if ("passed" in context && !context.passed) console.log("On screen:", JSON.stringify(await phone.words()));
});

after(async () => {
  await phone.close();
  await website.setUp(false);
  await county.close();
});

/** Runs in the page. Four corner squares that are close together, as the bytes of a PNG. */
async function drawSquares() {
  const canvas = new OffscreenCanvas(52, 99);
  const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.fillStyle = "white";
  pen.fillRect(0, 0, canvas.width, canvas.height);
  for (const [left, top, module] of [
    [20, 43, 2],
    [8, 47, 2],
    [26, 60, 2],
    [18, 63, 1],
  ]) {
    ["black", "white", "black"].forEach((colour, ring) => {
      pen.fillStyle = colour;
      pen.fillRect(left + ring * module, top + ring * module, (7 - 2 * ring) * module, (7 - 2 * ring) * module);
    });
  }
  return [...new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer())];
}

test("a picture that crashes the decoder is no code, and the next one is read", async () => {
  const choose = (/** @type {Buffer} */ buffer) =>
    ana.pick("Read a photo of a QR code", { name: "a.png", mimeType: "image/png", buffer });
  await ana.click(ana.page.locator("#show-card"));
  const ownCode = await ana.dialog.getByRole("img").screenshot();
  await ana.page.keyboard.press("Escape");
  await ana.click(ana.page.locator("#add-contact"));
  await choose(Buffer.from(await ana.page.evaluate(drawSquares)));
  await ana.isTold(/No QR code can be read/);
  await choose(ownCode);
  await ana.isTold(/your own card/);
  await ana.page.keyboard.press("Escape");
});

test("a newer tab gets the app from one that is frozen", async () => {
  const frozen = ana;
  // A driven tab is never frozen for good, so this one is told so, and then hears nothing from other tabs.
  await frozen.page.addInitScript(() => void (BroadcastChannel.prototype.addEventListener = () => {}));
  await frozen.page.reload();
  await frozen.isTold(/at quay/);
  await frozen.page.evaluate(() => document.dispatchEvent(new Event("freeze")));
  ana = await phone.open(PREPARED);
  await ana.isTold(/at quay/);
  await frozen.page.close();
  await ana.page.evaluate(() => ["freeze", "resume"].forEach((name) => document.dispatchEvent(new Event(name))));
  await ana.openChat("Ben");
  await ana.say("After the thaw");
  await ana.sees("After the thaw", "Delivered");
  await ana.press("Back to conversations");
});

test("a tab that gives way in the middle of drawing reports no error", async () => {
  const older = ana;
  // Its engine answers nothing from here on, so a question is open when the newer tab comes.
  await older.page.evaluate(`Worker.prototype.postMessage = (sent) => (window.hasAsked ||= "line" in sent); undefined`);
  await older.click(older.list.getByRole("button", { name: /Ben/ }));
  await older.page.waitForFunction("window.hasAsked");
  ana = await phone.open(PREPARED);
  await older.isTold(/open in another tab/);
  await ana.isTold(/at quay/);
  assert.deepEqual(older.faults, []);
  await older.page.close();
});

test("a stored app doesn't say that it is storing while its site hangs", async () => {
  website.hangs = true;
  website.requests.length = 0;
  await ana.page.reload();
  await until(() => website.requests.includes("/reach/service.js"));
  await ana.page.reload();
  await ana.isTold(/at quay/);
  assert.equal(await ana.page.getByText("Storing the app").count(), 0);
  website.hangs = false;
  await website.setUp(false);
  await website.setUp(true);
});

test("Emergency opens though an update takes over after the press", async () => {
  website.publishWith(`document.body.dataset.version = "new";`, { removesOld: true });
  await ana.page.reload();
  await until(() => ana.page.evaluate(async () => Boolean((await navigator.serviceWorker.getRegistration())?.waiting)));
  await ana.page.addInitScript(() =>
    addEventListener("load", () => document.body.dataset.version || document.getElementById("emergency")?.click()),
  );
  await ana.page.reload();
  await ana.page.locator("body[data-version=new]").waitFor();
  await ana.dialog.getByLabel("Emergency text").waitFor();
});
