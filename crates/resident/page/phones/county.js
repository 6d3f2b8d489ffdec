// Two real gateways, each in a network namespace with a Wi-Fi of its own, joined by a fiber and a radio
// channel. The phones are in this process's namespace, which is on one Wi-Fi at a time.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { radioChannel } from "../browser/air.js";
import { HARBOR, scratchFolder, stop } from "../browser/programs.js";

export const GATEWAY_HOST = "10.73.0.1";
export const WALK_UP = `http://${GATEWAY_HOST}:4557/`;
export const PHONE_HOST = "10.73.0.50";
export const DESK = "County Dispatch";
const GATEWAYS = /** @type {const} */ (["quay", "hill"]);
/** Each of the last two is the one gateway of another county, which has a network of its own. */
const PLACES = /** @type {const} */ ([...GATEWAYS, "ford", "pass"]);
const KISS_PORT = 8001;
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);

/** @typedef {(typeof PLACES)[number]} Gateway */

/** @param {string} line Words with no spaces in them */
export function run(line) {
  const [program, ...words] = line.split(" ");
  return execFileSync(program, words, { encoding: "utf8", stdio: "pipe" });
}

/** @param {() => unknown} holds */
export async function until(holds) {
  const ends = Date.now() + PATIENCE_MS;
  while (!(await holds())) {
    assert(Date.now() < ends, `it never held that ${holds}`);
    await sleep(50);
  }
}

export function ensureIsolated() {
  assert.deepEqual(Object.keys(networkInterfaces()), [], "run this through phones/isolate.sh");
  run("ip link set lo up");
  // Addresses that come by themselves make Chromium drop the requests that it has under way.
  run("sysctl -e net.ipv6.conf.default.disable_ipv6=1");
}

const gateway = (/** @type {string} */ name, /** @type {number} */ index) => `
[[node]]
name = "${name}"
kind = "gateway"
x_km = ${index}
storage_mib = 256
address = "192.168.50.${index + 1}:4556"
apps = "0.0.0.0:4557"
modem = [{ channel = "air", tcp = "172.31.${index}.1:${KISS_PORT}", dialect = "kiss" }]
`;

const REGION = `name = "Sound"
${GATEWAYS.map(gateway).join("")}
[[link]]
name = "cable"
a = "quay"
b = "hill"
carrier = "fiber"
rate_bps = 100_000_000

[[channel]]
name = "air"
members = ["quay", "hill"]
rate_bps = 9600
frame_bytes = 250
overhead_ms = 10
duty = 1
`;

export class County {
  folder = scratchFolder();
  plan = join(this.folder, "keys/nodes/quay/region.plan");
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  /** @type {Record<string, string>} The words that run a program in each gateway's namespace. */
  #inside = {};
  /** @type {Record<string, import("node:child_process").ChildProcess>} */
  nodes = {};
  #air = radioChannel();
  /** Ben and the desk have laptops on the hill. */
  benCard = "";

  async start() {
    ensureIsolated();
    await this.#layCables();
    this.#air.listen(KISS_PORT, "0.0.0.0");
    this.sign(REGION);
    const deskCard = await this.script("desk", "--region", this.plan, "init", DESK, "hill");
    execFileSync(HARBOR, ["region", "desk", this.path("region.toml"), DESK, deskCard], { stdio: "pipe" });
    execFileSync(HARBOR, ["region", "alerter", this.path("region.toml"), DESK, deskCard], { stdio: "pipe" });
    this.amend((region) => region);
    this.benCard = await this.script("ben", "--region", this.plan, "init", "Ben", "hill");
    for (const name of GATEWAYS)
      this.nodes[name] = this.#start(name, "node", this.path(`keys/nodes/${name}/node.toml`));
    for (const name of ["ben", "desk"]) {
      await once(this.#start("hill", "app", "--folder", this.path(name), "--region", this.plan).stdout, "data");
    }
    this.walkTo("quay");
  }

  /**
   * @param {string} name
   * @param {Gateway} place
   * @param {string} desk The folder of its desk and alerter
   */
  async startNextCounty(name = "Marsh", place = "ford", desk = "host") {
    const [file, keys, plan] = [".toml", "", "/region.plan"].map((end) => this.path(name.toLowerCase() + end));
    const region = (/** @type {string[]} */ ...words) => execFileSync(HARBOR, ["region", ...words], { stdio: "pipe" });
    writeFileSync(file, `name = "${name}"${gateway(place, PLACES.indexOf(place)).replace(/modem.*/, "")}`);
    for (const step of ["keys", "sign"]) region(step, file, keys);
    const card = await this.script(desk, "--region", plan, "init", `${name} Dispatch`, place);
    for (const role of ["desk", "alerter"]) region(role, file, `${name} Dispatch`, card);
    region("sign", file, keys);
    this.#start(place, "node", `${keys}/nodes/${place}/node.toml`);
    await once(this.#start(place, "app", "--folder", this.path(desk), "--region", plan).stdout, "data");
  }

  /**
   * An app on the phones' Wi-Fi.
   * @param {string} name Its folder
   */
  async startLaptop(name) {
    const child = spawn(HARBOR, ["app", "--folder", this.path(name)]);
    this.#children.push(child);
    let said = "";
    child.stdout.on("data", (text) => (said += text));
    await until(() => /http:\S+\n/.test(said));
    return { link: /http:\S+/.exec(said)?.[0] ?? "", stop: () => stop(child) };
  }

  /** @param {string} name */
  path(name) {
    return join(this.folder, name);
  }

  /** @param {string} region */
  sign(region) {
    writeFileSync(this.path("region.toml"), region);
    for (const step of ["keys", "sign"]) {
      execFileSync(HARBOR, ["region", step, this.path("region.toml"), this.path("keys")], { stdio: "pipe" });
    }
  }

  /** @param {(region: string) => string} change */
  amend(change) {
    this.sign(change(readFileSync(this.path("region.toml"), "utf8")));
  }

  /** @param {Gateway | "nowhere"} place Nothing is closed, as when a phone goes out of range. */
  walkTo(place) {
    for (const name of PLACES) run(`ip link set ${name} ${name === place ? "master wifi" : "nomaster"}`);
    run("ip neighbour flush dev wifi");
  }

  /** @param {Gateway} gateway It loses its power, and starts again. */
  async reboot(gateway) {
    this.nodes[gateway].kill("SIGKILL");
    await once(this.nodes[gateway], "exit");
    this.nodes[gateway] = this.#start(gateway, "node", this.path(`keys/nodes/${gateway}/node.toml`));
  }

  /** @param {Gateway} gateway It starts again under a launcher, and so takes releases. */
  async launch(gateway) {
    await stop(this.nodes[gateway]);
    this.nodes[gateway] = this.#start(gateway, "launch", this.path(`keys/nodes/${gateway}/node.toml`));
  }

  /** @param {boolean} isCut Both ends keep their addresses, and hear nothing. */
  cutFiber(isCut) {
    run(`ip link set fiber ${isCut ? "down" : "up"}`);
  }

  /**
   * @param {Gateway} gateway
   * @param {string} line
   */
  runAt(gateway, line) {
    return run(`${this.#inside[gateway]} ${line}`);
  }

  /**
   * @param {string} name The app's folder
   * @param {string[]} words
   */
  async script(name, ...words) {
    const { stdout } = await promisify(execFile)(HARBOR, ["app", "--folder", this.path(name), ...words], {
      maxBuffer: 1 << 28,
    });
    return stdout.trim();
  }

  /**
   * @param {string} name The app's folder
   * @param {string[]} contact
   * @returns {Promise<Record<string, unknown>[]>} Its conversations, or the messages of one
   */
  async list(name, ...contact) {
    const lines = (await this.script(name, "list", ...contact)).split("\n");
    return lines.filter(Boolean).map((line) => JSON.parse(line));
  }

  async close() {
    await Promise.all(this.#children.map((child) => child.kill("SIGKILL") && once(child, "exit")));
    this.#air.close();
    rmSync(this.folder, { recursive: true });
  }

  async #layCables() {
    for (const bridge of ["wifi", "fiber"]) run(`ip link add ${bridge} up type bridge`);
    run(`ip address add ${PHONE_HOST}/20 dev wifi`);
    run("ip route add default via 10.73.0.1");
    for (const [index, name] of PLACES.entries()) {
      const holder = spawn("unshare", ["--net", "cat"]);
      this.#children.push(holder);
      await until(() => readlinkSync(`/proc/${holder.pid}/ns/net`) !== readlinkSync("/proc/self/ns/net"));
      this.#inside[name] = `nsenter --net=/proc/${holder.pid}/ns/net`;
      this.runAt(name, "ip link set lo up");
      const addresses = { wifi: "10.73.0.1/20", fiber: `192.168.50.${index + 1}/24`, modem: `172.31.${index}.2/24` };
      for (const [cable, address] of Object.entries(addresses)) {
        run(
          `ip link add ${cable === "wifi" ? name : `${name}-${cable}`} up type veth peer ${cable} netns ${holder.pid}`,
        );
        this.runAt(name, `ip address add ${address} dev ${cable}`);
        this.runAt(name, `ip link set ${cable} up`);
      }
      run(`ip link set ${name}-fiber master fiber`);
      run(`ip address add 172.31.${index}.1/24 dev ${name}-modem`);
    }
  }

  /**
   * @param {Gateway} gateway
   * @param {string[]} words
   */
  #start(gateway, ...words) {
    const [program, ...options] = this.#inside[gateway].split(" ");
    const child = spawn(program, [...options, HARBOR, ...words]);
    child.stderr.on("data", (text) => process.env.NODE_LOGS && process.stderr.write(text));
    this.#children.push(child);
    return child;
  }
}
