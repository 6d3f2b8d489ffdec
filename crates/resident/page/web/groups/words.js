// A group's members, changes and copies in a resident's words.

import { isolated, locale, t } from "../language.js";

/** @import {Group, GroupLine, Member} from "../types.js" */

const MOST_NAMED = 3;

/**
 * Only a contact's name is the resident's own. Any member can give another name, so that one has the start of a key.
 * @param {Member} member
 */
export function memberName({ key, name, is_contact, is_me, is_replaced }) {
  if (is_me) return t("You");
  if (is_replaced) return t("{name} (old key)", { name });
  const start = key.slice(0, 6).toUpperCase();
  return is_contact ? name : name ? `~${name} (${start})` : `${t("Unknown")} ${start}`;
}

/** @param {Member} member */
export function authorName(member) {
  return memberName(member) + (member.standing === "unlisted" ? ` · ${t("Not in the group")}` : "");
}

/** @param {Group} group */
export function headcount({ is_joined, members }) {
  if (!is_joined) return t("Not in the group");
  return members.length > 1 ? t("{count} members", { count: members.length }) : t("Only you");
}

/** @param {GroupLine} line */
export function changeNotice({ from, change }) {
  if (!change) return "";
  const list = (/** @type {Member[]} */ members) =>
    members.map((it) => isolated(memberName(it))).join(locale.startsWith("zh") ? "、" : ", ");
  const isAuthor = (/** @type {Member} */ member) => member.key === from?.key;
  const [added, removed] = [change.added, change.removed].map((members) =>
    members.filter((it) => !isAuthor(it) && !it.is_me),
  );
  const facts = [
    change.name !== null && t("Named “{name}”", { name: change.name }),
    !from?.is_me && change.added.some((it) => it.is_me) && t("You were added"),
    !from?.is_me && change.removed.some((it) => it.is_me) && t("You were removed"),
    added.length > 0 && t("Added: {names}", { names: list(added) }),
    // At second hand, nothing tells leaving from being removed.
    removed.length > 0 &&
      (from ? t("Removed: {names}", { names: list(removed) }) : `${t("Not in the group")}: ${list(removed)}`),
  ].filter(Boolean);
  if (!from) return facts.join(" · ");
  const name = memberName(from);
  if (facts.length > 0) facts.push(from.is_me ? t("by you") : t("by {name}", { name }));
  if (change.removed.some(isAuthor)) facts.push(from.is_me ? t("You left") : t("{name} left", { name }));
  return facts.join(" · ");
}

/**
 * A member's messages to the group and to the resident alone are numbered together, so a gap may be either.
 * @param {Member} member
 */
export function whoseGap(member) {
  return t("From {name}, to this group or to you", { name: memberName(member) });
}

/**
 * Nothing, unless some have it and some don't.
 * @param {GroupLine | null} line
 */
export function partlyDelivered(line) {
  const count = line?.copies.filter(({ state }) => state === "delivered").length;
  const all = line && line.copies.length + line.left_out;
  return count && all && count < all ? t("Delivered to {count} of {all}", { count, all }) : undefined;
}

/**
 * Nothing if they are too many for one line. Its details list them all.
 * @param {GroupLine | null} line
 */
export function whoLacks(line) {
  const lacking = (line?.copies ?? []).filter(({ state }) => state !== "delivered");
  const names = lacking.map(({ to }) => isolated(memberName(to))).join(", ");
  return names && lacking.length <= MOST_NAMED ? t("Not confirmed by {names}", { names }) : undefined;
}

/** @param {Group} group */
export function groupWarning({ is_joined, is_from_backup, members, claimants }) {
  if (!is_joined) return t("You are not in this group, so you can’t write to it. Any member can add you.");
  const beyond = members.filter((it) => it.lacks_treaty).map((it) => isolated(memberName(it)));
  const replaced = members.find((it) => it.is_replaced);
  if (replaced && !is_from_backup) {
    return t(
      "This group lists the old key of {name}, which gets nothing that you write. Under Group details, remove it and add the new one.",
      { name: replaced.name },
    );
  }
  if (claimants.length > 0 && !is_from_backup && beyond.length === 0) {
    return t(
      "This list may lack {names}, who won’t get what you write. That is only their own word, and some member has not answered. See Group details.",
      { names: claimants.map((it) => isolated(memberName(it))).join(", ") },
    );
  }
  return is_from_backup
    ? t(
        "This list of members is from your backup. Until a member confirms it, someone who was removed may get what you write.",
      )
    : beyond.length > 0
      ? t("No treaty reaches the county of {names}, so what you write waits for them.", { names: beyond.join(", ") })
      : undefined;
}
