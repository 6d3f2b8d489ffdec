// On a phone, the app is the engine in a worker of this page.

import { hideAlerts } from "../alerts/board.js";
import { closeChat, openChat } from "../route.js";
import { noteCloses, noteTemporaryCall } from "./closed-calls.js";
import { listen, noteGuests, post, restart, started } from "./engine.js";
import { tellFirstScreen } from "./first-call.js";
import { install } from "./install.js";
import { followCallLink } from "./linked-call.js";
import { explain, showNotes } from "./notes.js";
import { onNewApp } from "./releases.js";
import { StandIn, asCall, isOfGuest, rememberDispatch, rememberResident } from "./stand-in.js";
import { callAgain, forgetCalls, noteCall, noteProgress } from "./waiting-calls.js";
import { SITE, isWalkUp } from "./way.js";

/** @type {import("./notes.js").Facts} */
const facts = { storing: isWalkUp ? "done" : "busy" };

/** @param {import("../backend.js").Listener} listener */
export async function attach(listener) {
  const note = (/** @type {Partial<typeof facts>} */ news) => showNotes(Object.assign(facts, news));
  note({});
  const origin = isWalkUp ? { here: await gatewayName() } : { site: SITE };
  if (!isWalkUp) {
    onNewApp(() => note({ hasNewApp: true }));
    started.then(install).then(
      (alteredFile) => note({ storing: alteredFile ? "altered" : "done", alteredFile }),
      () => note({ storing: "failed" }),
    );
  }
  /** @type {string[]} */
  let unanswered = [];
  /** @type {StandIn | undefined} */
  let standIn;
  const write = (/** @type {string} */ line) => {
    if (standIn?.isBusy()) return;
    unanswered.push(line);
    post({ line: standIn?.command(line) ?? line });
  };
  const open = async () => {
    listener.onOpen(write);
    const call = await callAgain();
    if (call && standIn) openChat(call.contact);
  };
  listen((news) => {
    if ("ready" in news) {
      if (news.fleeting) note({ storing: news.fleeting });
      unanswered = [];
      standIn = news.fleeting && news.fleeting !== "blocked" ? new StandIn(origin.here, open) : undefined;
      // What is open is the other identity's, and would go on saying that its call is on its way.
      return standIn ? closeChat() : open();
    }
    if ("stop" in news) {
      note({ stop: news.stop, detail: news.detail });
      tellFirstScreen(news.stop === "unreachable" ? news.stop : "stopped");
      if (news.stop === "elsewhere") hideAlerts();
      return listener.onLost(explain(news.stop));
    }
    /** @type {import("../types.js").Output} */
    let output = JSON.parse(news.line);
    if (standIn?.takes(output)) return;
    if (!("status" in output)) {
      const line = unanswered.shift() ?? "{}";
      output = standIn?.answer(line, output) ?? output;
      if ("answer" in output) followCalls(line, output.answer, Boolean(standIn));
      const isUnstored = "problem" in output && output.problem.cause === "storage";
      const isStuck = isWalkUp && isUnstored && !standIn;
      if (isStuck && asCall(line)) return restart({ standIn: "full" });
      // With no identity, the page has no button to call with.
      const { do: command, name, home } = isStuck ? JSON.parse(line) : {};
      if (command === "create_identity") {
        rememberResident({ name, home, shares_name: false });
        restart({ standIn: "full" });
      }
    } else {
      if (!standIn) rememberResident(output.status.me);
      noteGuests(output.status);
      if (!output.status.me) forgetCalls();
      // Without this, a phone that runs low on space may erase the identity.
      if (output.status.me && !facts.status?.me && !isWalkUp) navigator.storage.persist?.();
      note({ status: Object.assign(output.status, origin, { isTemporary: Boolean(standIn) }) });
    }
    listener.onOutput(output);
    if (!("status" in output)) return;
    // The first status may come before the plan has been read.
    if (output.status.region !== null) tellFirstScreen(output.status.me ? "identity" : "no identity");
    followCallLink();
  });
}

/**
 * @param {string} line A command
 * @param {unknown} answer
 * @param {boolean} isTemporary
 */
function followCalls(line, answer, isTemporary) {
  if (isOfGuest(line)) return;
  const call = asCall(line);
  const message = /** @type {import("../types.js").Message} */ (answer);
  if (call && isTemporary) noteTemporaryCall(call, message);
  if (call) return noteCall(call, message);
  const dispatch = [answer]
    .flat()
    .map(Object)
    .find((it) => it.party === "dispatch");
  if (!dispatch) return;
  rememberDispatch(dispatch);
  noteProgress(dispatch);
  if (isTemporary) noteCloses(dispatch);
}

function gatewayName() {
  return fetch(`${SITE}here.txt`)
    .then((answer) => answer.text())
    .catch(() => "");
}
