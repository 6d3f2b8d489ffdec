// Starts the page, and passes each status to the views.

import { language, onLanguage, setLanguage, t } from "./language.js";
import "./presses.js";

import { refreshAlerts } from "./alerts/board.js";
import { LOST, Lost, ask, connect, ownStatus, status, viewed } from "./backend.js";
import { showMyCard } from "./dialogs/card.js";
import { followCardLink, showAddContact } from "./dialogs/contact.js";
import { refreshEmergency, showEmergency } from "./dialogs/emergency.js";
import { showSettings } from "./dialogs/settings.js";
import { byId, coalesced, setText } from "./dom.js";
import { showCheckIn } from "./family/check-in.js";
import { loadMemos, memo } from "./memos.js";
import { tellLost, tellNews } from "./news.js";
import { refreshNotices } from "./notices/board.js";
import { fetchScreens, loaded, screen } from "./screens.js";
import { fromTab, keepInTab } from "./tab.js";
import { isSending } from "./unstored.js";
import { refreshChat, showReach } from "./views/chat.js";
import { resumeSends } from "./views/interrupted.js";
import { refreshList } from "./views/list.js";
import { showTips } from "./views/tips.js";
import { complain } from "./views/toast.js";
import { showWelcome } from "./views/welcome.js";
import { enter, hideVisits, otherWay, refreshVisits } from "./visits.js";
import { sentence, when } from "./words.js";

/** Ages and "Today" go stale. */
const REFRESH_MS = 60_000;
/** A gateway has usually saved a text by then. Drawing it as waiting would only hold that up, and flicker. */
const SAVING_MS = 200;
const EARLY_PRESS = "early press";

/** @type {string | null | undefined} Whose memos are loaded. A restore brings others. */
let loadedFor;
/** @type {string?} */
let triedLanguageAt = null;
let [isConnected, hasResumed] = [false, false];
/** @type {Map<string, () => unknown>} */
const actions = new Map();
/** The id of a button. It outlasts the reload with which an update takes over. */
let earlyPress = fromTab(EARLY_PRESS, "");

const show = coalesced(async () => {
  if (!isConnected) return;
  const key = ownStatus().me?.key ?? null;
  if (loadedFor !== key) {
    if (!status().isTemporary) await loadMemos();
    [loadedFor, hasResumed] = [key, false];
    await setLanguage(memo("language"));
  }
  if (!isConnected) return;
  if (!hasResumed) resumeSends();
  hasResumed = true;
  const { me, gateway, network, turned_away } = status();
  fetchScreens(show);
  showTrouble();
  refreshAlerts();
  refreshNotices();
  byId("app").hidden = !me;
  byId("welcome").hidden = Boolean(me);
  if (!me) return showWelcome();
  // The table may have been out of reach when they chose.
  if (gateway && ![language, ""].includes(memo("language")) && gateway !== triedLanguageAt) {
    setLanguage(memo("language"));
  }
  triedLanguageAt = gateway;
  byId("welcome").replaceChildren();
  setText(byId("me"), `${me.name} · ${gateway ? t("at {gateway}", { gateway }) : t("offline")}`);
  showReach(byId("network"), network);
  byId("displaced").hidden = network.pace !== "displaced";
  byId("turned-away").hidden = !turned_away || Boolean(gateway || otherWay());
  setText(byId("turned-away"), turned_away ? sentence(turned_away) : "");
  refreshVisits();
  showTips();
  followCardLink();
  refreshChat();
  refreshList();
  refreshEmergency();
  loaded("family")?.refreshFamily();
  loaded("register")?.refreshRegister();
  tellNews();
  if (earlyPress) {
    actions.get(earlyPress)?.();
    keepInTab(EARLY_PRESS, (earlyPress = ""));
  }
});

function showTrouble() {
  const { failure, room } = status();
  const shortage = {
    ample: "",
    no_files: t("This device is almost full. Texts still work. Free some space to send or get photos and files."),
    only_emergencies: t("This device is full. Only emergency texts can be sent. Free some space."),
  }[room];
  const breakdown = `${t("Nothing can be sent or received, because this device can’t store it. Free some space.")} (${failure})`;
  setText(byId("trouble"), failure ? breakdown : shortage);
}

/** @param {string} [why] */
function showLost(why = LOST) {
  [isConnected, hasResumed] = [false, false];
  hideVisits();
  setText(byId("trouble"), t(why));
  tellLost();
  // The last word about the network is no longer known to be true.
  for (const id of ["network", "chat-network"]) showReach(byId(id), undefined);
}

/**
 * A press that comes before the app has started waits for it.
 * @param {string} id
 * @param {() => unknown} act
 */
function onPress(id, act) {
  actions.set(id, act);
  byId(id).onclick = () => (loadedFor === undefined ? keepInTab(EARLY_PRESS, (earlyPress = id)) : act());
}

/**
 * The resident's card and contacts are those of their own identity, whichever network is on screen.
 * @param {() => unknown} act
 */
function atHome(act) {
  return () => (viewed ? enter("").then(act) : act());
}

onPress("show-card", atHome(showMyCard));
onPress("add-contact", atHome(showAddContact));
onPress(
  "new-group",
  atHome(async () => (await screen("groups")).showNewGroup()),
);
onPress("use-here", () => ask("use_here", {}));
onPress("settings", showSettings);
onPress("find", async () => (await screen("register")).showRegister());
onPress(
  "family",
  atHome(async () => (await screen("family")).showFamily()),
);
onPress("safe", atHome(showCheckIn));
onPress("emergency", showEmergency);
addEventListener("unhandledrejection", (event) => {
  if (event.reason instanceof Lost) event.preventDefault();
  if (isConnected) complain(sentence(event.reason));
});
addEventListener("hashchange", show);
onLanguage(show);
setInterval(show, REFRESH_MS);
connect(() => {
  isConnected = true;
  if (isSending() && status().gateway) setTimeout(show, SAVING_MS);
  else show();
}, showLost);
// The first date takes as long as all the rest of the list, so it is made while the app starts.
setTimeout(when, 0, Date.now());
