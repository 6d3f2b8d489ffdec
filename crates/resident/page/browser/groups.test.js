// A family of four keeps a group on two real gateways, each on a phone's screen in another language. It is played four
// times, so that each part is played in each language.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { launch } from "./screen.js";
import { LANGUAGES, Speaker } from "./speaker.js";
import { stepper } from "./story.js";

const NAMES = ["Ana", "Beto", "Claude", "Dai"];

for (const [turn, locale] of LANGUAGES.entries())
  test(`a family keeps a group that was made in ${locale}`, { timeout: 900_000 }, (context) => play(context, turn));

test("a group holds 32, and says so in four languages", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  cove.settle("Ana");
  const { link } = await cove.startApp("Ana");
  cove.script("Ana", "add", cove.settle("Beto"));
  cove.script(
    "Ana",
    "group",
    "make",
    "Street",
    ...Array.from({ length: 31 }, (_, at) => cove.settle(`House ${at + 1}`)),
  );
  const addIn = async (/** @type {string} */ locale) => {
    const ana = await Speaker.begin(browser, link, locale);
    await ana.openChat("Street");
    await ana.reads("{count} members", { count: "32" });
    await ana.press("Group details");
    await ana.inspect("group-full");
    await ana.show("Add members");
    await ana.click(ana.dialog.getByLabel("Beto"));
    await ana.press("Add");
    const refusal = await ana.dialog.getByText(/32/).innerText();
    await ana.inspect("group-refused");
    return refusal;
  };
  const refusals = await Promise.all(LANGUAGES.map(addIn));
  assert.equal(new Set(refusals).size, LANGUAGES.length, String(refusals));
});

/**
 * @param {import("node:test").TestContext} context
 * @param {number} turn Which language the first of them speaks
 */
async function play(context, turn) {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  const [, betoCard, claudeCard, daiCard] = NAMES.map((name, at) => cove.settle(name, at % 2 ? "hill" : "quay"));
  [betoCard, claudeCard].forEach((card) => cove.script("Ana", "add", card));
  cove.script("Beto", "add", daiCard);
  const open = async (/** @type {string} */ name) =>
    Speaker.begin(
      browser,
      (await cove.startApp(name)).link,
      LANGUAGES[(turn + NAMES.indexOf(name)) % LANGUAGES.length],
    );
  const [ana, beto, dai] = await Promise.all([open("Ana"), open("Beto"), open("Dai")]);

  await step("Ana makes the group, and sees who has her first text", async () => {
    await ana.show("New group");
    await ana.dialog.getByLabel(ana.t("Group’s name")).fill("<b>Rivera</b>");
    for (const name of ["Beto", "Claude"]) await ana.click(ana.dialog.getByLabel(name));
    await ana.inspect("group-new");
    await ana.submit("New group", "Make the group");
    await ana.reads("{count} members", { count: "3" });
    await ana.say("We are at the school");
    await ana.click(
      ana.thread.getByRole("button", { name: ana.t("Delivered to {count} of {all}", { count: "1", all: "2" }) }),
    );
    const [has, saved, waits] = ["Delivered", "Saved", "Waiting to send"].map((it) => ana.t(it));
    assert.match(await ana.dialog.innerText(), RegExp(`Beto\\s+${has}\\s+Claude\\s+(${saved}|${waits})`));
    await ana.inspect("group-copies");
    await ana.press("Close");
  });

  const claude = await open("Claude");
  await step("Beto renames it and adds Dai, whom no other member knows", async () => {
    await beto.openChat("<b>Rivera</b>");
    await beto.press("Group details");
    await beto.dialog.getByLabel(beto.t("Group’s name")).fill("Los Rivera");
    await beto.submit("<b>Rivera</b>", "Rename");
    await beto.press("Group details");
    await beto.show("Add members");
    await beto.click(beto.dialog.getByLabel("Dai"));
    await beto.submit("Add members", "Add");
    await Promise.all([dai, claude].map((it) => it.openChat("Los Rivera")));
    await dai.say("我们都很好");
    await Promise.all([
      ana.sees("~Dai", "我们都很好"),
      beto.sees("Dai", "我们都很好"),
      claude.sees("~Dai", "我们都很好"),
    ]);
    await claude.sees("~Ana", "We are at the school");
    assert.equal(await dai.thread.getByText("We are at the school").count(), 0);
    await claude.inspect("group-thread");
  });

  await step("a position reaches every member, with a distance, a direction and a link", async () => {
    await beto.show("Send a position");
    await beto.click(beto.dialog.getByLabel(beto.t("Type a position")));
    await beto.dialog.getByLabel(beto.t("Latitude and longitude")).fill("41.504, -71.3");
    await beto.submit("Send a position");
    for (const it of [ana, claude, dai])
      assert.equal(
        await it.thread.getByRole("link", { name: it.t("Open in a map") }).getAttribute("href"),
        "geo:41.504,-71.3",
      );
    await ana.sees(
      "Beto",
      ana.t("{distance} {direction} of {gateway}", { distance: "440 m", direction: ana.t("north"), gateway: "quay" }),
    );
  });

  await step("Dai removes Beto, who gets nothing more", async () => {
    await dai.press("Group details");
    await dai.inspect("group-details");
    await dai.click(dai.dialog.getByRole("button", { name: "~Beto" }));
    await dai.press("Remove from the group", "Remove from the group");
    await beto.reads("You are not in this group, so you can’t write to it. Any member can add you.");
    await ana.sees(ana.t("Removed: {names}", { names: "Beto" }), "~Dai");
    const sent = JSON.parse(
      cove.script("Ana", "send", "--to", "los rivera", "--until", "delivered", "The key is here"),
    );
    assert.deepEqual(
      sent.group.copies.map((/** @type {any} */ copy) => copy.to.name),
      ["Claude", "Dai"],
    );
    await beto.inspect("group-removed");
  });

  await step("Claude leaves, and a script brings Beto back", async () => {
    await claude.press("Group details", "Leave the group");
    await claude.inspect("group-leave");
    await claude.press("Leave the group");
    await ana.sees(ana.t("{name} left", { name: "Claude" }));
    const { group } = JSON.parse(cove.script("Ana", "group", "add", "Los Rivera", "Beto"));
    assert.deepEqual(
      group.members.map((/** @type {any} */ member) => member.name),
      ["Ana", "Beto", "Dai"],
    );
    await beto.say("Gracias");
    await Promise.all([dai.sees("~Beto", "Gracias"), beto.sees("Gracias", beto.t("Delivered"))]);
    assert.equal(await beto.thread.getByText("The key is here").count(), 0);
  });

  await step("two who change the list while they are cut off end up agreeing", async () => {
    await dai.reads("{count} members", { count: "3" });
    await cove.stopNodes();
    await Promise.all([ana, dai].map((it) => it.press("Group details")));
    await ana.show("Add members");
    await ana.click(ana.dialog.getByLabel("Claude"));
    await dai.dialog.getByLabel(dai.t("Group’s name")).fill("Shelter");
    await Promise.all([ana.submit("Add members", "Add"), dai.submit("Los Rivera", "Rename")]);
    cove.startNodes();
    for (const it of [ana, beto, claude, dai]) {
      await it.page.getByRole("heading", { name: "Shelter" }).waitFor();
      await it.reads("{count} members", { count: "4" });
    }
    assert.deepEqual(
      [ana, beto, claude, dai].flatMap((it) => it.faults),
      [],
    );
  });
}
