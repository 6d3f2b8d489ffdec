// Alerts, above everything else on the page. Each stays in full until it is put away, and is then in a list.

import { ask, status } from "../backend.js";
import { form, showDialog } from "../dialogs/dialog.js";
import { announce, button, el, fill } from "../dom.js";
import { language, t } from "../language.js";
import { memo } from "../memos.js";
import { notify } from "../news.js";
import { noticesLabel, showNotices } from "../notices/board.js";
import { chime, trySiren } from "../ringer.js";
import { card, preference, titleOf, wordingOf } from "./card.js";
import { isInForce, partly } from "./details.js";
import { screen } from "../screens.js";

/** @import {Alert} from "../types.js" */

const board = el("section", { id: "public-alerts", hidden: true, tabIndex: 0 });
const list = el("div", { className: "alert-list" });
document.body.prepend(board);
preference.language = () => memo("language");

/** @type {Set<string>} Those that have sounded, and have been news ever since. */
const told = new Set();
let shown = "";

export function refreshAlerts() {
  const { alerts, me, network } = status();
  // Such a copy attaches nowhere, and so would never hear of an alert's end.
  const isDeaf = network.pace === "displaced";
  // Drawing again would take the focus, and close the other languages.
  const wanted = JSON.stringify([
    alerts.map((it) => ({ ...it, checked_s: it.checked_s && Math.floor(it.checked_s / 60) })),
    me?.is_alerter,
    noticesLabel(),
    isDeaf,
    language,
    new Date().toDateString(),
    new Date().getTimezoneOffset(),
  ]);
  if (wanted === shown) return;
  shown = wanted;

  const news = alerts.filter((it) => it.is_news && !isDeaf);
  // These need a look, and no sound.
  const isInDoubt = (/** @type {Alert} */ it) => it.is_in_question || (it.may_stand && it.is_here && !it.is_read);
  const unput = alerts.filter((it) => news.includes(it) || (isInDoubt(it) && !isDeaf));
  const putAway = (/** @type {Alert} */ { id }) => button(t("I have read this"), () => ask("mark_alert_read", { id }));
  const count = alerts.filter((it) => isInForce(it) && !isDeaf && (it.is_here || it.can_revise)).length;
  const hasList = alerts.some((it) => !unput.includes(it) && (isInForce(it) || it.is_here));
  const strip = el(
    "div",
    { className: count > 0 ? "strip in-force" : "strip" },
    hasList &&
      button(count > 0 ? t("Alerts in force: {count}", { count }) : t("Alerts"), () => showDialog(t("Alerts"), list)),
    noticesLabel() && button(noticesLabel(), showNotices),
    me?.is_alerter && button(t("Issue an alert"), async () => (await screen("alertForm")).showAlertForm()),
  );
  const cards = unput.map((alert) => card(alert, ...(alert.is_in_question ? revisions(alert) : []), putAway(alert)));
  fill(board, ...cards, strip.hasChildNodes() && strip);
  [board.hidden, board.ariaLabel] = [!board.hasChildNodes(), t("Alerts")];
  const doubt = t(
    "This copy hears nothing while another device has your messages. These alerts may have changed or ended.",
  );
  fill(
    list,
    isDeaf && el("p", { className: "note" }, doubt),
    ...alerts.map((alert) => card(alert, ...revisions(alert))),
  );
  // One that a thief had cancelled is news again under its old id.
  const unread = new Set(alerts.filter((it) => it.is_news).map(tagOf));
  for (const tag of told) if (alerts.length > 0 && !unread.has(tag)) told.delete(tag);
  news.forEach(tell);
}

/** Another tab has the app, and only that one will hear of an update. */
export function hideAlerts() {
  [board.hidden, shown] = [true, ""];
  fill(list);
}

/** @param {Alert} alert */
function revisions(alert) {
  const holds = isInForce(alert) || alert.state === "all_clear" || alert.is_in_question;
  if (!alert.can_revise || !holds) return [];
  const label = alert.is_in_question ? t("It still stands") : t("Update");
  return [
    // The form writes only warnings.
    !alert.flags.includes("all_clear") && button(label, async () => (await screen("alertForm")).showAlertForm(alert)),
    button(t("Cancel the alert"), () => confirmCancel(alert)),
  ];
}

/** @param {Alert} alert */
function confirmCancel(alert) {
  const cancel = () => ask("cancel_alert", { thread: alert.thread }).then(() => dialog.close());
  const fields = [card(alert), el("p", {}, t("Everyone who has it will be told."))];
  const dialog = showDialog(
    t("Cancel the alert"),
    form(fields, t("Cancel the alert"), cancel, "danger"),
    button(t("Cancel"), () => dialog.close()),
  );
}

/** @param {Alert} alert */
function tagOf(alert) {
  return `${alert.id} ${isInForce(alert)}`;
}

/** @param {Alert} alert */
function tell(alert) {
  const tag = tagOf(alert);
  if (told.has(tag)) return;
  told.add(tag);
  const [title, body] = [titleOf(alert), `${partly(alert)} ${wordingOf(alert).text}`.trim()];
  if (isInForce(alert) && !alert.is_test && !alert.flags.includes("past")) trySiren();
  else chime();
  announce(`${title}. ${body}`);
  // A revision takes the place of what it revises, which may still be showing.
  const isRevised = alert.issued_s > alert.thread || !isInForce(alert);
  const details = { body, tag: `alert ${alert.thread}`, requireInteraction: isInForce(alert) };
  if (isRevised || !document.hasFocus()) notify(title, details);
}
