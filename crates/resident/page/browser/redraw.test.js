// Mail may come between a press and its release.

import { test } from "node:test";

import { LAPTOP, Screen } from "./screen.js";
import { begin } from "./story.js";

test("a row that is drawn anew while it is pressed still opens", { timeout: 900_000 }, async (context) => {
  const { village, browser, settle } = await begin(context);
  const mine = settle("me", "Rosa");
  village.script("me", "add", settle("mum", "Mamá"));
  const me = await Screen.open(browser, (await village.startApp("me")).link, LAPTOP);
  const hear = async (/** @type {string} */ text) => {
    village.script("mum", "send", "--to", mine, "--until", "delivered", text);
    await me.list.getByText(text).waitFor();
  };
  await hear("Are you there?");
  await me.isTold(/Connected/);
  await me.list.getByText("Are you there?").hover();
  await me.page.mouse.down();
  await hear("Please answer");
  await me.page.mouse.up();
  await me.page.getByRole("heading", { name: "Mamá", level: 2 }).waitFor();
});
