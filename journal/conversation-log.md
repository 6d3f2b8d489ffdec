# Naming a message apart from its envelope

## The problem

Up to 0.4.0 a message was known by its envelope. A restore at either end changed the keys, so it began a new series and renumbered all that was unsettled. Series, places, seams, salts and a line for locked mail existed to undo that, and 14 known issues were in them or beside them.
A model that wrote none of the product sketched marks, numbers and parents, and tried four rules of order in a Python model. It found that links find a fork but can't order it, and that a function of the set received is worse than insertion, as it forgets the order of arrival. We built its rule, and ported that model as the test of the real log.

## Nothing is discarded on 15 bits

In the sketch, the same words with the same mark in two lives were shown once, one time in 32,768.

| option | bytes by radio | verdict |
| --- | --- | --- |
| A salt on every message | 7 always | Dearer than 0.4.0 |
| The name only in the tag's input | 0 | A restored recipient has lost the name, and could open nothing |
| The gateway vouches that a start is no copy | 0 | The other life may be across a partition |
| A name until a receipt confirms it | 3, then 0 | Built |

Two things were missing from that. Whether a draft is named has to be stored with it, or its two lives give it two fingerprints. And two confirmed starts can still meet at one offset, so the recipient refuses to confirm the second, by inverting the receipt's digest. That costs no byte.
A discard now takes the same words and 37 equal random bits. A test plays 600 lives that all write "ok", among which some marks do collide.

Two lives still share a key one time in 65,536 where they use one number under one ratchet. That envelope stays with the node, and needs its sender. Each further bit would cost the recipient 38 bytes for every message.

## Keeping no trace of the words

The fingerprint first covered the body, so a thief with a device could test a guess at an erased text, which 0.4.0 didn't allow. The body was there for an app that resumes from a snapshot of its memory, and writes before it notices that its link is dead.

| option | verdict |
| --- | --- |
| Leave the body out | That app's new words are discarded, and confirmed |
| Name a draft at admission, which proves that the link is alive | A copy of the disk from between the draft and its admission shows it twice |
| A random check on every message | 4 bytes more on each |
| Hash the body under the message's own key, when the draft is written | Built. It costs no byte, and another key's envelope states the result |

The last has two holes, as the recipient keeps a key that was never used. A draft that waits behind another may get another number, so it has a random check, for 6 or 7 bytes where 0.4.0 paid 7 to 9. A draft that a handshake overtakes names its old ratchet, and the recipient deletes that key too.
With no ratchet there is no key to delete, and a guess can be tested as it could in 0.4.0.

## What failed in the order

The test has 868,812 cases. Each row is what it found before the next change.

| rule | above an ancestor, with right dates | with wrong ones |
| --- | --- | --- |
| A gap is one block, and dates may override lower numbers and refuse a gap | 32 | 2,544 |
| A gap is cut at the new line's parent | 0 | 2,512 |
| Dates override a lower number only if it is of a told restore | 0 | 992 |
| Dates refuse a gap only after a told restore | 0 | 0 |

We had hoped that right dates would give the true order whenever all messages came. They don't: a line that has taken a place in another life's gap can't move. They do if no life's own messages cross, and the test asserts that.
Closing a gap when its last message turned up elsewhere left phantom gaps in 1 of 500 random stories. Now a gap goes when it leads to no message that lacks its parent.

The sketch kept marks of different starts 16 apart, so that nearness would be proof. Names make that needless. It also stated each start's first parent, which we leave out by radio once that parent is confirmed.

## Lines do move

"Lines never move" left a text above its own ancestor in 115 of 300 long stories, as a guess had to be made before the links came. Now each arrival's proofs are checked, and a wrong pair is turned round with its kin.

| rule | of 3,100 long stories, those with a text above an ancestor |
| --- | --- |
| A parent is any line with that mark within 16 numbers | About 80. Chance likenesses made cycles |
| It must have the very number, or be the twin of a copy that has | 1, where a bare message had taken another start's name |
| The same, whatever its name | 0 |

Folding had to change too: a folded line has consecutive positions, so that it can move, and dividers no longer count toward the 256 starts. 14,400 random stories between two real clients, by radio too, then had none.

A restored reader put an undated text from an old copy into a gap that it doesn't show, above newer texts. An app's first start has known marks from number 1, which decides the trial that found it. Otherwise the age decides, under a notice, as [nothing can](../docs/limits.md#backups-and-devices).

## Receipts

We first meant to settle forks in the handshake, by trimming runs. But a recipient that has linked two lives wrongly would then need a handshake for every receipt. So a message that is sealed again gets a receipt of its own, and its run begins anew there.
Its envelope is an introduction under the lasting key, which any life can open, so none needs a third.

A fault seed showed an older loss. A text under an alias's key never opened at a recipient who had forgotten the alias unawares, and its answer said that all was well. An offer now says that its oldest message is aliased.

## Three restores

[The first try](bugs/third_restore_steps_back.md) failed because a note that outbid another kept that one's time. It now has the later of the two times. A signed note of a higher era that is dated before ours, and is no take-over, is tested before it is believed.

## Cost

`storm` on `grid`, seed 301, with `--modem sx1262` in the simulator, one run each:

| | session bytes a message | airtime, s | emergency p99, s | the simulator's memory, MB |
| --- | --- | --- | --- | --- |
| 0.4.0, apps never restarted | 1.06 | 14,129 | 2.99 | 989 |
| The log, apps never restarted | 3.06 | 14,246 | 2.85 | 1,147 |
| 0.4.0, apps restarted by the timeline at 0 s | 5.90 | 14,396 | 3.05 | Not measured |
| The log, apps restarted once | 5.23 | 14,502 | 2.97 | 1,216 |

A restarted app of 0.4.0 paid 4 or 5 bytes on every message, and 7 to 9 more on a draft that had waited. In a storm most starts are unconfirmed, so real apps seal a little less there, and this one run still took 0.7% more airtime. The memory is the 700 bytes of keys that each message leaves with its recipient. `three-days` was not measured.

The other lengths shift every saved trial. Trial 54005077 passes, but with two of six seeds for its dice a file of 3 KB waits behind a store of 32 KiB that a visitor's copies fill. That looks like [the open part of its bug](bugs/bulk_never_reaches_radio.md). Under 0.4.0 none of four did.
