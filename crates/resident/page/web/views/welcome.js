// The first run: choose the region, and then make an identity or restore one.

import { ask, status } from "../backend.js";
import { linkedCard } from "../dialogs/contact.js";
import { choice, copyButton, field, form, showDialog } from "../dialogs/dialog.js";
import { languageField, regionForm } from "../dialogs/settings.js";
import { button, byId, el, fill } from "../dom.js";
import { encode } from "../files.js";
import { language, t } from "../language.js";
import { LARGEST_BACKUP_BYTES } from "../types.js";

const name = el("input", { required: true, autocomplete: "name", dir: "auto" });
const sharesName = el("input", { type: "checkbox", checked: true });
let shown = "";
/** A change of language draws the form anew. */
let chosenHome = "";

/**
 * @typedef {object} Keeper A place for an identity besides the app's own store
 * @property {() => HTMLElement} choice
 * @property {() => HTMLElement} recovery
 * @property {(name: string, home: string) => Promise<boolean>} create False if the resident has not chosen it
 */
/** @type {{found?: Promise<Keeper | undefined>}} What a driver of the page adds. */
export const keeper = {};

export async function showWelcome() {
  const { region, here } = status();
  const look = JSON.stringify([region, here, language]);
  if (look === shown) return;
  const homes = region === null ? [] : await ask("homes", {});
  const other = await keeper.found;
  shown = look;
  const invitation = t(
    "Someone sent you their card. It is added once you have started. If you already use the app, copy the card and add it there.",
  );
  fill(
    byId("welcome"),
    el("img", { src: "logo.svg", alt: "", width: 72, height: 72 }),
    el("h1", {}, t("Welcome to Harbor Reach")),
    el("p", { className: "hint" }, t("Private messages that keep moving when the internet fails.")),
    linkedCard() &&
      el("div", { className: "note" }, el("p", {}, invitation), copyButton(t("Copy the card"), location.href)),
    region === null
      ? regionForm(t("Continue"))
      : identityForm(homes, homes.length === 1 ? homes[0] : chosenHome || here, other),
    // An erased browser looks just like a new one.
    document.querySelector("meta[name=way-in]") &&
      el(
        "p",
        { className: "hint" },
        t(
          "A browser can erase this app’s identity and messages, as in a private tab or after a week unused. If you have started before, it may have: look first in the browser that you used.",
        ),
      ),
    region !== null && other?.recovery(),
    // A gateway's page could read the keys in a backup.
    here === undefined && button(t("Restore from a backup"), showRestore, "plain"),
    languageField(),
  );
  // Above it, a walk-up phone has a call that may be half typed.
  if (here === undefined) byId("welcome").querySelector("input")?.focus();
}

/**
 * @param {string[]} homes
 * @param {string | undefined} usual
 * @param {Keeper} [other]
 */
function identityForm(homes, usual, other) {
  const options = homes.map((value) => el("option", { value, selected: value === usual }, value));
  const home = el("select", { required: true }, el("option", { value: "" }, t("Choose…")), ...options);
  home.onchange = () => (chosenHome = home.value);
  const fields = [
    field(t("Your name"), name, t("People who get your card see it.")),
    field(t("Home"), home, t("The gateway nearest to where you live. Your messages wait there for you.")),
    status().can_call && choice(sharesName, t("Give my name to the dispatch desks, for emergency calls")),
    other?.choice(),
  ];
  return form(fields, t("Create my identity"), async () => {
    const isMade = await other?.create(name.value, home.value);
    if (!isMade) await ask("create_identity", { name: name.value, home: home.value });
    if (sharesName.form) await ask("share_name", { is_shared: sharesName.checked });
  });
}

function showRestore() {
  const file = el("input", { type: "file", required: true });
  const passphrase = el("input", { type: "password", required: true, autocomplete: "current-password" });
  const fields = [
    field(t("Backup"), file, t("Stop using the device that it came from: an identity lives on one at a time.")),
    field(t("Passphrase"), passphrase),
  ];
  const restore = async () => {
    const backup = await encode(file.files?.[0] ?? new Blob(), LARGEST_BACKUP_BYTES);
    await ask("restore", { backup, passphrase: passphrase.value });
    dialog.close();
  };
  const dialog = showDialog(t("Restore from a backup"), form(fields, t("Restore"), restore));
}
