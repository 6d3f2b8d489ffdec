// Above the list: what keeps the page from getting the resident's attention, and how to mend it.

import { ask, status } from "../backend.js";
import { button, byId, el, fill, icon, tool } from "../dom.js";
import { language, t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { notificationState } from "../news.js";
import { isSilenced } from "../ringer.js";
import { openKey } from "../route.js";
import { toast } from "./toast.js";

const UNSENT_FILES = "unsent files";
const WAS_DESK = "was a desk";

let shown = "";
/** @type {Set<string>} The memos of the notices that have been closed, until the status has caught up. */
const seen = new Set();

/** @type {(() => false | {key: string, title: string, show: () => void})[]} A driver's. The memo `key` declines one. */
export const offers = [];

/** What the app says after a restore, each until its memo is emptied. */
function restoreNotices() {
  const notices = [
    {
      key: "unopened mail",
      holds: status().has_unopened_mail,
      text: t(
        "Some mail could not be opened since the restore. Its senders’ apps send it again when they are next open.",
      ),
    },
    {
      key: "no roster",
      holds: status().may_lack_blocks,
      text: t("Blocks that you made since your backup may be missing, as no gateway has told this app of them yet."),
    },
  ];
  for (const { key, holds } of notices) if (!holds) seen.delete(key);
  return notices.filter(({ key, holds }) => holds && !seen.has(key));
}

/** @param {string} name Its page was closed before the app had stored it. */
export function tellOfUnsentFile(name) {
  setMemo(UNSENT_FILES, [memo(UNSENT_FILES), name].filter(Boolean).join(", "));
  showTips();
  if (openKey()) toast(unsentFiles());
}

function unsentFiles() {
  const names = memo(UNSENT_FILES);
  return names && t("Not sent, as the page was closed too soon: {names}", { names });
}

export function showTips() {
  const isMute = Boolean(status().me?.is_desk) && isSilenced();
  const mayNotify = notificationState() === "default" && !memo("declined notifications");
  const notices = restoreNotices();
  if (status().me?.is_desk) setMemo(WAS_DESK, "yes");
  const isUnlisted = status().me?.is_desk === false && Boolean(memo(WAS_DESK));
  const offered = offers.flatMap((offer) => offer() || []).filter(({ key }) => !memo(key));
  const look = `${language} ${offered.length} ${isUnlisted} ${isMute} ${mayNotify} ${notices.map((it) => it.key)} ${unsentFiles()}`;
  if (look === shown) return;
  shown = look;
  const decline = (/** @type {string} */ key) => () => {
    setMemo(key, "yes");
    showTips();
  };
  const dismiss = (/** @type {string} */ key) => () => {
    setMemo(key, "");
    showTips();
  };
  const markSeen = (/** @type {string} */ key) => () => {
    seen.add(key);
    showTips();
    return ask("set_memo", { key, text: "" });
  };
  const allow = button(t("Turn on notifications"), () => Notification.requestPermission().then(showTips), "plain");
  fill(
    byId("tips"),
    isUnlisted &&
      el(
        "div",
        { className: "tip warning", role: "alert" },
        icon("alert"),
        el(
          "p",
          {},
          t("This device is no longer listed as a dispatcher’s, and gets no calls. Ask the network’s operator."),
        ),
        tool("close", t("Close"), dismiss(WAS_DESK)),
      ),
    unsentFiles() &&
      el(
        "div",
        { className: "tip warning", role: "status" },
        icon("file"),
        el("p", {}, unsentFiles()),
        tool("close", t("Close"), dismiss(UNSENT_FILES)),
      ),
    isMute &&
      el("div", { className: "tip warning" }, icon("bell"), button(t("Turn on the alarm sound"), showTips, "plain")),
    ...notices.map(({ key, text }) =>
      el("div", { className: "tip" }, icon("info"), el("span", {}, text), tool("close", t("Close"), markSeen(key))),
    ),
    mayNotify &&
      el(
        "div",
        { className: "tip" },
        icon("bell"),
        allow,
        tool("close", t("Not now"), decline("declined notifications")),
      ),
    ...offered.map(({ key, title, show }) =>
      el(
        "div",
        { className: "tip" },
        icon("info"),
        button(title, show, "plain"),
        tool("close", t("Not now"), decline(key)),
      ),
    ),
  );
}
