// A family of four keeps a group, each on a phone's screen in another language, on two real gateways.

import assert from "node:assert/strict";
import { test } from "node:test";

import table from "../web/translations.js";
import { Cove } from "./cove.js";
import { PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

const LOCALES = { Ana: "en", Beto: "es", Claude: "ht", Dai: "zh" };

/** One resident's screen, driven by the English for its words. */
class Relative {
  /**
   * @param {Screen} screen
   * @param {number} column Of the table of translations, or -1
   */
  constructor(screen, column) {
    this.screen = screen;
    this.t = (/** @type {string} */ english) => table[english][column] ?? english;
    this.lines = screen.page.locator("#thread > li");
  }

  /** @param {string[]} buttons */
  async press(...buttons) {
    for (const english of buttons) {
      const name = this.t(english);
      await this.screen.click(this.screen.page.getByRole("button", { name, exact: true }).last());
    }
  }

  /** @param {string} name */
  open(name) {
    return this.screen.click(this.screen.page.getByRole("navigation").getByRole("button", { name }));
  }

  /** @param {string} text */
  async say(text) {
    await this.screen.page.getByRole("textbox", { name: this.t("Message") }).fill(text);
    await this.press("Send");
  }

  /** @param {string[]} texts All in one line */
  sees(...texts) {
    return texts
      .reduce((line, hasText) => line.filter({ hasText }), this.lines)
      .first()
      .waitFor();
  }
}

test("a family keeps a group in four languages", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  const [, betoCard, claudeCard, daiCard] = Object.keys(LOCALES).map((name, at) =>
    cove.settle(name, at % 2 ? "hill" : "quay"),
  );
  [betoCard, claudeCard].forEach((card) => cove.script("Ana", "add", card));
  cove.script("Beto", "add", daiCard);
  const open = async (/** @type {keyof LOCALES} */ name) => {
    const screen = await Screen.open(browser, (await cove.startApp(name)).link, { ...PHONE, locale: LOCALES[name] });
    return new Relative(screen, Object.keys(LOCALES).indexOf(name) - 1);
  };
  const [ana, beto, dai] = await Promise.all([open("Ana"), open("Beto"), open("Dai")]);

  await step("Ana makes the group, and sees who has her first text", async () => {
    await ana.press("New group");
    await ana.screen.dialog.getByLabel("Group’s name").fill("<b>Rivera</b>");
    for (const name of ["Beto", "Claude"]) await ana.screen.dialog.getByLabel(name).check();
    await ana.screen.inspect("group-new");
    await ana.press("Make the group");
    await ana.screen.isTold(/3\W* members/);
    await ana.say("We are at the school");
    await ana.screen.click(ana.lines.getByRole("button", { name: /Delivered to \W*1\W* of \W*2/ }));
    assert.match(await ana.screen.dialog.innerText(), /Beto\s+Delivered\s+Claude\s+(Saved|Waiting)/);
    await ana.screen.inspect("group-copies");
    await ana.press("Close");
  });

  const claude = await open("Claude");
  await step("Beto renames it and adds Dai, whom no other member knows", async () => {
    await beto.open("<b>Rivera</b>");
    await beto.press("Group details");
    await beto.screen.dialog.getByLabel(beto.t("Group’s name")).fill("Los Rivera");
    await beto.press("Rename", "Group details", "Add members");
    await beto.screen.dialog.getByLabel("Dai").check();
    await beto.press("Add");
    await Promise.all([dai, claude].map((it) => it.open("Los Rivera")));
    await dai.say("我们都很好");
    await Promise.all([
      ana.sees("~Dai", "我们都很好"),
      beto.sees("Dai", "我们都很好"),
      claude.sees("~Dai", "我们都很好"),
    ]);
    await claude.sees("~Ana", "We are at the school");
    assert.equal(await dai.lines.getByText("We are at the school").count(), 0);
    await claude.screen.inspect("group-thread");
  });

  await step("Dai removes Beto, who gets nothing more", async () => {
    await dai.press("Group details");
    await dai.screen.inspect("group-details");
    await dai.screen.click(dai.screen.dialog.getByRole("button", { name: "~Beto" }));
    await dai.press("Remove from the group", "Remove from the group");
    await beto.screen.isTold(
      RegExp(beto.t("You are not in this group, so you can’t write to it. Any member can add you.")),
    );
    await ana.sees("Removed", "Beto", "~Dai");
    const sent = JSON.parse(
      cove.script("Ana", "send", "--to", "los rivera", "--until", "delivered", "The key is here"),
    );
    assert.deepEqual(
      sent.group.copies.map((/** @type {any} */ copy) => copy.to.name),
      ["Claude", "Dai"],
    );
    await beto.screen.inspect("group-removed");
  });

  await step("Claude leaves, and a script brings Beto back", async () => {
    await claude.press("Group details", "Leave the group", "Leave the group");
    await ana.sees("Claude", "left");
    const { group } = JSON.parse(cove.script("Ana", "group", "add", "Los Rivera", "Beto"));
    assert.deepEqual(
      group.members.map((/** @type {any} */ member) => member.name),
      ["Ana", "Beto", "Dai"],
    );
    await beto.say("Gracias");
    await Promise.all([dai.sees("~Beto", "Gracias"), beto.sees("Gracias", beto.t("Delivered"))]);
    assert.equal(await beto.lines.getByText("The key is here").count(), 0);
    assert.deepEqual(
      [ana, beto, claude, dai].flatMap((it) => it.screen.faults),
      [],
    );
  });
});
