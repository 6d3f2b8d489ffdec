// Adding a contact: from a link, a pasted text, the camera or a photo, or someone who wrote first.

import { ask } from "../backend.js";
import { button, el, fill, icon } from "../dom.js";
import { pickFiles } from "../files.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { sentence } from "../words.js";
import { field, form, showConfirm, showDialog } from "./dialog.js";
import { readPhoto, showScanner } from "./scanner.js";

/** @import {Conversation} from "../types.js" */

export function linkedCard() {
  return /card(=|%3D)HARBOR/i.test(location.hash) ? location.hash : undefined;
}

/** A link only fills in the form, so that no site can add a contact by sending the resident here. */
export function followCardLink() {
  const card = linkedCard();
  if (!card) return;
  history.replaceState(history.state, "", location.pathname);
  showAddContact(card);
}

/** @param {Conversation | string} [from] Someone who wrote first, or a text that holds a card */
export function showAddContact(from = "") {
  const isKnown = typeof from !== "string";
  const card = el("textarea", { required: true, rows: 3, className: "code", spellcheck: false });
  card.placeholder = t("Paste their card, link or whole message");
  const name = el("input", { required: true, autofocus: isKnown, autocomplete: "off", dir: "auto" });
  if (isKnown) name.value = from.claimed_name ?? "";
  const found = el("p", { className: "hint", role: "status" });
  let suggested = "";

  const read = async () => {
    const offer = await ask("read_card", { text: card.value });
    if (name.value === suggested) name.value = suggested = offer.known_as ?? offer.name;
    found.className = "hint";
    found.textContent = offer.known_as
      ? t("You have this card already, as {name}.", { name: offer.known_as })
      : t("Card found.");
    return offer.card;
  };
  const complain = (/** @type {unknown} */ error) => {
    [found.className, found.textContent] = [
      "problem",
      card.value || !(error instanceof Error && error.cause) ? sentence(error) : "",
    ];
  };
  const take = (/** @type {string} */ text) => {
    card.value = text;
    return read().catch(complain);
  };
  card.oninput = () => read().catch(complain);

  const add = async (/** @type {boolean} */ replace) => {
    const { key } = await ask("add_contact", { card: isKnown ? from.card : card.value, name: name.value, replace });
    dialog.close();
    openChat(key);
  };
  const submit = () =>
    add(false).catch((error) => {
      if (error.cause !== "name_taken") throw error;
      const warning = t(
        "You already have a contact of this name, with another key. They may have a new device, or this may be someone pretending to be them. If it is another person, cancel and choose another name.",
      );
      showConfirm(t("This name has another key"), warning, t("Use the new key"), () => add(true));
    });

  const source = (/** @type {string} */ sign, /** @type {string} */ text, /** @type {() => void} */ act) =>
    fill(button("", act), icon(sign), text);
  const fromPhoto = () => pickFiles({ accept: "image/*" }, ([photo]) => photo && readPhoto(photo).then(take, complain));
  const sources = el(
    "div",
    { className: "pair" },
    navigator.mediaDevices && source("camera", t("Scan a QR code"), () => showScanner(take)),
    source("photo", t("Read a photo of a QR code"), fromPhoto),
  );
  const naming = field(
    t("Name"),
    name,
    t("Others see it only if you add this contact to a group, or pass on their card."),
  );
  const fields = isKnown ? [naming] : [sources, field(t("Their card"), card, found), naming];
  const dialog = showDialog(isKnown ? t("Accept as a contact") : t("Add a contact"), form(fields, t("Add"), submit));
  if (from && !isKnown) take(from);
}
