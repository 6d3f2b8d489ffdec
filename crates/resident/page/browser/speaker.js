// A phone-sized screen in one of the page's languages, driven by the English for its words.

import assert from "node:assert/strict";

import table from "../web/translations.js";
import { PHONE, Screen } from "./screen.js";

export const LANGUAGES = ["en", "es", "ht", "zh"];

/** @param {string} locale */
export function translator(locale) {
  return (/** @type {string} */ english, /** @type {Record<string, string>} */ values = {}) =>
    (table[english]?.[LANGUAGES.indexOf(locale) - 1] ?? english).replace(/\{(\w+)\}/g, (_, name) => values[name]);
}

/** Runs in the page. A text that ends in an ellipsis is meant to be cut short. */
function survey() {
  const shown = [...document.body.querySelectorAll("*")].filter((it) => it.checkVisibility());
  const isClipped = (/** @type {Element} */ it) =>
    it.clientWidth > 1 && it.scrollWidth > it.clientWidth + 1 && getComputedStyle(it).textOverflow !== "ellipsis";
  const words = (/** @type {Element} */ it) =>
    [...it.childNodes].map((node) => node.nodeValue?.trim() ?? "").filter(Boolean);
  return { texts: shown.flatMap(words), clipped: shown.filter(isClipped).flatMap(words) };
}

export class Speaker extends Screen {
  locale = "en";
  t = translator("en");

  /**
   * @param {import("playwright-core").Browser} browser
   * @param {string} link
   * @param {string} locale
   * @param {import("playwright-core").BrowserContextOptions} device
   */
  static async begin(browser, link, locale, device = {}) {
    const it = /** @type {Speaker} */ (await this.open(browser, link, { ...PHONE, ...device, locale }));
    [it.locale, it.t] = [locale, translator(locale)];
    it.thread = it.page.getByRole("region", { name: it.t("Messages") });
    it.list = it.page.getByRole("navigation", { name: it.t("Conversations") });
    return it;
  }

  /** @param {string[]} buttons One after another */
  async press(...buttons) {
    for (const english of buttons) await super.press(this.t(english));
  }

  /** Presses a button that opens a dialog, and waits for that. */
  async show(/** @type {string} */ button, title = button) {
    await this.press(button);
    await this.#titled(title).waitFor();
  }

  /** Presses a button that closes a dialog, and waits for that. */
  async submit(/** @type {string} */ title, button = "Send") {
    await this.#titled(title).waitFor();
    await this.press(button);
    await this.#titled(title).waitFor({ state: "detached" });
  }

  #titled(/** @type {string} */ title) {
    return this.page.getByRole("dialog", { name: this.t(title), exact: true });
  }

  back() {
    return this.click(this.page.getByRole("button", { name: this.t("Back to conversations") }));
  }

  /** @param {string} text */
  async say(text) {
    await this.page.getByRole("textbox", { name: this.t("Message"), exact: true }).fill(text);
    await this.press("Send");
  }

  /**
   * @param {string} english
   * @param {Record<string, string>} values
   */
  reads(english, values = {}) {
    return this.page.getByText(this.t(english, values)).filter({ visible: true }).first().waitFor();
  }

  /** @param {string} name It also finds what is clipped, or left in English. */
  async inspect(name) {
    await super.inspect(`${name}-${this.locale}`);
    const { texts, clipped } = await this.page.evaluate(survey);
    const english = texts.filter((text) => Object.hasOwn(table, text) && this.t(text) !== text);
    assert.deepEqual({ english, clipped }, { english: [], clipped: [] });
  }
}
