// The desk and the watch draw on a road map, which the demo has made up.

import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cove, QUAY } from "./cove.js";
import { LAPTOP, PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";
import { Village } from "./village.js";

/** The light colours of the land, and of a major road. */
const [LAND, MAJOR] = ["244,242,236", "208,147,46"];

/**
 * Runs in the page.
 * @param {string[]} wanted The selector of a canvas, and a colour
 */
function hasColour([selector, colour]) {
  const canvas = /** @type {HTMLCanvasElement | null} */ (document.querySelector(selector));
  const pixels = canvas?.width
    ? canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data
    : undefined;
  const [red, green, blue] = colour.split(",").map(Number);
  return pixels?.some((it, at) => at % 4 === 0 && it === red && pixels[at + 1] === green && pixels[at + 2] === blue);
}

/** Runs in the page. Whether a street runs through the middle of the dialog's plot, on both sides of its caller. */
function isOnStreet() {
  const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("dialog canvas"));
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  const isStreet = (/** @type {number} */ off, /** @type {number} */ rows) =>
    pen
      .getImageData(canvas.width / 2 + off, canvas.height / 2 - rows, 1, 2 * rows)
      .data.join()
      .includes("181,175,163");
  // At this scale a pixel is half a metre, and a call's position is good to 6 m.
  return isStreet(-60, 14) && isStreet(60, 14);
}

test("the road map", { timeout: 600_000 }, async (context) => {
  const [village, cove, browser] = [new Village([]), new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), village.close(), cove.close()]));
  cove.isByRadio = true;
  await Promise.all([village.ready(), cove.setUp()]);
  const step = stepper(context, browser);
  const map = join(cove.folder, "cove/map.pmtiles");

  await step("the demo has ranked calls, notices and a map, on which a caller is in her street", async () => {
    const [desk, ana] = await Promise.all([
      Screen.open(browser, village.desk.link, LAPTOP),
      Screen.open(browser, village.ana.link, PHONE),
    ]);
    const rows = desk.list.locator(".rows-new .row");
    for (const [place, hasText] of ["Life at risk", "through the roof", "Can wait"].entries())
      await rows.nth(place).filter({ hasText }).waitFor();
    await ana.press("Notices: 3");
    await desk.page.waitForFunction(hasColour, [".plot canvas", MAJOR]);
    await desk.isTold(/A made-up map/);
    await desk.inspect("road-map");
    await desk.click(rows.first());
    await desk.click(desk.page.locator("#prompt").getByRole("button", { name: "Plot" }));
    await desk.dialog.getByText("A made-up map").waitFor();
    await desk.inspect("road-map-near");
    for (let presses = 0; presses < 12; presses++) await desk.dialog.getByRole("button", { name: "Zoom in" }).click();
    await desk.page.waitForFunction(isOnStreet);
    await Promise.all([desk.page.close(), ana.page.close()]);
    copyFileSync(join(village.folder, "demo/map.pmtiles"), map);
    await village.stopNodes();
  });

  const maria = await Screen.open(browser, (await cove.startApp("Maria")).link, LAPTOP);
  const plotted = (/** @type {number} */ count) =>
    maria.page.getByRole("img", { name: `Plot of gateways and open calls: ${count}` }).waitFor();
  const at = `${QUAY.latitude + 0.002}, ${QUAY.longitude}`;

  await step("with no map the plot is bare, and a file that is no map is refused", async () => {
    ["Bo", "Rosa"].forEach((name) => cove.settle(name));
    await cove.scriptAside("Bo", "call", "--need", "supplies", "--at", at, "We are out of water");
    await plotted(1);
    assert.equal(await maria.page.evaluate(hasColour, [".plot canvas", LAND]), false);
    assert.throws(() => cove.script("Maria", "map", cove.plan), /not a PMTiles file/);
  });

  await step(
    "a call that comes by radio after the gateways' restart is first in the queue, and on the map",
    async () => {
      cove.script("Maria", "map", map);
      await maria.page.reload();
      await cove.stopNodes();
      cove.startNodes();
      await cove.scriptAside("Rosa", "call", "--need", "life", "--at", at, "A child is trapped");
      await maria.list
        .locator(".rows-new .row")
        .first()
        .filter({ hasText: /Life at risk.*trapped|trapped.*Life at risk/s })
        .waitFor();
      await plotted(2);
      await maria.page.waitForFunction(hasColour, [".plot canvas", LAND]);
    },
  );

  await step("the watch draws on the map in the operator's folder", async () => {
    const [link] = await cove.start("watch", join(cove.folder, "cove")).said(/http:\S+/);
    const watch = await Screen.open(browser, link, LAPTOP);
    await watch.page.waitForFunction(() => {
      const map = document.querySelector("svg.map");
      return map && getComputedStyle(map).backgroundImage.includes("blob:");
    });
    const src = await watch.page
      .locator("svg.map")
      .evaluate((it) => getComputedStyle(it).backgroundImage.split('"')[1]);
    await watch.page.evaluate(async (src) => {
      const picture = Object.assign(new Image(), { src });
      await picture.decode();
      const copy = Object.assign(document.createElement("canvas"), {
        width: picture.width,
        height: picture.height,
        hidden: true,
      });
      document.body.appendChild(copy).getContext("2d")?.drawImage(picture, 0, 0);
    }, src);
    assert(await watch.page.evaluate(hasColour, ["canvas", MAJOR]));
    await watch.page.locator("svg.map").scrollIntoViewIfNeeded();
    await watch.inspect("watch-roads");
  });
});
