// A radio channel with no loss, for modems that speak KISS over TCP.

import { createServer } from "node:net";

const FEND = 0xc0;

/** Each modem's KISS data frames reach all the others. */
export function radioChannel() {
  /** @type {Set<import("node:net").Socket>} */
  const modems = new Set();
  return createServer((modem) => {
    let rest = Buffer.alloc(0);
    modems.add(modem.on("error", () => {}).on("close", () => modems.delete(modem)));
    modem.on("data", (bytes) => {
      rest = Buffer.concat([rest, bytes]);
      for (let end; (end = rest.indexOf(FEND)) >= 0; rest = rest.subarray(end + 1)) {
        const frame = Buffer.concat([Buffer.of(FEND), rest.subarray(0, end + 1)]);
        if (frame[1] === 0) modems.forEach((other) => other !== modem && other.write(frame));
      }
    });
  });
}
