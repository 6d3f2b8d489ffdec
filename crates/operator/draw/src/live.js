// Shows what the server draws, and passes the buttons on. All drawing is done in Rust.

const REDRAW_EVERY_MS = Number(document.querySelector("header")?.dataset.redrawMs);
const REQUEST_TIMEOUT_MS = 20_000;
const FORBIDDEN = 403;
/** @type {Intl.DateTimeFormatOptions} A page may stay open past midnight, or a change of the clocks. */
const WHOLE_TIME = { dateStyle: "medium", timeStyle: "long" };

/** @type {Date | undefined} */
let lastDrawn;
/** Where the middle of the map's window is, as shares of the whole map. */
let middle = { across: 0.5, down: 0.5 };
/** Marks the node that was last looked for. A rule outlasts the redrawing of that node. */
const ring = new CSSStyleSheet();
document.adoptedStyleSheets.push(ring);

/**
 * Uses XMLHttpRequest because it parses the answer itself, so no string here becomes markup.
 * @param {string} path
 * @returns {Promise<XMLHttpRequest>} the request, once it has ended in any way
 */
function post(path) {
  return new Promise((resolve) => {
    const request = new XMLHttpRequest();
    request.open("POST", path);
    request.timeout = REQUEST_TIMEOUT_MS;
    request.responseType = "document";
    request.setRequestHeader("Authorization", encodeURIComponent(location.hash.slice(1)));
    request.addEventListener("loadend", () => resolve(request));
    request.send();
  });
}

/**
 * Changes only what differs, so that tooltips, focus and scrolling outlast a redraw.
 * @param {Node} shown
 * @param {Node} fresh
 */
function update(shown, fresh) {
  if (shown.isEqualNode(fresh)) return;
  if (!(shown instanceof Element && fresh instanceof Element && shown.tagName === fresh.tagName)) {
    shown.parentNode?.replaceChild(fresh, shown);
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) shown.setAttribute(name, value);
  const stale = [...shown.childNodes];
  for (const child of [...fresh.childNodes]) {
    const twin = stale.shift();
    if (twin) update(twin, child);
    else shown.append(child);
  }
  for (const child of stale) child.remove();
}

/** What is on the screen stays, marked with its time, until an answer comes. It stops only at a scene that is marked as the last. */
async function redraw() {
  const { status, responseXML } = await post("scene");
  const answer = status === 200 ? responseXML : null;
  const state = document.getElementById("state");
  if (answer) {
    lastDrawn = new Date();
    for (const fresh of [...answer.body.children]) {
      const shown = document.getElementById(fresh.id);
      if (shown) update(shown, fresh);
    }
  } else if (state) {
    const since = lastDrawn ? ` since ${lastDrawn.toLocaleString(undefined, WHOLE_TIME)}` : "";
    const words = status === FORBIDDEN ? "Open the whole link that harbor printed" : `No answer${since}. Still trying`;
    state.className = "badge bad";
    if (state.textContent !== words) state.textContent = words;
  }
  document.body.classList.toggle("stale", !answer);
  const isOver = document.querySelector("#scene [data-last]") !== null;
  for (const button of document.querySelectorAll("button")) button.disabled = !answer || isOver;
  if (!isOver) setTimeout(redraw, REDRAW_EVERY_MS);
}

document.addEventListener("click", (event) => {
  if (event.target instanceof HTMLButtonElement) post(event.target.value);
  if (!(event.target instanceof HTMLAnchorElement)) return;
  // Following the link would put the node's name in the place of the token.
  event.preventDefault();
  const node = document.getElementById(event.target.hash.slice(1));
  node?.scrollIntoView({ block: "center", inline: "center" });
  ring.replaceSync(node ? `#${CSS.escape(node.id)} > .found { visibility: visible }` : "");
});

document.addEventListener(
  "scroll",
  ({ target: view }) => {
    if (!(view instanceof Element && view.matches(".viewport"))) return;
    middle = {
      across: (view.scrollLeft + view.clientWidth / 2) / view.scrollWidth,
      down: (view.scrollTop + view.clientHeight / 2) / view.scrollHeight,
    };
  },
  { capture: true },
);

document.addEventListener("change", () => {
  const view = document.querySelector(".viewport");
  view?.scrollTo(
    middle.across * view.scrollWidth - view.clientWidth / 2,
    middle.down * view.scrollHeight - view.clientHeight / 2,
  );
});

redraw();
