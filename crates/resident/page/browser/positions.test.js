// A position that is sent is where the resident is now, or what she typed.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cove } from "./cove.js";
import { launch } from "./screen.js";
import { Speaker } from "./speaker.js";
import { stepper } from "./story.js";

test("positions are fresh and rightly read", { timeout: 600_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  cove.settle("Ana");
  cove.script("Ana", "add", cove.settle("Ben"));
  const device = { geolocation: { latitude: 41.5, longitude: -71.3, accuracy: 10 }, permissions: ["geolocation"] };
  const ana = await Speaker.begin(browser, (await cove.startApp("Ana")).link, "en", device);
  const sent = () => JSON.parse(cove.script("Ana", "list", "Ben").split("\n").at(-1) ?? "").item.at;
  await ana.openChat("Ben");

  await step("a rough fix elsewhere ends an exact one, and the next exact one is sent", async () => {
    await ana.show("Send a position");
    for (const [latitude, accuracy, note] of /** @type {const} */ ([
      [41.5, 10, "Found"],
      [41.53, 800, "Not found"],
      [41.55, 10, "Found"],
    ])) {
      await ana.page.context().setGeolocation({ latitude, longitude: -71.3, accuracy });
      await ana.dialog.getByText(note, { exact: true }).waitFor();
    }
    await ana.submit("Send a position");
    assert.deepEqual(sent(), { latitude: 41.55, longitude: -71.3 });
  });

  await step("half a position is refused, and degrees with minutes are read", async () => {
    await ana.show("Send a position");
    await ana.click(ana.dialog.getByLabel("Type a position"));
    await ana.dialog.getByLabel("Latitude and longitude").fill("41 29.5");
    await ana.press("Send");
    await ana.dialog.getByText(/may be only a latitude/).waitFor();
    await ana.dialog.getByLabel("Latitude and longitude").fill("41° 29.400; -71° 18.600");
    await ana.submit("Send a position");
    assert.deepEqual(sent(), { latitude: 41.49, longitude: -71.31 });
  });
});
