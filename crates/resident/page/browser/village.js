// The real program for the browser tests: `harbor demo --stay`, and apps that join its village.

import { join } from "node:path";

import { Programs, stop } from "./programs.js";

export class Village extends Programs {
  plan = join(this.folder, "demo/region.plan");
  #demo;
  /** The demo's own residents. */
  ana = { link: "", home: "" };
  ben = { link: "", home: "" };
  desk = { link: "", home: "" };
  /** The link to its post office's outbox. */
  outbox = "";
  /** The live map's link. */
  map = "";

  constructor(options = ["--bare"]) {
    super();
    this.#demo = this.start("demo", "--stay", "--out", join(this.folder, "demo"), ...options);
    this.said = this.#demo.said;
  }

  async ready() {
    for (const resident of [this.ana, this.ben, this.desk]) {
      [, resident.home, resident.link] = await this.#demo.said(/ at (\S+) +(http:\S+)/);
    }
    [, this.outbox] = await this.#demo.said(/outbox +(\S+)/);
    [, this.map] = await this.#demo.said(/live map: (\S+)/);
    await this.#demo.said(/All is calm/);
  }

  /** Cuts the fiber, or repairs it. */
  async pressEnter() {
    this.#demo.child.stdin.write("\n");
    await this.#demo.said(/fiber/);
  }

  stopNodes() {
    return stop(this.#demo.child);
  }

  /**
   * @param {string} folder A node's
   * @param {string} gateway
   * @returns {Promise<string>} The link to the operator's page
   */
  async watch(folder, gateway) {
    const [link] = await this.start("watch", folder, gateway).said(/http:\S+/);
    return link;
  }
}
