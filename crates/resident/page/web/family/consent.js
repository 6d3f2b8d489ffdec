// Where one of two people has a walk-up identity, each agrees before she first writes.

import { ask, status } from "../backend.js";
import { form, showDialog } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";

/** @param {Partial<import("../types.js").Conversation>} conversation */
export function walkUpRisk({ group } = {}) {
  if (group) return t("A member uses a gateway’s own page. Whoever runs that gateway could read this group.");
  return status().me?.is_walk_up
    ? t("You use a gateway’s own page. Whoever runs that gateway could read what you two write.")
    : t("They started on a gateway’s own page. Whoever runs that gateway could read their messages or pose as them.");
}

/**
 * Does it at once, or else if the resident agrees.
 * @param {import("../types.js").Conversation} conversation
 * @param {() => unknown} act
 */
export function withConsent({ key: contact, consent, group }, act) {
  if (consent !== "awaits_us") return act();
  const agree = async () => {
    await ask("agree", { contact });
    await act();
    dialog.close();
  };
  const dialog = showDialog(t("This is less private"), form([el("p", {}, walkUpRisk({ group }))], t("Agree"), agree));
}
