// A family finds each other after a storm, on phones in all four languages.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove, QUAY } from "./cove.js";
import { launch } from "./screen.js";
import { LANGUAGES, Speaker } from "./speaker.js";
import { stepper } from "./story.js";

for (const locale of LANGUAGES) {
  test(`a family finds each other, in ${locale}`, { timeout: 600_000 }, async (context) => {
    const [cove, browser] = [new Cove(), await launch()];
    context.after(() => Promise.all([browser.close(), cove.close()]));
    await cove.setUp();
    const step = stepper(context, browser);
    const [anaCard, benCard, caiCard] = [cove.settle("Ana"), cove.settle("Ben", "hill"), cove.settle("Cai", "hill")];
    cove.settle("Dee");
    [benCard, caiCard].forEach((card) => cove.script("Ana", "add", card));
    const geolocation = { latitude: QUAY.latitude + 0.01, longitude: QUAY.longitude };
    const ana = await Speaker.begin(browser, (await cove.startApp("Ana")).link, locale, {
      geolocation,
      permissions: ["geolocation"],
    });
    const { t } = ana;

    const row = (/** @type {string[]} */ ...texts) =>
      texts.reduce((it, hasText) => it.filter({ hasText }), ana.dialog.getByRole("listitem"));
    /** The first of a kind that somebody's script has from Ana. */
    const gets = async (/** @type {string} */ who, /** @type {string} */ kind) => {
      for (;;) {
        const lines = cove
          .script(who, "list", anaCard)
          .split("\n")
          .filter(Boolean)
          .map((it) => JSON.parse(it));
        const line = lines.find((it) => it.state === "received" && it.item?.kind === kind);
        if (line) return line;
        await ana.page.waitForTimeout(200);
      }
    };

    await step("two presses tell everybody, and her first message says who she is", async () => {
      await ana.isTold(/Ben/);
      await ana.inspect("list");
      await ana.show("I’m safe", "Tell your family");
      await ana.dialog.getByLabel(t("How many of you?")).selectOption("3");
      await ana.inspect("check-in");
      await ana.press("Did you ask for supplies earlier?");
      await ana.dialog.getByLabel(t("I no longer need supplies")).waitFor();
      await ana.submit("Tell your family");
      for (const who of ["Ben", "Cai"]) {
        const { item, claimed_name } = await gets(who, "check_in");
        assert.deepEqual([item.needs_supplies, item.people, claimed_name], [false, 3, "Ana"]);
        // On a busy machine, a script may end before its receipt has left.
        const app = await cove.startApp(who);
        await row(who, t("No word yet"), t("Delivered")).waitFor();
        await app.stop();
      }
    });

    await step("she asks the silent, and a call for supplies outlasts a later word", async () => {
      await ana.press("Ask those who are silent");
      await gets("Ben", "ask");
      cove.script("Ben", "family", "add", anaCard);
      cove.script("Ben", "check-in", "--supplies", "insulin");
      cove.script("Ben", "check-in", "--people", "2");
      await row("Ben", t("I need supplies"), "insulin", t("{count} people", { count: "2" })).waitFor();
      assert.match(await row("Ben").locator(".said small").first().innerText(), RegExp(`${t("just now")}|\\d`));
      await row("Cai", t("No word yet"), t("Are you safe?")).waitFor();
      cove.script("Dee", "family", "ask", anaCard);
      await row(t("{name} (unconfirmed)", { name: "Dee" }), t("Answer")).waitFor();
      await ana.inspect("family");
    });

    await step("a card comes, and she passes one on", async () => {
      await ana.press("Ben");
      cove.script("Ben", "add", cove.script("Dee", "card"), "--name", "Aunt Dee");
      cove.script("Ben", "send", "--to", anaCard, "--card", "Aunt Dee");
      await ana.show("Add this card", "Add a contact");
      await ana.dialog.getByText(t("Card found.")).waitFor();
      await ana.submit("Add a contact", "Add");
      await ana.page.getByRole("heading", { name: "Aunt Dee" }).waitFor();
      await ana.press("Contact details");
      await ana.show("Pass on their card");
      await ana.dialog.getByLabel(t("Send to")).selectOption({ label: "Cai" });
      await ana.submit("Pass on their card");
      await ana.page.getByRole("heading", { name: "Cai", level: 2 }).waitFor();
      assert.equal(`Dee ${(await gets("Cai", "card")).item.card}`, cove.script("Dee", "card"));
    });

    await step("positions go both ways, with a distance, a direction and a link", async () => {
      await ana.show("Send a position");
      await ana.inspect("position");
      await ana.submit("Send a position");
      assert.equal((await gets("Cai", "position")).directions.link, "geo:41.51,-71.3");
      cove.script("Cai", "send", "--to", anaCard, "--at", "41.504, -71.3");
      await ana.sees(
        t("{distance} {direction} of {gateway}", { distance: "440 m", direction: t("north"), gateway: "quay" }),
      );
      await ana.press("How far from me?");
      await ana.sees(t("{distance} {direction} of you", { distance: "670 m", direction: t("south") }));
      assert.equal(await ana.thread.getByRole("link").last().getAttribute("href"), "geo:41.504,-71.3");
      await ana.inspect("items");
    });

    await step("she can end a call for supplies that she has cleared from her own phone", async () => {
      const cai = await cove.startApp("Cai");
      const need = () => JSON.parse(cove.script("Cai", "family")).need?.text;
      cove.script("Ana", "check-in", "--to", "Cai", "--supplies", "--until", "delivered", "water");
      assert.equal(need(), "water");
      await ana.sees("water", t("Delivered"));
      await ana.press("Contact details");
      await ana.show("Clear messages", "Clear this conversation?");
      await ana.submit("Clear this conversation?", "Clear");
      await ana.back();
      await ana.show("I’m safe", "Tell your family");
      assert.equal(await ana.dialog.getByText(t("Did you ask for supplies earlier?")).isVisible(), false);
      await ana.click(ana.dialog.getByLabel(t("I no longer need supplies")));
      await ana.submit("Tell your family");
      await row("Cai", t("Delivered")).waitFor();
      assert.equal(need(), undefined);
      await cai.stop();
      await ana.press("Cai");
    });

    await step("with no gateway, a call for supplies is replaced only when she says so", async () => {
      await cove.stopNodes();
      const replaced = ana.thread.getByRole("listitem").filter({ hasText: t("Replaced") });
      for (const tick of ["I need supplies", "I’m safe", "I no longer need supplies"]) {
        assert.equal(await replaced.count(), 0);
        await ana.back();
        await ana.show("I’m safe", "Tell your family");
        await ana.click(ana.dialog.getByLabel(t(tick), { exact: true }));
        await ana.submit("Tell your family");
        await ana.press("Cai");
        await ana.sees(t("Waiting to send"));
      }
      await ana.sees(t("I need supplies"), t("Replaced"));
      await ana.sees(t("I’m safe"), t("Replaced"));
      await ana.inspect("replaced");
    });

    await step("its reader sees only the last, with no gap, under her unconfirmed name", async () => {
      cove.startNodes();
      const cai = await Speaker.begin(browser, (await cove.startApp("Cai")).link, locale);
      await cai.openChat(t("{name} (unconfirmed)", { name: "Ana" }));
      await cai.reads("They say that they are {name}, which is unconfirmed.", { name: "Ana" });
      await ana.say("That is all");
      await ana.sees("That is all", t("Delivered"));
      await cai.sees("That is all");
      const lines = cai.thread.getByRole("listitem");
      await lines
        .filter({ hasText: t("I’m safe") })
        .nth(2)
        .waitFor();
      const latest = (await lines.allInnerTexts()).slice(-4);
      ["water", t("I’m safe"), t("I’m safe"), "That is all"].forEach((text, at) =>
        assert(latest[at].includes(text), String(latest)),
      );
      await cai.inspect("reader");
    });

    await step("she withholds her name, and tells only those whom she chooses", async () => {
      cove.script("Ana", "add", cove.settle("Eli"));
      const eli = await Speaker.begin(browser, (await cove.startApp("Eli")).link, locale);
      await ana.back();
      await ana.openChat("Eli");
      await ana.click(ana.page.getByLabel(t("Tell people my name when I first write to them")));
      await ana.inspect("nameless");
      await ana.back();
      await ana.show("Family");
      await ana.show("Choose your family");
      for (const name of ["Cai", "Eli"]) await ana.click(ana.dialog.getByLabel(name));
      await ana.inspect("choose");
      await ana.submit("Choose your family", "Save");
      const linesForCai = () => cove.script("Ana", "list", "Cai").split("\n").length;
      const before = linesForCai();
      await ana.show("Tell your family");
      await ana.submit("Tell your family");
      await eli.openChat(t("Unknown"));
      await eli.sees(t("I’m safe"));
      assert.doesNotMatch(await eli.page.locator("body").innerText(), /Ana/);
      assert.equal(linesForCai(), before);
    });
  });
}
