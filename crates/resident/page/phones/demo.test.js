// A phone joins `harbor demo --stay --listen` by the QR code in the terminal.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { Village } from "../browser/village.js";
import { ensureIsolated, run } from "./county.js";
import { Phone } from "./phone.js";

const HOST = "192.168.1.20";
const PIXELS_A_MODULE = 4;

test("a phone scans the demo's code, calls the desk and swaps cards", async (context) => {
  ensureIsolated();
  run(`ip address add ${HOST}/24 dev lo`);
  const village = new Village(["--bare", "--listen", HOST]);
  const phone = new Phone("chromium", join(village.folder, "profile"));
  context.after(() => phone.close().then(() => village.close()));
  await village.said(/Scan this/);
  const rows = [];
  let link;
  while (!link) {
    const [, row, address] = await village.said(/107m([ ▄▀█]+)|(http:\S+)/);
    if (row) rows.push(...[/[▀█]/, /[▄█]/].map((dark) => Array.from(row, (cell) => (dark.test(cell) ? 0 : 255))));
    link = address;
  }
  await village.ready();

  const guest = await phone.open(link);
  await guest.page.getByLabel("Your name").fill("Guest");
  await guest.press("Create my identity");
  const stretch = (/** @type {number[]} */ row) => row.flatMap((shade) => Array(PIXELS_A_MODULE).fill(shade));
  const pixels = Buffer.from(rows.flatMap((row) => Array(PIXELS_A_MODULE).fill(stretch(row)).flat())).toString(
    "base64",
  );
  const picture = JSON.stringify({ width: rows[0].length * PIXELS_A_MODULE, pixels });
  assert.equal(await guest.page.evaluate(`import("./main.js").then(({ decoder }) => decoder.read(${picture}))`), link);

  await guest.press("Emergency");
  await guest.dialog.getByLabel("Emergency text").fill("A tree is down on Mill Lane");
  await guest.press("Send emergency text");
  await guest.sees("Mill Lane", "Shown at a desk");

  const ben = await phone.open(village.ben.link);
  await ben.press("My card");
  const card = await ben.dialog.getByRole("textbox").inputValue();
  await guest.page.bringToFront();
  await guest.press("Back to conversations");
  await guest.press("Add a contact");
  await guest.dialog.getByLabel("Their card").fill(card);
  await guest.isTold(/Card found/);
  await guest.press("Add");
  await guest.dialog.waitFor({ state: "detached" });
  await guest.press("Back to conversations");
  await guest.press("I’m safe");
  await guest.dialog.getByText(/Whoever runs that gateway could read/).waitFor();
  await guest.press("Agree and send");
  await guest.dialog.getByText(/You: I’m safe.*Delivered/).waitFor();
  await guest.click(guest.dialog.getByRole("button", { name: "Ben" }));
  await guest.say("Hello from my phone");
  await guest.sees("Hello from my phone", "Delivered");
  await ben.page.bringToFront();
  await ben.page.keyboard.press("Escape");
  await ben.openChat("(unconfirmed)");
  await ben.sees("I’m safe");
  await ben.sees("Hello from my phone");
  await ben.isTold(/Whoever runs that gateway could read their messages/);
  await ben.say("Welcome");
  await ben.press("Agree");
  await guest.page.bringToFront();
  await guest.sees("Welcome");
  assert.deepEqual(guest.faults, []);
});
