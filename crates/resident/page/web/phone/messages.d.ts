// What the page and the engine's worker say to each other. Workers have no WebRTC, so the page holds the sockets.

export type ToWorker =
  | { line: string }
  | { opened: number }
  | { heard: number; record: ArrayBuffer }
  | { closed: number }
  // The phone may be on another network now.
  | { moved: true };

// Before or after it comes `{ module }`: the compiled engine, if the page could get it.
export type Start = {
  isWalkUp: boolean;
  // The last worker found that the browser takes no write at all.
  isReadOnly: boolean;
  // It has no store and no region, and only reads pictures.
  isScratch?: boolean;
};

export type Stop = "elsewhere" | "erased" | "unsupported" | "no_webassembly" | "unreachable" | "broken";

export type ToPage =
  | { ready: true; isFleeting: boolean }
  | { line: string }
  | { dial: number; address: string }
  | { write: number; record: Uint8Array<ArrayBuffer> }
  | { close: number }
  // A save failed, so the engine is ahead of the store, and must start again from it.
  | { restart: { isReadOnly: boolean } }
  | { stop: Stop; detail?: string };
