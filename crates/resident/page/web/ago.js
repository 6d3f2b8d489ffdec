// How long ago something happened.

import { t } from "./language.js";

/** @param {number} ms */
export function ago(ms) {
  const minutes = Math.floor((Date.now() - ms) / 60_000);
  if (minutes < 1) return t("just now");
  return minutes < 120
    ? t("{count} min ago", { count: minutes })
    : t("{count} h ago", { count: Math.floor(minutes / 60) });
}
