// Ana's phone is prepared, and then has no internet. Her gateway takes a release, and gives her its app.

import assert from "node:assert/strict";
import { appendFileSync, copyFileSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";

import { HARBOR } from "../browser/programs.js";
import { County, run, until } from "./county.js";
import { Phone } from "./phone.js";
import { Website } from "./website.js";

const [MARK] = /harbor-program [\d.]+ wire [\d.]+;/.exec(readFileSync(HARBOR, "latin1")) ?? [];

test("a prepared phone takes a signed app from its gateway, and no other", async (context) => {
  const county = new County();
  await county.start();
  const path = (/** @type {string} */ name) => county.path(name);
  run(`${HARBOR} release key ${path("region.toml")} ${path("release.key")}`);
  county.amend((region) => region);
  await county.launch("quay");
  const website = new Website(county);
  const phone = new Phone(process.env.BROWSER === "firefox" ? "firefox" : "chromium", path("profile"));
  context.after(async () => {
    await phone.close();
    await county.close();
  });
  await website.setUp(true);
  const ana = await phone.prepare("Ana", "quay");
  await website.setUp(false);

  const served = (/** @type {number} */ number) => path(`keys/nodes/quay/releases/${number}.app`);
  const rollOut = async (/** @type {number} */ number) => {
    writeFileSync(path("program"), `#!/bin/sh\n# ${MARK}\nexec "${HARBOR}" "$@"\n`);
    appendFileSync(path("www/reach/main.js"), `globalThis.release = ${number};`);
    const [file, app] = [path(`${number}.release`), path("www/reach")];
    run(
      `${HARBOR} release sign ${path("release.key")} ${path("program")} --number ${number} --trial-s 1 --app ${app} --to ${file}`,
    );
    county.runAt("quay", `${HARBOR} release publish ${path("keys")} ${file} 192.168.50.1:4556`);
    const state = path("keys/nodes/quay/releases/state.toml");
    await until(() => readFileSync(state, { encoding: "utf8", flag: "a+" }).includes(`[running]\nnumber = ${number}`));
  };
  const startAgain = async () => {
    await ana.page.reload();
    await ana.isTold(/Ana · at quay/);
    return ana.page.evaluate("globalThis.release");
  };
  /** As a gateway that had been taken over would. @param {Buffer} app */
  const offer = (app) =>
    ana.page.evaluate(async (text) => {
      const { port1, port2 } = new MessageChannel();
      navigator.serviceWorker.controller?.postMessage(Uint8Array.from(atob(text), (it) => it.charCodeAt(0)).buffer, [
        port2,
      ]);
      return new Promise((resolve) => (port1.onmessage = ({ data }) => resolve(data)));
    }, app.toString("base64"));

  for (const number of [1, 2]) {
    await rollOut(number);
    copyFileSync(served(number), path(`${number}.app`));
    // She may have had it already, if she attached again just as the trial ended.
    if ((await startAgain()) !== number) await ana.isTold(/A new version of the app has arrived/);
    assert.equal(await startAgain(), number);
  }
  const [older, renumbered] = [1, 2].map((number) => readFileSync(path(`${number}.app`)));
  renumbered.writeUInt16BE(3, 8);
  assert.deepEqual([await offer(older), await offer(renumbered)], [false, false]);

  await phone.close();
  const again = await phone.open(ana.page.url());
  await again.isTold(/Ana · at quay/);
  assert.equal(await again.page.evaluate("globalThis.release"), 2);
  await again.call("The water is in the house");
  await until(async () => (await county.script("desk", "calls")).includes("The water is in the house"));
});
