// A newcomer's first text from a gateway's own page, with its sender and its reader in each of four languages.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { PHONE, Screen, launch } from "../browser/screen.js";
import { LANGUAGES, Speaker } from "../browser/speaker.js";
import { County, WALK_UP, until } from "./county.js";

const [county, browser] = [new County(), await launch()];
before(() => county.start());
after(() => Promise.all([browser.close(), county.close()]));

for (const locale of LANGUAGES) {
  test(`a walk-up text goes once its sender agrees, and its reader is asked before she answers, in ${locale}`, async () => {
    const card = await county.script(locale, "--region", county.plan, "init", "Rosa", "quay");
    const laptop = await county.startLaptop(locale);
    const [cai, rosa] = await Promise.all([WALK_UP, laptop.link].map((link) => Speaker.begin(browser, link, locale)));
    const { t } = cai;

    await cai.reads(
      "Less private: whoever runs or uses this Wi-Fi, or any Wi-Fi where you open this page, could read your messages and pose as you.",
    );
    await cai.page.getByRole("textbox", { name: t("Your name") }).fill("Cai");
    await cai.inspect("walk-up-welcome");
    await cai.press("Create my identity");
    await cai.reads("at {gateway}", { gateway: "quay" });
    await cai.show("I’m safe", "Tell your family");
    await cai.inspect("walk-up-nobody");
    await cai.show("Add a contact");
    await cai.dialog.getByLabel(t("Their card")).fill(card);
    await cai.reads("Card found.");
    await cai.submit("Add a contact", "Add");
    await cai.say("I am at the shelter");
    await cai.dialog
      .getByText(t("You use a gateway’s own page. Whoever runs that gateway could read what you two write."))
      .waitFor();
    await cai.inspect("walk-up-asked");
    await cai.submit("This is less private", "Agree");
    await cai.sees("I am at the shelter", t("Delivered"));

    await rosa.openChat(t("{name} (unconfirmed)", { name: "Cai" }));
    await rosa.sees("I am at the shelter");
    await rosa.reads(
      "They started on a gateway’s own page. Whoever runs that gateway could read their messages or pose as them.",
    );
    await rosa.inspect("walk-up-read");
    await rosa.say("Stay there");
    await rosa.dialog.waitFor();
    assert.equal(await rosa.page.locator("#thread").getByText("Stay there").count(), 0);
    await rosa.submit("This is less private", "Agree");
    await cai.sees("Stay there");

    await cai.show("Send a position");
    await cai.dialog.getByLabel(t("Latitude and longitude")).fill("41.5, -71.3");
    await cai.submit("Send a position");
    assert.equal(
      await rosa.thread.getByRole("link", { name: t("Open in a map") }).getAttribute("href"),
      "geo:41.5,-71.3",
    );
    await cai.back();
    await cai.show("I’m safe", "Tell your family");
    await cai.submit("Tell your family");
    await rosa.sees(t("I’m safe"));
    await cai.inspect("walk-up-family");
    await Promise.all([cai.page.close(), rosa.page.close(), laptop.stop()]);
  });
}

test("a newcomer reads a notice that came by radio before she has an identity, also after the gateway's restart", async () => {
  const isServed = () =>
    fetch(`${WALK_UP}notices.json`).then(
      async (answer) => (await answer.text()).includes("Town Hall"),
      () => false,
    );
  county.cutFiber(true);
  await county.script("desk", "notice", "post", "water", "--place", "Town Hall", "--open", "8 to 6", "Bring a jug");
  await until(isServed);
  county.cutFiber(false);
  await county.reboot("quay");
  await until(isServed);

  const cai = await Speaker.begin(browser, WALK_UP, "en");
  const water = cai.page.getByRole("article", { name: "Water · Town Hall" });
  await water.getByText("Bring a jug").waitFor();
  await cai.inspect("walk-up-notices");
  await cai.page.getByRole("textbox", { name: "Your name" }).fill("Cai");
  await cai.press("Create my identity");
  await cai.press("Notices: 1");
  await water.getByText("Hours: 8 to 6").waitFor();
  await cai.page.close();
});

test("the app starts although the gateway's name is cut short on its way", async () => {
  const cai = await Screen.open(browser, `${WALK_UP}logo.svg`, PHONE);
  await cai.page.addInitScript(() => {
    const { text } = Response.prototype;
    Response.prototype.text = function () {
      return this.url.endsWith("/here.txt") ? Promise.reject(new TypeError("cut short")) : text.call(this);
    };
  });
  await cai.page.goto(WALK_UP);
  await cai.page.getByLabel("Your name").fill("Cai");
  await cai.page.getByLabel("Home").selectOption("quay");
  await cai.press("Create my identity");
  await cai.isTold(/at quay/);
  assert.deepEqual(cai.faults, []);
  await cai.page.close();
});
