// A family finds each other after a storm, on phones in all four languages.

import assert from "node:assert/strict";
import { test } from "node:test";

import table from "../web/translations.js";
import { Cove, QUAY } from "./cove.js";
import { PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

const LANGUAGES = ["en", "es", "ht", "zh"];

for (const [column, locale] of LANGUAGES.entries()) {
  const t = (/** @type {string} */ english, /** @type {Record<string, string>} */ values = {}) =>
    (table[english][column - 1] ?? english).replace(/\{(\w+)\}/g, (_, name) => values[name]);

  test(`a family finds each other, in ${locale}`, { timeout: 600_000 }, async (context) => {
    const [cove, browser] = [new Cove(), await launch()];
    context.after(() => Promise.all([browser.close(), cove.close()]));
    await cove.setUp();
    const step = stepper(context, browser);
    const [anaCard, benCard, caiCard] = [cove.settle("Ana"), cove.settle("Ben", "hill"), cove.settle("Cai", "hill")];
    cove.settle("Dee");
    [benCard, caiCard].forEach((card) => cove.script("Ana", "add", card));
    const geolocation = { latitude: QUAY.latitude + 0.01, longitude: QUAY.longitude };
    const device = { ...PHONE, locale, geolocation, permissions: ["geolocation"] };
    const ana = await Screen.open(browser, (await cove.startApp("Ana")).link, device);
    [ana.thread, ana.list] = [ana.page.locator("#scroller"), ana.page.locator("#side")];

    const inspect = (/** @type {string} */ name) => ana.inspect(`${name}-${locale}`);
    const row = (/** @type {string[]} */ ...texts) =>
      texts.reduce((it, hasText) => it.filter({ hasText }), ana.dialog.getByRole("listitem"));
    const isIn = (/** @type {string} */ title) => ana.page.getByRole("dialog", { name: t(title), exact: true });
    /** Presses a button that opens a dialog, and waits for that. */
    const open = (/** @type {string} */ name, title = name) => ana.press(t(name)).then(() => isIn(title).waitFor());
    const submit = (/** @type {string} */ title, name = "Send") =>
      ana.press(t(name)).then(() => isIn(title).waitFor({ state: "detached" }));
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
      await inspect("list");
      await open("I’m safe", "Tell your family");
      await ana.dialog.getByLabel(t("How many of you?")).selectOption("3");
      await inspect("check-in");
      await submit("Tell your family");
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
      await ana.press(t("Ask those who are silent"));
      await gets("Ben", "ask");
      cove.script("Ben", "family", "add", anaCard);
      cove.script("Ben", "check-in", "--supplies", "insulin");
      cove.script("Ben", "check-in", "--people", "2");
      await row("Ben", t("I need supplies"), "insulin", t("{count} people", { count: "2" })).waitFor();
      await row("Cai", t("No word yet"), t("Are you safe?")).waitFor();
      cove.script("Dee", "family", "ask", anaCard);
      await row(t("{name} (unconfirmed)", { name: "Dee" }), t("Answer")).waitFor();
      await inspect("family");
    });

    await step("a card comes, and she passes one on", async () => {
      await ana.press("Ben");
      cove.script("Ben", "add", cove.script("Dee", "card"), "--name", "Aunt Dee");
      cove.script("Ben", "send", "--to", anaCard, "--card", "Aunt Dee");
      await open("Add this card", "Add a contact");
      await ana.dialog.getByText(t("Card found.")).waitFor();
      await submit("Add a contact", "Add");
      await ana.page.getByRole("heading", { name: "Aunt Dee" }).waitFor();
      await ana.press(t("Contact details"));
      await open("Pass on their card");
      await ana.dialog.getByLabel(t("Send to")).selectOption({ label: "Cai" });
      await submit("Pass on their card");
      assert.equal(`Dee ${(await gets("Cai", "card")).item.card}`, cove.script("Dee", "card"));
    });

    await step("positions go both ways, with a distance, a direction and a link", async () => {
      await open("Send a position");
      await inspect("position");
      await submit("Send a position");
      assert.equal((await gets("Cai", "position")).directions.link, "geo:41.51,-71.3");
      cove.script("Cai", "send", "--to", anaCard, "--at", "41.504, -71.3");
      await ana.sees(
        t("{distance} {direction} of {gateway}", { distance: "440 m", direction: t("north"), gateway: "quay" }),
      );
      await ana.press(t("How far from me?"));
      await ana.sees(t("{distance} {direction} of you", { distance: "670 m", direction: t("south") }));
      assert.equal(await ana.thread.getByRole("link").last().getAttribute("href"), "geo:41.504,-71.3");
      await inspect("items");
    });

    await step("she can end a call for supplies that she has cleared from her own phone", async () => {
      const cai = await cove.startApp("Cai");
      const need = () => JSON.parse(cove.script("Cai", "family")).need?.text;
      cove.script("Ana", "check-in", "--to", "Cai", "--supplies", "--until", "delivered", "water");
      assert.equal(need(), "water");
      await ana.sees("water", t("Delivered"));
      await ana.press(t("Contact details"));
      await open("Clear messages", "Clear this conversation?");
      await submit("Clear this conversation?", "Clear");
      await ana.click(ana.page.locator("#back"));
      await open("I’m safe", "Tell your family");
      await ana.press(t("Did you ask for supplies earlier?"));
      await ana.click(ana.dialog.getByLabel(t("I no longer need supplies")));
      await submit("Tell your family");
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
        await ana.click(ana.page.locator("#back"));
        await open("I’m safe", "Tell your family");
        await ana.click(ana.dialog.getByLabel(t(tick), { exact: true }));
        await submit("Tell your family");
        await ana.press("Cai");
        await ana.sees(t("Waiting to send"));
      }
      await ana.sees(t("I need supplies"), t("Replaced"));
      await ana.sees(t("I’m safe"), t("Replaced"));
      await inspect("replaced");
    });
  });
}
