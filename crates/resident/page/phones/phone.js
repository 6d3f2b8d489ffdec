// A phone: a real browser with a profile that outlives it.

import { mkdirSync, readFileSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { chromium, firefox } from "playwright-core";

import { PHONE, Screen, watchPresses } from "../browser/screen.js";
import { GATEWAY_HOST, PATIENCE_MS, run, until } from "./county.js";
import { PREPARED, WEB_HOST, WEB_NAME } from "./website.js";

/** @typedef {"chromium" | "firefox"} Make */

/** Both browsers' number for blocking all cookies and site data. */
const BLOCK = 2;
const QUOTA_BYTES = 60 << 20;
/**
 * What Firefox counts as errors of the page, though none is: a gateway that is out of reach, and a download that a
 * reload cut short. A file that the service worker fails to serve is reported in other words, and so is a broken
 * download that the page fails to catch.
 */
const NO_FAULT =
  /ws:\/\/|^“TypeError: Error in input stream”|^Failed to load ‘’\. A ServiceWorker intercepted the request and encountered an unexpected/;
/** The page dismisses the questions that were open as it gave way. Firefox reports them all the same, so only Chromium can check that. */
const DISMISSED = "Harbor Reach is open in another tab. Only one can be used at a time.";

/** Runs in the page. */
async function fillQuota() {
  const ended = (/** @type {IDBRequest} */ request) =>
    new Promise((resolve) => (request.onsuccess = request.onerror = resolve));
  for (let pieces = 64; pieces >= 1;) {
    const request = indexedDB.open("junk");
    request.onupgradeneeded = () => request.result.createObjectStore("junk", { autoIncrement: true });
    await ended(request);
    if (request.error) return;
    const transaction = request.result.transaction("junk", "readwrite");
    transaction
      .objectStore("junk")
      .add(Array.from({ length: pieces }, () => crypto.getRandomValues(new Uint8Array(32 << 10))));
    await new Promise((resolve) => (transaction.oncomplete = transaction.onabort = resolve));
    if (transaction.error) pieces /= 2;
    request.result.close();
  }
}

export class Phone {
  /** @type {import("playwright-core").BrowserContext | undefined} */
  #browser;
  #make;
  #profile;
  #downloads;

  /**
   * @param {Make} make
   * @param {string} profile A folder
   */
  constructor(make, profile) {
    this.#make = make;
    this.#profile = profile;
    this.#downloads = `${profile}-downloads`;
    mkdirSync(this.#downloads);
  }

  /** @param {{quotaBytes?: number, lacks?: "storage" | "WebAssembly", resolvesNames?: boolean}} settings */
  async start({ quotaBytes, lacks, resolvesNames } = {}) {
    if (lacks === "storage" && this.#make === "chromium") {
      const preferences = { profile: { default_content_setting_values: { cookies: BLOCK } } };
      mkdirSync(join(this.#profile, "Default"), { recursive: true });
      writeFileSync(join(this.#profile, "Default/Preferences"), JSON.stringify(preferences));
    }
    const find = (/** @type {string} */ program) =>
      process.env[program.toUpperCase()] ?? run(`which ${program}`).trim();
    const common = { viewport: PHONE.viewport, ignoreHTTPSErrors: true, downloadsPath: this.#downloads };
    this.#browser = await (this.#make === "chromium"
      ? chromium.launchPersistentContext(this.#profile, {
          ...common,
          ...PHONE,
          executablePath: find("chromium"),
          args: [
            ...["--disable-gpu", "--disable-quic", "--ignore-certificate-errors"],
            `--ip-address-space-overrides=${WEB_HOST}:443=public`,
            `--host-resolver-rules=MAP ${resolvesNames ? `* ${GATEWAY_HOST}` : `${WEB_NAME} ${WEB_HOST}`}`,
            "--force-fieldtrials=WebRTC-NoSdpMangleUfrag/Enabled/",
            ...(lacks === "WebAssembly" ? ["--js-flags=--jitless"] : []),
          ],
        })
      : firefox.launchPersistentContext(this.#profile, {
          ...common,
          channel: "moz-firefox",
          executablePath: process.env.FIREFOX ?? find("firefox-esr"),
          // A site may have a fifth of this many kilobytes.
          firefoxUserPrefs: {
            "dom.quotaManager.temporaryStorage.fixedLimit": quotaBytes ? (5 * quotaBytes) >> 10 : -1,
            "network.dns.forceResolve": resolvesNames ? GATEWAY_HOST : "",
            "javascript.options.wasm": lacks !== "WebAssembly",
            "network.cookie.cookieBehavior": lacks === "storage" ? BLOCK : 0,
          },
        }));
    return this.#browser;
  }

  /** @param {string} link The browser starts again, with no room left for this site. */
  async fillUp(link) {
    await this.close();
    const browser = await this.start({ quotaBytes: QUOTA_BYTES });
    if (this.#make === "chromium") {
      const session = await browser.newCDPSession(browser.pages()[0]);
      await session.send("Storage.overrideQuotaForOrigin", { origin: new URL(link).origin, quotaSize: QUOTA_BYTES });
    }
    await (await this.open(`${link}logo.svg`)).page.evaluate(fillQuota);
  }

  /** @param {string} link It opens in a new tab. */
  async open(link) {
    const screen = new Screen(await (this.#browser ?? (await this.start())).newPage());
    const { page, faults } = screen;
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", ({ message }) => {
      if (!NO_FAULT.test(message) && !(this.#make === "firefox" && message === DISMISSED)) faults.push(message);
    });
    page.on("console", (line) => /Content.Security|Trusted|panicked/.test(line.text()) && faults.push(line.text()));
    if (process.env.PAGE_LOGS) page.on("console", (line) => console.log(line.text()));
    await page.addInitScript(watchPresses);
    await page.goto(link);
    return screen;
  }

  /**
   * Stores the app from the county's site, and makes an identity.
   * @param {string} name
   * @param {string} home
   */
  async prepare(name, home) {
    const screen = await this.open(PREPARED);
    await screen.page.getByLabel("Your name").fill(name);
    await screen.page.getByText(/Storing the app|not stored/).waitFor({ state: "hidden" });
    await screen.page.getByLabel("Home").selectOption(home);
    await screen.press("Create my identity");
    await screen.isTold(new RegExp(`at ${home}`));
    return screen;
  }

  /**
   * Firefox doesn't tell its driver of a download.
   * @param {() => Promise<void>} start
   */
  async download(start) {
    const earlier = readdirSync(this.#downloads);
    const added = () =>
      readdirSync(this.#downloads)
        .filter((name) => !earlier.includes(name))
        .map((name) => join(this.#downloads, name));
    await start();
    await until(() => added().length === 1 && !/\.(part|crdownload)$/.test(added()[0]) && statSync(added()[0]).size);
    return readFileSync(added()[0]);
  }

  /** What its newest tab shows. */
  async words() {
    return this.#browser?.pages().at(-1)?.locator("body").innerText();
  }

  /** The browser leads a process group of its own. */
  get pid() {
    const children = readdirSync("/proc/self/task").flatMap((task) =>
      readFileSync(`/proc/self/task/${task}/children`, "utf8").split(" "),
    );
    return Number(children.find((pid) => pid && readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(this.#profile)));
  }

  /** As when the system reclaims its memory. */
  async kill() {
    const { pid } = this;
    process.kill(-pid, "SIGKILL");
    await until(() => !readdirSync("/proc").includes(String(pid)));
    await this.close();
  }

  async close() {
    await this.#browser?.close().catch(() => {});
    this.#browser = undefined;
  }
}
