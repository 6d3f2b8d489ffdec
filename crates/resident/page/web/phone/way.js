// Which way this phone came in, and the only two scripts that the page may start.

export const isWalkUp = document.querySelector("meta[name=way-in]")?.getAttribute("content") === "walk-up";
export const SITE = new URL(".", location.href).href;

/** @typedef {"engine" | `service-${string}.js` | `service.js?${string}`} Script */

/** @param {string} name */
function createScriptURL(name) {
  if (name === "engine") return `${SITE}phone/worker/main.js`;
  if (/^service(-[0-9a-f]+\.js|\.js\?[0-9a-f]+)$/.test(name)) return SITE + name;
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
