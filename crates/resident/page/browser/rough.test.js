// The page where things go wrong around it: no gateway, a stopped app, a back gesture, a browser with no decoder.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { HARBOR } from "./programs.js";
import { LAPTOP, PHONE, Screen } from "./screen.js";
import { begin } from "./story.js";

const DESK = "village dispatch";

test("a rough day", { timeout: 900_000 }, async (context) => {
  const { village, browser, step, settle, open } = await begin(context);
  const benCard = settle("ben", "Ben");
  village.script("me", "--region", village.plan, "init", "Rosa", village.ana.home);
  village.script("me", "add", benCard);
  const app = await village.startApp("me");
  const me = await Screen.open(browser, app.link, { ...PHONE, permissions: ["notifications"] });
  const myCard = village.script("me", "card");

  await step("a change of language on the first screen keeps the home, and problems are in it too", async () => {
    const { link } = await village.startApp("new");
    const guest = await Screen.open(browser, link, PHONE);
    await guest.page.getByLabel("Language").selectOption("es");
    const plan = guest.page.getByLabel("Plan de la región");
    await plan.setInputFiles({ name: "notes.txt", mimeType: "text/plain", buffer: Buffer.from("no plan") });
    await guest.press("Continuar");
    await guest.isTold(/Esto no es un plan de la región/);
    await plan.setInputFiles(village.plan);
    await guest.press("Continuar");
    await guest.page.locator("form select").selectOption(village.ben.home);
    await guest.page.getByLabel("Language").selectOption("en");
    assert.equal(await guest.page.getByLabel("Home").inputValue(), village.ben.home);
  });

  await step("Back closes one dialog at a time, and then the conversation", async () => {
    const [heading, dialogs] = [me.page.locator("#chat-name"), me.page.getByRole("dialog")];
    await me.openChat("Ben");
    await me.press("Contact details");
    await me.page.keyboard.press("Escape");
    await me.press("Contact details");
    await me.press("Block");
    await me.isTold(/will be thrown away/);
    await me.page.waitForFunction(() => history.state.depth === 2);
    await me.page.goBack();
    await dialogs.waitFor({ state: "detached" });
    assert(await heading.isVisible());
    await me.page.goBack();
    await heading.waitFor({ state: "hidden" });
  });

  await step("a problem is shown in the dialog that would hide it", async () => {
    await me.press("Settings");
    await me.page.evaluate(`void import("./backend.js").then(({ ask }) => ask("add_gateway", { address: "a b" }))`);
    await me.dialog.getByText(/This is not a gateway's address/).waitFor();
    assert.equal(me.faults.splice(0).length, 1);
    await me.press("Close");
  });

  await step("a HEIC photo that can't be decoded goes without its location, to a contact's new name", async () => {
    await me.openChat("Ben");
    await me.press("Contact details");
    await me.dialog.getByLabel("Name").fill("Benito");
    await me.press("Rename");
    await me.page.getByRole("heading", { name: "Benito" }).waitFor();
    // A phone's engine has no decoder.
    await me.page.routeWebSocket(/socket/, (page) => {
      const server = page.connectToServer();
      page.onMessage((line) => server.send(String(line).replace('"decode_photo"', '"absent"')));
    });
    await me.page.reload();
    await me.page.getByRole("heading", { name: "Benito" }).waitFor();
    const buffer = readFileSync(join(import.meta.dirname, "with-location.heic"));
    await me.pick("Attach a photo or file", { name: "roof.heic", mimeType: "image/heic", buffer });
    await me.isTold(/Its location is taken out/);
    await me.dialog.getByRole("button", { name: "Send", exact: true }).click();
    await me.sees("roof.heic", "Saved");
    const path = join(village.folder, "roof.heic");
    village.script("ben", "save", JSON.parse(village.script("ben", "list", myCard)).id.toString(), path);
    const sent = readFileSync(path);
    assert(sent.length === buffer.length && !sent.includes("Nowhere Lane"));

    const other = await Screen.open(browser, app.link, PHONE);
    await other.openChat("Benito");
    await other.press("Contact details");
    await other.dialog.getByLabel("Name").fill("Benny");
    await other.press("Rename");
    await other.dialog.waitFor({ state: "detached" });
    await other.page.getByRole("heading", { name: "Benny" }).waitFor();
    await other.pick("Attach a photo or file", { name: "sent.heic", mimeType: "image/heic", buffer: sent });
    await other.dialog.getByRole("img", { name: "sent.heic" }).waitFor();
    await other.isTold(/Send to Benny/);
    await other.page.close();
  });

  await step("going back just after Send drops no file", async () => {
    const files = ["first.pdf", "second.pdf", "third.pdf"];
    const buffer = Buffer.alloc(200_000, "%PDF");
    await me.pick("Attach a photo or file", ...files.map((name) => ({ name, mimeType: "application/pdf", buffer })));
    await me.dialog.getByRole("button", { name: "Send", exact: true }).evaluate((/** @type {HTMLElement} */ it) => {
      it.click();
      it.closest("dialog")?.close();
    });
    for (const name of files) await me.sees(name, "Saved");
  });

  await step("a second notification rings too", async () => {
    await me.setFocus(false);
    await me.page.evaluate(() => {
      const note = (/** @type {any} */ real, /** @type {any[]} */ [title, options]) =>
        new real(`${title} ${options.renotify}`, options);
      window.Notification = new Proxy(Notification, { construct: note });
    });
    village.script("ben", "send", "--to", myCard, "--until", "delivered", "Are you there?");
    await me.isSignalled(/New message from Benny true/);
    await me.setFocus(true);
  });

  await step("the line blames no network for a closed app, and promises nothing over an emergency", async () => {
    await me.say("Yes");
    village.script("me", "send", "--to", "Benny", "--emergency", "Come quickly");
    await me.isTold(/Your emergency has waited .* nobody has confirmed it yet/);
    assert.doesNotMatch((await me.page.locator("#network").textContent()) ?? "", /seconds/);
    village.script("ben", "list");
    await me.isTold(/messages arrive in seconds/);
  });

  await step("with a plan from before calls, the button sends a text, even to a desk that was blocked", async () => {
    settle("cy");
    village.script("cy", "send", "--to", DESK, "Hello");
    village.script("cy", "trust", DESK, "blocked");
    const cy = await open("cy", PHONE);
    await cy.page.routeWebSocket(/socket/, (page) => {
      page
        .connectToServer()
        .onMessage((line) => page.send(String(line).replace('"can_call":true', '"can_call":false')));
    });
    await cy.page.reload();
    await cy.press("Emergency");
    await cy.dialog.getByLabel("Emergency text").fill("Cy at 9 Mill Road");
    await cy.press("Send emergency text");
    await cy.sees("Cy at 9 Mill Road", "Delivered");
    await cy.page.close();
  });

  await step("a stranger's emergency stays open when it has been read", async () => {
    village.script("cy", "send", "--to", myCard, "--emergency", "--until", "delivered", "Is this the desk?");
    await me.openChat("(unconfirmed)");
    await me.sees("Is this the desk?");
    await me.page.waitForFunction(() => /^Emergency! Rosa/.test(document.title));
    await me.press("Mark as handled");
    await me.isTold(/They are not a contact/);
  });

  await step("a desk whose identity is started on another device sounds its alarm", async () => {
    const desk = await Screen.open(browser, village.desk.link, LAPTOP);
    await desk.press("Closed");
    const command = `ask("backup", { passphrase: "correct horse", with_files: true })`;
    const backup = await desk.page.evaluate(`import("./backend.js").then(({ ask }) => ${command})`);
    const spare = await open("spare", LAPTOP);
    await spare.isTold(/Welcome/);
    await desk.signals();
    await spare.page.evaluate(
      `import("./backend.js").then(({ ask }) => ask("restore", { backup: "${backup}", passphrase: "correct horse" }))`,
    );
    await desk.page.waitForFunction(() => document.title.startsWith("No calls can reach this desk"));
    await desk.isSignalled(/siren/);
    await Promise.all([desk.page.close(), spare.page.close()]);
  });

  await step("after a restore, what the old device had is not said to be on its way", async () => {
    const cards = { kim: settle("kim", "Kim"), lee: settle("lee", "Lee") };
    village.script("kim", "add", cards.lee);
    village.script("lee", "add", cards.kim);
    const [oldApp, leeApp] = [await village.startApp("kim"), await village.startApp("lee")];
    const deliver = (/** @type {string} */ from, /** @type {string} */ to, text = "Before the backup") =>
      village.script(from, "send", "--to", to, text, "--until", "delivered");
    // Once they have agreed on keys, the backup can open what Lee sends later.
    for (let round = 0; round < 3; round++) {
      deliver("kim", "Lee");
      deliver("lee", "Kim");
    }
    const path = join(village.folder, "kim.backup");
    execFileSync(HARBOR, ["app", "--folder", join(village.folder, "kim"), "backup", path], { input: "correct horse" });
    deliver("lee", "Kim", "To the old device");
    await oldApp.stop();
    village.script("lee", "send", "--to", "Kim", "To the new device");
    await leeApp.stop();

    const kim = await open("new phone", PHONE);
    await kim.press("Restore from a backup");
    await kim.dialog.getByLabel("Backup").setInputFiles(path);
    await kim.dialog.getByLabel("Passphrase").fill("correct horse");
    await kim.press("Restore");
    await kim.openChat("Lee");
    await kim.sees("To the new device");
    await kim.sees("A message is not in your backup");
    assert.equal(await kim.thread.getByText("still on its way").count(), 0);
    await kim.page.close();
  });

  await step("the emergency dialog follows the network", async () => {
    await me.press("Send an emergency text");
    await village.stopNodes();
    await me.dialog.getByText(/No gateway is in reach/).waitFor();
    await me.press("Close");
  });

  await step("icons and languages need no server", async () => {
    await me.press("Back to conversations");
    await me.page.route("**/*", (request) => request.abort());
    await me.press("Settings");
    const cross = await me.dialog.getByRole("button", { name: "Close" }).locator("use").boundingBox();
    assert(cross && cross.width > 5);
    await me.dialog.getByLabel("Language").selectOption("es");
    await me.isTold(/Ajustes/);
    assert.deepEqual(me.faults, []);
  });
});
