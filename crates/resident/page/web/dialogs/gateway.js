// Finding a gateway by hand.

import { ask } from "../backend.js";
import { button, el } from "../dom.js";
import { t } from "../language.js";
import { field, form, showDialog } from "./dialog.js";
import { readPhoto, showScanner } from "./scanner.js";

export function showFind() {
  const address = el("input", { required: true, inputMode: "url", autocapitalize: "off", placeholder: "10.73.0.1" });
  const take = (/** @type {string} */ text) => {
    address.value = text;
    address.form?.requestSubmit();
  };
  const photo = el("input", { type: "file", accept: "image/*" });
  photo.onchange = () => photo.files?.[0] && readPhoto(photo.files[0]).then(take);
  const scan = navigator.mediaDevices
    ? button(t("Scan a QR code"), () => showScanner(take))
    : field(t("Read a photo of a QR code"), photo);
  const submit = () => ask("add_gateway", { address: address.value }).then(() => dialog.close());
  const dialog = showDialog(
    t("Find a gateway"),
    el(
      "p",
      {},
      t(
        "Join the gateway’s Wi-Fi, and stay on it even if the phone says that it has no internet. Turn off mobile data and any VPN.",
      ),
    ),
    el(
      "p",
      { className: "hint" },
      t(
        "The browser must be allowed to use the local network. Look in this site’s permissions, and on Android for “Nearby devices” in the browser’s app settings.",
      ),
    ),
    scan,
    form([field(t("Address on its poster"), address)], t("Look there"), submit),
  );
}
