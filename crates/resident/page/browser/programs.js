// Runs `harbor` for a test, in a folder of its own.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

export const HARBOR = process.env.HARBOR ?? join(import.meta.dirname, "../../../../target/debug/harbor");

/** Nodes may save in it even if it is in memory. */
export function scratchFolder() {
  const folder = mkdtempSync(join(tmpdir(), "harbor-"));
  writeFileSync(join(folder, "harbor-scratch"), "");
  return folder;
}

/** @param {Record<string, string>} settings Of libfaketime, for the programs that this test starts from now on */
export function fakeClocks(settings) {
  const LD_PRELOAD = faketimeLibrary();
  Object.assign(process.env, { LD_PRELOAD, ...settings });
}

export class Programs {
  folder = scratchFolder();
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];

  /** @param {string[]} words */
  run(...words) {
    return execFileSync(HARBOR, words, {
      encoding: "utf8",
      cwd: this.folder,
      stdio: "pipe",
      maxBuffer: 1 << 28,
    }).trim();
  }

  /** @param {string} name Its folder */
  async startApp(name) {
    const { child, said } = this.start("app", "--folder", join(this.folder, name));
    const [link] = await said(/http:\S+/);
    return { link, stop: () => stop(child) };
  }

  /**
   * @param {string} name The app's folder
   * @param {string[]} words
   */
  script(name, ...words) {
    return this.run("app", "--folder", join(this.folder, name), ...words);
  }

  /**
   * The same, while this process goes on carrying a radio's frames.
   * @param {string} name
   * @param {string[]} words
   */
  scriptAside(name, ...words) {
    return promisify(execFile)(HARBOR, ["app", "--folder", join(this.folder, name), ...words], { maxBuffer: 1 << 28 });
  }

  async close() {
    await Promise.all(this.#children.map(stop));
    rmSync(this.folder, { recursive: true });
  }

  /** @param {string[]} words */
  start(...words) {
    const child = spawn(HARBOR, words, { stdio: ["pipe", "pipe", words[0] === "node" ? "ignore" : "inherit"] });
    this.#children.push(child);
    const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
    const said = async (/** @type {RegExp} */ pattern) => {
      for (let line = await lines.next(); !line.done; line = await lines.next()) {
        const match = pattern.exec(line.value);
        if (match) return match;
      }
      throw new Error(`harbor ${words[0]} ended without saying ${pattern}`);
    };
    return { child, said };
  }
}

/** @param {import("node:child_process").ChildProcess} child */
export async function stop(child) {
  if (child.kill()) await once(child, "exit");
}

/**
 * The `faketime` command would name it, but fails if a killed process of the same id has left its semaphore.
 * @returns {string}
 */
function faketimeLibrary() {
  const paths = readdirSync("/usr/lib").map((folder) => `/usr/lib/${folder}/faketime/libfaketimeMT.so.1`);
  const found = paths.find((path) => existsSync(path));
  if (!found) throw new Error("This test needs Debian's faketime.");
  return found;
}
