// Postcards to email addresses and phone numbers, whose marks say only what is known.

import { ask, status } from "../backend.js";
import { button } from "../dom.js";
import { language, t } from "../language.js";
import { openChat } from "../route.js";

/** @import {Message} from "../types.js" */

export function postcardRisk() {
  return t(
    "This is a postcard. The post office and the email or phone companies can read it and its answers. Its reader can tell that you are in this region.",
  );
}

/**
 * @param {() => string} who
 * @param {() => void} leave Closes what would hide the conversation
 * @param {(error: unknown) => void} [complain]
 */
export function postcardButton(who, leave, complain) {
  const open = async () => {
    const { key } = await ask("open_postcards", { who: who(), language });
    leave();
    openChat(key);
  };
  return status().post_offices.length > 0 && button(t("Write a postcard"), () => open().catch(complain), "plain");
}

/**
 * Undefined until it is at an office.
 * @param {Message} message
 */
export function postcardState({ item, state }) {
  if (item?.kind !== "postcard" || !["delivered", "refused"].includes(state)) return undefined;
  const failed = (/** @type {string} */ meaning) => ({ icon: "alert", text: t("Not sent"), meaning });
  switch (item.fate) {
    case "handed":
      return {
        icon: "checks",
        text: item.to.includes("@") ? t("Handed to the mail server") : t("Handed to the SMS gateway"),
        meaning: t("It has left the post office. Only an answer can tell that it arrived."),
      };
    case "returned":
      return {
        icon: "alert",
        text: t("Returned"),
        meaning: t("A mail server could not deliver it. Check the address."),
      };
    case "refused":
      return failed(t("This address or number was refused. Check it."));
    case "no_way":
      return failed(t("The post office can’t send to this kind of address or number."));
    case "over_quota":
      return failed(t("The post office’s limit for one day has been reached."));
    case "stopped":
      return failed(t("They have asked for no more postcards."));
  }
  const meaning = t("The post office has it, and has not said that it has gone. It may have no internet.");
  return state === "delivered" ? { icon: "check", text: t("At the post office"), meaning } : undefined;
}
