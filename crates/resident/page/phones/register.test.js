// Two walk-up phones that never met find each other by number across a radio hop, and then chat.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, before, test } from "node:test";

import { launch } from "../browser/screen.js";
import { LANGUAGES, Speaker } from "../browser/speaker.js";
import { County, WALK_UP } from "./county.js";

const [county, browser] = [new County(), await launch()];
before(async () => {
  await county.start();
  county.cutFiber(true);
});
after(() => Promise.all([browser.close(), county.close()]));

/**
 * @param {string} name
 * @param {"quay" | "hill"} gateway
 * @param {string} locale
 */
async function arrive(name, gateway, locale) {
  // Both phones are in one namespace, so the hill is reached at the address of its modem's cable.
  const address = gateway === "quay" ? WALK_UP : "http://172.31.1.2:4557/";
  const phone = await Speaker.begin(browser, address, locale);
  await phone.page.getByRole("textbox", { name: phone.t("Your name") }).fill(name);
  await phone.press("Create my identity");
  await phone.reads("at {gateway}", { gateway });
  return phone;
}

for (const [index, locale] of LANGUAGES.entries()) {
  test(`strangers find each other by number and chat, in ${locale}`, async () => {
    const [ana, cai] = [await arrive("Ana", "quay", locale), await arrive("Cai", "hill", locale)];
    const { t } = ana;

    await cai.show("Find someone");
    const who = cai.dialog.getByLabel(t("Name, phone number or email address"));
    await who.fill("555-0134");
    await cai.press("Look up");
    await cai.dialog.getByRole("alert").getByText(/\S/).waitFor();
    await who.fill(`+1 828 555 013${index}`);
    await cai.press("Look up");
    await cai.reads("No record so far. That says nothing of how they are. Any that comes will show here.");

    await ana.show("I’m safe", "Tell your family");
    await ana.show("Post that I’m safe");
    await ana.dialog.getByLabel(t("Your phone number or email address")).fill(`(828) 555-013${index}`);
    await ana.dialog.getByLabel(t("Words (optional)")).fill("Dry and warm");
    await ana.inspect("register-post");
    await ana.submit("Post that I’m safe", "Post");
    await ana.reads("In the register, for anyone who knows this number or address");
    await ana.reads("Look-ups by others: {count}", { count: "1" });

    await cai.reads("Dry and warm");
    await cai.reads("Not verified. Anyone could have posted this.");
    await cai.show("Leave a message");
    await cai.dialog.getByLabel(t("Message"), { exact: true }).fill("It is your brother");
    await cai.submit("Leave a message");
    await cai.reads("Left in the register. An answer comes as a new conversation.");
    await cai.inspect("register-found");

    await ana.reads("It is your brother");
    await ana.inspect("register-asked");
    await ana.show("Answer");
    await ana.show("Add a contact");
    await ana.reads("Card found.");
    await ana.submit("Add a contact", "Add");
    await ana.say("So good to hear from you");
    await ana.submit("This is less private", "Agree");
    await cai.page.keyboard.press("Escape");
    await cai.openChat(t("{name} (unconfirmed)", { name: "Ana" }));
    await cai.sees("So good to hear from you");
    await cai.say("I am coming");
    await cai.submit("This is less private", "Agree");
    await ana.sees("I am coming");

    await Promise.all([ana.back(), cai.back()]);
    await Promise.all([ana.show("Find someone"), cai.show("Find someone")]);
    await ana.press("Take back");
    await cai.reads("No record so far. That says nothing of how they are. Any that comes will show here.");
    await Promise.all([ana.page.close(), cai.page.close()]);
  });
}

test("a volunteer posts those of her sheet who agreed, and a script across the radio finds them", async () => {
  const rows = ["Shelter;Name;Phone;Agreed", "Gym;Zoë Roy;828 555 0150;yes", "Gym;Eli Fox;828 555 0151;no"];
  writeFileSync(county.path("guests.csv"), `\ufeff${rows.join("\r\n")}`, "utf16le");
  const dee = await arrive("Dee", "quay", "en");
  await dee.show("Find someone");
  await dee.show("Post a list");
  const [chooser] = await Promise.all([dee.page.waitForEvent("filechooser"), dee.press("Choose a file")]);
  await chooser.setFiles(county.path("guests.csv"));
  await dee.reads("Line 3 is left out: The column Agreed does not say yes.");
  await dee.dialog.getByLabel("Each of these people has agreed").check();
  await dee.inspect("register-list");
  await dee.submit("Post a list", "Post");
  await dee.reads("Posted for others: 1. In the register: 1.");

  const [record] = JSON.parse(await county.script("ben", "register", "find", "8285550150")).records;
  assert.deepEqual([record.name, record.is_second_hand, record.words], ["Zoë Roy", true, ""]);
  await assert.rejects(county.script("ben", "register", "find", "8285550151"), { code: 3 });
  await dee.page.close();
});
