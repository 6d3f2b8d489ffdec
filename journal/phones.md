# The app on phones

A resident needed a Linux laptop. The aim was the same engine in a browser, with no second copy of any logic.
All times here are from a 32-core EPYC that other builds kept at a load of 58 to 90, so they compare designs and no more.
[shelter.md](shelter.md) tells what later replaced the stand-in file system and the turns of 14 kB.

## One engine, two drivers

The dialling rules were async code on tokio. They became a state machine that gives orders for numbered sockets, so the laptop's driver and the
page's sockets decide nothing. The old rule went home whenever the home's address answered. Where gateways share an address, that
is any of them, so the rule now asks for the home's key.

## The walk-up store

Plain http has no private file system, and SQLite's browser driver has no IndexedDB store.

| option | outcome |
| --- | --- |
| A SQLite VFS of our own | Registering one takes `unsafe`, which the workspace forbids. Not built |
| Serialise the database at each commit | It copies every photo for every text. Not built |
| A stand-in for the private file system, under the library's own driver | Chosen. Both ways in run the same WebAssembly, and only changed blocks are saved |

IndexedDB reports a failure after SQLite has committed in memory. Undoing that in place would have to undo the engine too, so the worker starts again from the store, and the page repeats its unanswered commands.

## A full phone

The first design was a ballast file or record, given back in steps. It failed in Chromium five ways, each found by the test.

- A file grows only by a large step, or not at all. A 33 MiB file could not grow by 4 KiB with 13 MiB of the quota left. So a prepared phone also keeps spare pages inside the database.
- Emptying a 2 MiB ballast gave no quota back, so it is removed at full length. But removing a probe file that had just grown left Chromium counting 4.29 GB in use, just under 2^32, so that one is emptied first.
- A refused save of a 7 MiB file, as 16 KiB blocks, left the origin 13.7 MB over its quota, and then no write was taken at all. A large save is now tried first as one long value.
- A write just after the reserve's deletion could still be refused, so the worker waits until one is taken.
- A walk-up phone that started full sometimes took no write even after deleting its 2 MiB reserve, in 2 of 14 traced runs, and could not call for help. Seven small saves also used 460 kB of the freed room, as rewritten blocks count anew. With 6 MiB all of 18 runs passed, 7 of which started too full for any write.
- A prepared phone that started full could write nothing, even after removing its ballast. A 6 MiB ballast did not help. SQLite's journal was emptied at each commit, so it had to grow at each start. Now it is filled with zeros instead, and keeps 1 MiB, at the cost of one more flush a commit. SQLite's own `PERSIST` mode would keep the room too, but would leave old keys in the journal.

## Data channels

str0m is the usual library, but even with its pure-Rust feature it builds `aws-lc-sys`, a C library, for the ARM boards too. A gateway needs no media and no
ICE agent: it only answers STUN. So it uses the three crates under str0m directly. `dimpl` stays at 0.8, as later ones turn on a feature with which our BPv7 interop peer doesn't compile.

With 2,000 apps at 1,000 messages a second, a gateway took 37 MiB and 264 µs a message over WebSockets, and 83 MiB and 654 µs over data channels.

Chromium allows a page 500 peer connections, and counts closed ones until it collects them. Of 1,500 made and closed in a row, 1,000 failed. Allocating a large buffer after each failure left 18.

## Downloads and mail

The test was Send to Saved beside 50 downloads, through one deep queue at 5 Mbit/s.

| design | median alone | beside the downloads | downloads had |
| --- | --- | --- | --- |
| Turns of 64 KiB, ended by the write, with an 8 KiB send buffer (the commit "Run the app on phones, from a gateway or the county's site") | 257 ms | 2,535 ms | 5.0 Mbit/s |
| Turns of 14 kB, ended by the phone's acknowledgement | 242 ms | 366 ms | 5.0 Mbit/s |

The guess behind the first was that a small send buffer makes a write wait for acknowledgements. It doesn't bound one write, so every connection could have a piece in the queue.
With the least buffer, being writable does mean that nearly all is acknowledged, and the second design asks that.

## Other things that went wrong

- The Base64 library asserts that its input is under 8 MiB on 32-bit machines. The first backup with photos stopped the engine.
- The browser's own CPU throttle is for the page's thread, and the engine is in a worker. The measurement stops and starts the whole browser instead.
- Firefox found no gateway from a test site on loopback. It went away once the site was reached from the Wi-Fi's address, as a real one is.
- The WebAssembly is the same, byte for byte, from a fresh clone at another path with a fresh toolchain and cargo home. So CI compares it with the committed one.

## Starting, and Send until Saved

Both missed their targets. Timelines of the messages between the page and its worker, and CPU profiles of both, showed where the time went. The steps were timed on a busy machine, with no brake.

| the offline start | ms until the engine's list |
| --- | --- |
| 80 files through the service worker, and the worker's scripts in three levels | 870 to 950 |
| Three bundles | 570 to 870, with a profiler on |
| The worker loads during the check for an update, and the date formats are made meanwhile | 330 to 400 |

Half of what is left is the browser compiling about 1,000 functions of the engine, each at its first call. Chromium's cache of compiled code never engaged,
even with each file stored under its own address, and keeping `wasm-opt` from inlining had no gain that we could see. So a prepared phone shows its last list meanwhile.
The price is a second copy of twelve previews, which is rewritten whenever the list changes, and dropped when the phone is short of room.

A linker of our own in `build.rs` would need no committed bundles, but it would have to get cycles, live bindings and top-level `await` right. The engine is committed already, so esbuild's output joins it.

A text takes three commits and two round trips to the gateway, and we kept them all, as each commit is what lets the next packet leave. The waste was around them.

- The page drew "Waiting to send" just when it had to relay the gateway's first answer, which then waited up to 40 ms under the brake. It now draws that only after 200 ms.
- The composer was emptied before the command was posted, and the page asked for a conversation and then for its changes, one after the other.
- SQLite compiled each statement with a `LIMIT ?` anew, and read the file's header from the browser at each query. Each turn asked the browser whether the store was still there, and each commit flushed the journal's zeros.

Building the engine with `opt-level = "z"` saves 88 kB of 1,164, which is 0.14 s of a first load. It was not taken, as it would slow all the cryptography by an amount that we did not measure.

The brake was weaker than we thought. Stopping the browser for three quarters of the time slowed a loop 2.5 to 2.7 times on a quiet machine, so the measurement now finds its own setting.
At that weaker setting and on a quiet machine, the work above took the start from 2.32 s to 0.52 s (1.18 s for the engine's own list), and Saved from 143 to 104 ms on a walk-up phone and from 132 to 100 ms on a prepared one.

## WebKit

WebKitGTK 2.50 was tried outside CI. The walk-up page sent a call, showed the answer and outlasted a reload. That build has no private file system and no WebRTC, so the prepared app said that the browser can't keep its data.

## The page, measured

The phones' figures are of a release build, on a 32-core EPYC that ran nothing but these benchmarks, up to four at once. Run each in `crates/resident/page/phones`, after this:

    cargo build --release -p harbor -p harbor-bench --bins --example shelter
    export HARBOR=$PWD/../../../../target/release/harbor

### One phone

    ./isolate.sh node measure.js

Chromium is behind one deep queue at 5 Mbit/s. Its own throttle spares workers, so the whole browser is stopped for most of every few milliseconds, until a test loop runs four times slower. A real phone may differ either way.

| | target | median (range) |
| --- | --- | --- |
| Walk-up, from first load to the first form, of 5 | 1.5 MB | **1.63 MB** of files and their headers, as `harbor-phone-access`'s test counts them. 3.4 s (3.3 to 3.5) |
| The same, until a script has had an emergency saved | 5 s | 4.2 s (4.1 to 4.3) |
| Prepared, offline start with 10,000 messages until the last list shows, of 5 | 1.5 s | 0.86 s (0.81 to 0.87) |
| The same, until the engine has started and drawn it afresh | | 1.8 s (1.7 to 1.9) |
| Send until Saved, walk-up, of 40 | 0.2 s | 0.14 s (0.10 to 0.18) |
| Send until Saved, prepared, of 40 | 0.2 s | 0.13 s (0.11 to 0.43) |
| Walk-up again, beside 50 downloads that fill the Wi-Fi | No delay | 0.17 s (0.14 to 0.20), **which is 0.03 s more** |

The times here and for a crowd are of 0.3.0, whose first load was 1.32 MB. On a machine with a load of 77, 0.5.0 showed its first form after 4.1 s, and had the emergency saved after 6.0 s.

`./isolate.sh node first-look.js` has a Wi-Fi of 600 kbit/s, an alert, 20 notices and no brake. In five runs the first screen showed them all after 1.3 to 1.9 s, against a target of 2. A call that was sent there had its desk's answer after 22.4 to 23.0 s, nearly all of which is the engine's download. That was a development build, on a machine with a load of 165.

`./isolate.sh node distant.js` has a round trip of 200 ms and no brake. The phone showed its first form after 2.9 s, and the desk's answer to its call after 3.1 s in all. The target is 8 s.

### A crowd

    ./isolate.sh "$(dirname "$HARBOR")/examples/shelter" "$HARBOR" CASE

These phones are not browsers. Each fetches the page over six connections, through a tunnel device with a round trip of 30 ms. Each figure is of one run.

| `CASE` | what is timed | target | result |
| --- | --- | --- | --- |
| `crowd 60` | 60 phones load the page at once | 5 s | 0.9 s |
| `crowd 60 --mbit-s 50` | The same on a capped link | 1.3 times its limit | 1.10 times: the first in 0.8 s, half in 7.4 s, all in 13.5 s |
| `crowd 60 --mbit-s 5` | The same | 1.3 times its limit | 1.15 times: the first in 3.0 s, half in 73 s, all in 141 s |
| `models 620` | A new phone, beside downloads of the text model | 2 s | 0.65 s |
| `stalled 3000` | A new phone, beside stalled readers | 2 s | 0.3 s, and the same with `--hosts 3000` |
| `silent 4300` | An emergency, beside silent connections from its own address | 1 s | 0.23 s |
| `files 2000` | Apps attach on loopback, each with two 60 kB files waiting | 128 MiB, and given back | From 18 MiB to 63 at most, 47 once they are idle, and 24 once they have left |
| `files 2000 --channels` | The same over data channels | The same | 91 MiB for as long as they stay, and 28 once they have left |

With no files (`--each 0`), the idle apps take 34 MiB, or 64 over data channels. A channel that has carried a file keeps the room that its SCTP queues grew to, but none of the file's bytes.
At this round trip, downloads left a median of 29 ms in the queue at 50 Mbit/s (p99 67 ms), and 24 ms at 5 Mbit/s (p99 211 ms).

### A laptop

`MESSAGES=10000 node --test browser/long.test.js` opens a conversation of 10,000 messages in 40 to 65 ms, with a release build. `CALLERS=5000 node --test browser/crowd.test.js` loads a desk with 5,000 open calls
in 0.6 s, and exports its log in 2.8 s. In both, a search or a click takes at most 0.3 s. These were timed with 0.2.0 on a busy machine.
The second also times the queue, a search and the road map, whose target is 0.2 s. With a development build at a load of over 80, they took 0.23 to 0.25 s, 0.31 to 0.40 s and 0.18 to 0.41 s, and no less with 210 calls. `harbor app calls` took 0.64 to 0.76 s, against a target of 1. Run them in `crates/resident/page`.
