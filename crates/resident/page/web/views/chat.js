// The open conversation: its header and its network line, above the thread and the composer.

import { ask, hasStarted, status } from "../backend.js";
import { showDetails } from "../dialogs/details.js";
import { showEmergency } from "../dialogs/emergency.js";
import { byId, coalesced, fill, setText } from "../dom.js";
import { headcount } from "../groups/words.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { closeChat, onRoute, openChat, openKey, takeTarget } from "../route.js";
import { nameOf, networkLine } from "../words.js";
import { avatar } from "./avatar.js";
import { composeTo } from "./composer.js";
import { focusRow } from "./list.js";
import { showPrompt } from "./prompt.js";
import { Thread } from "./thread.js";
import { loaded, screen } from "../screens.js";

/** @import {Conversation, Reach} from "../types.js" */

/** @type {Thread | undefined} */
let thread;

/**
 * @param {HTMLElement} line
 * @param {Reach | undefined} reach
 */
export function showReach(line, reach) {
  line.dataset.pace = reach?.pace ?? "offline";
  setText(line, reach ? networkLine(reach) : t("Not connected"));
}

export const refreshChat = coalesced(async () => {
  if (!hasStarted()) return;
  const [key, target] = [openKey(), takeTarget()];
  if (!key || !status().me) return showNothing();
  if (thread?.key === key) thread.readAhead();
  const conversation = await ask("open", { contact: key });
  // Their card has come, and with it their true key.
  if (conversation.key !== key && openKey() === key) return followRekey(key, conversation.key, target);
  const isNew = thread?.key !== key;
  if (!thread || isNew || thread.cleared !== conversation.cleared) thread = new Thread(conversation);
  showHeader(conversation, thread);
  showPrompt(conversation, isNew);
  loaded("groups")?.refreshGroup(conversation);
  composeTo(conversation, isNew);
  await thread.update(conversation, target);
});

/**
 * @param {string} old
 * @param {string} key
 * @param {number} [target]
 */
function followRekey(old, key, target) {
  setMemo(`draft ${key}`, memo(`draft ${old}`) || memo(`draft ${key}`));
  setMemo(`draft ${old}`, "");
  openChat(key, target);
}

function showNothing() {
  byId("chat").hidden = true;
  byId("app").classList.remove("chatting");
  if (thread) focusRow(thread.key);
  thread = undefined;
}

/**
 * @param {Conversation} conversation
 * @param {Thread} shown
 */
function showHeader(conversation, shown) {
  const { key, party, group, home, trust, is_desk, is_walk_up, unread } = conversation;
  const { reach, network, attention } = status();
  const standing = { stranger: t("Not a contact"), accepted: "", verified: t("Verified"), blocked: t("Blocked") }[
    trust
  ];
  const place =
    party === "dispatch"
      ? t("To the nearest staffed desk")
      : party === "caller"
        ? t("at {gateway}", { gateway: home })
        : party === "outside"
          ? t("Postcards")
          : t("Home: {home}", { home });
  const facts = [
    is_desk && t("Dispatch desk"),
    !group && standing,
    is_walk_up && t("Walk-up"),
    group ? headcount(group) : place,
  ];
  byId("chat").hidden = false;
  byId("app").classList.add("chatting");
  fill(byId("chat-avatar"), avatar(conversation));
  setText(byId("chat-name"), nameOf(conversation));
  setText(byId("chat-about"), facts.filter(Boolean).join(" · "));
  showReach(byId("chat-network"), reach[key] ?? network);

  const count = attention.unread - unread;
  byId("elsewhere").hidden = count <= 0;
  setText(byId("elsewhere"), count > 99 ? "99+" : String(count));
  byId("back").ariaLabel = t("Back to conversations") + (count > 0 ? `: ${count} ${t("unread")}` : "");

  byId("composer").hidden = trust === "blocked" || group?.is_joined === false;
  byId("attach").hidden = byId("send-position").hidden = ["dispatch", "caller", "outside"].includes(party);
  byId("chat-emergency").onclick = () => showEmergency(group || party === "outside" ? undefined : conversation);
  byId("details").onclick = () =>
    group
      ? screen("groups").then((it) => it.showGroup(conversation, group, shown.revision))
      : showDetails(conversation, shown.revision);
  byId("details").ariaLabel = byId("details").title = group ? t("Group details") : t("Contact details");
}

byId("back").onclick = closeChat;
addEventListener("keydown", ({ key, isComposing, repeat, target }) => {
  const isInChat = target === document.body || byId("chat").contains(/** @type {Node} */ (target));
  if (key === "Escape" && isInChat && !isComposing && !repeat && !document.querySelector("dialog[open]")) closeChat();
});
const look = () => thread?.markSeen();
addEventListener("focus", look);
addEventListener("close", look, true);
document.addEventListener("visibilitychange", look);
onRoute(refreshChat);
