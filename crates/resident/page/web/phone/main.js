// A phone's page, as one bundle. The engine takes longest, so it starts first.

import "./engine.js";
import "../main.js";
import "./last-list.js";
import "./passkey.js";
import "./scanning.js";

import { useDriver } from "../backend.js";
import { openAudio } from "../ringer.js";
import { attach } from "./driver.js";
import { isWalkUp } from "./way.js";

/** The worker needs this thread until it has started. */
const WORKER_START_MS = 500;

useDriver(attach);
// While the engine is on its way, rather than at the first press, which may be for help.
if (isWalkUp) setTimeout(openAudio, WORKER_START_MS);

// For scripts that drive the page.
export { decoder } from "../dialogs/scanner.js";
export { ask, status } from "../backend.js";
