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
let isUnopenedSeen = false;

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
  isUnopenedSeen &&= status().has_unopened_mail;
  const hasUnopened = status().has_unopened_mail && !isUnopenedSeen;
  if (status().me?.is_desk) setMemo(WAS_DESK, "yes");
  const isUnlisted = status().me?.is_desk === false && Boolean(memo(WAS_DESK));
  const look = `${language} ${isUnlisted} ${isMute} ${mayNotify} ${hasUnopened} ${unsentFiles()}`;
  if (look === shown) return;
  shown = look;
  const decline = () => {
    setMemo("declined notifications", "yes");
    showTips();
  };
  const dismiss = (/** @type {string} */ key) => () => {
    setMemo(key, "");
    showTips();
  };
  const markSeen = () => {
    isUnopenedSeen = true;
    showTips();
    return ask("set_memo", { key: "unopened mail", text: "" });
  };
  const unopened = t(
    "Some mail could not be opened since the restore. Its senders’ apps send it again when they are next open.",
  );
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
    hasUnopened &&
      el("div", { className: "tip" }, icon("info"), el("span", {}, unopened), tool("close", t("Close"), markSeen)),
    mayNotify && el("div", { className: "tip" }, icon("bell"), allow, tool("close", t("Not now"), decline)),
  );
}
