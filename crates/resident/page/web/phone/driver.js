// On a phone, the app is the engine in a worker of this page.

import { hideAlerts } from "../alerts/board.js";
import { listen, post, started } from "./engine.js";
import { install } from "./install.js";
import { explain, showNotes } from "./notes.js";
import { SITE, isWalkUp } from "./way.js";

/** @type {import("./notes.js").Facts} */
const facts = { storing: isWalkUp ? "done" : "busy" };

/** @param {import("../backend.js").Listener} listener */
export async function attach(listener) {
  const note = (/** @type {Partial<typeof facts>} */ news) => showNotes(Object.assign(facts, news));
  note({});
  const origin = isWalkUp ? { here: await gatewayName() } : { site: SITE };
  if (!isWalkUp) {
    started.then(install).then(
      (alteredFile) => note({ storing: alteredFile ? "altered" : "done", alteredFile }),
      () => note({ storing: "failed" }),
    );
  }
  listen((news) => {
    if ("ready" in news) {
      if (news.isFleeting) note({ storing: "blocked" });
      return listener.onOpen((line) => post({ line }));
    }
    if ("stop" in news) {
      note({ stop: news.stop, detail: news.detail });
      if (news.stop === "elsewhere") hideAlerts();
      return listener.onLost(explain(news.stop));
    }
    /** @type {import("../types.js").Output} */
    const output = JSON.parse(news.line);
    if ("status" in output) {
      // Without this, a phone that runs low on space may erase the identity.
      if (output.status.me && !facts.status?.me && !isWalkUp) navigator.storage.persist?.();
      note({ status: Object.assign(output.status, origin) });
    }
    listener.onOutput(output);
  });
}

function gatewayName() {
  return fetch(`${SITE}here.txt`).then(
    (answer) => answer.text(),
    () => "",
  );
}
