// What this tab keeps through a reload, and what the device keeps for later tabs. A browser may deny a page its storage,
// or have no room in it.

/**
 * @template T
 * @param {"sessionStorage" | "localStorage"} storage
 * @param {string} name
 * @param {T} otherwise
 * @returns {T}
 */
function read(storage, name, otherwise) {
  try {
    return JSON.parse(window[storage].getItem(name) ?? "null") ?? otherwise;
  } catch {
    return otherwise;
  }
}

/** @type {<T>(name: string, otherwise: T) => T} */
export const fromTab = (name, otherwise) => read("sessionStorage", name, otherwise);

/** @type {<T>(name: string, otherwise: T) => T} */
export const fromDevice = (name, otherwise) => read("localStorage", name, otherwise);

/**
 * @param {string} name
 * @param {unknown} value
 */
export function keepInTab(name, value) {
  try {
    sessionStorage.setItem(name, JSON.stringify(value));
  } catch {
    // It lasts as long as the page, then.
  }
}

/**
 * @param {string} name
 * @param {object | null} value
 * @returns False if the old value stays
 */
export function keepOnDevice(name, value) {
  try {
    if (value) localStorage.setItem(name, JSON.stringify(value));
    else localStorage.removeItem(name);
    return true;
  } catch {
    return false;
  }
}
