# Keeping a walk-up phone's first load under 1.5 MB

## The problem

The docs gave 1.32 MB, but `phones/measure.js` counted 1.62 MB on the wire. That figure was of an engine of 2.6 MB. Release 0.4.0's had grown to 3.15 MB, a little with each fix, and visits and the labels for time and blocks added 0.12 MB.
The first guess was `deunicode`'s tables. That was wrong: it runs only at build time.

Before `wasm-opt`, the largest parts of the code were SQLite (782 kB), the client (472), the engine (423), serde's generated code (371), copies of `BTreeMap` (253) and copies of the sorts (150).

## What each change gained

| change | the engine, by `gzip -6` |
| --- | --- |
| None | 1,425 kB |
| `wasm-opt -Oz`, not kept | 1,424 |
| `opt-level = "z"` for our own crates but the text model | 1,330 |
| Then `--reorder-functions-by-name`, so that copies of a generic function lie within gzip's 32 kB window | 1,272 |
| Then `-Oz`, with no inlining of large functions that have one caller | 1,266 |
| `--low-memory-unused` and a second `-Oz`, in place of that limit on inlining, not kept | 1,266 |

The new code for calls and for the log of a conversation then added 56 kB, which makes 1.51 MB on the wire.

`gzip -9` would gain 4 kB more. The next large step is to load the QR decoder only when it is used: 64 kB of the data don't compress at all, and look like its table of products.

"z" costs some speed. These are medians of three runs of the engine in Node, in ms of CPU, on a busy machine:

| | "s" | "z" |
| --- | --- | --- |
| Open a new store | 85 | 82 |
| Store 500 texts | 697 | 705 |
| Read 100 pages of a conversation | 234 | 352 |
| Store a file of 6 MB | 119 | 123 |
| Back all that up | 753 | 792 |
