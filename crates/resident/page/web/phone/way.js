// Which way this phone came in, and the only two scripts that the page may start.

export const isWalkUp = document.querySelector("meta[name=way-in]")?.getAttribute("content") === "walk-up";
export const SITE = new URL(".", location.href).href;

const SCRIPTS = { engine: `${SITE}phone/worker/main.js`, service: `${SITE}service.js` };
const rules = { createScriptURL: (/** @type {keyof SCRIPTS} */ name) => SCRIPTS[name] };
const { trustedTypes } = /** @type {{trustedTypes?: {createPolicy(name: string, it: typeof rules): typeof rules}}} */ (
  /** @type {unknown} */ (globalThis)
);
const policy = trustedTypes?.createPolicy("workers", rules) ?? rules;

/** @param {keyof SCRIPTS} name */
export function script(name) {
  return policy.createScriptURL(name);
}
