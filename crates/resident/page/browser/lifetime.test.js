// In a region whose mail lives for 14 days, a sender hears after three that nothing has been confirmed.

import assert from "node:assert/strict";
import { renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { fakeClocks } from "./programs.js";
import { launch } from "./screen.js";
import { LANGUAGES, Speaker } from "./speaker.js";
import { stepper } from "./story.js";

const TEXT = "We are at the school";

test("a text outlives three days, in four languages", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove("lifetime_days = 14"), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  const clock = join(cove.folder, "clock");
  const passTo = (/** @type {number} */ hours) => {
    writeFileSync(`${clock}.new`, `+${hours}h\n`);
    renameSync(`${clock}.new`, clock);
  };
  passTo(0);
  // The gateways count the time too, so to the apps, which are closed at each step, it has really passed.
  fakeClocks({
    FAKETIME_TIMESTAMP_FILE: clock,
    FAKETIME_NO_CACHE: "1",
    FAKETIME_DONT_FAKE_MONOTONIC: "0",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
  });
  await cove.setUp();
  const step = stepper(context, browser);
  cove.settle("Ana");
  cove.script("Ana", "add", cove.settle("Ben"));
  cove.script("Ana", "send", "--to", "Ben", TEXT);

  /** Opens her app at that hour, on a screen for each language. */
  const looksAt = async (/** @type {number} */ hours, /** @type {(ana: Speaker) => Promise<void>} */ look) => {
    passTo(hours);
    const app = await cove.startApp("Ana");
    const lookIn = async (/** @type {string} */ locale) => {
      const ana = await Speaker.begin(browser, app.link, locale);
      await ana.openChat("Ben");
      await look(ana);
      await ana.page.close();
    };
    await Promise.all(LANGUAGES.map(lookIn));
    await app.stop();
  };

  await step("it has no label after 71 hours", () =>
    looksAt(71, async (ana) => {
      await ana.page.locator("#chat-network:not([data-pace=offline])").waitFor();
      await ana.sees(TEXT, ana.t("Saved"));
      assert.equal(JSON.parse(cove.script("Ana", "list", "Ben")).overdue, null);
    }),
  );

  await step("after 73, she hears that nothing is confirmed and that the app goes on", () =>
    looksAt(73, async (ana) => {
      await ana.sees(TEXT, ana.t("Not confirmed yet"));
      await ana.sees(ana.t("Nothing has been confirmed in three days."), ana.t("The app keeps trying."));
      await ana.inspect("unconfirmed");
    }),
  );

  await step("it is delivered on the thirteenth day", async () => {
    passTo(13 * 24);
    await cove.startApp("Ben");
    await looksAt(13 * 24, async (ana) => {
      await ana.sees(TEXT, ana.t("Delivered"));
      await ana.thread.getByText(ana.t("The app keeps trying.")).waitFor({ state: "detached" });
    });
  });

  await step("the list doesn't say that a text which has expired was not delivered", async () => {
    cove.script("Ana", "add", cove.settle("Cai"));
    cove.script("Ana", "send", "--to", "Cai", TEXT);
    await looksAt(28 * 24, async (ana) => {
      const row = ana.page.locator("nav li", { hasText: "Cai" });
      await row.getByText(ana.t("Not confirmed")).waitFor({ state: "attached" });
    });
  });
});
