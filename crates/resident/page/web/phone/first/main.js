// A walk-up phone's first screen: alerts, a form for a call, and notices. It is a small script of its own, which shows
// them while the engine is still on its way, and until the phone has an identity.

import { field } from "../../dialogs/fields.js";
import { byId, el, fill } from "../../dom.js";
import { LANGUAGES, language, onLanguage, setLanguage, t } from "../../language.js";
import { fromDevice, fromTab, keepInTab } from "../../tab.js";
import { alerts, drawBoard, notices, watchBoard } from "./board.js";
import { callForm, drawForm, isWaiting } from "./form.js";
import { facts, onFacts, tell } from "./handover.js";

const CHOSEN = "first language";
/** One who has been here before usually has the engine in her browser's cache, and her own list by then. */
const RETURNING_MS = 1500;

const languages = el("div");
const above = el("section", { className: "first" }, alerts, callForm, languages);
const below = el("section", { className: "first" }, notices);
const isReturning = Boolean(fromDevice(`${new URL(".", location.href)}resident`, null));
let hasFailed = false;

function draw() {
  const options = Object.entries(LANGUAGES).map(([value, name]) =>
    el("option", { value, lang: value, selected: value === language }, name),
  );
  const select = el("select", {}, ...options);
  select.onchange = () => choose(select.value);
  const caveat =
    language === "en" ? undefined : t("A language model made this translation, and no person has checked it.");
  fill(languages, field(language === "en" ? "Language" : `${t("Language")} · Language`, select, caveat));
  const warning = t(
    "Less private: whoever runs or uses this Wi-Fi, or any Wi-Fi where you open this page, could read your messages and pose as you.",
  );
  // The app says it from then on.
  if (facts.share === undefined || !byId("device-note").hasChildNodes())
    fill(byId("device-note"), el("p", { className: "first" }, warning));
  drawForm(isReturning);
  drawBoard();
}

/** @param {string} chosen */
function choose(chosen) {
  keepInTab(CHOSEN, chosen);
  tell({ language: chosen });
  return setLanguage(chosen);
}

function show() {
  if (facts.app === "identity") return;
  document.body.classList.add("first-screen");
  byId("welcome").before(above);
  byId("welcome").after(below);
}

onFacts(() => {
  if (facts.app === "no identity") languages.remove();
  if (facts.app !== "identity") return;
  document.body.classList.remove("first-screen");
  [above, below].forEach((part) => part.remove());
});
// The welcome screen has its own choice of language.
new MutationObserver(() => {
  const chosen = document.documentElement.lang.split("-")[0];
  if (chosen !== language) setLanguage(chosen);
}).observe(document.documentElement, { attributeFilter: ["lang"] });
document.querySelector("script[src='main.js']")?.addEventListener("error", () => (hasFailed = true));

if (fromTab(CHOSEN, "")) await choose(fromTab(CHOSEN, ""));
onLanguage(draw);
draw();
if (isReturning && !facts.draft?.words) setTimeout(show, RETURNING_MS);
else show();
watchBoard((hasRestarted) => {
  // A download from a gateway that has lost its power never ends. The tab keeps what she has typed.
  const isStuck = hasRestarted ? !facts.app || facts.app === "unreachable" : hasFailed || facts.app === "unreachable";
  if (isStuck && (isWaiting() || !facts.app) && (facts.share ?? 0) < 1) location.reload();
});
