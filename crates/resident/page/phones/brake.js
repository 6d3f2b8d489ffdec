// Slows a whole process group, by stopping it for most of every few milliseconds.
// A browser's own throttle spares its workers, where the engine runs.

import { workerData } from "node:worker_threads";

const { pid, stopMs } = workerData;
const cell = new Int32Array(new SharedArrayBuffer(4));
for (;;) {
  process.kill(-pid, "SIGSTOP");
  Atomics.wait(cell, 0, 0, stopMs);
  process.kill(-pid, "SIGCONT");
  Atomics.wait(cell, 0, 0, 1);
}
