// Sizes, names and states in a resident's words.

import { progress, whyWaiting } from "./calls/words.js";
import { headline } from "./family/items.js";
import { changeNotice, memberName, partlyDelivered, whoLacks, whoseGap } from "./groups/words.js";
import { locale, t, translated } from "./language.js";
import { postcardState } from "./register/postcards.js";

/** @import {Conversation, Message, Overdue, Reach, State, Status} from "./types.js" */
/** @typedef {"waiting" | "saved" | "delivered" | "expired" | "refused" | "withheld" | "cancelled" | "replaced"} OwnState */
/** @typedef {Pick<Conversation, "key" | "name" | "is_named"> & Partial<Conversation>} Named */
/** @typedef {Exclude<State, OwnState | "received" | "colleagues" | "list_changed">} NoticeState */

export { clock, day, onWall, when } from "./times.js";

/** @type {Record<OwnState, () => {icon: string, text: string, meaning: string}>} */
const OWN_STATES = {
  waiting: () => ({
    icon: "clock",
    text: t("Waiting to send"),
    meaning: whyWaiting(),
  }),
  saved: () => ({ icon: "check", text: t("Saved"), meaning: t("The network has it, and it is on its way.") }),
  delivered: () => ({
    icon: "checks",
    text: t("Delivered"),
    meaning: t("It is on their device. They may not have read it yet."),
  }),
  expired: () => ({
    icon: "alert",
    text: t("Not confirmed"),
    meaning: t("Its time ran out with no confirmation. It may still have arrived."),
  }),
  refused: () => ({ icon: "alert", text: t("Not sent"), meaning: t("The network did not take it.") }),
  cancelled: () => ({
    icon: "close",
    text: t("Cancelled"),
    meaning: t("You stopped it. If it had left this device, it may still arrive."),
  }),
  replaced: () => ({
    icon: "down",
    text: t("Replaced"),
    meaning: t("Your later word goes in its place. If this one had set out, it may still arrive."),
  }),
  withheld: () => ({
    icon: "alert",
    text: t("May not have been sent"),
    meaning: t("It was still waiting when the backup was made. It may have gone since, so it will not go by itself."),
  }),
};

/** @type {Record<NoticeState, (count: number) => string>} */
const NOTICES = {
  pending: (count) =>
    count > 1 ? t("{count} messages are still on their way", { count }) : t("A message is still on its way"),
  missing: (count) =>
    count > 1
      ? t("{count} messages never arrived on this device", { count })
      : t("A message never arrived on this device"),
  elsewhere: (count) =>
    count > 1
      ? t("{count} messages are not in your backup. They may be on your old device.", { count })
      : t("A message is not in your backup. It may be on your old device."),
  folded: (count) => t("May have been written while blocked") + (count > 1 ? ` (${count})` : ""),
  discarded: () => t("What they sent while they were blocked was thrown away."),
  unreadable: () => t("A message arrived that can’t be read"),
  forgotten: () => t("A message that you wrote after your backup has expired. This app has seen no receipt for it."),
  vacant: () => "",
  key_changed: () => t("This name now belongs to another key. Compare safety numbers before you trust the new one."),
  restored: () =>
    t(
      "An app was restored from a backup, or is back after use on another device. It may lack what it sent or got after that, and can’t say whether that arrived. Messages near here may be out of order.",
    ),
};

/** @type {Record<Overdue, () => string>} */
const OVERDUE = {
  device: () => t("The time has run out by this device’s clock."),
  gateway: () => t("The time has run out by the gateway’s clock."),
  device_and_gateway: () => t("The time has run out by this device’s clock and the gateway’s."),
  date: () => t("The time has run out by the date on their next message."),
  age: () => t("The time has run out by the network’s count."),
  unconfirmed: () => t("Nothing has been confirmed in three days."),
  untimed: () => t("This app can’t tell how long it has been, so the time may have run out."),
};

/**
 * Where a saved message is known to be.
 * @param {Message} message
 */
export function whereSaved({ machines }) {
  if (machines === null) return undefined;
  if (machines > 1) return { text: t("in two places"), meaning: t("Two machines have stored it.") };
  const meaning = t("Only one machine is known to have it. If that is lost, this app sends it again when it connects.");
  return { text: t("in one place"), meaning };
}

/** @param {Message} message */
export function ownState(message) {
  const [own, where] = [stateAlone(message), whereSaved(message)];
  if (!own || !where || message.overdue) return own;
  const text = own.text.endsWith(t("Saved")) ? `${own.text} · ${where.text}` : own.text;
  return { ...own, text, meaning: `${own.meaning} ${where.meaning}` };
}

/** @param {Message} message */
function stateAlone(message) {
  const { is_confirmed, state, call, author, group, overdue } = message;
  const postmark = postcardState(message);
  if (postmark) return postmark;
  if (overdue && (state === "saved" || state === "expired")) {
    const text = ["unconfirmed", "untimed"].includes(overdue) ? t("Not confirmed yet") : t("Overdue");
    return { icon: "clock", text, meaning: `${OVERDUE[overdue]()} ${t("The app keeps trying.")}` };
  }
  if (call && !["received", "vacant", "withheld"].includes(state)) return progress(call);
  if (state === "colleagues") {
    const fate = is_confirmed === null ? "" : ` · ${is_confirmed ? t("Delivered") : t("Not confirmed yet")}`;
    return { icon: "person", text: (author ?? t("Dispatch desk")) + fate, meaning: t("Another dispatcher sent it.") };
  }
  const own = state in OWN_STATES ? OWN_STATES[/** @type {OwnState} */ (state)]() : undefined;
  if (own && author !== null) return { ...own, text: `${author || t("Dispatch desk")} · ${own.text}` };
  const partly = partlyDelivered(group);
  return own && { ...own, text: partly ? [partly, whoLacks(group)].filter(Boolean).join(" · ") : own.text };
}

/** @param {Message} message */
export function hasFailed({ state, is_resent, is_agreement, author }) {
  return ["refused", "expired", "withheld"].includes(state) && !is_resent && !is_agreement && author === null;
}

/** @param {Message} message */
export function isUnderWay({ state, overdue }) {
  return state === "waiting" || state === "saved" || (state === "expired" && Boolean(overdue));
}

/** @param {Message} message */
export function notice(message, count = message.count) {
  const { group } = message;
  if (group?.change) return changeNotice(group);
  const text = plainNotice(message, count);
  return text && group?.from && !message.folded ? `${text} (${whoseGap(group.from)})` : text;
}

/**
 * @param {Message} message
 * @param {number} count
 */
function plainNotice({ state, is_agreement, is_divider, overdue }, count) {
  if (overdue && state in NOTICES) {
    const late = count > 1 ? t("{count} messages are overdue.", { count }) : t("A message is overdue.");
    const absent = count > 1 ? t("{count} messages have not come.", { count }) : t("A message has not come.");
    const what = overdue === "untimed" ? absent : late;
    return `${what} ${OVERDUE[overdue]()}`;
  }
  if (is_divider) return t("These messages were written on two copies of their app, so their order may be wrong.");
  if (is_agreement) return state === "received" ? t("They have agreed to write.") : t("You have agreed to write.");
  return state in NOTICES ? NOTICES[/** @type {NoticeState} */ (state)](count) : undefined;
}

/** @param {Message} message */
export function summary(message) {
  const from = message.state === "received" && message.group?.from;
  return (from ? `${memberName(from)}: ` : "") + gist(message);
}

/** @param {Message} message */
function gist(message) {
  if (message.item) return [headline(message.item), message.text].filter(Boolean).join(" · ");
  return notice(message) ?? message.text ?? (message.file?.picture ? t("Photo") : (message.file?.name ?? ""));
}

/** @param {Named} conversation */
export function nameOf({ key, name, is_named, former_name, claimed_name = null, party }) {
  if (party === "dispatch") return t("Emergency call");
  if (is_named) return name;
  if (party === "group") return t("A group");
  return former_name ? t("{name} (old key)", { name: former_name }) : stranger(key, claimed_name);
}

/**
 * @param {Message} message
 * @param {Status["desks"]} desks
 */
export function senderOf({ contact, name, claimed_name, author, group }, desks) {
  if (group) return name ? t("{name} (group)", { name }) : t("A group");
  return author || name || (desks.find(({ key }) => key === contact)?.name ?? stranger(contact, claimed_name));
}

/**
 * @param {string} key
 * @param {string?} claimed
 */
function stranger(key, claimed) {
  if (claimed) return t("{name} (unconfirmed)", { name: claimed });
  return `${t("Unknown")} ${key.slice(0, 6).toUpperCase()}`;
}

/** @param {Reach} reach */
export function networkLine({ phrases }) {
  return phrases.map(({ template, minutes }) => t(template, { span: about(minutes) })).join(". ");
}

/** @param {number} minutes */
export function about(minutes) {
  if (minutes < 1.5) return minutes < 0.5 ? t("under a minute") : t("about a minute");
  if (minutes <= 90) return t("about {count} minutes", { count: Math.round(minutes) });
  return t("about {count} hours", { count: Math.round(minutes / 60) });
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1024 * 1024) return `${Math.max(Math.sign(bytes), Math.round(bytes / 1024))} KB`;
  return `${(bytes / 1024 / 1024).toLocaleString(locale, { maximumFractionDigits: 1 })} MB`;
}

/** @param {string} text */
export function bytesIn(text) {
  return new TextEncoder().encode(text).length;
}

/**
 * A problem of the app's or the page's, as a sentence.
 * @param {unknown} error
 */
export function sentence(error) {
  const english = error instanceof Error ? error.message : String(error);
  const isStorage = error instanceof Error && error.cause === "storage";
  const text = isStorage ? `${t("This device could not store it.")} (${english})` : translated(english);
  return (
    text.charAt(0).toUpperCase() + text.slice(1) + (/[.。?)]$/.test(text) ? "" : locale.startsWith("zh") ? "。" : ".")
  );
}
