// Whether a first message says who it is from.

import { ask, status } from "../backend.js";
import { choice } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";

export function nameChoice() {
  const box = el("input", { type: "checkbox", checked: Boolean(status().me?.gives_name) });
  box.onchange = () => ask("give_name", { is_given: box.checked });
  return choice(box, t("Tell people my name when I first write to them"));
}
