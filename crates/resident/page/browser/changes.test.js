// The page stays true as things change under it: an alert on a small screen, the time zone, a move to another device.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

const ALERT = "Flash flood in the lower town. Move to higher ground right now. ".repeat(5).trim();
const MORE = [
  "We are three, one in a wheelchair",
  "The blue house",
  "The back door is open",
  "We are upstairs",
  "It rises",
];
const ANSWER = "A boat is coming";

test("changes under an open page", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp("County");
  const step = stepper(context, browser);
  cove.settle("Ana");
  const [desks, anas] = await Promise.all(["Maria", "Ana"].map((name) => cove.startApp(name)));
  const desk = await Screen.open(browser, desks.link, { viewport: { width: 1366, height: 650 } });
  const ana = await Screen.open(browser, anas.link, { ...PHONE, viewport: { width: 320, height: 568 } });

  await step("a long alert leaves the button, the answer and the queue in sight", async () => {
    await ana.isTold(/at quay/);
    cove.script("County", "alert", "send", ALERT);
    await desk.isTold(/Flash flood/);
    await ana.isTold(/Flash flood/);
    await ana.hasInSight(ana.page.locator("#emergency"));
    await ana.inspect("small-list");
    await ana.page.setViewportSize({ width: 375, height: 553 });
    await ana.call("The water is in the house");
    for (const words of MORE) await ana.say(words);
    const row = desk.list.getByRole("listitem").filter({ hasText: MORE.at(-1) });
    await desk.click(row.getByRole("button"));
    await desk.say(ANSWER);
    for (const screen of [ana, desk]) await screen.hasInSight(screen.thread.getByText(ANSWER));
    await desk.hasInSight(row);
    await desk.hasInSight(desk.page.locator("#prompt > button").last());
    await ana.inspect("small-call");
    await desk.inspect("small-desk");
  });

  await step("times follow a corrected time zone", async () => {
    const session = await ana.page.context().newCDPSession(ana.page);
    const minutes = async () => Number(/\d:(\d\d)\s[AP]M/.exec(await ana.thread.innerText())?.[1]);
    const shown = [];
    for (const timezoneId of ["Etc/UTC", "Asia/Kolkata"]) {
      await session.send("Emulation.setTimezoneOverride", { timezoneId });
      await ana.say(timezoneId);
      await ana.sees(timezoneId);
      shown.push(await minutes());
    }
    assert.equal(shown[1], (shown[0] + 30) % 60);
  });

  await step("a page that has been moved out of claims no alert to be in force", async () => {
    await ana.page.evaluate(
      `import("./backend.js").then(({ ask }) => ask("move_out", { passphrase: "a long phrase" }))`,
    );
    await ana.isTold(/Your messages go to another device now/);
    await ana.page.locator("#public-alerts article").waitFor({ state: "detached" });
    await ana.press("Alerts");
    await ana.isTold(/These alerts may have changed or ended/);
    await ana.press("Close");
    await ana.press("Use this device");
    await ana.isTold(/Flash flood/);
    assert.deepEqual([...ana.faults, ...desk.faults], []);
  });
});
