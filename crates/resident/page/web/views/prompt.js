// The question that a conversation puts to the resident, between its thread and its composer.

import { ago } from "../ago.js";
import { ask, status } from "../backend.js";
import { callerPanel, dispatcherPanel } from "../calls/panel.js";
import { whyWaiting } from "../calls/words.js";
import { showAddContact } from "../dialogs/contact.js";
import { showBlock } from "../dialogs/details.js";
import { button, byId, el, fill } from "../dom.js";
import { walkUpRisk } from "../family/consent.js";
import { nameChoice } from "../family/own-name.js";
import { groupWarning } from "../groups/words.js";
import { language, t } from "../language.js";
import { postcardRisk } from "../register/postcards.js";

/** @import {Child} from "../dom.js" */
/** @import {Conversation} from "../types.js" */

/** A question that replaces another takes no answer until it can have been read. */
const SETTLE_MS = 900;

let [shownLook, shownQuestion, settledAt] = ["", "", 0];

/**
 * @param {Conversation} conversation
 * @param {boolean} isNew It has just been opened
 */
export function showPrompt(conversation, isNew) {
  const { key: contact, party, trust, consent, calls, open_emergencies } = conversation;
  const isDesk = Boolean(status().me?.is_desk);
  // Reading closes a contact's emergency, unless this is a desk.
  const mustClose = party !== "dispatch" && calls.length > 0 && (isDesk || trust === "stranger" || party === "caller");
  const marks = calls.map(({ id, call }) => [id, call?.stage, call?.by]);
  const caution = conversation.group && groupWarning(conversation.group);
  const question = JSON.stringify([contact, mustClose ? marks : [trust, consent, caution]]);
  const details = [
    calls.map(({ call, is_demoted, written_at_ms }) => [call, is_demoted, ago(written_at_ms)]),
    open_emergencies,
  ];
  const { claimed_name, is_named, last } = conversation;
  const claim =
    claimed_name && !is_named ? t("They say that they are {name}, which is unconfirmed.", { name: claimed_name }) : "";
  const look = JSON.stringify([
    question,
    details,
    claim,
    status().me?.gives_name,
    language,
    isDesk,
    party,
    last?.state,
    whyWaiting(),
  ]);
  if (look === shownLook) return;
  if (question !== shownQuestion) settledAt = isNew ? 0 : performance.now() + SETTLE_MS;
  [shownLook, shownQuestion] = [look, question];

  /** @type {Child[]} */
  let parts = [];
  let mood = "";
  if (mustClose) {
    ({ mood, parts } = dispatcherPanel(conversation, answer));
  } else if (party === "dispatch" && calls.length > 0) {
    ({ mood, parts } = callerPanel(calls));
  } else if (trust === "blocked") {
    const warning = t("You blocked them. What they send is thrown away, even an emergency.");
    parts = [el("p", {}, warning), answer(t("Unblock"), () => ask("unblock", { contact }))];
  } else if (trust === "stranger" && conversation.group?.is_joined) {
    parts = [
      el("p", {}, `${t("Whoever added you to this group may be anyone who has your card.")} ${caution ?? ""}`),
      answer(t("Leave"), () => ask("leave_group", { group: contact })),
      answer(t("Accept"), () => ask("set_trust", { contact, trust: "accepted" }), "primary"),
    ];
  } else if (caution && (consent !== "awaits_us" || !conversation.group?.is_joined)) {
    parts = [el("p", {}, caution)];
  } else if (consent === "forbidden") {
    parts = [el("p", {}, t("This network allows only emergency texts to and from a gateway’s own page."))];
  } else if (consent === "awaits_us") {
    parts = [
      el(
        "p",
        {},
        `${party === "outside" ? postcardRisk() : claim} ${walkUpRisk(conversation)} ${t("Agree before you write. An emergency always goes.")}`,
      ),
      trust === "stranger" && answer(t("Block"), () => showBlock(conversation)),
      answer(t("Agree"), () => ask("agree", { contact }), "primary"),
    ];
  } else if (party === "outside") {
    parts = [el("p", {}, postcardRisk())];
  } else if (trust === "stranger" && !isDesk) {
    parts = [
      el("p", {}, `${claim} ${t("They are not a contact, and could be anyone who has your card.")}`),
      answer(t("Block"), () => showBlock(conversation)),
      party === "person" && answer(t("Accept"), () => showAddContact(conversation), "primary"),
    ];
  } else if (party === "person" && !last && !conversation.cleared && !isDesk) {
    parts = [nameChoice()];
  }
  const hadFocus = byId("prompt").contains(document.activeElement);
  byId("prompt").className = mood;
  fill(byId("prompt"), ...parts);
  byId("prompt").querySelector(".words")?.scrollTo(0, Number.MAX_SAFE_INTEGER);
  if (hadFocus) byId("scroller").focus({ preventScroll: true });
}

/**
 * @param {string} text
 * @param {() => unknown} act
 */
function answer(text, act, className = "") {
  const it = button(text, () => it.ariaDisabled || act(), className);
  if (performance.now() < settledAt) {
    it.ariaDisabled = "true";
    setTimeout(() => (it.ariaDisabled = null), settledAt - performance.now());
  }
  return it;
}
