// One line of a conversation: a bubble with its state, or a notice such as a gap.

import { ask, send } from "../backend.js";
import { button, el, icon, unseen } from "../dom.js";
import { decode, download } from "../files.js";
import { clock, notice, ownState, size, span } from "../words.js";

/** @import {Attachment, Content, Message, Picture, Status} from "../types.js" */

/** A shorter journey is not worth a mention. */
const NOTABLE_TRAVEL_S = 60;

/**
 * @param {Message} message
 * @param {number} count How many of its kind stand in a row
 */
export function noticeLine(message, count) {
  const sign = icon({ pending: "clock", restored: "info" }[String(message.state)] ?? "alert");
  return el("li", { className: `notice ${message.state}` }, sign, notice(message, count));
}

/**
 * @param {Message} message
 * @param {boolean} isLate It came after the ones below it
 * @param {boolean} showsPictures
 */
export function bubble(message, isLate, showsPictures) {
  const { id, text, file, is_emergency, at_ms, travelled_s } = message;
  const own = ownState(message);
  const facts = [
    clock(at_ms),
    travelled_s >= NOTABLE_TRAVEL_S && `took ${span(travelled_s)}`,
    isLate && "arrived late",
  ];
  const item = el(
    "li",
    { className: `bubble ${own ? "ours" : "theirs"} ${message.state} ${is_emergency ? "urgent" : ""}` },
    unseen(own ? "You: " : "They: "),
    is_emergency && el("strong", { className: "flag" }, icon("alert"), "Emergency"),
    text !== null && el("p", { className: "text", dir: "auto" }, text),
    file && attachment(id, file, showsPictures || Boolean(own)),
    file && message.state === "waiting" && el("progress", { max: 100, value: 0, ariaLabel: "Handed to the gateway" }),
    el(
      "p",
      { className: "facts" },
      facts.filter(Boolean).join(" · "),
      own && el("span", { className: "state", title: own.meaning }, icon(own.icon), own.text),
    ),
    ["refused", "expired", "withheld"].includes(message.state) && failure(message),
  );
  item.dataset.id = String(id);
  return item;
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
  const retry = refusal?.retry_at_ms ? ` Try again after ${clock(refusal.retry_at_ms + 59_999)}.` : "";
  const why = refusal ? `Refused: ${refusal.reason}.${retry}` : ownState(message)?.meaning;
  const again = button("Send again", async () => send(message.contact, await contentOf(message)));
  return el("div", { className: "failure" }, el("p", {}, why), again);
}

/**
 * @param {Message} message
 * @returns {Promise<Content>}
 */
async function contentOf({ id, text, file, is_emergency }) {
  if (file) return { file: { name: file.name, bytes: await ask("file", { message: id }) } };
  return is_emergency ? { emergency: text ?? "" } : { text: text ?? "" };
}

/**
 * @param {number} message
 * @param {Attachment} file
 * @param {boolean} showsPicture
 */
function attachment(message, { name, size_bytes, picture }, showsPicture) {
  const save = button("", async () => download(await ask("file", { message }), name), "attachment");
  const about = el("span", {}, el("bdi", {}, name), el("small", {}, size(size_bytes)));
  save.title = `Save ${name}`;
  if (picture && showsPicture) save.append(photo(message, name, picture));
  else save.append(icon("file"), unseen("Save "), about);
  return save;
}

/**
 * Its bytes are fetched only when it comes into sight.
 * @param {number} message
 * @param {string} name
 * @param {Picture} picture
 */
function photo(message, name, { media_type, width, height }) {
  const image = el("img", { width, height, alt: `Photo: ${name}` });
  image.style.aspectRatio = `auto ${width} / ${height}`;
  image.onload = image.onerror = () => URL.revokeObjectURL(image.src);
  const sight = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    sight.disconnect();
    // A backup may have left the bytes out, and then the name stands in.
    const bytes = await ask("file", { message }).catch(() => "");
    image.src = URL.createObjectURL(decode(bytes, media_type));
  });
  sight.observe(image);
  return image;
}
