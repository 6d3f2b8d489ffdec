// The list of conversations, with open emergencies on top, and the alarm that points to them. It also shows
// what a search finds, and at a desk the queue and its plot.

import { ask, hasStarted, status, viewed } from "../backend.js";
import { exportEvents, exportLog } from "../calls/log.js";
import { showMyCard } from "../dialogs/card.js";
import { showAddContact } from "../dialogs/contact.js";
import { arrange, button, byId, coalesced, el, fill, setText, stepFocus } from "../dom.js";
import { language, t } from "../language.js";
import { queueFilter } from "../calls/triage.js";
import { onRoute, openChat, openKey } from "../route.js";
import { PAGE_ROWS } from "../types.js";
import { dispatchIn, enter } from "../visits.js";
import { nameOf } from "../words.js";
import { conversationRow, drawRow, foundRow, closedRows } from "./row.js";
import { loaded, screen } from "../screens.js";

/** @import {Conversation} from "../types.js" */
/** @import {Row} from "./row.js" */
/** @typedef {{id: string, title: string, rows: Row[]}} Section */

const search = /** @type {HTMLInputElement} */ (byId("search"));
const unopened = el("p", { className: "problem", role: "alert" });
const filters = [...byId("filters").querySelectorAll("button")];
/** @type {Map<string, {item: HTMLElement, opener: HTMLElement, look: string}>} */
let drawn = new Map();
/** @type {Map<string, {box: HTMLElement, heading: HTMLElement, list: HTMLElement}>} */
const boxes = new Map();
/** @type {import("../calls/plot.js").Plot | undefined} */
let plot;
/** @type {import("../types.js").Only?} The new calls that are listed. */
let only = null;
/** @type {{look: string, rows: Conversation[]}} The first page of them, which no search or filter changes. */
let newCalls = { look: "", rows: [] };
let [filter, pages, hasMore, shownLook, shownEmpty] = ["new", 1, false, "", ""];

/** @type {(rows: Row[]) => void} */
let tellChats = () => {};

/** @param {typeof tellChats} listener It hears of a resident's conversations whenever they may have changed. */
export function onChats(listener) {
  tellChats = listener;
}

/** @param {Row[]} rows They stand in until the app has answered. */
export function drawChats(rows) {
  draw([{ id: "chats", title: "", rows }]);
}

export const refreshList = coalesced(async () => {
  if (!hasStarted()) return;
  const { revision, me, desks, visits, has_unopened_call } = status();
  if (!me) return;
  const [words, minute] = [search.value.trim(), Math.floor(Date.now() / 60_000)];
  const look = JSON.stringify([
    revision,
    visits.map((it) => it.status.revision),
    me,
    desks,
    words,
    filter,
    only,
    has_unopened_call,
    pages,
    language,
    openKey(),
    minute,
  ]);
  if (look === shownLook) return;
  const queueLook = JSON.stringify([revision, me, desks, minute]);
  if (me.is_desk && newCalls.look !== queueLook)
    newCalls = { look: queueLook, rows: await ask("queue", { section: "new", skip: 0 }) };
  const all = me.is_desk ? newCalls.rows : await ask("conversations", { search: "", skip: 0 });
  hasMore = false;
  const sections = (words ? await find(words) : await browse(all)).filter(
    ({ id, rows }) => rows.length > 0 || (me.is_desk && ["new", "taken", "closed"].includes(id)),
  );
  draw(sections);
  byId("filters").hidden = !me.is_desk || Boolean(words);
  showFilters();
  showUnopened(has_unopened_call);
  showPlot(me.is_desk);
  byId("list-more").hidden = !hasMore;
  showEmpty(sections.some(({ rows }) => rows.length > 0) ? "" : words ? "search" : me.is_desk ? "desk" : "new");
  showAlarm(all);
  tellChats(me.is_desk ? [] : all.map(conversationRow));
  shownLook = look;
});

/**
 * As many pages as the resident has asked for.
 * @template T
 * @param {(skip: number) => Promise<T[]>} page
 */
async function paged(page) {
  /** @type {T[]} */
  const rows = [];
  for (let skip = 0; skip < pages * PAGE_ROWS && rows.length === skip; skip += PAGE_ROWS)
    rows.push(...(await page(skip)));
  hasMore ||= rows.length === pages * PAGE_ROWS;
  return rows;
}

/**
 * @param {Conversation[]} first The first page of all, or of a desk's new calls
 * @returns {Promise<Section[]>}
 */
async function browse(first) {
  /** @param {(skip: number) => Promise<Conversation[]>} page */
  const rows = async (page) => (await paged(page)).map(conversationRow);
  const queue = (/** @type {import("../types.js").Section} */ section) =>
    rows(async (skip) =>
      section !== "new"
        ? ask("queue", { section, skip })
        : skip || only
          ? ask("queue", { section, skip, only })
          : first,
    );
  if (!status().me?.is_desk) {
    return [
      { id: "visits", title: "", rows: viewed ? [] : await callsOfVisits() },
      {
        id: "chats",
        title: "",
        rows: await rows(async (skip) => (skip ? ask("conversations", { search: "", skip }) : first)),
      },
    ];
  }
  if (filter === "closed") {
    const found = await paged((skip) => ask("emergencies", { only_handled: true, skip }));
    return [{ id: "closed", title: t("Closed calls"), rows: closedRows(found) }];
  }
  if (filter === "other") {
    const others = await rows((skip) => ask("conversations", { search: "", skip, without_emergencies: true }));
    return [{ id: "chats", title: t("Conversations"), rows: others }];
  }
  return [
    { id: "mine", title: t("Yours"), rows: await queue("mine") },
    filter === "new"
      ? { id: "new", title: t("New calls"), rows: await queue("new") }
      : { id: "taken", title: t("Taken by others"), rows: await queue("taken") },
  ];
}

/** @returns {Promise<Row[]>} */
async function callsOfVisits() {
  const rows = status().visits.map(async ({ network, name }) => {
    const calls = await dispatchIn(network);
    return calls ? [{ ...conversationRow(calls), id: network, visit: { network, name } }] : [];
  });
  return (await Promise.all(rows)).flat();
}

function showFilters() {
  const { new_callers, taken_callers, unread, unseen_emergencies } = status().attention;
  /** @type {Record<string, [string, number]>} */
  const labels = {
    new: [t("New"), new_callers],
    taken: [t("Taken"), taken_callers],
    closed: [t("Closed"), 0],
    other: [t("Messages"), unread - unseen_emergencies],
  };
  for (const each of filters) {
    const [text, count] = labels[each.value];
    setText(each, count ? `${text} ${count}` : text);
    each.ariaPressed = String(each.value === filter);
  }
}

/** @param {boolean} hasUnopened */
function showUnopened(hasUnopened) {
  const text = t("A call has come that this app can’t open. It has asked your county for a newer plan.");
  setText(unopened, hasUnopened ? text : "");
  unopened.hidden = !hasUnopened;
  if (hasUnopened && !unopened.isConnected) byId("filters").before(unopened);
}

/** @param {boolean} isDesk */
function showPlot(isDesk) {
  const plots = loaded("plot");
  if (isDesk && plots && !plot) byId("no-chat").append((plot = new plots.Plot()).element);
  if (plot) plot.element.hidden = !isDesk;
  byId("app").classList.toggle("desk", isDesk);
  document.body.classList.toggle("at-desk", isDesk);
  plots?.refreshPlots();
}

/**
 * @param {string} words
 * @returns {Promise<Section[]>}
 */
async function find(words) {
  // The app knows strangers and old keys only by their English names.
  const [unknown, oldKey] = [t("Unknown").toLowerCase(), t("{name} (old key)", { name: "" }).trim()];
  const english = words.toLowerCase().replace(unknown, "unknown").replace(oldKey, "(old key)");
  const names = await paged((skip) => ask("conversations", { search: english, skip }));
  const found = await paged((skip) => ask("search", { words, skip }));
  return [
    { id: "chats", title: t("Conversations"), rows: names.map(conversationRow) },
    { id: "found", title: t("Messages"), rows: found.map((each) => foundRow(each, words)) },
  ];
}

/** @param {Section[]} sections */
function draw(sections) {
  const [focused, old] = [/** @type {HTMLElement?} */ (document.activeElement), drawn];
  drawn = new Map();
  const item = (/** @type {Row} */ row) => {
    const [look, before] = [JSON.stringify([row, language]), old.get(row.id)];
    const opener = before?.opener ?? el("button");
    opener.ariaCurrent = row.id === openKey() ? "true" : null;
    if (before?.look !== look) {
      opener.className = `row ${row.mood ?? ""} ${row.unread ? "unread" : ""}`;
      const open = () => openChat(row.conversation.key, row.message);
      opener.onclick = () => (row.visit ? enter(row.visit.network).then(open) : open());
      fill(opener, ...drawRow(row));
    }
    const entry = { item: before?.item ?? el("li", {}, opener), opener, look };
    drawn.set(row.id, entry);
    return entry.item;
  };
  const box = (/** @type {Section} */ { id, title, rows }) => {
    const [heading, list] = [el("h3"), el("ul")];
    const action =
      id === "closed"
        ? el(
            "span",
            { className: "tools" },
            button(t("Export all as CSV"), exportLog, "plain"),
            button(t("Export events"), exportEvents, "plain"),
          )
        : id === "new" &&
          el(
            "span",
            { className: "tools" },
            queueFilter(only, filterQueue),
            button(t("Plot"), async () => (await screen("plot")).showPlotDialog(), "plain"),
          );
    const key = `${id} ${language}`;
    const parts = boxes.get(key) ?? {
      heading,
      list,
      box: el("div", { className: `rows-${id}` }, el("div", { className: "section" }, heading, action), list),
    };
    boxes.set(key, parts);
    setText(parts.heading, title);
    parts.heading.hidden = !title;
    arrange(parts.list, rows.map(item));
    return parts.box;
  };
  arrange(byId("list"), sections.map(box));
  // A row that moves loses the focus.
  if (document.activeElement !== focused) focused?.focus({ preventScroll: true });
}

/** @param {"" | "search" | "desk" | "new"} why */
function showEmpty(why) {
  if (shownEmpty === why + language) return;
  shownEmpty = why + language;
  const say = (/** @type {string} */ text) => el("p", { className: "hint", role: "status" }, text);
  const parts = {
    "": [],
    search: [
      say(t("No name or message has those words.")),
      button(t("Look in the register"), async () =>
        (await screen("register")).showRegister(/** @type {HTMLInputElement} */ (byId("search")).value),
      ),
    ],
    desk: [say(t("Nothing here yet."))],
    new: [
      say(t("To write to someone, you need their card. Swap cards with family and neighbors before a storm.")),
      button(t("Share my card"), showMyCard, "primary"),
      button(t("Add someone’s card"), () => showAddContact()),
    ],
  };
  fill(byId("list-empty"), ...parts[why]);
}

/** @param {Conversation[]} all The first page, which has the emergencies */
function showAlarm(all) {
  const first = all.find((each) => each.emergency && each.key !== openKey());
  const here = all.find((each) => each.key === openKey())?.open_emergencies ?? 0;
  const { new_callers, open_emergencies } = status().attention;
  const count = status().me?.is_desk
    ? new_callers - Math.sign(here) - 1
    : open_emergencies - here - (first?.open_emergencies ?? 0);
  const name = first ? nameOf(first) : "";
  const text =
    count > 0 ? t("Emergency from {name}, and {count} more", { name, count }) : t("Emergency from {name}", { name });
  if (!first) return void fill(byId("alarm"));
  if (byId("alarm").textContent !== text) fill(byId("alarm"), el("button", { className: "banner" }, text));
  byId("alarm").onclick = () => openChat(first.key, first.emergency?.id);
}

/** @param {string} key */
export function focusRow(key) {
  // On a phone, the search box would bring up the keyboard.
  (drawn.get(key)?.opener ?? byId("show-card")).focus();
}

/** @param {import("../types.js").Only?} chosen */
function filterQueue(chosen) {
  only = chosen;
  restart(filter);
}

/** @param {string} chosen */
function restart(chosen) {
  [filter, pages] = [chosen, 1];
  byId("list-scroller").scrollTop = 0;
  refreshList();
}

byId("side").onkeydown = (event) => stepFocus(event, [search, ...byId("list").querySelectorAll(".row")]);
search.oninput = () => restart(filter);
filters.forEach((each) => (each.onclick = () => restart(each.value)));
byId("list-more").onclick = () => {
  pages++;
  refreshList();
};
onRoute(refreshList);
