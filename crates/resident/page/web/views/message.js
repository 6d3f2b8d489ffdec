// One line of a conversation: a bubble with its state, or a notice such as a gap.

import { ask, status } from "../backend.js";
import { jobActions } from "../calls/crews.js";
import { deedLines } from "../calls/triage.js";
import { showAddContact } from "../dialogs/contact.js";
import { sendAgain, showMessage } from "../dialogs/message.js";
import { saveFile, showViewer } from "../dialogs/viewer.js";
import { button, el, fill, icon, unseen } from "../dom.js";
import { itemActions, itemHeading } from "../family/bubble.js";
import { decode } from "../files.js";
import { authorName } from "../groups/words.js";
import { t } from "../language.js";
import { showIn } from "../pictures.js";
import { clock, hasFailed, notice, ownState, sentence, size } from "../words.js";

/** @import {Attachment, Message, Picture, Status} from "../types.js" */

/**
 * @typedef {object} Setting
 * @property {boolean} isLate It came after the ones below it
 * @property {number} dayMs A time on the day that it stands under
 * @property {boolean} showsPictures
 * @property {() => Message[]} album The conversation's photos
 */

/** A shorter journey is not worth a mention. */
const NOTABLE_TRAVEL_MS = 120_000;
/** A photo is fitted whole into a square of this side. */
const PHOTO_REM = 18;

/**
 * @param {Message} message
 * @param {number} count How many of its kind stand in a row
 * @param {() => void} unfold
 */
export function noticeLine(message, count, unfold) {
  const kind = message.overdue ? "pending" : message.state;
  const isRemark = ["restored", "elsewhere", "discarded", "folded", "list_changed"].includes(kind);
  const item = el(
    "li",
    { className: `notice ${kind}` },
    icon(kind === "pending" ? "clock" : isRemark ? "info" : message.is_agreement ? "check" : "alert"),
    notice(message, count),
    kind === "folded" && button(t("Show"), unfold, "inside"),
  );
  item.dataset.id = String(message.id);
  return item;
}

/**
 * @param {Message} message
 * @param {Setting} setting
 */
export function bubble(message, setting) {
  const { id, text, file, state, is_emergency, is_resent, handled_at_ms } = message;
  const own = ownState(message);
  const looks = [
    own ? "ours" : "theirs",
    is_emergency && !handled_at_ms && "urgent",
    hasFailed(message) && "failed",
    (is_resent || state === "cancelled" || state === "replaced") && "spent",
  ];
  const item = el(
    "li",
    { className: ["bubble", ...looks].filter(Boolean).join(" ") },
    unseen(`${own ? t("You") : t("They")}: `),
    is_emergency &&
      el(
        "strong",
        { className: "flag" },
        icon(handled_at_ms ? "check" : "alert"),
        t("Emergency"),
        handled_at_ms ? ` · ${t("Closed")} ${clock(handled_at_ms)}` : "",
      ),
    !own && message.author && el("strong", { className: "author", dir: "auto" }, message.author),
    message.group?.from && el("strong", { className: "author", dir: "auto" }, authorName(message.group.from)),
    message.is_by_former && el("strong", { className: "author" }, t("From someone who is no longer a dispatcher")),
    message.may_be_from_block && el("strong", { className: "author" }, t("May have been written while blocked")),
    message.item && itemHeading(message.item),
    text !== null && el("p", { className: "text", dir: "auto" }, text),
    itemActions(message, Boolean(own)),
    ...jobActions(message, Boolean(own)),
    // Those of an open call are in its panel.
    ...(message.is_open ? [] : deedLines([message])),
    !own && text !== null && /HARBOR\d:/.test(text) && button(t("Add this card"), () => showAddContact(text), "inside"),
    file && attachment(message, file, setting),
    file && state === "waiting" && el("progress", { max: 100, value: 0, ariaLabel: t("Sent to the gateway") }),
    facts(message, setting),
    file && state === "waiting" && button(t("Cancel"), () => ask("cancel", { message: id }), "inside"),
    state === "waiting" && message.refusal && el("p", { className: "failure" }, sentence(message.refusal.reason)),
    state === "saved" && message.overdue && el("p", { className: "failure" }, own?.meaning),
    message.is_demoted &&
      state === "saved" &&
      el(
        "p",
        { className: "failure" },
        t("Too many emergency texts have been sent. This one travels as an ordinary text, and may be slow."),
      ),
    Boolean(handled_at_ms) &&
      status().me?.is_desk &&
      button(t("Open again"), () => ask("set_handled", { message: id, is_handled: false }), "inside"),
    hasFailed(message) && failure(message),
  );
  item.dataset.id = String(id);
  return item;
}

/**
 * The time is that of writing, as an old "Leaving now" must not look fresh.
 * @param {Message} message
 * @param {Setting} setting
 */
function facts(message, { isLate, dayMs }) {
  const { at_ms, written_at_ms, is_resent } = message;
  const [own, written] = [ownState(message), clock(written_at_ms, dayMs)];
  // A colleague's reply has arrived at this desk, which says nothing of its caller.
  const isOld = !(own && message.author !== null) && at_ms - written_at_ms >= NOTABLE_TRAVEL_MS;
  const times = isOld
    ? el("strong", {}, t("Written {written} · arrived {arrived}", { written, arrived: clock(at_ms, dayMs) }))
    : el("span", {}, isLate ? `${written} · ${t("arrived late")}` : written);
  const state = own && el("span", { className: "state" }, icon(own.icon), is_resent ? t("Sent again below") : own.text);
  const opener = button("", () => showMessage(message), "facts");
  opener.title = t("Message details");
  return fill(opener, times, state);
}

/**
 * @param {HTMLElement} list
 * @param {Status["handover"]} handover
 */
export function showHandover(list, handover) {
  for (const bar of list.querySelectorAll("progress")) {
    bar.value = handover && bar.parentElement?.dataset.id === String(handover.message) ? handover.percent : 0;
  }
}

/** @param {Message} message */
function failure(message) {
  const { refusal } = message;
  const retry = refusal?.retry_at_ms
    ? ` ${t("Try again after {time}.", { time: clock(refusal.retry_at_ms + 59_999) })}`
    : "";
  const limit = refusal?.largest_bytes
    ? ` ${t("Send up to {size}, or wait for a fast link.", { size: size(refusal.largest_bytes) })}`
    : "";
  const doubt = refusal?.may_have_gone
    ? ` ${t("If this app was put back from a copy, it may have been sent before.")}`
    : "";
  const why = refusal ? sentence(refusal.reason) + retry + limit + doubt : ownState(message)?.meaning;
  const again = button(t("Send again"), () => sendAgain(message), "inside");
  return el("div", { className: "failure" }, el("p", {}, why), again);
}

/**
 * @param {Message} message
 * @param {Attachment} file
 * @param {Setting} setting
 */
function attachment(message, { name, size_bytes, picture }, { showsPictures, album }) {
  const isShown = (showsPictures && message.group?.from?.is_contact !== false) || Boolean(ownState(message));
  const view = () => showViewer(message, isShown ? album() : [message]);
  const opener = button("", picture ? view : () => saveFile(message), "attachment");
  if (picture && isShown) return fill(opener, photo(message.id, name, picture));
  const about = el("span", {}, el("bdi", {}, name), el("small", {}, size(size_bytes)));
  return fill(opener, icon(picture ? "photo" : "file"), unseen(`${picture ? t("Show") : t("Save")} `), about);
}

/**
 * Its bytes are fetched only when it comes into sight.
 * @param {number} message
 * @param {string} name
 * @param {Picture} picture
 */
function photo(message, name, { media_type, width, height }) {
  const image = el("img", { alt: `${t("Photo")}: ${name}` });
  const fit = (/** @type {number} */ ratio) => {
    image.style.aspectRatio = String(ratio);
    image.style.width = `${PHOTO_REM * Math.min(1, ratio)}rem`;
  };
  fit(width / height);
  // A camera's note may turn the picture on its side.
  image.addEventListener("load", () => fit(image.naturalWidth / image.naturalHeight));
  const sight = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    sight.disconnect();
    // A backup may have left the bytes out, and then the name stands in.
    showIn(image, decode(await ask("file", { message }).catch(() => ""), media_type));
  });
  sight.observe(image);
  return image;
}
