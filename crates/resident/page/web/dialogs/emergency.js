// The emergency button: one call to the nearest staffed desk, and perhaps the same words to a contact. With a plan
// that has no key for calls, it is an emergency text to the nearest desks.

import { ask, newLabel, status, viewed } from "../backend.js";
import { NeedChoice, count } from "../calls/fields.js";
import { PositionChoice } from "../calls/position.js";
import { el, fill } from "../dom.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { openChat } from "../route.js";
import { UNANSWERED, handOver, unanswered } from "../unstored.js";
import { complain } from "../views/toast.js";
import { callBy, describe, isAnyInReach, leavesOwnDesk, otherWay } from "../visits.js";
import { nameOf, networkLine, sentence } from "../words.js";
import { choice, field, form, showDialog } from "./dialog.js";

/** @import {Conversation} from "../types.js" */

const DRAFT = "draft emergency";
/** In place of a contact's key. */
const CALL = "call";
/** More than this are folded away, so that the button stays in sight. */
const MOST_LISTED = 4;

const outlookBox = el("div", { role: "status" });
/** @type {import("../types.js").Detour | undefined} As the dialog shows it. */
let shownWay;
let [showWay, isWayTaken] = [() => {}, () => false];

/**
 * Words that were handed over earlier, and prove not to have been sent, come back to the dialog.
 * @param {string} words
 * @param {unknown} error
 */
export async function keepEmergency(words, error) {
  if (error instanceof Error && error.cause === UNANSWERED) return;
  await keepDraft(words);
  complain(`${t("Not sent")}. ${sentence(error)}`);
}

/**
 * Opens the dialog with words that were begun elsewhere.
 * @param {string} words
 * @param {import("../types.js").Need?} [need]
 */
export async function keepDraft(words, need) {
  if (!memo(DRAFT).includes(words)) setMemo(DRAFT, `${memo(DRAFT)}\n${words}`.trim());
  await showEmergency(undefined, need);
}

/**
 * @param {Conversation} [open] The conversation that it was called from
 * @param {import("../types.js").Need?} [need]
 */
export async function showEmergency(open, need = null) {
  const { desks, can_call, takes_positions, me } = status();
  const people = open
    ? [open]
    : desks.length === 0 && !can_call
      ? await ask("conversations", { search: "", skip: 0 })
      : [];
  const recipients = [
    ...(can_call
      ? [{ key: CALL, name: t("The nearest staffed desk"), note: "", checked: !(me?.is_desk && open) }]
      : []),
    ...people
      .filter(
        ({ trust, is_desk, party }) =>
          trust !== "blocked" && !(is_desk && !can_call) && !["dispatch", "caller", "group"].includes(party),
      )
      .map((it) => ({
        key: it.key,
        name: nameOf(it),
        note: "",
        checked: Boolean(open) && ((desks.length === 0 && !can_call) || Boolean(me?.is_desk)),
      })),
    ...(can_call ? [] : desks).map(({ key, name, is_default }) => ({
      key,
      name,
      note: t("Dispatch desk"),
      checked: (is_default && !me?.is_desk) || key === open?.key,
    })),
  ];
  if (recipients.length === 0 && !otherWay()) {
    showDialog(
      t("Emergency"),
      el(
        "p",
        {},
        t(
          "This network has no dispatch desk, and you have no contacts yet. Add someone’s card to send them an emergency text.",
        ),
      ),
    );
    return;
  }
  const boxes = recipients.map(({ key, checked }) => el("input", { type: "checkbox", value: key, checked }));

  const text = el("textarea", { required: true, rows: 3, autofocus: true, dir: "auto", value: memo(DRAFT) });
  text.placeholder = t("Who are you, where are you, and what has happened?");
  const counter = el("span", { className: "counter" });
  text.oninput = () => {
    setMemo(DRAFT, text.value);
    count(text, counter);
  };
  count(text, counter);

  const withName = el("input", { type: "checkbox", checked: me?.shares_name !== false });
  const where = can_call && takes_positions && PositionChoice.isPossible() ? new PositionChoice() : undefined;
  const [takesWay, wayBox] = [el("input", { type: "checkbox", value: CALL }), el("div", { className: "note" })];
  const [needs, tellsOwn] = [new NeedChoice(), el("input", { type: "checkbox", checked: true })];
  needs.need = need;
  const ownBox = Object.assign(choice(tellsOwn, t("Also add this to my open call at home")), { hidden: true });
  const offerOwnDesk = async () => (ownBox.hidden = !(await leavesOwnDesk(takesWay.checked ? shownWay : undefined)));
  let hasChosenName = false;
  withName.onchange = () => (hasChosenName = true);
  showWay = () => {
    const { action = "", reason = "" } = shownWay ? describe(shownWay) : {};
    [takesWay.checked, wayBox.hidden] = [Boolean(shownWay), !shownWay];
    fill(wayBox, el("p", {}, reason), choice(takesWay, action));
    // They have chosen only what their usual desks may know.
    if (!hasChosenName) withName.checked = !shownWay && me?.shares_name !== false;
    offerOwnDesk();
  };
  takesWay.onchange = () => (offerOwnDesk(), refreshEmergency());
  isWayTaken = () => takesWay.checked;

  const submit = async () => {
    const [way, words] = [takesWay.checked ? shownWay : undefined, text.value.trim()];
    const chosen = [...boxes.filter((box) => !(way && box.value === CALL)), takesWay].filter((box) => box.checked);
    if (!words) throw new Error(text.placeholder);
    if (chosen.length === 0) throw new Error(t("Choose who gets it."));
    const details = { need: needs.need, tells_own_desk: ownBox.hidden ? null : tellsOwn.checked };
    const call = { label: newLabel(), words, with_name: withName.checked, position: where?.position ?? null, details };
    /** @type {string[]} */
    const failures = [];
    // One that fails stops no other, and another try repeats none that went or is still to go.
    const sendTo = async (/** @type {HTMLInputElement} */ box) => {
      const sending = { network: viewed, key: box.value, text: words, label: newLabel() };
      try {
        const key =
          box.value === CALL ? await callBy(way, [call]) : (await handOver({ kind: "emergency", ...sending })).contact;
        [...boxes, takesWay].filter(({ value }) => value === box.value).forEach((it) => (it.checked = false));
        return key;
      } catch (error) {
        const name = recipients[boxes.indexOf(box)]?.name ?? t("Dispatch desk");
        box.checked = Object(error).cause !== UNANSWERED;
        failures.push(box.checked ? `${t("Not sent to {name}.", { name })} ${sentence(error)}` : unanswered(words));
      }
    };
    const sent = await Promise.all(chosen.map(sendTo));
    if (failures.length > 0) throw new Error([...new Set(failures)].join(" "));
    // The other page may fail to load, so the words stay. Closing would step back in the history, which cancels its loading.
    if (way?.by === "page") return void (takesWay.checked = true);
    setMemo(DRAFT, "");
    dialog.close();
    openChat((way ? sent.at(-1) : sent[0]) ?? "");
  };
  const choices = recipients.map(({ name, note }, index) => choice(boxes[index], name, note));
  const more =
    choices.length > MOST_LISTED &&
    el("details", {}, el("summary", {}, t("Show more")), ...choices.splice(MOST_LISTED));
  const fields = [
    field(t("Emergency text"), text, counter),
    (can_call || otherWay()) && needs.element,
    wayBox,
    ownBox,
    (!can_call || recipients.length > 1 || me?.is_desk) &&
      el("fieldset", {}, el("legend", {}, t("Send to")), ...choices, more),
    can_call &&
      el(
        "fieldset",
        {},
        el("legend", {}, t("What the desk sees")),
        choice(withName, t("Send my name"), me?.name),
        where?.element,
        el(
          "p",
          { className: "hint" },
          where
            ? t("It always sees which gateway you use.")
            : t("It sees which gateway you use, but not your position. Say where you are."),
        ),
      ),
    outlookBox,
  ];
  shownWay = otherWay();
  showWay();
  refreshEmergency();
  const dialog = showDialog(t("Emergency"), form(fields, t("Send emergency text"), submit, "danger call"));
  dialog.addEventListener("close", () => where?.stop());
}

export function refreshEmergency() {
  // A Wi-Fi that drops while she types changes none of her choices.
  const isDropped = shownWay?.by === "visit" && !isAnyInReach();
  if (!isDropped && JSON.stringify(otherWay()) !== JSON.stringify(shownWay)) {
    shownWay = otherWay();
    showWay();
  }
  const line = isWayTaken() && !isDropped ? el("span") : outlook();
  if (line.textContent !== outlookBox.textContent) fill(outlookBox, line);
}

function outlook() {
  const { network } = status();
  if (network.pace === "offline") {
    return el("p", { className: "problem" }, t("No gateway is in reach. It can’t leave this device until one is."));
  }
  // A host with no desk carries the call to the resident's own.
  const desk = status().host
    ? t("Call the desk of “{name}”", { name: status().region ?? "" })
    : t("It goes to the nearest staffed desk, ahead of all other messages.");
  const hint = el(
    "p",
    { className: "hint" },
    status().can_call ? desk : t("It goes ahead of all other messages. It has arrived only once it says Delivered."),
  );
  return network.pace === "no_path"
    ? el("div", {}, el("p", { className: "problem" }, networkLine(network)), hint)
    : hint;
}
