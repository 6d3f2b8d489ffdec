// The planner's page, in a real browser.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

import { LAPTOP, PHONE, Screen, launch } from "./screen.js";
import { HARBOR } from "./programs.js";

/**
 * Two towns whose only way to each other is the radio on the hill.
 * @param {number} scale
 */
const sites = (scale) => `Name;Kind;Latitude;Longitude;Residents
Quay <b>;gateway;53,90;-4,30;${300 * scale}
Hill;radio;53,94;-4,30;10
Dale;gateway;53,98;-4,30;${200 * scale}
`;

/** Within margins of a centimetre. */
const A4 = { width: 718, height: 1047 };

const BUILT = `Name;Kind;Latitude;Longitude;Residents;Channels
Quay <b>;gateway;53,90;-4,30;900;south
Hill;radio;53,94;-4,30;10;"south;north"
Dale;gateway;53,98;-4,30;600;north
`;

test("the plan says what to add, where, and what a lost site does", async (context) => {
  const [cwd, browser] = [mkdtempSync(join(tmpdir(), "harbor-")), await launch()];
  context.after(() => browser.close().then(() => rmSync(cwd, { recursive: true })));
  const harbor = (/** @type {string} */ words) => {
    const { status, stdout, stderr } = spawnSync(HARBOR, words.split(" "), { cwd, encoding: "utf8" });
    const hasFailingDesign = stdout.includes("The page is") && !stdout.includes("It carries the storm");
    assert.equal(status, Number(hasFailingDesign), stderr);
    return stdout;
  };
  const link = pathToFileURL(join(cwd, "plan.html")).href;
  const page = await browser.newPage({ ...LAPTOP, javaScriptEnabled: false });
  const card = (/** @type {string} */ name) => page.locator("section", { has: page.getByRole("heading", { name }) });
  const plan = (/** @type {number} */ scale, /** @type {number} */ steps) => {
    writeFileSync(join(cwd, "cove.csv"), sites(scale));
    harbor(`region import cove.csv region-${scale}-${steps}.toml --band eu868`);
    const said = harbor(
      `plan region-${scale}-${steps}.toml --steps ${steps} --hours 2 --write planned-${scale}-${steps}.toml`,
    );
    return page.goto(link).then(() => said.toString());
  };

  // It gets a link just if it needs one.
  const needsLink = !(await plan(1, 1)).includes("As drafted: It carries the storm");
  assert.equal(/takes 1 new Wi-Fi link/.test(await page.locator("body").innerText()), needsLink);
  assert.match(harbor("region validate planned-1-1.toml").toString(), needsLink ? /links: 1/ : /links: 0/);

  await plan(1, 0);
  assert((await card("What the limit is").getByRole("rowheader").count()) > 0);
  assert.equal(await card("From where to where").getByRole("rowheader").count(), 2);

  const worst = card("The loss of one site").locator("tbody tr").first();
  assert.deepEqual((await worst.locator("th, td").allInnerTexts()).slice(0, 4), ["Hill", "radio", "10", "200"]);
  await worst.getByRole("link").click();
  await page.locator(`${await worst.getByRole("link").getAttribute("href")} .found`).waitFor();

  await plan(10, 1);
  await card("Where it all goes").getByText("Dale to Quay <b>").first().waitFor();
  assert.match(await card("The design").innerText(), /takes 1 new Wi-Fi link/);
  assert.match(harbor("region validate planned-10-1.toml").toString(), /links: 1/);

  // A network with a second channel is no draft, so it keeps what it has and gets ranked additions.
  writeFileSync(join(cwd, "built.csv"), BUILT);
  harbor("region import built.csv built.toml --band eu868");
  harbor("plan built.toml --steps 1 --hours 2");
  await page.goto(link);
  const first = card("The design").getByRole("row", { name: /1\. A Wi-Fi link from .*Quay <b>.* \d+%/ });
  assert(
    parseInt(await first.getByRole("cell").last().innerText()) >= 90,
    "the link takes nearly all mail off the air",
  );

  await page.setViewportSize(A4);
  await page.emulateMedia({ media: "print" });
  const cutOff = await page.locator("table").evaluateAll((tables) =>
    tables.filter((table) => {
      const [own, room] = [table, table.closest("section") ?? table].map((it) => it.getBoundingClientRect());
      return table.checkVisibility() && (own.right > room.right || own.bottom > room.bottom);
    }),
  );
  assert.equal(cutOff.length, 0);
  const crushed = await page.locator("th").evaluateAll((labels) => {
    const isCrushed = (/** @type {Element} */ label) => label.clientHeight > 2 * label.clientWidth;
    return labels.filter((label) => label.textContent && isCrushed(label)).map((label) => label.textContent);
  });
  assert.deepEqual(crushed, []);

  for (const device of [LAPTOP, PHONE]) await (await Screen.open(browser, link, device)).inspect("plan");
});
