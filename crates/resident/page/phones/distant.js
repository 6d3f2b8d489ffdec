// Times one walk-up phone with a round trip of 200 ms, from its first request until the desk's answer shows.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { rmSync, writeFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";

import { HARBOR, scratchFolder } from "../browser/programs.js";
import { ensureIsolated, until } from "./county.js";
import { Phone } from "./phone.js";

const REGION = `name = "Sound"
node = [{ name = "quay", kind = "gateway", x_km = 0, storage_mib = 64, apps = "0.0.0.0:4557", address = "127.0.0.1:4556" }]
`;
const [program, cwd] = [resolve(HARBOR), scratchFolder()];
const harbor = (/** @type {string} */ line, /** @type {string[]} */ ...more) =>
  execFileSync(program, [...line.split(" "), ...more], { cwd, encoding: "utf8", stdio: "pipe" }).trim();

ensureIsolated();
writeFileSync(join(cwd, "region.toml"), REGION);
for (const step of ["keys", "sign"]) harbor(`region ${step} region.toml keys`);
harbor("region desk region.toml Dispatch", harbor("app --folder desk --region keys/region.plan init Dispatch quay"));
harbor("region sign region.toml keys");
const children = [
  spawn(join(dirname(program), "examples/shelter"), [program, "wifi", "--round-trip-ms", "200"]),
  spawn(program, ["app", "--folder", "desk", "--region", "keys/region.plan"], { cwd }),
  spawn(program, ["node", "keys/nodes/quay/node.toml"], { cwd }),
];
const [[address]] = await Promise.all(children.slice(0, 2).map((child) => once(child.stdout, "data")));
const phone = new Phone("chromium", join(cwd, "profile"));
try {
  await until(() => spawnSync(program, ["app", "--folder", "desk", "status"], { cwd }).status === 0);
  const page = await (await phone.start()).newPage();
  const start = performance.now();
  const mark = (/** @type {string} */ what) => console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
  const shown = (/** @type {string} */ text) =>
    page.waitForFunction((text) => document.body?.innerText.includes(text), text, { polling: 20, timeout: 0 });
  const submit = (/** @type {string} */ field, /** @type {string} */ text) =>
    page.evaluate(`{const it = document.querySelector("${field}"); it.value = "${text}"; it.form.requestSubmit()}`);
  if (process.env.PAGE_LOGS) page.context().on("requestfinished", (request) => mark(request.url()));

  await page.goto(`http://${String(address).trim()}/`, { waitUntil: "commit" });
  await shown("Create my identity");
  mark("The first form");
  await submit("#welcome input", "Ana");
  await shown("Emergency");
  await page.evaluate(`document.getElementById("emergency").click()`);
  await submit("dialog textarea", "The roof is off");
  await until(() => harbor("app --folder desk list"));
  mark("The call at the desk");
  harbor(`app --folder desk send --to ${JSON.parse(harbor("app --folder desk list")).key}`, "A boat is on its way");
  await shown("A boat is on its way");
  mark("The answer on the phone");
} finally {
  await phone.close();
  await Promise.all(children.map((child) => child.kill() && once(child, "exit")));
  rmSync(cwd, { recursive: true });
}
