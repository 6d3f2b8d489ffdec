// Moving a walk-up identity out of the browser.

import { ask, status } from "../backend.js";
import { showConfirm, showDialog } from "../dialogs/dialog.js";
import { backupForm } from "../dialogs/settings.js";
import { button, el } from "../dom.js";
import { t } from "../language.js";
import { erase } from "./engine.js";

/** A copy can be erased only while all that it holds is in a backup. */
export function showMove() {
  const backUp = () => {
    const pause = t("From now on, new messages wait in the network until you restore the backup.");
    const make = (/** @type {string} */ passphrase) => ask("move_out", { passphrase });
    const saved = () => {
      dialog.close();
      showMove();
    };
    const dialog = showDialog(t("Back up"), el("p", { className: "note" }, pause), backupForm(make, saved));
  };
  const eraseIfSaved = async () => {
    if (!status().is_moved_out) throw new Error(t("This copy has been used since the backup. Back it up again."));
    await erase();
  };
  const warning = t("Without a backup, your identity and messages are gone for good.");
  showDialog(
    t("Move to a safer app"),
    el(
      "p",
      {},
      t(
        "This page may not open away from a gateway, and the phone may erase it. Save a backup now, and restore it in the county’s app or on a laptop, which must have no identity yet. Only then erase this copy.",
      ),
    ),
    el(
      "div",
      { className: "pair" },
      button(t("Back up"), backUp),
      status().is_moved_out &&
        button(t("Erase this copy"), () =>
          showConfirm(t("Erase this copy"), warning, t("Erase this copy"), eraseIfSaved),
        ),
    ),
  );
}
