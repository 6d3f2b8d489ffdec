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

Check-ins, groups and counties then took it past the target again. The test of all that a call needs counted 1,559 kB before groups, and counts 1,480 kB with them after these changes:

| change | gain |
| --- | --- |
| The QR decoder is a module of its own, of 92 kB, and comes 10 s later | 83 kB |
| The Home Screen's icon is only on the county's site. A walk-up page never fetched it, so this only corrects the count | 16 kB |
| SQLite leaves out its write-ahead log, automatic vacuuming, integrity check, tracing and UTF-16 | Not measured alone, as groups came in the same build |

As an example of the engine's package, the decoder took 421 kB, because SQLite's exported functions keep all of SQLite. As a plain dependency of the engine it stayed in the engine, for the same reason.
SQLite doesn't link without its date functions. `gzip -9` would gain 4 kB more. The next steps are copies of `BTreeMap` (74 kB) and of the sorts (41), and `num-bigint` (14).

Later fixes took the count to 1,505 kB. `--flatten --rereloop` and two more rounds of `-Oz` gained 8 kB, which leaves about 2 kB to spare. `--converge` and `--gufa` each gained under 2 kB. `--low-memory-unused` gained 9 kB, but our stack lies in low memory.

The fixes after 0.5.0 took the count to about 1,620 kB, mostly for visits, groups, **Family** and CAP files. We kept them, looked for no saving, and raised the test's limit from 1,500 to 1,650 kB, in four steps. At 5 Mbit/s that is 0.2 s more.

Further fixes took it to 1,655 kB. A gateway now packs each file at gzip's highest level, which gives 1,626 kB. It does so once after each start, so the first phone waits longer, by a time that was not measured on a Pi.

The fixes after 0.6.0 added 61 kB to the engine at once, and three features were to follow. Browsers unpack nothing better than gzip over plain http, so the page now unpacks the engine itself, as it comes.

| an engine of 3,916 kB | kB |
| --- | --- |
| `gzip -9` | 1,588 |
| `xz -9e` | 1,237 |
| The same with `lc=4,pb=0`, not kept | 1,233 |

The decoder is `xz-decompress`, in the page's bundle and in the worker's. The build packs the engine, as a Pi would take too long. A prepared phone keeps the plain file, which it has in its cache and need not unpack at each start.

"z" costs some speed. These are medians of three runs of the engine in Node, in ms of CPU, on a busy machine:

| | "s" | "z" |
| --- | --- | --- |
| Open a new store | 85 | 82 |
| Store 500 texts | 697 | 705 |
| Read 100 pages of a conversation | 234 | 352 |
| Store a file of 6 MB | 119 | 123 |
| Back all that up | 753 | 792 |
