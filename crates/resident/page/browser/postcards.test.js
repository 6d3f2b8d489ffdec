// A resident writes postcards through the demo's post office, and is answered from its outbox.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launch } from "./screen.js";
import { LANGUAGES, Speaker } from "./speaker.js";
import { Village } from "./village.js";

const [village, browser] = [new Village(), await launch()];
before(() => village.ready());
after(() => Promise.all([browser.close(), village.close()]));

for (const [index, locale] of LANGUAGES.entries()) {
  test(`a postcard goes out and its answer comes back, in ${locale}`, async () => {
    const [ana, outbox] = [await Speaker.begin(browser, village.ana.link, locale), await browser.newPage()];
    const [typed, address, mark] =
      index % 2
        ? [`(828) 555-013${index}`, `+1828555013${index}`, "Handed to the SMS gateway"]
        : [`Mom${index}@example.org`, `mom${index}@example.org`, "Handed to the mail server"];
    await ana.show("Find someone");
    const who = ana.dialog.getByLabel(ana.t("Name, phone number or email address"));
    await who.fill("mom@example");
    await ana.press("Write a postcard");
    await ana.dialog
      .getByRole("alert")
      .getByText(/example\.org/)
      .waitFor();
    await who.fill(typed);
    await ana.submit("Find someone", "Write a postcard");
    await ana.reads(
      "This is a postcard. The post office and the email or phone companies can read it and its answers. Its reader can tell that you are in this region.",
    );
    await ana.say("We are <b>dry</b>");
    await ana.sees("We are <b>dry</b>", ana.t(mark));

    await outbox.goto(village.outbox);
    const letter = outbox.getByRole("listitem").filter({ hasText: address });
    await letter.getByText("We are <b>dry</b>").waitFor();
    assert.match(await letter.innerText(), [/Reply to answer/, /Empiece su respuesta/, /Reponn/, /回复时/][index]);
    const words = letter.getByRole("textbox");
    await words.fill(`${await words.inputValue()}Thank God`);
    await letter.getByRole("button", { name: "Answer" }).click();
    await ana.page.bringToFront();
    await ana.sees("Thank God");
    await ana.inspect("postcards");
    assert.deepEqual(ana.faults, []);
    await Promise.all([ana.page.close(), outbox.close()]);
  });
}
