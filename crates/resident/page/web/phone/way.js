// Which way this phone came in, and the only two scripts that the page may start.

export const isWalkUp = document.querySelector("meta[name=way-in]")?.getAttribute("content") === "walk-up";
export const SITE = new URL(".", location.href).href;

/** @typedef {"engine" | "kept engine" | `${"" | "copy-of-"}service-${string}.js` | `service.js?${string}`} Script */

const ENGINE = "phone/worker/main.js";
let keptEngine = "";

/** @param {string} name */
async function download(name) {
  const response = await fetch(SITE + name);
  if (!response.ok) throw new Error(`${name}: ${response.status}`);
  return response.blob();
}

/**
 * Keeps what a worker needs to start, as a walk-up page has no service worker to give it while its gateway is off.
 * @returns The plan, once the script "kept engine" needs no gateway
 */
export async function keepEngine() {
  const [engine, plan] = await Promise.all([ENGINE, "region.plan"].map(download));
  keptEngine = URL.createObjectURL(engine);
  return new Uint8Array(await plan.arrayBuffer());
}

/** @param {string} name */
function createScriptURL(name) {
  if (name === "engine") return SITE + ENGINE;
  if (name === "kept engine") return keptEngine || SITE + ENGINE;
  if (/^((copy-of-)?service-[0-9a-f]+\.js|service\.js\?[0-9a-f]+)$/.test(name)) return SITE + name;
  throw new Error(`no script is named ${name}`);
}

const rules = { createScriptURL };
const { trustedTypes } = /** @type {{trustedTypes?: {createPolicy(name: string, it: typeof rules): typeof rules}}} */ (
  /** @type {unknown} */ (globalThis)
);
const policy = trustedTypes?.createPolicy("workers", rules) ?? rules;

/** @param {Script} name */
export function script(name) {
  return policy.createScriptURL(name);
}
