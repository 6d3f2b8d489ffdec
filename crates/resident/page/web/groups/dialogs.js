// Making a group, and its details: the members, the name, and leaving.

import { ask, newLabel } from "../backend.js";
import { showAddContact } from "../dialogs/contact.js";
import { showBlock, showClear } from "../dialogs/details.js";
import { choice, field, form, showConfirm, showDialog } from "../dialogs/dialog.js";
import { button, el } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { nameOf } from "../words.js";
import { headcount, memberName } from "./words.js";

/** @import {Conversation, Group, Member} from "../types.js" */

/**
 * A box for each contact who is not among these.
 * @param {Member[]} members
 */
async function chooser(members) {
  const all = await ask("conversations", { search: "", skip: null });
  const contacts = all
    .filter(({ party, trust, is_desk }) => party === "person" && ["accepted", "verified"].includes(trust) && !is_desk)
    .filter(({ key }) => !members.some((member) => member.key === key))
    .sort((a, b) => a.name.localeCompare(b.name));
  const boxes = contacts.map(({ key }) => el("input", { type: "checkbox", value: key }));
  const hint =
    contacts.length > 0
      ? t("Everyone in the group gets their cards and these names. Any member can add or remove people.")
      : t("You have no other contacts to choose. Add one first.");
  const element = el(
    "fieldset",
    { className: "chooser" },
    el("legend", {}, t("Members")),
    ...contacts.map((it, at) => choice(boxes[at], nameOf(it), it.is_walk_up ? t("Walk-up") : undefined)),
    el("p", { className: "hint" }, hint),
  );
  return { element, chosen: () => boxes.filter((box) => box.checked).map((box) => box.value) };
}

export async function showNewGroup() {
  const [{ element, chosen }, label] = [await chooser([]), newLabel()];
  const name = el("input", { required: true, autocomplete: "off", dir: "auto" });
  const make = async () => {
    const { key } = await ask("make_group", { label, name: name.value, members: chosen() });
    dialog.close();
    openChat(key);
  };
  const dialog = showDialog(t("New group"), form([field(t("Group’s name"), name), element], t("Make the group"), make));
}

/**
 * @param {string} group
 * @param {Member[]} members
 */
async function showAddMembers(group, members) {
  const { element, chosen } = await chooser(members);
  const add = () => ask("edit_group", { group, add: chosen() }).then(() => dialog.close());
  const dialog = showDialog(t("Add members"), form([element], t("Add"), add));
}

/**
 * A button that closes its dialog first.
 * @param {string} text
 * @param {() => unknown} act
 */
function leading(text, act, className = "") {
  const it = button(
    text,
    () => {
      it.closest("dialog")?.close();
      return act();
    },
    className,
  );
  return it;
}

/** @param {Member} member */
function remarks({ is_me, is_contact, is_blocked, is_walk_up, standing }) {
  const all = [
    !is_me && !is_contact && t("Not a contact"),
    is_blocked && t("Blocked"),
    is_walk_up && t("Walk-up"),
    standing === "unaware" && t("You are not on their list"),
    standing === "unlisted" && t("Says they are a member. Not confirmed"),
  ];
  return all.filter(Boolean).join(" · ");
}

/**
 * @param {string} group
 * @param {Member} member
 * @param {boolean} mayRemove
 */
function showMember(group, member, mayRemove) {
  const [{ key, card, is_contact, is_blocked }, name] = [member, memberName(member)];
  const remove = () => {
    const warning = t("They keep what they have. Each member stops sending to them on hearing of this.");
    const act = () => ask("edit_group", { group, remove: [key] });
    showConfirm(t("Remove {name}?", { name }), warning, t("Remove from the group"), act);
  };
  showDialog(
    name,
    !is_contact && el("p", { className: "hint" }, t("Another member gave this name. Nothing confirms it.")),
    is_contact
      ? leading(t("Write to them alone"), () => openChat(key))
      : leading(t("Add a contact"), () => showAddContact(`${member.name} ${card}`)),
    is_blocked
      ? leading(t("Unblock"), () => ask("unblock", { contact: key }))
      : leading(t("Block"), () => showBlock({ key, name, is_named: true }), "alarming"),
    mayRemove && leading(t("Remove from the group"), remove, "alarming"),
  );
}

/** @type {(conversation: Conversation) => void} */
let draw = () => {};

/** Brings the details up to date, if they are open. */
export const refreshGroup = (/** @type {Conversation} */ conversation) => draw(conversation);

/**
 * @param {Conversation} conversation
 * @param {Group} group
 * @param {number} revision The resident has it on screen as of this
 */
export function showGroup(conversation, group, revision) {
  const [{ key, name }, { members, is_joined }] = [conversation, group];
  const row = (/** @type {Member} */ member) => {
    const it = member.is_me
      ? el("span")
      : leading("", () => showMember(key, member, is_joined && member.standing !== "unlisted"));
    it.append(el("bdi", {}, memberName(member)), el("small", {}, remarks(member)));
    return el("li", {}, it);
  };
  const newName = el("input", { value: name, required: true, autocomplete: "off", dir: "auto" });
  const rename = () => ask("edit_group", { group: key, name: newName.value }).then(() => dialog.close());
  const leave = () => {
    const warning = t("Its messages stay on this device. Only a member can add you again.");
    showConfirm(t("Leave this group?"), warning, t("Leave the group"), () => ask("leave_group", { group: key }));
  };
  const everyone = (/** @type {Group} */ it) => [...it.members, ...it.claimants];
  const heading = el("h3", {}, headcount(group));
  const list = el("ul", { className: "members" }, ...everyone(group).map(row));
  let shown = JSON.stringify(everyone(group));
  draw = (now) => {
    if (!dialog.open || now.key !== key || !now.group) return;
    if (now.group.is_joined !== is_joined || (now.name !== name && newName.value === name)) {
      dialog.close();
      showGroup(now, now.group, revision);
    } else if (JSON.stringify(everyone(now.group)) !== shown) {
      shown = JSON.stringify(everyone(now.group));
      heading.textContent = headcount(now.group);
      list.replaceChildren(...everyone(now.group).map(row));
    }
  };
  const dialog = showDialog(
    nameOf(conversation),
    heading,
    list,
    is_joined && leading(t("Add members"), () => showAddMembers(key, members), "primary"),
    el("hr"),
    is_joined && form([field(t("Group’s name"), newName)], t("Rename"), rename, ""),
    el(
      "div",
      { className: "pair" },
      leading(t("Clear messages"), () => showClear(key, revision)),
      is_joined && leading(t("Leave the group"), leave, "alarming"),
    ),
  );
}
