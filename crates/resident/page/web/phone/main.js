// A phone's page, as one bundle. The engine takes longest, so it starts first.

import "./engine.js";
import "../main.js";
import "./last-list.js";

// For scripts that drive the page.
export { ask, status } from "../backend.js";
