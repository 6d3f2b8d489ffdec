// Hands the resident's topic to ntfy's Android app, which rings while this page is closed.

import { ask, ownStatus } from "../backend.js";
import { button, el } from "../dom.js";
import { language, t } from "../language.js";
import { copyButton, showDialog } from "./dialog.js";

export async function setUpBell() {
  const bell = await ask("bell", { language }, "");
  // A walk-up page's own address is the one that other gateways share, and the app may have come in by another.
  const { here, gateway } = ownStatus();
  const [usual, topic] = [new URL(bell.server).host, bell.topic];
  const [server, link] = [bell.server, bell.link].map((it) =>
    here === gateway ? it.replace(usual, location.host) : it,
  );
  const stop = () => ask("stop_bell", {}, "").then(() => dialog.close());
  const dialog = showDialog(
    t("Ring when this page is closed"),
    el(
      "p",
      {},
      t(
        "The ntfy app for Android rings for an alert, a desk’s answer or new mail, while you are on this Wi-Fi. It must be installed already. iPhones can’t use it.",
      ),
    ),
    el("a", { href: link }, t("Open in ntfy")),
    el(
      "p",
      { className: "hint" },
      t("If nothing opens, add this server and topic in ntfy. Keep the topic to yourself."),
    ),
    el("p", { className: "safety-number" }, server),
    el("p", { className: "safety-number bell-topic" }, topic),
    el("div", { className: "pair" }, copyButton(t("Copy the topic"), topic), button(t("Stop ringing for mail"), stop)),
  );
  if (/Android/.test(navigator.userAgent)) location.assign(link);
}
