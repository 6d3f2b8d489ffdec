// The resident's language, notifications and name, their backup, and a new plan of the region.

import { ask, status, viewed } from "../backend.js";
import { button, el, fill } from "../dom.js";
import { nameChoice } from "../family/own-name.js";
import { decode, download, encode } from "../files.js";
import { LANGUAGES, language, setLanguage, t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { notificationState } from "../news.js";
import { trySiren } from "../ringer.js";
import { LARGEST_BACKUP_BYTES } from "../types.js";
import { showTips } from "../views/tips.js";
import { onWall } from "../words.js";
import { choice, field, form, showDialog } from "./dialog.js";
import { showFind } from "./gateway.js";

/** @type {(() => import("../dom.js").Child)[]} What a driver of the page adds. */
export const settingsSections = [];

export function showSettings() {
  const { me, region } = status();
  if (!me) return;
  const name = el("input", { value: me.name, required: true, dir: "auto" });
  const leading = (/** @type {string} */ text, /** @type {() => void} */ show) =>
    button(text, () => {
      dialog.close();
      show();
    });
  const rename = () => ask("rename", { name: name.value }).then(() => dialog.close());
  const sharesName = el("input", { type: "checkbox", checked: Boolean(me.shares_name) });
  sharesName.onchange = () => ask("share_name", { is_shared: sharesName.checked });
  const home = t("Your home is {home}, in {region}.", { home: me.home, region: region ?? "" });
  const walkUp = t(
    "This identity was made on a gateway’s own page, so that gateway may know its keys. When you can, start afresh in the county’s app and swap cards again.",
  );
  const dialog = showDialog(
    t("Settings"),
    me.is_walk_up && el("p", { className: "note" }, walkUp),
    form([field(t("Name on your card"), name, home)], t("Save"), rename, ""),
    nameChoice(),
    status().can_call && choice(sharesName, t("Give my name to the dispatch desks, for emergency calls")),
    el("hr"),
    languageField(() => {
      dialog.close();
      showSettings();
    }),
    el("hr"),
    notifications(),
    el("hr"),
    !viewed &&
      el("div", { className: "pair" }, leading(t("Back up"), showBackup), leading(t("Update the region"), showRegion)),
    el(
      "div",
      { className: "pair" },
      button(t("Find a gateway"), showFind),
      ...settingsSections.map((section) => section()),
    ),
  );
}

/** @param {() => void} [onChange] */
export function languageField(onChange) {
  const options = Object.entries(LANGUAGES).map(([value, name]) =>
    el("option", { value, lang: value, selected: value === language }, name),
  );
  const select = el("select", {}, ...options);
  select.onchange = async () => {
    setMemo("language", select.value);
    await setLanguage(select.value);
    if (language !== select.value) throw new Error(t("This language can’t be loaded until a gateway is in reach."));
    onChange?.();
  };
  const caveat = t("A language model made this translation, and no person has checked it.");
  return language === "en" ? field("Language", select) : field(`${t("Language")} · Language`, select, caveat);
}

function notifications() {
  const box = el("fieldset");
  /** Each memo says that its box is unticked. */
  const option = (/** @type {string} */ key, /** @type {string} */ label) => {
    const input = el("input", { type: "checkbox", checked: !memo(key) });
    input.onchange = () => setMemo(key, input.checked ? "" : "yes");
    return choice(input, label);
  };
  const hint = (/** @type {string} */ text) => el("p", { className: "hint" }, text);
  /** @returns {HTMLElement} */
  const draw = () => {
    const permission = {
      default: () =>
        button(t("Turn on notifications"), () => Notification.requestPermission().then(draw).then(showTips)),
      granted: () => option("discreet", t("Show the words in notifications")),
      denied: () => hint(t("Your browser blocks notifications from this page.")),
      unavailable: () => hint(t("This browser can’t show notifications here.")),
    }[notificationState()];
    return fill(
      box,
      el("legend", {}, t("Notifications")),
      option("quiet", t("Play a sound for each message")),
      permission(),
      hint(
        t(
          "An emergency always sounds the alarm. Nothing can ring while the app is closed, or on a phone while it is not on screen.",
        ),
      ),
      button(t("Try the alarm"), trySiren),
    );
  };
  return draw();
}

function showRegion() {
  const dialog = showDialog(
    t("Update the region"),
    regionForm(t("Update"), () => dialog.close()),
  );
}

/**
 * @param {string} action
 * @param {() => void} [onDone]
 */
export function regionForm(action, onDone) {
  const plan = el("input", { type: "file", required: true });
  const hint = t("The file region.plan, from whoever runs your network. It lists the gateways and dispatch desks.");
  const isFoundedAnew = el("input", { type: "checkbox" });
  const caution = t(
    "Tick this only if whoever runs your network has told you to in person. The maker of this plan can then read your emergency calls.",
  );
  const anew = status().me && [
    choice(isFoundedAnew, t("My network has been set up again with a new key")),
    el("p", { className: "hint" }, caution),
  ];
  return form([field(t("Region plan"), plan, hint), ...(anew ?? [])], action, async () => {
    const fields = { plan: await encode(plan.files?.[0] ?? new Blob(), LARGEST_BACKUP_BYTES) };
    await ask(isFoundedAnew.checked ? "trust_new_operator" : "set_region", fields);
    onDone?.();
  });
}

function showBackup() {
  const withFiles = el("input", { type: "checkbox", checked: true });
  const make = (/** @type {string} */ passphrase) => ask("backup", { passphrase, with_files: withFiles.checked });
  const dialog = showDialog(
    t("Back up"),
    backupForm(make, () => dialog.close(), choice(withFiles, t("Include photos and files"))),
  );
}

/**
 * @param {(passphrase: string) => Promise<string>} make
 * @param {() => void} onSaved
 * @param {HTMLElement} [option]
 */
export function backupForm(make, onSaved, option) {
  const secret = () => el("input", { type: "password", required: true, minLength: 8, autocomplete: "new-password" });
  const [passphrase, repeated] = [secret(), secret()];
  const fields = [
    el("p", {}, t("A backup holds your keys, contacts and messages. Keep it somewhere other than this device.")),
    field(t("Passphrase"), passphrase, t("Use several words. Nobody can open the backup without them.")),
    field(t("Passphrase again"), repeated),
    option,
  ];
  const submit = async () => {
    if (passphrase.value !== repeated.value) throw new Error(t("The two passphrases differ."));
    const backup = await make(passphrase.value);
    download(decode(backup), `harbor-${onWall(Date.now()).toISOString().slice(0, 10)}.backup`);
    onSaved();
  };
  return form(fields, t("Save the backup"), submit);
}
