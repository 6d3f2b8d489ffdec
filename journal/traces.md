# Telling an app what it has forgotten sending

## The problem

Three open bugs had one cause: an app that goes back in time has no word of what it sent meanwhile. It [reported no expiry](bugs/forgotten_message_expires_in_silence.md), [called a file refused that had gone](bugs/copied_draft_called_refused.md), and [ended a request that it had forgotten](bugs/put_back_app_ends_forgotten_need.md).

## The options

These were reckoned, and only the last was built.

| option | why not, or why |
| --- | --- |
| The node that saved a message tells its sender when its copy expires | It can't check a receipt that rides on a reply, so it would report delivered texts. It also doesn't know the home of a sender who has left |
| The restored app asks each reader what they have | A reader knows nothing of a text that never came, which is the very case |
| The roster gains a piece for each message | A busy resident would push out her own list of conversations, and each piece is mailed as a text of its own |
| The piece is left only by an app that has made a backup | That spares most apps the writes, and misses every copied folder |
| One piece that lists all, and that takes its predecessor's place | Built. The node needs one rule, on the piece's first byte |

A node that the resident has left keeps a stale piece, which lists messages that were confirmed later. So pieces have stamps, only the latest counts, and a later one takes a report back. The line says only that this app has seen no receipt.

## What failed

- Receipts were first checked in their conversation. A random test showed that a restored app may have given that handle to another, or have dropped the forgotten one after the first receipt. Each receipt is now tried for everyone whose listed numbers fit it.
- A piece first went with every change. With 64 messages unconfirmed, that is about 5 kB to the node's mirror for each further text, so we gave pieces a pace. [That made reports false](bugs/delivered_texts_reported_forgotten.md), so they go at once again, and the node holds back its mirror's copy on a slow way.
- The same test found that [a first restore erased forgotten contacts from the roster](bugs/second_restore_lifts_block.md), as a tester did at the same time.
