# The app acts only on what was seen, and works when the device is full

Measured with a release build and headless Chromium, on a 32-core AMD EPYC at a load of about 45. Where an option has no number, it was not built.

## Closing an emergency

Tried as a new user would, the first page lost emergencies in four ways: a double click on "Mark as handled" landed on "Block", the same button closed
one that had come a moment before, "Clear messages" erased open ones, and a window without the focus read them. Each acted on "the conversation as it is
now", where the person meant "what I was looking at".

- **Close all that have been on screen for some seconds.** Fewer clicks for a caller who repeats, but it rests on a guess about attention.
- **A button in each bubble.** A new emergency scrolls its own button to where the last one's was.
- **One button, beside the words of one emergency, that names it by id.** Chosen. A question that replaces another takes no answer for 0.9 s.

Double clicks are stopped once for the whole page, in `presses.js`, and the commands are idempotent besides: the copy that "Send again" makes has a label that
follows from the original's. Read marks name the lines in sight.

Handling is no change of a message's revision. If it were, `harbor app follow` would print each emergency again, and a script that pages someone would page twice.

## A full device

A call for help needs a commit: sealing it uses up a key, and the key must not be used again after a crash.

- **Carry on from memory.** After a restart the app would reuse message numbers, and it could confirm nothing.
- **Free pages inside the database.** The rollback journal needs room too, and `secure_delete` journals the very pages that are being freed.
- **A reserve file, deleted when a write fails.** Whatever filled the device takes that room at once.
- **A reserve file, given back in steps.** Chosen. The test refills a 32 MiB tmpfs before every send.

A file that can't be stored is left unanswered, so that the node keeps it. That holds up the texts behind it, so the app attaches anew every 30 s, and is handed texts first.

## Search and the queue, without an index of words

A full-text index keeps the words of erased messages until it is merged, and needs a tokenizer for Chinese. So a search reads every message, folding case and accents as it goes.
A throwaway script wrote 100,000 texts, half of them Spanish with accents, from 5,000 callers with one open emergency each, straight into a desk's database:

| from the action to the page | ms |
| --- | --- |
| Reload, until the queue shows | 285, 173, 202 |
| Mark as handled | 91, 80, 94 |
| Search that reads all 100,000 | 166, 153, 133 |
| Export 5,000 calls | 1,211 |

## Drafts

A browser's storage belongs to an origin, and `harbor app` takes a new port each run, which another program may get next. So drafts are in the app's database.
That is a synced write, made after a pause in typing, and the tab's `sessionStorage` covers the pause.

## HEIC

Only Safari decodes it. Of the Rust decoders, `heic` is AGPL and `heic-rs` is MIT or Apache. With `heic-rs`, a 12-megapixel photo reaches the dialog in 1.9 s. It is left out of the
phones' engine, whose first load is tight. A file with no colour box is taken for limited range: libheif's (200, 30, 30) came out as (228, 37, 14).

## A photo's time by radio

In the demo's village with its fiber cut, from one end to the other, until the receipt. The nodes changed between the two pairs of runs.

| estimate from | 5,000 bytes: said, took | 24,000 bytes: said, took |
| --- | --- | --- |
| The plan: one modem's rate within its duty cycle | 152 s, 65 s | 727 s, 303 s |
| The gateway's router, asked for that size. Chosen | 56 s, 75 s | 267 s, 317 s |

The plan knows neither the hops nor how much duty is in hand. The router's estimate was not tried under a storm's backlog.
