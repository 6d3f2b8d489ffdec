// The county's https server, which is on the internet and so is gone in a storm.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:https";
import { extname, join } from "node:path";

import { HARBOR } from "../browser/programs.js";
import { PHONE_HOST, run } from "./county.js";

export const WEB_HOST = "203.0.113.1";
/** In a folder, as a county's site may be. */
export const PREPARED = `https://${WEB_HOST}/reach/`;
/** The same site, as a passkey needs it. Only Chromium is told of this name. */
export const WEB_NAME = "county.example";
/** @type {Record<string, string>} */
const TYPES = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

export class Website {
  /** @type {string[]} The paths that were asked for. */
  requests = [];
  /** It takes requests, and answers none. */
  hangs = false;
  #county;
  #server;

  /** @param {import("./county.js").County} county */
  constructor(county) {
    this.#county = county;
    const [key, cert] = [county.path("web.key"), county.path("web.crt")];
    run(
      `openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=county -addext basicConstraints=CA:false -addext subjectAltName=IP:${WEB_HOST} -keyout ${key} -out ${cert}`,
    );
    this.#server = createServer(
      { key: readFileSync(key), cert: readFileSync(cert) },
      async ({ url = "" }, response) => {
        const path = new URL(url, PREPARED).pathname.replace(/\/$/, "/index.html");
        this.requests.push(path);
        if (this.hangs) return;
        const bytes = await readFile(join(county.path("www"), path)).catch(() => undefined);
        if (path === "/evict") response.setHeader("clear-site-data", '"storage"');
        response.writeHead(bytes ? 200 : 404, { "content-type": TYPES[extname(path)] ?? "text/plain" });
        response.end(bytes ?? "Not found");
      },
    );
    // Firefox opens data channels only from the address by which it reached the site.
    run(`ip route add local ${WEB_HOST} dev lo src ${PHONE_HOST}`);
    this.publish();
  }

  publish() {
    execFileSync(HARBOR, ["site", this.#county.plan, this.#county.path("www/reach")]);
  }

  /**
   * Publishes a version whose `main.js` ends with more.
   * @param {string} script
   */
  publishWith(script, { removesOld = false } = {}) {
    const path = (/** @type {string} */ name) => this.#county.path(`www/reach/${name}`);
    const hash = () =>
      createHash("sha256")
        .update(readFileSync(path("main.js")))
        .digest("base64");
    const oldHash = hash();
    appendFileSync(path("main.js"), script);
    const service = readFileSync(path("service.js"), "utf8").replace(oldHash, hash());
    const version = createHash("sha256").update(service).digest("hex").slice(0, 16);
    for (const name of readdirSync(path(""))) if (removesOld && name.startsWith("service-")) rmSync(path(name));
    for (const name of [`service-${version}.js`, "service.js"]) writeFileSync(path(name), service);
  }

  /** @param {boolean} isUp */
  async setUp(isUp) {
    if (isUp === this.#server.listening) return;
    if (isUp) await once(this.#server.listen(443, WEB_HOST), "listening");
    else this.#server.close().closeAllConnections();
  }
}
