// "I'm safe" and "I need supplies": one message to each of the people whom the resident has chosen.

import { ask, newLabel } from "../backend.js";
import { showMyCard } from "../dialogs/card.js";
import { showAddContact } from "../dialogs/contact.js";
import { choice, field, form, showDialog } from "../dialogs/dialog.js";
import { button, el, fill } from "../dom.js";
import { t } from "../language.js";
import { MOST_PEOPLE } from "../types.js";
import { nameOf, sentence } from "../words.js";
import { walkUpRisk } from "./consent.js";
import { people } from "./items.js";
import { screen } from "../screens.js";

/** @import {Conversation, Item} from "../types.js" */

/** Someone who has chosen no family yet finds this many contacts ticked, as all of them are in sight. */
const MOST_PRESUMED = 4;

/** @param {string} [also] The key of someone who gets this one, even if they are not of the family */
export async function showCheckIn(also) {
  const [all, relatives] = await Promise.all([ask("conversations", { search: "", skip: null }), ask("family", {})]);
  const contacts = all.filter((it) => canBeFamily(it) || (it.key === also && it.trust !== "blocked"));
  if (contacts.length === 0) return showNobody();
  const named = contacts.filter((it) => it.is_named && !it.is_desk && it.consent !== "forbidden");
  const isPresumed = !also && named.length <= MOST_PRESUMED && !contacts.some((it) => it.is_family);
  const isTicked = (/** @type {Conversation} */ it) =>
    it.is_family || it.key === also || (isPresumed && named.includes(it));
  const list = new ContactChoice(contacts, isTicked);

  const [safe, supplies] = [true, false].map((checked) => el("input", { type: "radio", name: "word", checked }));
  const count = el("select", {}, el("option", { value: "" }, t("Don’t say")));
  for (let it = 1; it <= MOST_PEOPLE; it++) count.append(el("option", { value: String(it) }, people(it)));
  const words = el("input", { dir: "auto", autocomplete: "off" });
  const [replacesNeed, needBox, risk] = [el("input", { type: "checkbox" }), el("div"), el("p", { className: "note" })];
  // Her readers may hold a call for supplies that this app has forgotten, by an erasure or a restore.
  const showNeedBox = () => {
    isNeedRecalled = true;
    adjust();
    replacesNeed.focus();
  };
  const recallNeed = button(t("Did you ask for supplies earlier?"), showNeedBox, "plain");
  let isNeedRecalled = false;
  const unagreed = () => list.chosen().filter((it) => it.consent === "awaits_us");
  /** Those who have her need, and get no check-in. */
  const unticked = () =>
    relatives
      .filter((it) => it.our_need && it.conversation.consent !== "forbidden")
      .map((it) => it.conversation)
      .filter(({ key }) => !list.chosen().some((it) => it.key === key));
  const others = el("p", { className: "hint" });
  /** @type {Set<string>} Another try repeats none that went. */
  const sent = new Set();

  const submit = async () => {
    if (list.chosen().length === 0) throw new Error(t("Choose who gets it."));
    /** @type {Item} */
    const item = {
      kind: "check_in",
      needs_supplies: supplies.checked,
      people: Number(count.value) || null,
      replaces_need: replacesNeed.checked && !needBox.hidden,
    };
    const sendOnce = async (/** @type {string} */ contact, /** @type {Item} */ item, words = "") => {
      const content = { item: { item, words } };
      if (sent.has(contact + JSON.stringify(content))) return;
      await ask("send", { contact, label: newLabel(), content });
      sent.add(contact + JSON.stringify(content));
    };
    const sending = toEach(list.chosen(), async ({ key: contact, consent }) => {
      if (consent === "awaits_us") await ask("agree", { contact });
      await sendOnce(contact, item, words.value.trim());
    });
    const ending = toEach(item.replaces_need ? unticked() : [], ({ key }) => sendOnce(key, { kind: "need_ended" }));
    await Promise.all([sending, ending, list.save(also)]);
    await (await screen("family")).showFamily();
    dialog.close();
  };
  const fields = [
    el(
      "div",
      { className: "pair word", role: "radiogroup", ariaLabel: t("Tell your family") },
      choice(safe, t("I’m safe")),
      choice(supplies, t("I need supplies")),
    ),
    needBox,
    others,
    el("fieldset", {}, el("legend", {}, t("Send to")), ...list.elements),
    el("div", { className: "beside" }, field(t("How many of you?"), count)),
    field(t("Words (optional)"), words),
    recallNeed,
    risk,
  ];
  const body = form(fields, t("Send"), submit);
  const adjust = () => {
    needBox.hidden = !isNeedRecalled && !relatives.some((it) => it.our_need || it.is_ours_from_backup);
    others.hidden = !replacesNeed.checked || unticked().length === 0;
    const names = unticked().map(nameOf).join(", ");
    others.textContent = t("{names} will hear only that your earlier call for supplies is over.", { names });
    recallNeed.hidden = !needBox.hidden;
    const label = supplies.checked ? t("This replaces my earlier call for supplies") : t("I no longer need supplies");
    if (needBox.textContent !== label) fill(needBox, choice(replacesNeed, label));
    words.placeholder = supplies.checked ? t("What, and where?") : t("Where are you?");
    risk.hidden = unagreed().length === 0;
    risk.textContent = `${unagreed().map(nameOf).join(", ")}: ${walkUpRisk()}`;
    body.lastElementChild?.replaceChildren(risk.hidden ? t("Send") : t("Agree and send"));
  };
  body.onchange = adjust;
  adjust();
  const dialog = showDialog(t("Tell your family"), body);
}

export async function showChooseFamily() {
  const contacts = (await ask("conversations", { search: "", skip: null })).filter(canBeFamily);
  if (contacts.length === 0) return showNobody();
  const list = new ContactChoice(contacts, (it) => it.is_family);
  const fields = [el("fieldset", {}, el("legend", {}, t("Who should hear that you are safe?")), ...list.elements)];
  const dialog = showDialog(
    t("Choose your family"),
    form(fields, t("Save"), () => list.save().then(() => dialog.close())),
  );
}

/**
 * One that fails stops no other.
 * @param {Conversation[]} recipients
 * @param {(recipient: Conversation) => Promise<unknown>} send
 */
export async function toEach(recipients, send) {
  const tell = (/** @type {Conversation} */ it) =>
    send(it).then(
      () => "",
      (error) => `${t("Not sent to {name}.", { name: nameOf(it) })} ${sentence(error)}`,
    );
  const failures = (await Promise.all(recipients.map(tell))).filter(Boolean);
  if (failures.length > 0) throw new Error(failures.join(" "));
}

/** @param {Conversation} conversation */
function canBeFamily({ party, trust }) {
  return party === "person" && trust !== "blocked";
}

function showNobody() {
  const leading = (/** @type {string} */ text, /** @type {() => unknown} */ show, className = "") =>
    button(
      text,
      () => {
        document.querySelectorAll("dialog").forEach((open) => open.close());
        return show();
      },
      className,
    );
  showDialog(
    t("Tell your family"),
    el("p", {}, t("You have no contacts yet. To reach someone, you need their card, or they need yours.")),
    leading(t("Post that I’m safe"), async () => (await screen("register")).showPost(), "primary"),
    leading(t("Add a contact"), () => showAddContact()),
    leading(t("My card"), showMyCard),
  );
}

/** A box for each contact. Past a few, those that are not ticked are folded away. */
class ContactChoice {
  /**
   * @param {Conversation[]} contacts
   * @param {(contact: Conversation) => boolean} isTicked
   */
  constructor(contacts, isTicked) {
    this.rows = contacts.map((contact) => ({
      contact,
      box: el("input", { type: "checkbox", checked: isTicked(contact) }),
    }));
    this.rows.sort((a, b) => +b.box.checked - +a.box.checked || +b.contact.is_named - +a.contact.is_named);
    /** @type {HTMLElement[]} */
    this.elements = this.rows.map(({ contact, box }) => choice(box, nameOf(contact)));
    const folded = this.elements.splice(Math.max(this.chosen().length, MOST_PRESUMED));
    if (folded.length > 0) this.elements.push(el("details", {}, el("summary", {}, t("Show more")), ...folded));
  }

  chosen() {
    return this.rows.filter(({ box }) => box.checked).map(({ contact }) => contact);
  }

  /** @param {string} [guest] Their tick was for this once */
  save(guest) {
    const changed = this.rows.filter(({ contact, box }) => box.checked !== contact.is_family && contact.key !== guest);
    return Promise.all(
      changed.map(({ contact, box }) => ask("set_family", { contact: contact.key, is_family: box.checked })),
    );
  }
}
