// A small network set up as an operator would: two gateways on a cable or a radio channel, and a desk with two dispatchers.

import { randomInt } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";

import { radioChannel } from "./air.js";
import { Programs, stop } from "./programs.js";

export const QUAY = { latitude: 41.5, longitude: -71.3 };
const SITES = { quay: QUAY, hill: { latitude: 41.52, longitude: -71.25 } };
export const DISPATCHERS = ["Maria", "Dev"];

/**
 * They are below those that the system gives out, which an app could be given while their node is off.
 * @param {number} count
 */
async function holdPorts(count) {
  const servers = [];
  for (let port = randomInt(20_000, 30_000); servers.length < count; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    try {
      await once(server, "listening");
      servers.push(server);
    } catch (error) {
      if (Object(error).code !== "EADDRINUSE") throw error;
    }
  }
  return servers;
}

export class Cove extends Programs {
  plan = join(this.folder, "cove/region.plan");
  /** @type {import("node:child_process").ChildProcess[]} */
  #nodes = [];
  #settings;
  /** Set it first, for a radio in the cable's place. */
  isByRadio = false;

  /** @param {string} settings Lines for the top of the region's file */
  constructor(settings = "") {
    super();
    this.#settings = settings;
  }

  /** @param {string[]} alerters */
  async setUp(...alerters) {
    const servers = await holdPorts(6);
    const ports = servers.map((server) => /** @type {import("node:net").AddressInfo} */ (server.address()).port);
    const air = radioChannel().listen(0, "127.0.0.1").unref();
    await once(air, "listening");
    const modem = this.isByRadio
      ? `, modem = [{ channel = "air", tcp = "127.0.0.1:${Object(air.address()).port}", dialect = "kiss" }]`
      : "";
    const nodes = Object.entries(SITES).map(([name, { latitude, longitude }]) => {
      const addresses = ["address", "apps", "status"].map((key) => `${key} = "127.0.0.1:${ports.pop()}"`).join(", ");
      return `{ name = "${name}", kind = "gateway", storage_mib = 256, latitude = ${latitude}, longitude = ${longitude}, ${addresses}${modem} }`;
    });
    const cable = `[[link]]\nname = "cable"\na = "quay"\nb = "hill"\ncarrier = "fiber"\nrate_bps = 100000000\n`;
    const channel = `[[channel]]\nname = "air"\nmembers = ["quay", "hill"]\nrate_bps = 9600\nframe_bytes = 250\noverhead_ms = 10\nduty = 1\n`;
    writeFileSync(
      join(this.folder, "cove.toml"),
      `name = "cove"\n${this.#settings}\nnode = [${nodes.join(", ")}]\n${this.isByRadio ? channel : cable}`,
    );
    this.run("region", "keys", "cove.toml", "cove");
    this.sign();
    for (const name of DISPATCHERS) this.run("region", "desk", "cove.toml", name, this.settle(name, "hill"));
    for (const name of alerters) this.run("region", "alerter", "cove.toml", name, this.settle(name, "hill"));
    this.sign();
    for (const name of [...DISPATCHERS, ...alerters]) this.script(name, "--region", this.plan, "card");
    await Promise.all(servers.map((server) => once(server.close(), "close")));
    this.startNodes();
  }

  sign() {
    this.run("region", "sign", "cove.toml", "cove");
  }

  /**
   * Returns the new identity's card.
   * @param {string} name Also its folder
   */
  settle(name, home = "quay") {
    return this.script(name, "--region", this.plan, "init", name, home);
  }

  startNodes() {
    this.#nodes = Object.keys(SITES).map(
      (name) => this.start("node", join(this.folder, `cove/nodes/${name}/node.toml`)).child,
    );
  }

  async stopNodes() {
    await Promise.all(this.#nodes.map(stop));
  }
}
