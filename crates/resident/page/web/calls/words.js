// A call's stage and place, in a caller's words and a dispatcher's.

import { ago } from "../ago.js";
import { hasStarted, status } from "../backend.js";
import { locale, t } from "../language.js";

/** @import {Call, Message, Place} from "../types.js" */
/** @typedef {Call & {positionMs?: number}} Located It has the time of its position, if the caller has written since */

export function whyWaiting() {
  return hasStarted() && status().network.pace === "displaced"
    ? t("This copy sends nothing while another device has your messages.")
    : t("It is only on this device. It goes by itself while the app is open.");
}

/**
 * What its caller is told. Nothing is said that the app has not heard.
 * @param {Call} call
 * @returns {{icon: string, text: string, meaning: string}}
 */
export function progress({ stage, by }) {
  const name = by[0] ?? t("Dispatch desk");
  switch (stage) {
    case "waiting":
      return {
        icon: "clock",
        text: t("Not sent yet"),
        meaning: whyWaiting(),
      };
    case "saved":
      return { icon: "check", text: t("Saved"), meaning: t("The network has your call. No desk has it yet.") };
    case "nobody_yet":
      return {
        icon: "alert",
        text: t("Nobody reached yet"),
        meaning: t(
          "The network keeps trying other desks, even if you close the app. Try any other way to get help too.",
        ),
      };
    case "expired":
      // A desk's answer may have expired while the app was closed.
      return {
        icon: "alert",
        text: t("Not confirmed"),
        meaning: t("Its time ran out with no confirmation. It may still have arrived."),
      };
    case "shown":
      return {
        icon: "checks",
        text: t("Shown at a desk"),
        meaning: t("It is in a desk’s queue. No person has taken it yet, so try any other way to get help too."),
      };
    case "taken":
      return { icon: "person", text: t("Taken by a person"), meaning: t("{name} has taken your call.", { name }) };
    case "closed":
      return {
        icon: "checks",
        text: t("Closed"),
        meaning: t("{name} has closed your call. Write again if you still need help.", { name }),
      };
  }
}

/**
 * The words that speak for a resident's call: the latest that a person has, or else the latest that are open.
 * @param {Message[]} calls Her latest, and those that followed it
 */
export function leading(calls) {
  const open = calls.filter(({ call }) => call?.stage !== "closed");
  const last = open.at(-1) ?? calls[calls.length - 1];
  return { last, lead: open.findLast(({ call }) => call?.stage === "taken") ?? last };
}

/**
 * Who has a caller's open calls. `hasNewWords` if this dispatcher has yet to open some, or they have not reached the
 * colleague who has the call.
 * @param {Message[]} messages
 */
export function holders(messages) {
  const taken = messages.flatMap(({ call }) => (call?.stage === "taken" && !call.is_unconfirmed ? [call] : []));
  const [isTaken, isMine] = [taken.length > 0, taken.some((call) => call.is_mine)];
  const hasNewWords = isTaken && messages.some(({ call }) => call?.stage === "shown" && !call.is_with_holder);
  const names = [...new Set(taken.flatMap((call) => call.by))];
  /** @type {"taken" | "urgent"} */
  const mood = isTaken && !hasNewWords && names.length < 2 ? "taken" : "urgent";
  return { isTaken, isMine, hasNewWords, names, mood };
}

/** @param {Message[]} messages A caller's open calls */
export function standing(messages) {
  const { isTaken, isMine, hasNewWords, names } = holders(messages);
  if (names.length > 1) return t("Taken twice: {names}", { names: names.join(", ") });
  const claimant = messages.find(({ call }) => call?.is_unconfirmed)?.call?.by[0];
  if (!isTaken && claimant)
    return `${t("New")} · ${t("Taken by {name}", { name: t("{name} (unconfirmed)", { name: claimant }) })}`;
  const former = messages.map(({ call }) => call?.closed_by_former ?? null).find((name) => name !== null);
  if (!isTaken && former !== undefined)
    return `${t("New")} · ${t("Closed by {name}, who is no longer listed", { name: former || t("Unknown") })}`;
  if (!isTaken) return t("New");
  const holder = isMine ? t("Yours") : t("Taken by {name}", { name: names[0] ?? t("Unknown") });
  return hasNewWords ? `${t("New")} · ${holder}` : holder;
}

/**
 * The last, with the last position that its caller has given.
 * @param {Message[]} messages
 * @returns {Located | undefined}
 */
export function located(messages) {
  const [last, placed] = [messages.at(-1), messages.findLast(({ call }) => call?.position)];
  if (!last?.call || last === placed) return last?.call ?? undefined;
  const earlier = last.call.earlier_position;
  const position = placed?.call?.position ?? earlier?.place ?? null;
  return { ...last.call, position, positionMs: placed?.written_at_ms ?? earlier?.written_at_ms };
}

/** @param {Located} call */
export function whereabouts(call) {
  const { position, gateway, has_waited, positionMs } = call;
  if (positionMs) return `${bearing(call)} · ${t("position from {time}", { time: ago(positionMs) })}`;
  return has_waited && gateway && !position
    ? t("Sent later through {gateway}, and perhaps written elsewhere", { gateway })
    : bearing(call);
}

/** @param {Call} call */
function bearing({ position, gateway, gateway_position, is_unshared }) {
  if (!gateway) return position ? degrees(position) : "";
  if (!gateway_position)
    return [t("In another county: {name}", { name: gateway }), position && degrees(position)]
      .filter(Boolean)
      .join(" · ");
  if (!position)
    return is_unshared ? t("Home: {home}", { home: gateway }) : t("Near {gateway}, no position", { gateway });
  const [east, north] = [position.east_km - gateway_position.east_km, position.north_km - gateway_position.north_km];
  return t("{distance} {direction} of {gateway}", {
    distance: distance(Math.hypot(east, north)),
    direction: wind((Math.atan2(east, north) * 180) / Math.PI),
    gateway,
  });
}

/** @param {number} angle In degrees, clockwise from north */
export function wind(angle) {
  const winds = [
    t("north"),
    t("northeast"),
    t("east"),
    t("southeast"),
    t("south"),
    t("southwest"),
    t("west"),
    t("northwest"),
  ];
  return winds.at(Math.round((angle * winds.length) / 360) % winds.length) ?? "";
}

/** @param {number} km */
export function distance(km) {
  return km < 1 ? `${Math.round(km * 100) * 10} m` : `${km.toLocaleString(locale, { maximumFractionDigits: 1 })} km`;
}

/**
 * To about 10 m, as a call gives it, and written as map programs read it.
 * @param {Place} place
 */
export function degrees({ degrees }) {
  return degrees ? `${degrees.latitude.toFixed(4)}, ${degrees.longitude.toFixed(4)}` : "";
}
