// The screens that a call doesn't need. Each is fetched once the app has started, or sooner if it is asked for.

import { t } from "./language.js";

/**
 * A module that is listed here is left out of a phone's first load, unless the app imports it too. Two that share a
 * further module should be one screen, as only a screen's own file can be fetched anew.
 */
const SCREENS = {
  alertForm: () => import("./alerts/form.js"),
  bell: () => import("./dialogs/bell.js"),
  family: () => import("./family/screen.js"),
  groups: () => import("./groups/dialogs.js"),
  noticeForm: () => import("./notices/form.js"),
  plot: () => import("./calls/plot.js"),
  register: () => import("./register/screen.js"),
};

/** @typedef {keyof typeof SCREENS} Name */
/** @typedef {{[Each in Name]: Awaited<ReturnType<(typeof SCREENS)[Each]>>}} Modules */

/** @type {Partial<Modules>} */
const modules = {};
let failures = 0;
let isFetching = false;

/**
 * For what only an open screen needs.
 * @template {Name} Each
 * @param {Each} name
 */
export function loaded(name) {
  return modules[name];
}

/**
 * @template {Name} Each
 * @param {Each} name
 * @returns {Promise<Modules[Each]>}
 */
export async function screen(name) {
  try {
    return (modules[name] ??= await SCREENS[name]().catch(tryAnew));
  } catch (cause) {
    throw new Error(t("This screen can’t be loaded until a gateway is in reach."), { cause });
  }
}

/** @param {Error} error Chrome remembers for good that a module's address has failed, and names it. */
function tryAnew(error) {
  const address = /https?:\S+\.js/.exec(error.message)?.[0];
  return address ? import(`${address}?${++failures}`) : Promise.reject(error);
}

/**
 * By the time that one is wanted, there may be no gateway in reach.
 * @param {() => void} onLoad
 */
export async function fetchScreens(onLoad) {
  const lacking = /** @type {Name[]} */ (Object.keys(SCREENS)).filter((name) => !modules[name]);
  if (isFetching || lacking.length === 0) return;
  isFetching = true;
  const outcomes = await Promise.allSettled(lacking.map(screen));
  isFetching = false;
  if (outcomes.some(({ status }) => status === "fulfilled")) onLoad();
}
