// The prepared app's service worker: it keeps one whole version of the site, and serves it with no network.
// It is also the fixed loader of later versions that gateways bring, which it runs only under the region's release key.

/** @type {Record<string, string>} Each file's hash. `harbor site` fills it in. */
const HASHES = {};
/** The page itself, filled in too, as some hosts add their own lines to every page that they serve. */
const INDEX = "";
/** The site's own version, and the release key, which is empty if the region has none. Both are filled in. */
const VERSION = [0, 0, 0];
/** @type {number[]} */
const RELEASE_KEY = [];
const CARRIAGE_RETURN = 13;
/** `crates/node/release/src/app.rs` has the format. */
const [MAGIC, HEADER_BYTES, SIGNATURE_BYTES] = ["HARBORP1", 16, 64];

const service = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
const { scope } = service.registration;
/** Files are kept under their hashes, so an update fetches only what changed, and disturbs no running page. */
const keyOf = (/** @type {string} */ name) => `${scope}${name}?${encodeURIComponent(HASHES[name])}`;

/** @param {string} name */
async function obtain(name) {
  if (name === "index.html") return new Response(INDEX, { headers: { "content-type": "text/html; charset=utf-8" } });
  const kept = await caches.match(keyOf(name), { cacheName: scope });
  if (kept) return kept;
  const fetched = await fetch(scope + name, { cache: "no-cache" });
  const bytes = new Uint8Array(await fetched.arrayBuffer());
  // This refuses a half-uploaded site and a stale proxy's copy too.
  if ((await hash(name, bytes)) !== HASHES[name]) {
    for (const page of await service.clients.matchAll({ includeUncontrolled: true }))
      page.postMessage({ altered: name });
    throw new Error(`${name} is not as it was published`);
  }
  const response = new Response(bytes, { headers: fetched.headers });
  await (await caches.open(scope)).put(keyOf(name), response.clone());
  return response;
}

/**
 * An upload in text mode changes line ends, which does a text no harm.
 * @param {string} name
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
async function hash(name, bytes) {
  const published = /\.(js|css|svg|json)$/.test(name) ? bytes.filter((byte) => byte !== CARRIAGE_RETURN) : bytes;
  return `sha256-${btoa(String.fromCharCode(...new Uint8Array(await crypto.subtle.digest("SHA-256", published))))}`;
}

async function prune() {
  const [cache, wanted] = [await caches.open(scope), new Set(Object.keys(HASHES).map(keyOf))];
  // What an update has fetched so far is not ours to drop.
  if (service.registration.installing || service.registration.waiting) return;
  for (const request of await cache.keys()) if (!wanted.has(request.url)) await cache.delete(request);
}

/** @typedef {{key: string, number: number, version: number[]}} Release */

const RELEASES = `${scope}releases`;
const keyIn = (/** @type {Release} */ { number }, /** @type {string} */ name) => `${scope}${number}/${name}`;
const fromReleases = (/** @type {string} */ key) => caches.match(key, { cacheName: RELEASES }).catch(() => undefined);

/**
 * @param {"newest" | "running"} slot
 * @returns {Promise<Release | undefined>} Nothing once the site has another key
 */
async function releaseIn(slot) {
  const release = await (await fromReleases(scope + slot))?.json();
  return release?.key === String(RELEASE_KEY) ? release : undefined;
}

/**
 * @param {"newest" | "running"} slot
 * @param {Release} release
 */
async function putRelease(slot, release) {
  await (await caches.open(RELEASES)).put(scope + slot, new Response(JSON.stringify(release)));
}

/** A site that has been published since has the last word. @param {Release} release */
function isOutdone({ version }) {
  return (version.map((part, place) => part - VERSION[place]).find(Boolean) ?? 0) < 0;
}

/** @returns {Promise<CryptoKey | undefined>} Nothing in a browser that has no Ed25519 */
function releaseKey() {
  return crypto.subtle
    .importKey("raw", new Uint8Array(RELEASE_KEY), "Ed25519", false, ["verify"])
    .catch(() => undefined);
}

/**
 * Nothing of it is read before its signature holds.
 * @param {Uint8Array<ArrayBuffer>} signed
 * @returns {Promise<boolean>} Whether the next start runs it
 */
async function keepRelease(signed) {
  const [key, statement] = [await releaseKey(), signed.slice(0, -SIGNATURE_BYTES)];
  if (!key || !(await crypto.subtle.verify("Ed25519", key, signed.slice(-SIGNATURE_BYTES), statement))) return false;
  const [number, ...version] = [8, 10, 12, 14].map((at) => new DataView(statement.buffer).getUint16(at));
  const isNewer = number > ((await releaseIn("newest"))?.number ?? 0);
  if (new TextDecoder().decode(statement.subarray(0, MAGIC.length)) !== MAGIC || !isNewer) return false;
  const [release, cache] = [{ key: String(RELEASE_KEY), number, version }, await caches.open(RELEASES)];
  const stream = new Blob([statement.subarray(HEADER_BYTES)]).stream().pipeThrough(new DecompressionStream("gzip"));
  const body = await new Response(stream).arrayBuffer();
  let at = 4 + new DataView(body).getUint32(0);
  for (const [name, type, length] of JSON.parse(new TextDecoder().decode(body.slice(4, at)))) {
    const response = new Response(body.slice(at, (at += length)), { headers: { "content-type": type } });
    await cache.put(keyIn(release, name), response);
  }
  await putRelease("newest", release);
  return !isOutdone(release);
}

/** Only as the app starts, so that no page mixes two versions. */
async function runNewest() {
  const [newest, running] = await Promise.all([releaseIn("newest"), releaseIn("running")]);
  if (!newest || newest.number === running?.number) return;
  await putRelease("running", newest);
  const cache = await caches.open(RELEASES);
  for (const request of await cache.keys()) {
    const number = parseInt(request.url.slice(scope.length));
    if (number && number !== newest.number) await cache.delete(request);
  }
}

/** One thing is done to the releases at a time. */
let work = /** @type {Promise<unknown>} */ (Promise.resolve());
const inTurn = (/** @type {() => Promise<unknown>} */ job) => (work = work.then(job).catch(() => false));

/**
 * @param {string} name
 * @param {Request} request
 */
async function serve(name, request) {
  if (name === "index.html" && request.mode === "navigate") await inTurn(runNewest);
  const running = await releaseIn("running");
  const released = running && !isOutdone(running) && (await fromReleases(keyIn(running, name)));
  return released || (Object.hasOwn(HASHES, name) ? obtain(name) : fetch(request));
}

/** @param {unknown} question An app to keep, or else which one it has. It has no answer to that if it can take none. */
async function answer(question) {
  if (question instanceof ArrayBuffer) return keepRelease(new Uint8Array(question));
  return (await releaseKey()) && ((await releaseIn("newest"))?.number ?? 0);
}

/** @param {string} tag The page that made the notification knows what to show for it. */
async function showApp(tag) {
  const pages = await service.clients.matchAll({ type: "window" });
  pages.forEach((page) => page.postMessage({ clicked: tag }));
  await (pages[0]?.focus() ?? service.clients.openWindow(scope));
}

service.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(showApp(event.notification.tag));
});
service.addEventListener("install", (event) => event.waitUntil(Promise.all(Object.keys(HASHES).map(obtain))));
service.addEventListener("activate", (event) => event.waitUntil(prune().then(() => service.clients.claim())));
service.addEventListener("message", (event) => {
  const [port] = event.ports;
  event.waitUntil(port ? inTurn(() => answer(event.data)).then((it) => port.postMessage(it)) : service.skipWaiting());
});
service.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const name = (origin + pathname).slice(scope.length) || "index.html";
  if (!event.request.url.startsWith(scope)) return;
  // A release may have files that the site lacks.
  if (RELEASE_KEY.length && !/^(copy-of-)?service/.test(name)) event.respondWith(serve(name, event.request));
  else if (Object.hasOwn(HASHES, name)) event.respondWith(obtain(name));
});
