// The real ntfy client listens at a gateway while a phone's page is closed. The desk is a radio hop away.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { stop } from "../browser/programs.js";
import { launch } from "../browser/screen.js";
import { Speaker } from "../browser/speaker.js";
import { stepper } from "../browser/story.js";
import { County, WALK_UP, until } from "./county.js";

/** @typedef {{id: string, title: string, message: string, priority: number}} Ring */

test("a bell", { timeout: 900_000 }, async (context) => {
  const [county, browser] = [new County(), await launch()];
  context.after(() => Promise.all([browser.close(), county.close()]));
  await county.start();
  county.cutFiber(true);
  const step = stepper(context, browser);
  /** @param {string} address A whole one, so that ntfy never turns to its own server */
  const listen = (address) => {
    assert(address.startsWith(WALK_UP));
    const child = spawn(process.env.NTFY ?? "ntfy", ["subscribe", address]);
    context.after(() => stop(child));
    /** @type {Ring[]} */
    const rings = [];
    createInterface(child.stdout).on("line", (line) => rings.push(JSON.parse(line)));
    const hears = (/** @type {string} */ title, times = 1) =>
      until(() => rings.filter((it) => it.title === title).length >= times);
    return { rings, hears };
  };
  const poll = async (/** @type {string} */ address) => (await fetch(`${address}/json?poll=1`)).text();

  const cai = await Speaker.begin(browser, WALK_UP, "es");
  await cai.page.getByLabel(cai.t("Tell the dispatch desk")).fill("Estoy en el techo");
  await cai.page.getByLabel(cai.t("Name (optional)")).fill("Cai");
  await cai.press("Call for help");
  await cai.sees("Estoy en el techo", cai.t("Shown at a desk"));
  await cai.back();
  await cai.press("Settings", "Ring when this page is closed");
  const link = await cai.page.getByRole("link", { name: cai.t("Open in ntfy") }).getAttribute("href");
  const [, topic = ""] = /^ntfy:\/\/10\.73\.0\.1:4557\/(harbor-es-\w{32})\?secure=false/.exec(link ?? "") ?? [];
  assert(topic, String(link));
  await cai.inspect("bell");
  const card = await cai.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`);
  const hers = listen(WALK_UP + topic);
  const strangers = listen(`${WALK_UP}harbor-en-${"7".repeat(32)}`);
  await cai.page.goto(`${WALK_UP}here.txt`);

  await step("it rings for a desk's answer, with none of its words", async () => {
    const [{ contact }] = (await county.script("desk", "calls")).split("\n").map((line) => JSON.parse(line));
    await county.script("desk", "send", "--to", contact, "Maria is coming by boat");
    await hers.hears("Novedades de su llamada");
    assert.doesNotMatch(JSON.stringify(hers.rings), /Maria|boat|Cai|Dispatch/);
  });

  await step("an alert rings in her language, and for anyone", async () => {
    await county.script("desk", "alert", "send", "--language", "en", "--also", "es", "Suban al cerro", "Go uphill");
    await Promise.all([hers.hears("Alerta"), strangers.hears("Alert")]);
    assert.deepEqual(
      [hers, strangers].map(({ rings }) => rings.find((it) => /^Alert/.test(it.title))?.message),
      ["Suban al cerro", "Go uphill"],
    );
  });

  await step("after the gateway's restart it rings for new mail, and what still stands keeps its id", async () => {
    await county.reboot("quay");
    await county.script("ben", "add", card, "--name", "Cai");
    await county.script("ben", "agree", "Cai");
    await county.script("ben", "send", "--to", "Cai", "The key is under the mat");
    await Promise.all([hers.hears("Mensaje nuevo"), hers.hears("Alerta", 2), strangers.hears("Alert", 2)]);
    await hers.hears("Novedades de su llamada", 2);
    assert.equal(new Set(hers.rings.filter((it) => it.title === "Alerta").map((it) => it.id)).size, 1);
    assert.doesNotMatch(JSON.stringify(hers.rings), /Ben|under the mat/);
    assert.deepEqual([...new Set(strangers.rings.map((it) => it.title))], ["Alert"]);
  });

  await step("a WebSocket, as the Android app can use, hears the same but for what it says it has had", async () => {
    const since = hers.rings.find((it) => it.title === "Alerta")?.id;
    const heard = await cai.page.evaluate(
      (address) =>
        new Promise((resolve) => {
          const [socket, titles] = [new WebSocket(address), /** @type {string[]} */ ([])];
          socket.onmessage = ({ data }) => titles.push(JSON.parse(data).title);
          socket.onclose = () => resolve(titles);
        }),
      `${WALK_UP.replace("http", "ws")}${topic}/ws?poll=1&since=${since}`,
    );
    assert.deepEqual(heard, ["Mensaje nuevo", "Novedades de su llamada"]);
  });

  await step("mail that she has read rings no more, and nor does any once she has stopped it", async () => {
    await cai.page.goto(WALK_UP);
    await until(async () => !/Mensaje nuevo|Novedades/.test(await poll(WALK_UP + topic)));
    await cai.press("Settings", "Ring when this page is closed");
    await cai.submit("Ring when this page is closed", "Stop ringing for mail");
    await cai.press("Ring when this page is closed");
    const next = await cai.page.locator(".bell-topic").innerText();
    // A call goes by the same link as the new topic, and after it.
    await cai.page.evaluate(
      `import("./main.js").then(({ ask }) => ask("call", { label: 7, words: "Sigo aquí", with_name: true, position: null }))`,
    );
    await until(async () => (await county.script("desk", "calls")).includes("Sigo aquí"));
    await cai.page.close();
    await county.script("ben", "send", "--to", "Cai", "Are you there?");
    await until(async () => (await poll(WALK_UP + next)).includes("Mensaje nuevo"));
    assert.doesNotMatch(await poll(WALK_UP + topic), /Mensaje nuevo/);
  });
});
