// Prints the figures of docs/internals/page.md: Chromium slowed four times, on a Wi-Fi of 5 Mbit/s.

import { once, setMaxListeners } from "node:events";
import { get } from "node:http";
import { connect } from "node:net";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";

import { County, WALK_UP, until } from "./county.js";
import { Phone } from "./phone.js";
import { PREPARED, Website } from "./website.js";

/** @import {Page} from "playwright-core" */

const [STARTS, SENDS, MESSAGES, DOWNLOADS] = [5, 40, 10_000, 50];
const SLOWDOWN = 4;
const county = new County();
/** For each millisecond that the browser runs. Signals take time, so it is found by trial. */
let stopMs = SLOWDOWN - 1;

/**
 * @param {string} name
 * @param {number[]} values
 */
function report(name, values) {
  const sorted = values.toSorted((a, b) => a - b).map(Math.round);
  console.log(
    `${name}: median ${sorted[sorted.length >> 1]}, from ${sorted[0]} to ${sorted.at(-1)} (${sorted.length}), at a load of ${Math.round(loadavg()[0])}`,
  );
}

/**
 * @template T
 * @param {Phone} phone
 * @param {() => Promise<T>} work
 */
async function slowly(phone, work) {
  const { pid } = phone;
  const brake = new Worker(new URL("brake.js", import.meta.url), { workerData: { pid, stopMs } });
  await once(brake, "online");
  await sleep(200);
  return work().finally(() => brake.terminate().then(() => process.kill(-pid, "SIGCONT")));
}

async function calibrate() {
  const phone = new Phone("chromium", county.path("calibration"));
  const page = await (await phone.start()).newPage();
  const loop = `{
    const from = performance.now();
    let x = 1;
    for (let i = 0; i < 2e8; i++) x = (x * 3 + i) | 0;
    performance.now() - from + (x === 0.5)
  }`;
  const spin = () => page.evaluate(loop).then(Number);
  const freeMs = Math.min(await spin(), await spin(), await spin());
  let slowdown = (await slowly(phone, spin)) / freeMs;
  for (let round = 0; round < 8 && (slowdown < SLOWDOWN || slowdown > 1.1 * SLOWDOWN); round++) {
    stopMs *= (1.04 * SLOWDOWN) / slowdown;
    slowdown = (await slowly(phone, spin)) / freeMs;
  }
  console.log(`With stops of ${stopMs.toFixed(1)} ms, a loop runs ${slowdown.toFixed(1)} times slower`);
  await phone.close();
}

/**
 * The page's own time when this first shows in it.
 * @param {Page} page
 * @param {string} selector
 */
function shownAt(page, selector, text = "") {
  return page
    .evaluate(
      ([selector, text]) =>
        new Promise((resolve) => {
          const look = () =>
            [...document.querySelectorAll(selector)].some((it) => new RegExp(text, "s").test(it.textContent)) &&
            resolve(performance.now());
          new MutationObserver(look).observe(document, { subtree: true, childList: true, characterData: true });
          look();
        }),
      [selector, text],
    )
    .then(Number);
}

/** @param {Page} page */
async function sendUntilSaved(page) {
  const waits = [];
  for (let count = 0; count < SENDS; count++) {
    const text = `We are all at the school, ${Date.now()}.`;
    const saved = shownAt(page, "#thread li:last-child", `${text}.*(Saved|Delivered)`);
    await page.getByRole("textbox", { name: "Message" }).fill(text);
    const sentAt = await page.evaluate("performance.now() + (document.forms.composer.requestSubmit() ?? 0)");
    waits.push((await saved) - sentAt);
    await sleep(1000);
  }
  return waits;
}

/**
 * @param {import("../browser/screen.js").Screen} screen
 * @param {string} name Ben's for this phone
 */
async function befriend(screen, name) {
  await screen.page.evaluate(
    `import("./main.js").then(({ ask }) => ask("add_contact", ${JSON.stringify({ card: county.benCard, name: "", replace: false })}))`,
  );
  await county.script(
    "ben",
    "add",
    await screen.page.evaluate(`import("./main.js").then((it) => it.status().me.card)`),
    "--name",
    name,
  );
  await county.script("ben", "agree", name);
  await screen.page.evaluate(`import("./main.js").then(({ ask }) => ask("agree", { contact: "Ben" }))`);
  await screen.openChat("Ben");
  await screen.page.getByRole("textbox", { name: "Message" }).waitFor();
}

/** Phones that fetch the engine and the model over and over. Returns what stops them. */
function crowd() {
  const stop = new AbortController();
  setMaxListeners(0, stop.signal);
  const fetchAgain = (/** @type {string} */ name) =>
    get(WALK_UP + name, { headers: { "accept-encoding": "gzip" }, signal: stop.signal, agent: false }, (answer) =>
      answer.resume().on("end", () => fetchAgain(name)),
    ).on("error", () => {});
  for (let count = 0; count < DOWNLOADS; count++) fetchAgain(count % 2 ? "text-v1.bin" : "phone/engine.xz");
  return () => stop.abort();
}

async function measureWalkUp() {
  const sentBytes = () => JSON.parse(county.runAt("quay", "tc -s -j qdisc show dev wifi"))[0].bytes;
  /** @type {Record<string, number[]>} */
  const figures = { "ms until the first form": [], "kB until then": [], "ms until an emergency is saved": [] };
  for (let count = 1; count <= STARTS; count++) {
    const phone = new Phone("chromium", county.path(`walk-up-${count}`));
    const page = await (await phone.start()).newPage();
    const before = sentBytes();
    await slowly(phone, async () => {
      await page.goto(WALK_UP, { waitUntil: "commit" });
      const values = [await shownAt(page, "#welcome form"), (sentBytes() - before) / 1000];
      const submit = (/** @type {string} */ field, /** @type {string} */ text) =>
        page.evaluate(`{const it = document.querySelector("${field}"); it.value = "${text}"; it.form.requestSubmit()}`);
      await submit("#welcome input", "Ana");
      await shownAt(page, "#me", "Ana");
      await page.evaluate(`document.getElementById("emergency").click()`);
      await submit("dialog textarea", "Water in the kitchen");
      values.push(await shownAt(page, "#thread li", "Saved|Shown at a desk"));
      Object.values(figures).forEach((list, at) => list.push(values[at]));
    });
    if (count === STARTS) {
      Object.entries(figures).forEach(([name, values]) => report(`Walk-up, ${name}`, values));
      await sleep(15_000);
      const screen = await phone.open(WALK_UP);
      await screen.isTold(/at quay/);
      await befriend(screen, "Walker");
      report("Walk-up, ms from Send to Saved", await slowly(phone, () => sendUntilSaved(screen.page)));
      const [disperse, from, since] = [crowd(), sentBytes(), Date.now()];
      await sleep(3000);
      report(`The same beside ${DOWNLOADS} downloads`, await slowly(phone, () => sendUntilSaved(screen.page)));
      console.log(`The downloads had ${(((sentBytes() - from) * 8) / (Date.now() - since) / 1000).toFixed(1)} Mbit/s`);
      disperse();
    }
    await phone.close();
  }
}

async function measurePrepared() {
  const [phone, website] = [new Phone("chromium", county.path("prepared")), new Website(county)];
  await website.setUp(true);
  const screen = await phone.open(PREPARED);
  await screen.page.getByLabel("Your name").fill("Ana");
  await screen.page.getByLabel("Home").selectOption("quay");
  await screen.press("Create my identity");
  await screen.isTold(/at quay/);
  await befriend(screen, "Ana");
  report("Prepared, ms from Send to Saved", await slowly(phone, () => sendUntilSaved(screen.page)));

  const command = (/** @type {number} */ label) => ({
    do: "send",
    contact: "Ana",
    label,
    content: { text: `The water is ${label} cm from the door, and we are fine.` },
  });
  const ben = connect(county.path("ben/app.sock")).resume();
  for (let label = 1; label <= MESSAGES - SENDS; label += 500) {
    for (let each = label; each < Math.min(label + 500, MESSAGES - SENDS + 1); each++)
      ben.write(`${JSON.stringify(command(each))}\n`);
    await until(
      async () =>
        (await county.list("ben", "Ana")).filter((it) => it.state === "delivered").length >=
        Math.min(label + 499, MESSAGES - SENDS),
    );
  }
  ben.destroy();
  await phone.close();
  await website.setUp(false);
  county.walkTo("nowhere");
  const [shown, live] = /** @type {number[][]} */ ([[], []]);
  for (let count = 0; count < STARTS; count++) {
    const page = await (await phone.start()).newPage();
    await slowly(phone, async () => {
      await page.goto(PREPARED, { waitUntil: "commit" });
      // Only the engine's own rows have their times.
      const times = await Promise.all([shownAt(page, "#list li", "Ben"), shownAt(page, "#list .when", "\\d")]);
      [shown, live].forEach((list, at) => list.push(times[at]));
    });
    await phone.close();
  }
  report(`Prepared, ms until the list shows, with ${MESSAGES} messages`, shown);
  report("Prepared, ms until the engine has drawn it afresh", live);
}

await county.start();
try {
  // One deep queue, as in a cheap access point.
  county.runAt("quay", "tc qdisc add dev wifi root tbf rate 5mbit burst 3000 latency 1s");
  await calibrate();
  if (process.env.WAY !== "prepared") await measureWalkUp();
  if (process.env.WAY !== "walk-up") await measurePrepared();
} finally {
  await county.close();
}
