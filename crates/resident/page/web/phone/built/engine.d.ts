/* tslint:disable */
/* eslint-disable */

export class Phone {
    private constructor();
    free(): void;
    [Symbol.dispose](): void;
    closed(socket: number): void;
    /**
     * A status comes before the answer to the command that changed it.
     */
    command(line: string): void;
    /**
     * As [`Device::give_up_calls`], with the JSON of their labels.
     */
    give_up_calls(labels: string): void;
    heard(socket: number, record: Uint8Array | number[]): void;
    /**
     * Takes what came with the page: the plan, the address of the gateway that served it, and the JSON of
     * what the plan's names resolved to. A plan that is older than ours, or another region's, is passed over.
     */
    introduce(plan: Uint8Array | number[], gateway: string | null | undefined, names: string): void;
    moved(): void;
    static open(host: any, is_walk_up: boolean): Phone;
    opened(socket: number): void;
    /**
     * The latest, as it was signed.
     */
    plan(): Uint8Array | undefined;
    /**
     * Returns the milliseconds until the next turn is due.
     */
    turn(): number;
}

/**
 * False if these are not the model's bytes.
 */
export function supply_model(file: Uint8Array | number[]): boolean;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_phone_free: (a: number, b: number) => void;
    readonly phone_closed: (a: number, b: number) => void;
    readonly phone_command: (a: number, b: number, c: number) => void;
    readonly phone_give_up_calls: (a: number, b: number, c: number) => void;
    readonly phone_heard: (a: number, b: number, c: number, d: number) => void;
    readonly phone_introduce: (a: number, b: number, c: number, d: number, e: number, f: number, g: number) => [number, number];
    readonly phone_moved: (a: number) => void;
    readonly phone_open: (a: any, b: number) => [number, number, number];
    readonly phone_opened: (a: number, b: number) => void;
    readonly phone_plan: (a: number) => [number, number];
    readonly phone_turn: (a: number) => number;
    readonly supply_model: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_abort: () => void;
    readonly rust_sqlite_wasm_assert_fail: (a: number, b: number, c: number, d: number) => void;
    readonly rust_sqlite_wasm_calloc: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_free: (a: number) => void;
    readonly rust_sqlite_wasm_getentropy: (a: number, b: number) => number;
    readonly rust_sqlite_wasm_localtime: (a: number) => number;
    readonly rust_sqlite_wasm_malloc: (a: number) => number;
    readonly rust_sqlite_wasm_realloc: (a: number, b: number) => number;
    readonly sqlite3_os_end: () => number;
    readonly sqlite3_os_init: () => number;
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __wbindgen_start: () => void;
}

export type SyncInitInput = BufferSource | WebAssembly.Module;

/**
 * Instantiates the given `module`, which can either be bytes or
 * a precompiled `WebAssembly.Module`.
 *
 * @param {{ module: SyncInitInput }} module - Passing `SyncInitInput` directly is deprecated.
 *
 * @returns {InitOutput}
 */
export function initSync(module: { module: SyncInitInput } | SyncInitInput): InitOutput;

/**
 * If `module_or_path` is {RequestInfo} or {URL}, makes a request and
 * for everything else, calls `WebAssembly.instantiate` directly.
 *
 * @param {{ module_or_path: InitInput | Promise<InitInput> }} module_or_path - Passing `InitInput` directly is deprecated.
 *
 * @returns {Promise<InitOutput>}
 */
export default function __wbg_init (module_or_path?: { module_or_path: InitInput | Promise<InitInput> } | InitInput | Promise<InitInput>): Promise<InitOutput>;
