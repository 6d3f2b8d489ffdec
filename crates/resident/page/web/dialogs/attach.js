// Sending photos and files. A radio carries a few dozen bytes a second, so photos are offered in sizes.

import { ask, isLost, newLabel, status, viewed } from "../backend.js";
import { el, fill, icon, tool } from "../dom.js";
import { encode } from "../files.js";
import { isHeif, pictureAlone } from "../heif.js";
import { t } from "../language.js";
import { image, openPicture, shrink } from "../pictures.js";
import { LARGEST_FILE_BYTES } from "../types.js";
import { expect, forget, handOver, interrupt } from "../unstored.js";
import { hideToast, toast } from "../views/toast.js";
import { about, nameOf, sentence, size } from "../words.js";
import { choice, form, showDialog } from "./dialog.js";

/** @import {Conversation} from "../types.js" */
/** @typedef {{name: string, blob: Blob}} Version */
/** @typedef {{file: File, isFromCamera: boolean, versions: Version[], bare?: Version}} Item Its versions are in the order of SIZES. Without any, `bare` has no location */

const SIZES = [
  { label: () => t("Small"), longestSide: 480, quality: 0.5 },
  { label: () => t("Standard"), longestSide: 1600, quality: 0.8 },
];
const ORIGINAL = SIZES.length;
/** Their shrunken versions are all in memory at once. */
const MOST_FILES = 32;
const ESTIMATE_PAUSES_MS = [100, 400, 1500];
/** What a camera makes, and so may say where it was. */
const FROM_CAMERA = /^(image|video)\/|\.(hei[cf]|hif|avif|dng|tiff?|jpe?g|mov|mp4)$/i;

/**
 * @param {Conversation} to
 * @param {File[]} files
 */
export async function showAttach(to, files) {
  if (files.length > MOST_FILES) throw new Error(t("Choose up to {count} files at a time.", { count: MOST_FILES }));
  /** @type {Item[]} */
  let items = [];
  const waiting = setTimeout(() => toast(t("Preparing…")), 400);
  for (const file of files) items.push(await prepare(file));
  clearTimeout(waiting);
  hideToast();
  const reach = status().reach[to.key] ?? status().network;
  let chosen = reach.pace === "fast" ? ORIGINAL - 1 : 0;
  const version = (/** @type {Item} */ { file, versions, bare }, index = chosen) =>
    versions[index] ?? bare ?? { name: file.name, blob: file };
  const cost = (/** @type {number} */ index) => {
    const bytes = items.reduce((sum, item) => sum + version(item, index).blob.size, 0);
    const note = el("span", {}, size(bytes));
    if (reach.pace === "slow") travelTime(to, bytes).then((time) => time && note.append(` · ${time}`));
    return note;
  };
  const drop = (/** @type {Item} */ item) => {
    items = items.filter((other) => other !== item);
    if (items.length > 0) draw();
    else dialog.close();
  };

  const body = el("div", { className: "form" });
  const allowsLocation = el("input", { type: "checkbox" });
  const draw = () => {
    const labels = [...SIZES.map(({ label }) => label()), t("Original, may hold its location")];
    const choices = labels.map((label, index) => {
      const radio = el("input", {
        type: "radio",
        name: "size",
        checked: index === chosen,
        onchange: () => (chosen = index),
      });
      return choice(radio, label, cost(index));
    });
    const hasSizes = items.some(({ versions }) => versions.length > 0);
    const slowness = t("There is no fast link now. Files go after all texts, and large ones may be refused.");
    fill(
      body,
      el(
        "ul",
        { className: "attachments" },
        ...items.map((item) => preview(item, items.length > 1 && (() => drop(item)))),
      ),
      items.some(mayHoldLocation) && choice(allowsLocation, t("Send it even if it holds its location")),
      hasSizes ? el("fieldset", {}, el("legend", {}, t("Photo size")), ...choices) : el("p", {}, cost(ORIGINAL)),
      reach.pace !== "fast" && el("p", { className: "hint" }, slowness),
    );
  };
  const submit = async () => {
    const large = items.map((item) => version(item)).find(({ blob }) => blob.size > LARGEST_FILE_BYTES);
    if (large)
      throw new Error(`${large.name}: ${t("A file must be smaller than {size}.", { size: size(LARGEST_FILE_BYTES) })}`);
    const revealing = !allowsLocation.checked && items.find(mayHoldLocation);
    if (revealing)
      throw new Error(`${revealing.file.name}: ${t("It may hold its location. Allow that, or leave it out.")}`);
    /** @type {Map<Item, import("../unstored.js").Sending>} */
    const waiting = new Map(
      items.map((it) => [
        it,
        { kind: "file", network: viewed, key: to.key, text: version(it).name, label: newLabel() },
      ]),
    );
    waiting.forEach(expect);
    try {
      // Each leaves the list as it goes, so that another try after a failure repeats none.
      for (const [item, sending] of waiting) {
        // She has pressed Send, so going back to the conversation stops none.
        if (!items.includes(item)) continue;
        await handOver(sending, await encode(version(item).blob));
        drop(item);
      }
    } catch (error) {
      if (dialog.open && !isLost()) throw error;
      dialog.close();
      const names = items.map((it) => version(it).name).join(", ");
      if (!isLost()) toast(`${t("Not sent")}: ${names}. ${sentence(error)}`);
    } finally {
      // Whichever page has the app next says which of them it lacks.
      waiting.forEach(isLost() ? interrupt : forget);
    }
  };
  if (items.length === 0) return;
  draw();
  const dialog = showDialog(t("Send to {name}", { name: nameOf(to) }), form([body], t("Send"), submit));
}

/** @param {Item} item */
function mayHoldLocation({ isFromCamera, versions, bare }) {
  return isFromCamera && versions.length === 0 && !bare;
}

/**
 * @param {Item} item
 * @param {false | (() => void)} remove
 */
function preview(item, remove) {
  const { file, versions, bare } = item;
  const remover = remove && tool("close", t("Remove {name}", { name: file.name }), remove);
  if (versions.length > 0)
    return el("li", { className: "picture" }, image(versions[0].blob, { alt: file.name }), remover);
  const warning = t(
    "This browser can’t make it smaller. It goes as it is, and may hold the location where it was taken. A screenshot of it would not.",
  );
  const facts = el(
    "span",
    {},
    el("bdi", {}, file.name),
    el("small", {}, size(file.size)),
    bare && el("small", {}, t("This browser can’t make it smaller. Its location is taken out.")),
    mayHoldLocation(item) && el("small", { className: "problem" }, warning),
  );
  return el("li", {}, icon("file"), facts, remover);
}

/**
 * The gateway's own estimate, which knows the route and what waits on it.
 * @param {Conversation} to
 * @param {number} bytes
 */
async function travelTime({ key: contact }, bytes) {
  // The first answer is from before the gateway was asked.
  await ask("estimate", { contact, bytes });
  for (const pauseMs of ESTIMATE_PAUSES_MS) {
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
    const seconds = await ask("estimate", { contact, bytes });
    if (seconds === "refused") return t("the radios can’t take it now");
    if (typeof seconds === "number") return t("{span} by radio", { span: about(Math.max(1, seconds / 60)) });
  }
}

/**
 * @param {File} file
 * @returns {Promise<Item>}
 */
async function prepare(file) {
  const [versions, hasBoxes] = [await smallerVersions(file), await isHeif(file)];
  const item = { file, versions, isFromCamera: hasBoxes || FROM_CAMERA.test(file.type) || FROM_CAMERA.test(file.name) };
  if (versions.length > 0 || file.size > LARGEST_FILE_BYTES || !hasBoxes) return item;
  try {
    const blob = new Blob([pictureAlone(new Uint8Array(await file.arrayBuffer()))]);
    return { ...item, bare: { name: file.name, blob } };
  } catch {
    return item;
  }
}

/**
 * None if it is not a picture that can be drawn here.
 * @param {File} file
 */
async function smallerVersions(file) {
  const name = `${file.name.replace(/\.[^.]*$/, "")}.jpg`;
  const picture = await openPicture(file).catch(() => null);
  if (!picture) return [];
  const versions = [];
  for (const { longestSide, quality } of SIZES) {
    const blob = await shrink(picture, longestSide, quality);
    if (blob) versions.push({ name, blob });
  }
  picture.close();
  return versions.length === SIZES.length ? versions : [];
}
