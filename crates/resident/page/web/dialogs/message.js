// One message's details: its times, what its state means, and what can be done with it.

import { ask, status } from "../backend.js";
import { button, el } from "../dom.js";
import { showCheckIn } from "../family/check-in.js";
import { memberName } from "../groups/words.js";
import { t } from "../language.js";
import { clock, isUnderWay, ownState } from "../words.js";
import { copyButton, showConfirm, showDialog } from "./dialog.js";

/** @param {import("../types.js").Message} shown */
export async function showMessage(shown) {
  // Handling is no change of revision, so the thread's copy may be behind.
  const [message] = await ask("messages_from", { contact: shown.contact, first: shown.id });
  if (message?.id !== shown.id) return;
  const { id, text, state, is_emergency, is_open, handled_at_ms } = message;
  const own = ownState(message);
  const facts = [
    [t("Written"), clock(message.written_at_ms)],
    own ? [own.text, own.meaning] : [t("Arrived"), clock(message.at_ms)],
    ...(handled_at_ms ? [[t("Closed"), clock(handled_at_ms)]] : []),
  ];
  const copies = (message.group?.copies ?? []).map(({ to, state }) =>
    el(
      "li",
      {},
      el(
        "span",
        {},
        el("bdi", {}, memberName(to)),
        el("small", {}, ownState({ ...message, state, group: null })?.text),
      ),
    ),
  );
  const close = () => dialog.close();
  const isLogged = is_emergency && !own && status().me?.is_desk;
  const { party } = await ask("open", { contact: message.contact });
  const erase = () => {
    dialog.close();
    const warning = t("It is erased from this device only.");
    showConfirm(t("Delete this message?"), warning, t("Delete"), () => ask("erase", { message: id }));
  };
  const dialog = showDialog(
    t("Message details"),
    el("dl", {}, ...facts.flatMap(([term, value]) => [el("dt", {}, term), el("dd", {}, value)])),
    copies.length > 0 && el("ul", { className: "members" }, ...copies),
    el(
      "div",
      { className: "pair" },
      text !== null && copyButton(t("Copy"), text),
      isLogged &&
        !is_open &&
        button(t("Open again"), () => ask("set_handled", { message: id, is_handled: false }).then(close)),
      isUnderWay(message) &&
        party !== "dispatch" &&
        button(t("Stop sending"), () => ask("cancel", { message: id }).then(close)),
      state === "cancelled" && !message.is_resent && button(t("Send again"), () => sendAgain(message).then(close)),
      !is_open && !isLogged && !isUnderWay(message) && button(t("Delete"), erase, "alarming"),
    ),
  );
}

/**
 * An old check-in may no longer be true, so she writes a new one.
 * @param {import("../types.js").Message} message
 */
export async function sendAgain({ id, item, contact }) {
  await (item?.kind === "check_in" ? showCheckIn(contact) : ask("send_again", { message: id }));
}
