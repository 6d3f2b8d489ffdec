// Two new residents use the page in headless Chromium, on a village of real node processes and emulated radios.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { LAPTOP, PHONE, Screen } from "./screen.js";
import { begin } from "./story.js";

const MARKED_NAME = `<b>Ines</b><img src=x onerror=alert(1)>`;
const MARKED_TEXT = `<script>alert(1)</script> &amp; <a href="javascript:alert(1)">tap</a>`;
const PASSPHRASE = "seven wet gulls";

test("two residents weather a storm", { timeout: 900_000 }, async (context) => {
  const { village, browser, step } = await begin(context);
  const [inesApp, omarApp] = await Promise.all([village.startApp("ines"), village.startApp("omar")]);
  const ines = await Screen.open(browser, inesApp.link, LAPTOP);
  const omar = await Screen.open(browser, omarApp.link, PHONE);
  const desk = await Screen.open(browser, village.desk.link, LAPTOP);

  await step("they make identities at opposite ends of the village", async () => {
    for (const [screen, name, home] of /** @type {const} */ ([
      [ines, MARKED_NAME, village.ana.home],
      [omar, "Omar Haddad", village.ben.home],
    ])) {
      await screen.page.getByLabel("Region plan").setInputFiles(village.plan);
      await screen.press("Continue");
      await screen.page.getByLabel("Your name").fill(name);
      await screen.page.getByLabel("Home").selectOption(home);
      await screen.inspect("welcome");
      await screen.press("Create my identity");
      await screen.isTold(/Connected: messages arrive in seconds/);
      assert.equal(new URL(screen.page.url()).hash, "");
    }
  });

  await step("they exchange cards, one as a QR code and one as text", async () => {
    await Promise.all([ines.press("My card"), omar.press("My card")]);
    const buffer = await ines.dialog.getByRole("img", { name: "QR code" }).screenshot();
    const omarsCard = await omar.dialog.getByLabel("Card as text").inputValue();
    await omar.inspect("card");
    await Promise.all([ines.page.keyboard.press("Escape"), omar.press("Close")]);

    await omar.press("Add a contact");
    await omar.pick("Read a photo of a QR code", { name: "qr.png", mimeType: "image/png", buffer });
    await omar.isTold(/Card found/);
    await omar.inspect("add");
    await omar.press("Add");
    await omar.page.getByRole("heading", { name: MARKED_NAME }).waitFor();

    await ines.press("Add a contact");
    await ines.dialog.getByLabel("Their card").fill(omarsCard.slice(0, -1));
    await ines.isTold(/cut short or mistyped/);
    await ines.dialog.getByLabel("Their card").fill(`> ${omarsCard.slice(0, 50)}\n> ${omarsCard.slice(50)}. Love, O.`);
    await ines.isTold(/Card found/);
    await ines.press("Add");
    await ines.page.getByRole("heading", { name: "Omar Haddad" }).waitFor();
  });

  await step("their safety numbers match", async () => {
    await Promise.all([ines.press("Contact details"), omar.press("Contact details")]);
    const [hers, his] = await Promise.all([ines, omar].map(({ page }) => page.locator(".safety-number").textContent()));
    assert.match(hers ?? "", /^(\d{5} ){12}$/);
    assert.equal(hers, his);
    await omar.inspect("details");
    await Promise.all([ines.press("Mark as verified"), omar.press("Mark as verified")]);
    await Promise.all([ines.isTold(/^Verified/), omar.isTold(/^Verified/)]);
  });

  await step("they chat, and markup stays text", async () => {
    await ines.page.getByRole("textbox", { name: "Message" }).pressSequentially(`${MARKED_TEXT}\n`);
    await omar.sees(MARKED_TEXT);
    await ines.sees(MARKED_TEXT, "Delivered");
    await omar.say("The wind is picking up here 🌊");
    await ines.sees("The wind is picking up here 🌊");
    for (const { page } of [ines, omar])
      assert.equal(await page.locator("body :is(b, a, script, [onerror])").count(), 0);
  });

  await step("a photo is shown", async () => {
    const buffer = await desk.page.screenshot();
    await ines.pick("Attach a photo or file", { name: "quay.png", mimeType: "image/png", buffer });
    await ines.dialog.waitFor();
    await ines.inspect("attach");
    await ines.press("Send");
    await omar.page.waitForFunction(
      () => /** @type {HTMLImageElement?} */ (document.querySelector("ol img"))?.naturalWidth,
    );
  });

  // Random bytes don't compress, so the radios need many minutes for these.
  const survey = { name: "survey.bin", mimeType: "application/octet-stream", buffer: randomBytes(150_000) };

  await step("the fiber is lost, and a text overtakes a file and leaves a gap", async () => {
    await village.pressEnter();
    await ines.isTold(/Radio only.*: texts take about/);
    await ines.pick("Attach a photo or file", survey);
    await ines.isTold(/146 KB · about \d+ \w+ by radio/);
    await ines.press("Send");
    await ines.sees(survey.name, "Saved");
    await ines.say("The internet is down. Did the survey reach you?");
    await omar.sees("Did the survey reach you?");
    const [gap, text] = (await omar.thread.getByRole("listitem").allTextContents()).slice(-2);
    assert.match(`${gap} / ${text}`, /still on its way \/ .*Did the survey/);
    await Promise.all([omar.inspect("gap"), ines.inspect("radio")]);
  });

  await step("a file that the radios can’t carry is refused, with the size that they can", async () => {
    await ines.pick("Attach a photo or file", { ...survey, name: "film.bin", buffer: randomBytes(8_300_000) });
    await ines.dialog.waitFor();
    await ines.press("Send");
    await ines.sees("film.bin", "Not sent", /too large for the gateways and links that work now. Send up to \d/);
    await ines.list.getByText("Not delivered").waitFor();
    await ines.inspect("refused");
  });

  await step("a photo that the radios would refuse is not offered with a time", async () => {
    const noise = await ines.page.evaluate(() => {
      const canvas = Object.assign(document.createElement("canvas"), { width: 1000, height: 1000 });
      canvas.getContext("2d")?.putImageData(
        new ImageData(
          new Uint8ClampedArray(4e6).map(() => 256 * Math.random()),
          1000,
        ),
        0,
        0,
      );
      return canvas.toDataURL().split(",")[1];
    });
    await ines.pick("Attach a photo or file", {
      name: "noise.png",
      mimeType: "image/png",
      buffer: Buffer.from(noise, "base64"),
    });
    await ines.dialog
      .locator(".choice", { hasText: "Original" })
      .getByText(/the radios can’t take it now/)
      .waitFor();
    await ines.press("Close");
    await ines.dialog.waitFor({ state: "detached" });
  });

  await step("a double click on Send again sends one", async () => {
    const [films, again] = [
      ines.thread.getByText("film.bin"),
      ines.thread.getByRole("button", { name: "Send again", exact: true }),
    ];
    await again.dblclick();
    await ines.sees("film.bin", "Sent again below");
    await ines.sees("film.bin", "Not sent");
    assert.deepEqual([await films.count(), await again.count()], [2, 1]);
  });

  await step("a file that is on its way can be cancelled", async () => {
    await ines.pick("Attach a photo or file", { ...survey, name: "mistake.bin", buffer: randomBytes(20_000) });
    await ines.dialog.waitFor();
    await ines.press("Send");
    await ines.sees("mistake.bin", "Saved");
    await ines.click(ines.thread.getByRole("button", { name: /Saved/ }).last());
    await ines.dialog.waitFor();
    await ines.press("Stop sending");
    await ines.sees("mistake.bin", "Cancelled");
  });

  await step("a call reaches the desk by radio, and is answered", async () => {
    await omar.press("Send an emergency text");
    await omar.dialog.getByLabel("Emergency text").fill("å".repeat(100));
    await omar.isTold(/Letters to remove: 1$/);
    await omar.dialog.getByLabel("Emergency text").fill("Water in the cellar at 4 Quay Lane. Two adults.");
    await omar.isTold(/Letters left: 152/);
    await omar.inspect("emergency");
    await omar.press("Send emergency text");
    await omar.sees("4 Quay Lane", "Shown at a desk");

    village.script("ines", "send", "--to", "village dispatch", "Is the school open as a shelter?");
    await desk.page.getByRole("button", { name: "Messages 1" }).waitFor();
    assert.match(await desk.list.getByRole("listitem").innerText(), /Omar.*New.*4 Quay Lane/s);
    await desk.click(desk.list.getByText("4 Quay Lane"));
    await desk.say("A boat is on its way.");
    await omar.sees("A boat is on its way.");
    await desk.inspect("desk");
    await desk.press("Close the call");
    await omar.isTold(/has closed your call/);
    await desk.list.getByRole("listitem").waitFor({ state: "hidden" });
  });

  await step("the fiber is repaired, and the gap fills in its place", async () => {
    await omar.openChat(MARKED_NAME);
    await omar.sees("still on its way");
    await village.pressEnter();
    await omar.sees(survey.name);
    const [file, text] = (await omar.thread.getByRole("listitem").allTextContents()).slice(-2);
    assert.match(`${file} / ${text}`, /survey.bin.*arrived late \/ .*Did the survey/);
    assert.deepEqual(readFileSync(await omar.save("Save survey.bin 146 KB")), survey.buffer);
    await ines.sees(survey.name, "Delivered");
  });

  await step("a stranger is blocked, and a new key under an old name is pointed out", async () => {
    const card = village.script("other", "--region", village.plan, "init", "Omar Haddad", village.ana.home);
    village.script("other", "send", "--to", village.script("ines", "card"), "It is me, I have a new phone");
    await ines.openChat("Omar Haddad (unconfirmed)");
    await ines.inspect("stranger");
    await ines.press("Block");
    await ines.isTold(/They are not told/);
    await ines.press("Block");
    await ines.isTold(/You blocked them/);
    await ines.press("Unblock");
    await ines.isTold(/^Not a contact/);
    await ines.press("Add a contact");
    await ines.dialog.getByLabel("Their card").fill(card);
    await ines.isTold(/Card found/);
    await ines.press("Add");
    await ines.isTold(/someone pretending/);
    await ines.press("Use the new key");
    await ines.sees("belongs to another key");
    await ines.openChat("Omar Haddad (old key)");
    assert.doesNotMatch(await ines.page.locator("#chat-about").innerText(), /Verified/);
  });

  await step("a backup carries an identity and its history to another device", async () => {
    await omar.press("Back to conversations");
    await omar.list.waitFor();
    await omar.inspect("list");
    await omar.press("Settings");
    await omar.press("Back up");
    for (const box of await omar.dialog.getByLabel("Passphrase").all()) await box.fill(PASSPHRASE);
    const backup = await omar.save("Save the backup");
    await omar.page.keyboard.press("Escape");
    await omar.openChat(MARKED_NAME);
    await omar.say("From the old phone");
    await omar.sees("From the old phone", "Delivered");
    await omar.press("Back to conversations");
    const moved = await Screen.open(browser, (await village.startApp("moved")).link, PHONE);
    await moved.press("Restore from a backup");
    await moved.dialog.getByLabel("Backup").setInputFiles(backup);
    await moved.dialog.getByLabel("Passphrase").fill(PASSPHRASE);
    await moved.press("Restore");
    await omar.isTold(/Your messages go to another device/);
    await omar.inspect("displaced");
    await omar.press("Use this device");
    await moved.isTold(/Your messages go to another device/);
    await omarApp.stop();
    await omar.isTold(/can’t reach the app/);
    await moved.openChat(MARKED_NAME);
    await moved.sees(MARKED_TEXT);
    await moved.say("Back again");
    await moved.sees("Back again", "Delivered");
    await ines.sees("written on two copies of their app");
    assert.deepEqual(
      [ines, omar, desk, moved].flatMap(({ faults }) => faults),
      [],
    );
  });

  await step("without its link, the page shows nothing", async () => {
    const other = await Screen.open(browser, new URL(inesApp.link).origin, LAPTOP);
    await other.isTold(/can’t reach the app/);
    assert.doesNotMatch(await other.page.content(), /Omar|Ines/);
  });
});
