// An alerter or a shelter's manager posts a notice, or takes one down.

import { ask, status } from "../backend.js";
import { field, form, showConfirm, showDialog } from "../dialogs/dialog.js";
import { el } from "../dom.js";
import { t } from "../language.js";
import { KINDS, titleOf } from "./card.js";

/** @import {Notice, NoticeKind} from "../types.js" */

const DEFAULT_HOURS = 24;
const LONGEST_HOURS = 168;

/**
 * @param {[string, string][]} options Each as its value and its words
 * @param {string | null | undefined} chosen
 */
function select(options, chosen) {
  return el("select", {}, ...options.map(([value, name]) => el("option", { value, selected: value === chosen }, name)));
}

/**
 * @param {string[]} names
 * @returns {[string, string][]}
 */
function plain(names) {
  return names.map((it) => [it, it]);
}

/** @param {Notice} [earlier] The one to update, whose kind and place then stay */
export async function showNoticeForm(earlier) {
  const [homes, own] = [await ask("homes", {}), status().notices.places ?? []];
  const kind = select(
    Object.entries(KINDS).map(([value, name]) => [value, name()]),
    earlier?.kind,
  );
  const place =
    own.length > 0 && !earlier
      ? select(plain(own), own[0])
      : el("input", { required: true, dir: "auto", value: earlier?.place ?? "" });
  kind.disabled = place.disabled = Boolean(earlier);
  const usualNear = earlier ? earlier.near : own.length > 0 ? status().me?.home : "";
  const near = select([["", t("None")], ...plain(homes)], usualNear);
  const hours = el("input", { dir: "auto", value: earlier?.hours ?? "" });
  const text = el("textarea", { rows: 3, dir: "auto", value: earlier?.text ?? "" });
  const lasts = el("input", { type: "number", min: "0.1", max: `${LONGEST_HOURS}`, step: "any", required: true });
  lasts.value = `${earlier ? Math.ceil((earlier.expires_s - earlier.posted_s) / 360) / 10 : DEFAULT_HOURS}`;

  const post = async () => {
    const draft = {
      kind: /** @type {NoticeKind} */ (kind.value),
      place: place.value,
      near: near.value || null,
      hours: hours.value,
      text: text.value,
      lifetime_s: Math.round(3600 * lasts.valueAsNumber),
    };
    await ask("post_notice", { draft });
    dialog.close();
  };
  const fields = [
    field(t("What it is about"), kind),
    field(t("Place"), place, t("It replaces any notice of the same kind for this place, and makes no sound.")),
    field(t("Nearest gateway"), near),
    field(t("Opening hours"), hours),
    field(t("Anything more"), text),
    field(t("Hours until it expires"), lasts),
  ];
  const dialog = showDialog(t("Post a notice"), form(fields, t("Post the notice"), post));
}

/** @param {Notice} notice */
export function confirmTakedown(notice) {
  const draft = { kind: notice.kind, place: notice.place, near: null, hours: "", text: "", lifetime_s: 0 };
  showConfirm(t("Take the notice down"), titleOf(notice), t("Take it down"), () => ask("post_notice", { draft }));
}
