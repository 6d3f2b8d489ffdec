// A browser erases a prepared phone's storage, and a passkey brings the identity back. The passkeys are Chromium's virtual ones.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { County, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, WEB_HOST, WEB_NAME, Website } from "./website.js";

/** @import {Screen} from "../browser/screen.js" */

const SITE = PREPARED.replace(WEB_HOST, WEB_NAME);
const KEEP = "Keep my identity in a passkey";
const county = new County();
/** @type {Website} */
let website;

before(async () => {
  await county.start();
  website = new Website(county);
  await website.setUp(true);
});

after(async () => {
  await website.setUp(false);
  await county.close();
});

/**
 * @param {import("node:test").TestContext} context
 * @param {{hasPrf: boolean, hasLargeBlob: boolean}} abilities
 */
async function arrive(context, abilities) {
  const phone = new Phone("chromium", county.path(context.name.replace(/\W/g, "").slice(0, 40)));
  context.after(() => phone.close());
  const ana = await phone.open(`${SITE}logo.svg`);
  const session = await ana.page.context().newCDPSession(ana.page);
  await session.send("WebAuthn.enable");
  const kind = /** @type {const} */ ({ protocol: "ctap2", ctap2Version: "ctap2_1", transport: "internal" });
  const options = { ...kind, hasResidentKey: true, hasUserVerification: true, isUserVerified: true, ...abilities };
  await session.send("WebAuthn.addVirtualAuthenticator", { options });
  const open = async () => {
    await ana.page.goto(SITE);
    await ana.page.getByLabel("Your name").waitFor();
    await ana.page.getByText(/Storing the app|not stored/).waitFor({ state: "hidden" });
  };
  await open();
  await ana.page.getByLabel("Your name").fill("Ana");
  await ana.page.getByLabel("Home").selectOption("quay");
  const erase = async () => {
    await ana.page.goto(`${SITE}logo.svg`);
    await session.send("Storage.clearDataForOrigin", { origin: new URL(SITE).origin, storageTypes: "all" });
    await open();
  };
  return { ana, erase };
}

/** @param {Screen} ana */
async function cardOf(ana) {
  await ana.isTold(/at quay/);
  return String(await ana.page.evaluate(`import("./main.js").then(({ status }) => status().me.card)`));
}

for (const isNew of [true, false]) {
  test(`${isNew ? "a new" : "an old"} identity outlasts a browser that erases its storage`, async (context) => {
    const { ana, erase } = await arrive(context, { hasPrf: true, hasLargeBlob: !isNew });
    await ana.page.getByLabel(KEEP).setChecked(isNew);
    await ana.press("Create my identity");
    const card = await cardOf(ana);
    const offer = ana.page.getByRole("button", { name: KEEP });
    if (!isNew) {
      await ana.click(offer);
      await ana.press("Continue");
    }
    await until(async () => (await offer.count()) === 0 && (await ana.page.getByRole("dialog").count()) === 0);

    await erase();
    await ana.isTold(/A browser can erase this app’s identity and messages/);
    await county.script("ben", "send", "--to", card, "Are you there?");
    await website.setUp(false);
    context.after(() => website.setUp(true));
    await ana.press("Restore from a passkey");
    assert.equal(await cardOf(ana), card);
    await ana.isTold(/Are you there\?/);
    assert.deepEqual(ana.faults, []);
  });
}

test("a phone whose passkeys have no key says so, and the next press makes an identity without one", async (context) => {
  const { ana } = await arrive(context, { hasPrf: false, hasLargeBlob: false });
  await ana.page.getByText(/brings back your identity, though not your messages/).waitFor();
  await ana.press("Create my identity");
  await ana.isTold(/This device’s passkeys can’t keep this identity/);
  await ana.press("Create my identity");
  await ana.isTold(/at quay/);
});
