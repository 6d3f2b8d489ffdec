// Sending a position, and finding one that has come.

import { ask, newLabel, status } from "../backend.js";
import { Locator, PositionChoice, locate } from "../calls/position.js";
import { distance, wind } from "../calls/words.js";
import { choice, field, form, showDialog } from "../dialogs/dialog.js";
import { button, el, setText } from "../dom.js";
import { t } from "../language.js";
import { nameOf } from "../words.js";

/** @import {Bearing, Conversation, Degrees, Directions} from "../types.js" */

/** Nearer than this, a direction means nothing. */
const SAME_PLACE_KM = 0.01;

/** @param {Conversation} to */
export function showSendPosition(to) {
  const { gateway, gateway_position } = status();
  const [byDevice, byGateway, byHand] = [0, 1, 2].map(() => el("input", { type: "radio", name: "source" }));
  (PositionChoice.isPossible() ? byDevice : gateway_position ? byGateway : byHand).checked = true;
  const note = el("span", { role: "status" }, t("Looking…"));
  /** @type {Locator | undefined} */
  const device = PositionChoice.isPossible()
    ? new Locator(() => setText(note, device?.position ? t("Found") : t("Not found")))
    : undefined;
  const typed = el("input", { dir: "ltr", autocomplete: "off", placeholder: "41.49, -71.31" });
  const [typing, words] = [
    field(t("Latitude and longitude"), typed),
    el("input", { dir: "auto", autocomplete: "off" }),
  ];
  const near = t("Near {gateway}", { gateway: gateway ?? "" });
  const label = newLabel();

  const submit = async () => {
    // A gateway's own position would otherwise pass for an exact one.
    const text = [byGateway.checked && near, words.value.trim()].filter(Boolean).join(" · ");
    const at = byDevice.checked
      ? (device?.position ?? (await locate()))
      : byGateway.checked
        ? gateway_position
        : await ask("read_position", { text: typed.value.replaceAll(/[º˚]/g, "°").normalize("NFKC") });
    if (!at) throw new Error(t("This device could not find where it is."));
    if (!dialog.open) return;
    await ask("send", { contact: to.key, label, content: { item: { item: { kind: "position", at }, words: text } } });
    dialog.close();
  };
  const sources = el(
    "fieldset",
    {},
    el("legend", {}, `${t("Send to")} `, el("bdi", {}, nameOf(to))),
    device && choice(byDevice, t("Where this device is"), note),
    gateway_position && choice(byGateway, near, t("Not exact")),
    choice(byHand, t("Type a position")),
  );
  const body = form([sources, typing, field(t("Words (optional)"), words)], t("Send"), submit);
  body.onchange = () => void (typing.hidden = !byHand.checked);
  typing.hidden = !byHand.checked;
  const dialog = showDialog(t("Send a position"), body);
  dialog.addEventListener("close", () => device?.stop());
}

/**
 * The device is asked where it is only if its reader wants that.
 * @param {Degrees} at
 * @param {Directions} directions
 * @param {boolean} isOurs
 */
export function directionsTo(at, { link, gateway, bearing }, isOurs) {
  const way = el(
    "p",
    { role: "status" },
    bearing && t("{distance} {direction} of {gateway}", { ...spelt(bearing), gateway: gateway ?? "" }),
  );
  if (bearing && bearing.km < SAME_PLACE_KM) way.textContent = "";
  const measure = async () => {
    way.textContent = t("Looking…");
    const from = await locate();
    const bearing = from && (await ask("bearing", { from, to: at }));
    way.textContent = !bearing
      ? t("This device could not find where it is.")
      : bearing.km < SAME_PLACE_KM
        ? t("Right where you are")
        : t("{distance} {direction} of you", spelt(bearing));
  };
  return el(
    "div",
    { className: "directions" },
    way,
    el("p", { dir: "ltr" }, `${at.latitude.toFixed(5)}, ${at.longitude.toFixed(5)}`),
    el("a", { href: link }, t("Open in a map")),
    !isOurs && PositionChoice.isPossible() && button(t("How far from me?"), measure, "inside"),
  );
}

/** @param {Bearing} bearing */
function spelt({ km, degrees }) {
  return { distance: distance(km), direction: wind(degrees) };
}
