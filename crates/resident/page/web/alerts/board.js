// Alerts, above everything else on the page. Each stays in full until it is put away, and is then in a list.

import { ask, status } from "../backend.js";
import { showConfirm, showDialog } from "../dialogs/dialog.js";
import { announce, button, el, fill } from "../dom.js";
import { language, t } from "../language.js";
import { notify } from "../news.js";
import { chime, trySiren } from "../ringer.js";
import { card, isInForce, titleOf, wordingOf } from "./card.js";
import { showAlertForm } from "./form.js";

/** @import {Alert} from "../types.js" */

const board = el("section", { id: "public-alerts", hidden: true, tabIndex: 0 });
const list = el("div", { className: "alert-list" });
document.body.prepend(board);

/** @type {Set<string>} Those that have sounded, and have been news ever since. */
const told = new Set();
let shown = "";

export function refreshAlerts() {
  const { alerts, me, network } = status();
  // Such a copy attaches nowhere, and so would never hear of an alert's end.
  const isDeaf = network.pace === "displaced";
  // Drawing again would take the focus, and close the other languages.
  const wanted = JSON.stringify([
    alerts,
    me?.is_alerter,
    isDeaf,
    language,
    new Date().toDateString(),
    new Date().getTimezoneOffset(),
  ]);
  if (wanted === shown) return;
  shown = wanted;

  const news = alerts.filter((it) => it.is_news && !isDeaf);
  const putAway = (/** @type {Alert} */ { id }) => button(t("I have read this"), () => ask("mark_alert_read", { id }));
  const count = alerts.filter((it) => isInForce(it) && !isDeaf && (it.is_here || it.can_revise)).length;
  const hasList = alerts.some((it) => !news.includes(it) && (isInForce(it) || it.is_here));
  const strip = el(
    "div",
    { className: count > 0 ? "strip in-force" : "strip" },
    hasList &&
      button(count > 0 ? t("Alerts in force: {count}", { count }) : t("Alerts"), () => showDialog(t("Alerts"), list)),
    me?.is_alerter && button(t("Issue an alert"), () => showAlertForm()),
  );
  fill(board, ...news.map((alert) => card(alert, putAway(alert))), strip.hasChildNodes() && strip);
  [board.hidden, board.ariaLabel] = [!board.hasChildNodes(), t("Alerts")];
  const doubt = t(
    "This copy hears nothing while another device has your messages. These alerts may have changed or ended.",
  );
  fill(
    list,
    isDeaf && el("p", { className: "note" }, doubt),
    ...alerts.map((alert) => card(alert, ...(alert.can_revise && isInForce(alert) ? revisions(alert) : []))),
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
  const cancel = () => ask("cancel_alert", { thread: alert.thread });
  return [
    button(t("Update"), () => showAlertForm(alert)),
    button(t("Cancel the alert"), () =>
      showConfirm(t("Cancel the alert"), t("Everyone who has it will be told."), t("Cancel the alert"), cancel),
    ),
  ];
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
  const [title, body] = [titleOf(alert), wordingOf(alert).text];
  if (isInForce(alert) && !alert.is_test) trySiren();
  else chime();
  announce(`${title}. ${body}`);
  // A revision takes the place of what it revises, which may still be showing.
  const isRevised = alert.issued_s > alert.thread || !isInForce(alert);
  const details = { body, tag: `alert ${alert.thread}`, requireInteraction: isInForce(alert) };
  if (isRevised || !document.hasFocus()) notify(title, details);
}
