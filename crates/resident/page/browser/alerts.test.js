// A desk warns the village, corrects itself and calls it off, while the fiber is cut.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { LAPTOP, PHONE, Screen } from "./screen.js";
import { begin } from "./story.js";

const ENGLISH = "The sea wall has failed. <b>Go to the school.</b>";
const SPANISH = "El malecón cedió. Vaya a la escuela.";

const SAMPLE = new URL("../../../operator/cap/tests/flood.xml", import.meta.url);
const FLOOD = readFileSync(SAMPLE, "utf8").replace(/<expires>.*<\/expires>/, "");

/** @param {string} text As Windows tools save it */
function cap(text) {
  const buffer = Buffer.from(`\ufeff${text.replace("UTF-8", "UTF-16")}`, "utf16le");
  return { name: "flood.xml", mimeType: "text/xml", buffer };
}

/** @param {Screen} screen */
const board = (screen) => screen.page.locator("#public-alerts");

test("an alert", { timeout: 900_000 }, async (context) => {
  const { village, browser, step, settle, open } = await begin(context);
  const desk = await Screen.open(browser, village.desk.link, LAPTOP);
  const ana = await Screen.open(browser, village.ana.link, { ...PHONE, permissions: ["notifications"] });
  const ben = await Screen.open(browser, village.ben.link, { ...PHONE, locale: "es-MX" });
  const send = async () => {
    await desk.press("Continue");
    await desk.dialog.getByText("This is a real alert.").waitFor();
    await desk.press("Send the alert");
  };
  await village.pressEnter();

  await step("it comes by radio, above all else, in the reader's language", async () => {
    await ana.page.getByRole("heading", { name: "Harbor Reach" }).click();
    await desk.press("Issue an alert");
    await desk.dialog.getByLabel("Text", { exact: true }).fill(ENGLISH);
    await desk.press("Add a language");
    await desk.dialog.getByLabel("Text", { exact: true }).last().fill(SPANISH);
    await desk.inspect("alert-form");
    await send();
    await board(ana).getByRole("article", { name: "Alert from Village Dispatch" }).getByText(ENGLISH).waitFor();
    await ana.isSignalled(/siren/);
    await board(ben).getByText(SPANISH).waitFor();
    await ana.inspect("alert");
    assert.equal(await ana.page.getByRole("button", { name: "Issue an alert" }).count(), 0);
  });

  await step("once read it stays put away, and can be found", async () => {
    await ana.press("I have read this");
    await ana.page.getByRole("button", { name: "Alerts in force: 1" }).waitFor();
    await ana.page.reload();
    await ana.press("Alerts in force: 1");
    await ana.dialog.getByText(ENGLISH).waitFor();
    await ana.press("Close");
    assert.equal(await board(ana).getByRole("article").count(), 0);
  });

  await step("an update takes its place, also for somebody who comes later", async () => {
    await desk.press("Alerts in force: 1");
    await desk.press("Update");
    await desk.dialog.getByLabel("Text", { exact: true }).first().fill("Go to the clinic instead.");
    await desk.press("Continue");
    await desk.dialog.getByText("This is a real alert.").waitFor();
    const question = await desk.page.getByRole("dialog", { name: "Send the alert?" }).innerText();
    assert.match(question, /Go to the clinic instead.\s+El malecón .*\s+This text is unchanged/);
    await desk.press("Send the alert");
    await board(ana).getByRole("article", { name: "Updated alert from Village Dispatch" }).waitFor();
    settle("late");
    const late = await open("late", PHONE);
    await board(late).getByText("Go to the clinic instead.").waitFor();
    assert.equal(await late.page.getByText(ENGLISH).count(), 0);
  });

  await step("a cancellation is told, and nothing is in force", async () => {
    await desk.press("Cancel the alert");
    const question = desk.page.getByRole("dialog", { name: "Cancel the alert" });
    assert.match(await question.innerText(), /Go to the clinic instead.*Alert \d{10}/s);
    await desk.press("Cancel the alert");
    await board(ana).getByRole("article", { name: "Cancelled by Village Dispatch" }).waitFor();
    assert.ok(await ana.page.evaluate(() => document.hasFocus()));
    await ana.isSignalled(/Cancelled by Village Dispatch: /);
    await ana.press("I have read this");
    await ana.page.getByRole("button", { name: "Alerts", exact: true }).waitFor();
    await desk.press("Close");
  });

  await step("one for an area is shown only there", async () => {
    await desk.press("Issue an alert");
    await desk.dialog.getByLabel("Text", { exact: true }).fill("Boil your water.");
    await desk.dialog.getByLabel("Only for a part of the region").check();
    await desk.dialog.getByLabel("Gateways").selectOption(village.ben.home);
    await send();
    await board(ben).getByText("Boil your water.").waitFor();
    await ana.press("Alerts");
    await ana.dialog.getByText("Not for your area").waitFor();
    assert.equal(await board(ana).getByRole("article").count(), 0);
  });

  await step(
    "a CAP file is read out before it is issued, is issued once, and can be cancelled by another",
    async () => {
      await desk.press("Issue an alert");
      await desk.pick("Open a CAP file", cap("<alert>"));
      await desk.dialog.getByText("this is not sound XML").waitFor();
      await desk.press("Close");
      await desk.pick("Open a CAP file", cap(FLOOD));
      await desk.dialog.getByLabel("Warn the whole region").check();
      await desk.dialog.getByText("This warns everyone in").waitFor();
      await desk.dialog.getByText("Go to the school <on foot>.").waitFor();
      await desk.inspect("alert-file");
      await desk.press("Send the alert");
      await board(ben).getByText("Vaya a pie a la escuela.").waitFor();
      await desk.press("Issue an alert");
      await desk.pick("Open a CAP file", cap(FLOOD));
      await desk.dialog.getByText("This file has been issued already.").waitFor();
      await desk.press("Close");
      const references = "<references>warnings@cove.example,cove-2027-0042,2027-03-14T12:30:00-05:00</references>";
      const over = FLOOD.replace("0042", "0043").replace("Alert</msgType>", `Cancel</msgType>${references}`);
      await desk.pick("Open a CAP file", cap(over));
      await desk.press("Cancel the alert");
      await board(ana).getByRole("article", { name: "Cancelled by Village Dispatch" }).waitFor();
    },
  );

  await step("a drill's whole draft comes back, and its confirmation says what it is", async () => {
    await desk.press("Issue an alert");
    await desk.dialog.getByLabel("Text", { exact: true }).fill("Evacuate the quay.");
    await desk.dialog.getByLabel("Hours until it expires").fill("1");
    await desk.dialog.getByLabel("Only for a part of the region").check();
    await desk.dialog.getByLabel("Gateways").selectOption(village.ben.home);
    await desk.dialog.getByLabel("This is only a test").check();
    await desk.page.keyboard.press("Escape");
    await desk.press("Issue an alert");
    assert.equal(await desk.dialog.getByLabel("Hours until it expires").inputValue(), "1");
    await desk.press("Continue");
    await desk.dialog.getByText("This is a drill. This warns everyone near").waitFor();
    await desk.press("Send the alert");
    await board(ben).locator(".drill").getByText("Evacuate the quay.").waitFor();
    await desk.click(desk.page.getByRole("button", { name: /^Alerts/ }));
    await desk.click(desk.dialog.locator(".drill").getByRole("button", { name: "Cancel the alert" }));
    await desk.press("Cancel the alert");
    await desk.page.getByRole("article", { name: "Cancelled by Village Dispatch. This is a drill." }).waitFor();
  });

  await step("an update for fewer places keeps the end, and tells those whom it drops where it stands", async () => {
    await desk.press("Close");
    await desk.press("Issue an alert");
    await desk.dialog.getByLabel("Text", { exact: true }).fill("Leave the shore.");
    await desk.dialog.getByLabel("Hours until it expires").fill("1.25");
    await desk.dialog.getByLabel("Only for a part of the region").check();
    await desk.dialog.getByLabel("Gateways").selectOption([village.ana.home, village.ben.home]);
    await send();
    const order = (/** @type {Screen} */ screen) => board(screen).getByRole("article").filter({ hasText: "the shore" });
    await order(ana).waitFor();
    await ana.press("Close");
    await desk.click(desk.page.getByRole("button", { name: /^Alerts/ }));
    const own = desk.page.locator(".alert-list .in-force").filter({ hasText: "the shore" });
    const endMinute = async () => Number(/Until .*?:(\d+)/.exec(await own.locator(".details").innerText())?.[1]);
    const firstEndMinute = await endMinute();
    await desk.click(own.getByRole("button", { name: "Update" }));
    await desk.dialog.getByLabel("Gateways").selectOption(village.ben.home);
    await desk.press("Continue");
    await desk.dialog.getByText(`This warns everyone near ${village.ben.home}.`).waitFor();
    await desk.dialog.getByText(/^Until /).waitFor();
    await desk.press("Send the alert");
    const words = `Cancelled only near ${village.ana.home}. It is still in force near ${village.ben.home}.`;
    await order(ana).getByText(words).waitFor();
    await ana.inspect("alert-lifted");
    // The two may lie either side of a minute's end.
    assert.ok([0, 1, 59].includes(Math.abs((await endMinute()) - firstEndMinute)));
    await desk.press("Close");
  });

  await step("a file's start and its action are shown, and its all-clear is no warning", async () => {
    const open = async (/** @type {string} */ file) => {
      await desk.press("Issue an alert");
      await desk.pick("Open a CAP file", cap(file));
      await desk.dialog.getByLabel("Warn the whole region").check();
      await desk.dialog.getByText("This warns everyone in").waitFor();
      await desk.press("Send the alert");
    };
    const gale = FLOOD.replace("0042", "0050").replace("at the quay", "at the pier");
    const more = "<responseType>Evacuate</responseType><onset>2037-03-16T12:00:00-00:00</onset><urgency>";
    await open(gale.replaceAll("<urgency>", more));
    await board(ana)
      .getByText(/From Mar 1[567].* · Evacuate · Extreme danger/)
      .waitFor();
    const references = "<references>warnings@cove.example,cove-2027-0050,2027-03-14T12:30:00-05:00</references>";
    const over = gale.replace("0050", "0051").replace("Alert</msgType>", `Update</msgType>${references}`);
    await open(over.replaceAll("<urgency>", "<responseType>AllClear</responseType><urgency>"));
    const allClear = board(ana).getByRole("article", { name: "All clear, from Village Dispatch" });
    await allClear.getByText("The danger is over").waitFor();
    assert.equal(await board(ana).locator(".in-force").getByText("at the pier").count(), 0);
  });

  assert.deepEqual([...desk.faults, ...ana.faults, ...ben.faults], []);
});
