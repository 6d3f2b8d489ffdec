// What the page and the engine's worker say to each other. Workers have no WebRTC, so the page holds the sockets.

export type ToWorker =
  | { line: string }
  | { opened: number }
  | { heard: number; record: ArrayBuffer }
  | { closed: number }
  // The phone may be on another network now.
  | { moved: true };

// What the last worker found.
export type Restart = {
  // The browser takes no write at all.
  isReadOnly?: boolean;
  // The browser closed the store, as it does both when it erases it and when the disk is full.
  wasClosed?: boolean;
  // It did so after a probe for room had filled the disk.
  wasProbed?: boolean;
  // Why the store can't keep even a call. It is left alone.
  standIn?: Fleeting;
};

// Before or after it comes `{ module }`: the compiled engine, if the page could get it.
export type Start = Restart & {
  site: string;
  // The site's plan, so that it needn't be in reach.
  keptPlan?: Uint8Array<ArrayBuffer>;
  isWalkUp: boolean;
  // The labels of those that a temporary identity has made, and a desk has closed.
  closedCalls: number[];
};

// For a worker that only reads QR codes. It answers with the text, which is empty if there is none, or null once it has crashed.
export type Picture = { scanner: WebAssembly.Module; width: number; pixels: string };

// Why nothing outlasts the page.
export type Fleeting = "blocked" | "full" | "held" | "unreadable";

export type Stop = "elsewhere" | "erased" | "unsupported" | "no_webassembly" | "unreachable" | "broken";

export type ToPage =
  | { ready: true; fleeting?: Fleeting }
  | { line: string }
  | { dial: number; address: string }
  | { write: number; record: Uint8Array<ArrayBuffer> }
  | { close: number }
  // A save failed, so the engine is ahead of the store, and must start again from it.
  | { restart: Restart }
  | { stop: Stop; detail?: string };
