// One resident's browser window, used as a person would: by roles and labels.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import axe from "axe-core";
import { chromium } from "playwright-core";

/** A text may wait a minute for a radio. Only a broken app makes a test wait this long. */
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);
/** The page takes two quicker taps for one. */
const TAP_GAP_MS = 400;
/** As a phone starts, three notes come or go above its list. */
const MOST_PRESSES = 4;
export const LAPTOP = { viewport: { width: 1100, height: 700 } };
export const PHONE = { viewport: { width: 375, height: 700 }, isMobile: true, hasTouch: true };

/** @param {string[]} flags */
export function launch(flags = []) {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  assert(executablePath, "put chromium on PATH, or its path in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", ...flags] });
}

/** Runs in the page, and notes each tone and notification on its way to the browser. */
export function eavesdrop() {
  /** @type {string[]} */
  const signals = [];
  const watched = (/** @type {any} */ real, /** @type {(...values: any[]) => string} */ tell) =>
    real && new Proxy(real, { construct: (_, values) => (signals.push(tell(...values)), new real(...values)) });
  // As on an iPhone whose switch is set to silent.
  const { audioSession } = Object.assign(navigator, { audioSession: { type: "auto" } });
  const loud = () => (audioSession.type === "playback" ? "siren" : "muted");
  Object.assign(window, {
    signals,
    OscillatorNode: watched(OscillatorNode, (_, { type }) => (type === "sine" ? "chime" : loud())),
    Notification: watched(window.Notification, (title, { body }) => `${title}: ${body}`),
  });
}

/**
 * Runs in the page, ahead of its scripts. A driver's aim, press and release are separate steps, between which a note may
 * appear above the button, and push it away.
 */
export function watchPresses() {
  /** @type {Event | undefined} */
  let touch;
  /** @type {Element | null} */
  let pressed = null;
  const controlUnder = (/** @type {Event} */ { target }) =>
    target instanceof Element ? target.closest("button, label, summary, a") : null;

  // If that is before the press, the driver cancels the press and makes another at once. It would stop the cancelled
  // click only after the page had seen it, as the first half of a double tap.
  addEventListener("pointerdown", (event) => (touch = event), true);
  addEventListener("click", (it) => it.detail > 0 && touch?.defaultPrevented && it.stopImmediatePropagation(), true);

  // If it is after, a person would see that, and press again. The page itself must allow for a button drawn anew in place.
  const isStillUnder = (/** @type {Element} */ it, /** @type {Element | null} */ under) =>
    it === under || (!it.isConnected && it.matches("button") && it.isEqualNode(under));
  const onRelease = (/** @type {Event} */ event) =>
    Object.assign(window, { hasSlidAway: pressed !== null && !isStillUnder(pressed, controlUnder(event)) });
  addEventListener("mousedown", (event) => (pressed = controlUnder(event)), true);
  addEventListener("mouseup", onRelease, true);
}

export class Screen {
  /** @type {string[]} Script errors, breaches of the page's policy, and requests that leave it. */
  faults = [];
  #pressedAt = 0;

  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
    this.thread = page.getByRole("region", { name: "Messages" });
    this.list = page.getByRole("navigation", { name: "Conversations" });
    this.dialog = page.getByRole("dialog").last();
  }

  /**
   * @param {import("playwright-core").Browser} browser
   * @param {string} link
   * @param {import("playwright-core").BrowserContextOptions} device
   */
  static async open(browser, link, device) {
    const screen = new this(await browser.newPage(device));
    const { page, faults } = screen;
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
    page.on("request", (sent) => new URL(sent.url()).origin !== new URL(link).origin && faults.push(sent.url()));
    await page.addInitScript(eavesdrop);
    await page.addInitScript(watchPresses);
    await page.goto(link);
    return screen;
  }

  /** @param {string} name Of a button in the topmost dialog, or on the page once no dialog is open */
  async press(name) {
    const scope = this.dialog.or(this.page.locator("body:not(:has(dialog[open]))"));
    await this.click(scope.getByRole("button", { name, exact: true }));
  }

  /** @param {import("playwright-core").Locator} target */
  async click(target) {
    for (let presses = 0; presses < MOST_PRESSES; presses++) {
      await this.page.waitForTimeout(Math.max(0, this.#pressedAt + TAP_GAP_MS - performance.now()));
      await target.click();
      this.#pressedAt = performance.now();
      // The page may be loading anew because of the press.
      if (!(await this.page.evaluate("window.hasSlidAway").catch(() => false))) return;
      console.warn(`This slid away under a press: ${target}`);
    }
    assert.fail("the page keeps moving under the pointer");
  }

  /**
   * A driven browser always has the focus, so this only makes the page think otherwise.
   * @param {boolean} hasFocus
   */
  setFocus(hasFocus) {
    return this.page.evaluate((hasFocus) => {
      document.hasFocus = () => hasFocus;
      dispatchEvent(new Event(hasFocus ? "focus" : "blur"));
    }, hasFocus);
  }

  /** @returns {Promise<string[]>} The tones and notifications since it was last asked */
  signals() {
    return this.page.evaluate("signals.splice(0)");
  }

  /** @param {RegExp} signal */
  async isSignalled(signal) {
    const heard = (/** @type {string} */ pattern) => Reflect.get(window, "signals").join("\n").match(pattern);
    await this.page.waitForFunction(heard, signal.source);
  }

  /**
   * @param {string} button
   * @param {{name: string, mimeType: string, buffer: Buffer}[]} files
   */
  async pick(button, ...files) {
    const [chooser] = await Promise.all([this.page.waitForEvent("filechooser"), this.press(button)]);
    await chooser.setFiles(files);
  }

  /**
   * @param {string} button
   * @returns {Promise<string>} Where the file is
   */
  async save(button) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.press(button)]);
    return download.path();
  }

  /** @param {string} name */
  async openChat(name) {
    const back = this.page.getByRole("button", { name: "Back to conversations" });
    if (await back.isVisible()) await this.click(back);
    // A plain text would match in any case, and "Eli" is in "Delivered".
    const hasText = new RegExp(name.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
    await this.click(this.list.getByRole("listitem").filter({ hasText }).getByRole("button").first());
    await this.page.getByRole("heading", { name, level: 2 }).waitFor();
  }

  /** @param {string} text */
  async say(text) {
    await this.page.getByRole("textbox", { name: "Message" }).fill(text);
    await this.press("Send");
  }

  /** @param {string} words */
  async call(words) {
    await this.press("Emergency");
    await this.dialog.getByLabel("Emergency text").fill(words);
    await this.press("Send emergency text");
  }

  /** @param {(string | RegExp)[]} texts All in one line of the conversation */
  sees(...texts) {
    return texts
      .reduce((line, hasText) => line.filter({ hasText }), this.thread.getByRole("listitem"))
      .first()
      .waitFor();
  }

  /** @param {import("playwright-core").Locator} target It is on the screen, with nothing over it and with no scrolling. */
  async hasInSight(target) {
    const isOnTop = (/** @type {Element} */ it) => {
      const { left, top, width, height } = it.getBoundingClientRect();
      return [0.1, 0.9].every((part) => it.contains(document.elementFromPoint(left + width / 2, top + part * height)));
    };
    for (const ends = Date.now() + PATIENCE_MS; !(await target.evaluate(isOnTop)); await this.page.waitForTimeout(100))
      assert(Date.now() < ends, `${target} is out of sight`);
  }

  /** @param {RegExp} text */
  isTold(text) {
    return this.page.getByText(text).filter({ visible: true }).first().waitFor();
  }

  /**
   * Checks what is on screen for accessibility in light and dark, and saves it if SCREENSHOTS names a folder.
   * @param {string} name
   */
  async inspect(name) {
    const { page } = this;
    await page.evaluate(axe.source);
    for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
      await page.emulateMedia({ colorScheme });
      if (process.env.SCREENSHOTS)
        await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${colorScheme}.png`) });
      /** @type {axe.AxeResults} */
      const { violations } = await page.evaluate(
        `axe.run({ preload: false, runOnly: ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa"] })`,
      );
      assert.deepEqual(
        violations.map(({ id, nodes }) => `${id}: ${nodes[0].html} ${nodes[0].failureSummary}`),
        [],
      );
    }
    assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page scrolls sideways");
    assert.deepEqual(this.faults, []);
  }
}
