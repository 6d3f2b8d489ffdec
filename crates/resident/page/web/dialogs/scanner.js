// Reading a QR code from the camera or a photo. The app decodes it, so the page needs no library.

import { ask } from "../backend.js";
import { el } from "../dom.js";
import { encode } from "../files.js";
import { t } from "../language.js";
import { brightness, openPicture } from "../pictures.js";
import { showDialog } from "./dialog.js";

/** A photo of a screen has ripples that vanish at one size or another. */
const PHOTO_SIDES = [1000, 2000, 500];
const FRAME_SIDE = 800;
const FRAME_PAUSE_MS = 150;

/** A phone has its own. */
export const decoder = { read: (/** @type {{width: number, pixels: string}} */ picture) => ask("read_qr", picture) };

/**
 * @param {ImageBitmapSource} picture
 * @param {number} side
 */
async function read(picture, side) {
  const { width, pixels } = await brightness(picture, side);
  return decoder.read({ width, pixels: await encode(pixels) });
}

/** @param {Blob} photo */
export async function readPhoto(photo) {
  const picture = await openPicture(photo).catch(() => null);
  for (const side of PHOTO_SIDES) {
    const text = picture && (await read(picture, side).catch(() => ""));
    if (text) return text;
  }
  throw new Error(t("No QR code can be read in this picture. Try a closer one, or a screenshot."));
}

/** @param {(text: string) => unknown} take */
export async function showScanner(take) {
  const video = el("video", { className: "camera", autoplay: true, muted: true, playsInline: true });
  const hint = el("p", { className: "hint", role: "status" }, t("Point the camera at the code on their screen."));
  const dialog = showDialog(t("Scan a QR code"), video, hint);
  const camera = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment" } }).catch(() => null);
  if (!camera) {
    video.remove();
    hint.textContent = t("The camera can’t be used. Read a photo of the code instead.");
    return;
  }
  video.srcObject = camera;
  while (dialog.open) {
    await new Promise((resolve) => setTimeout(resolve, FRAME_PAUSE_MS));
    const text = await read(video, FRAME_SIDE).catch(() => "");
    if (!text || !dialog.open) continue;
    dialog.close();
    take(text);
  }
  camera.getTracks().forEach((track) => track.stop());
}
