// Every other test relies on this: a press by `Screen` counts exactly once, wherever in it a note moves the button.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { PHONE, Screen, launch } from "./screen.js";

const browser = await launch();
after(() => browser.close());

/**
 * Runs in the page. The note is so low that a second press is near enough to the first for a double tap.
 * @param {{moment: string, isRedrawn: boolean}} how
 */
function showButton({ moment, isRedrawn }) {
  const draw = () => (document.body.innerHTML = `<button style="height: 40px">Go</button>`);
  const showNote = () => {
    document.body.style.paddingTop = "25px";
    if (isRedrawn) draw();
  };
  draw();
  addEventListener(moment, showNote, { once: true });
  document.addEventListener("click", ({ target }) => target instanceof HTMLButtonElement && (document.title += "x"));
}

for (const moment of ["mousemove", "mousedown"]) {
  for (const isRedrawn of [false, true]) {
    test(`a button that ${isRedrawn ? "is drawn anew" : "moves"} at the ${moment} is pressed once`, async () => {
      const screen = await Screen.open(browser, `data:text/html,<meta name="viewport" content="width=375">`, PHONE);
      await screen.page.addScriptTag({ path: `${import.meta.dirname}/../web/presses.js` });
      await screen.page.evaluate(showButton, { moment, isRedrawn });
      await screen.press("Go");
      assert.equal(await screen.page.title(), "x");
    });
  }
}

test("a button behind a dialog that has yet to close is pressed once it has", async () => {
  const screen = await Screen.open(browser, "data:text/html,", PHONE);
  await screen.page.evaluate(showButton, { moment: "never", isRedrawn: false });
  await screen.page.evaluate(() => {
    const dialog = document.body.appendChild(document.createElement("dialog"));
    dialog.showModal();
    setTimeout(() => dialog.close(), 1000);
  });
  await screen.press("Go");
  assert.equal(await screen.page.title(), "x");
});
