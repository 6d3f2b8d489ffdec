// Passing a contact's card on to another.

import { ask, newLabel } from "../backend.js";
import { field, form, showDialog } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { openChat } from "../route.js";
import { nameOf } from "../words.js";
import { withConsent } from "./consent.js";

/** @param {import("../types.js").Conversation} owner */
export async function showPassOn({ key, card, name: ours, is_named }) {
  const all = await ask("conversations", { search: "", skip: null });
  const others = all.filter(
    (it) =>
      it.key !== key &&
      it.trust !== "blocked" &&
      !["dispatch", "caller", "outside"].includes(it.party) &&
      it.group?.is_joined !== false,
  );
  const options = others.map((it) => el("option", { value: it.key }, nameOf(it)));
  const to = el("select", {}, el("option", { value: "" }), ...options);
  const name = el("input", { value: is_named ? ours : "", dir: "auto", autocomplete: "off" });
  const label = newLabel();
  const submit = async () => {
    const reader = others.find((it) => it.key === to.value);
    if (!reader) throw new Error(t("Choose who gets it."));
    await withConsent(reader, async () => {
      await ask("send", {
        contact: reader.key,
        label,
        content: { item: { item: { kind: "card", name: name.value, card }, words: "" } },
      });
      dialog.close();
      openChat(reader.key);
    });
  };
  const fields = [field(t("Send to"), to), field(t("Name"), name, t("This name goes with the card."))];
  const dialog = showDialog(t("Pass on their card"), form(fields, t("Send"), submit));
}
