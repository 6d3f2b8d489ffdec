# Bundles that are larger than a window

## The problem

A bundle started again with each session. One that was larger than a planned window was accepted and never crossed it,
and one that needed over half of it might not. The fault trials hid that by keeping bodies to half a window. With that
cap removed and nothing else changed, 43 of seeds 1 to 10,000 failed in place of 26, and seed 7291 never ended.

## Options

Only the last was built. The others were set aside by reasoning, and have no measurements.

| option | verdict |
| --- | --- |
| BPv7 fragments, each in custody | They can take different paths and outlast a restart. But the store, dedup, repair, the radio and mailboxes would all have to know of parts, and some node must gather them |
| The app cuts a photo into messages | It doesn't know the windows on the way, each part needs a position and a receipt, and an 8 KiB text has the same problem |
| The receiver keeps pieces on disk | It outlasts the receiver's restart, for a new record type, a claim on the quota and writing each photo twice |
| The sender starts at zero, and is told to skip ahead | No list at the start of a session, but each call wastes a full send window: 2 to 3 kB of a 9 kB call |
| The receiver keeps pieces in memory under the bundle's hash, and lists them when a session starts | Chosen. Custody, the store and the node don't change |

The sender already cut bulk into pieces so that emergencies could pass. Long texts are now cut too.

- **The id is a hash of the whole envelope.** So any copy goes on with a remnant: after the sender's restart, or a repair
  that replaces the first copy. A false piece can't become part of an acknowledged bundle, and a false list can only make
  the sender skip bytes that the receiver then misses, and refuses.
- **Eight remnants for a link, not one.** The node routes its bundles afresh at each call, so another may go first.
- **A whole bundle stays a remnant until its mark has been read.** Otherwise one that ends just as the call does is sent
  in full again and again. It is handed to the node again, as the node may have let it go meanwhile.
- **The ticket is checked before the last transfer.** A repair that reaches the port voids the handover under way. The
  photo would have crossed once for nothing, and then again.

The price is that a receiver which restarts between every two calls never finishes a photo that needs both.

## The planner

A turn spans calls, and each lane has its own ledger. With one ledger, a photo that booked twelve calls would have made a
text "not ready" for all twelve. A 100 kB photo takes 12 calls of 15 s at 9,600 bit/s, which is 9 kB of the 18 that the
rate allows. About 5 s go to dialling, the handshake and link state, an eighth of the rest to framing, and the last piece or
two are lost as the call ends. The planner counts on 13 kB, so admission refuses only what surely can't arrive.

## What else the trials found

| symptom | cause | fix |
| --- | --- | --- |
| Seed 7291 never ended | A photo had no contact, so its node sent it to the next heir, which was itself. As heir it asked whether the home was back, for a text of 100 B. It was, so the photo went home again, and no time passed | Every bundle has a turn, however late, so size can't decide whether there is a way |
| In seed 8649, no ordinary receipt crossed one window for 9,600 s | Receipts went behind texts, repairs are texts, and each late receipt made more repairs | Repairs go behind receipts |
| A link at 9,600 bit/s with no planned loss dropped in the middle of each busy call | A full packet takes 1.25 s. After a pause of up to 1 s, that passed the 2 s of silence | The limit includes one packet's time |
| On a window of 6 s in every 12, a photo got 21 kB a call | Sessions under 10 s counted as flaps, so the dialler waited 8 s and caught only the end of each call | A planned window is never held down |
| In seed 221209, photos went from a port to an heir and back at every call | A searching bundle that was still there after one period took the window for dead, though it had opened | The wait counts from when the link last dropped |
| `full-stores` seed 3 missed its 900 s after an unrelated change | So did 7 of the first 24 seeds before any of this work. A node with two modems kept mail for the one that had spent its duty | It prefers the other, among equally short ways. Misses fell from 28 to 16 of 64 seeds, so the story is still marginal |

## Repairs in a scarce window

A copy that reaches a port which still holds the first merges with it, so copies of what is queued cost the window
nothing. The waste is in copies of what has crossed and has no receipt yet. Two cures were tried on a link that carries
9 kB every 300 s: sending repairs behind receipts and first copies, and a floor on repair's wait of two rounds of the
windows plus half the message's age ([experiments/windows](../experiments/windows/README.md)).

| | 20 texts of 4 kB each way: all settled | needless copies | a 50 kB photo behind 12 texts for an absent recipient: settled |
| --- | --- | --- | --- |
| Neither | 6,710 s | 41 | 7,604 s |
| The floor | 8,210 s | 59 | 10,305 s |
| The order (chosen) | 4,010 s | 8 | 7,905 s |
| Both | 4,010 s | 6 | 10,305 s |

The floor was the first guess, and did harm. The likely reason is that early copies merge at the port for nothing and
still raise the back-off, so without them the later and costly ones come more often. On the 65 trials with a slow window
and no radio in which the four differed, the mean time to settle was 1,906, 2,051, 1,819 and 1,992 s, in the table's order.

## Results

The trials' bodies have no cap for windows, and seeds 764, 7291 and 8649 pass.

| seeds | commit | played | failed |
| --- | --- | --- | --- |
| 1 to 10,000 | 7a3ce53, and again at ca0838e | 10,000 | None |
| 50,001 to 60,000 | 7a3ce53 | 10,000 | 52249, a spin in the radio's dispatch; 54259, a gap marked missing too late; 59926, a full store |
| Those of 60,001 to 100,000 that have a window | Between the two | 7,222 | 84305, two radios that retry in step |
| Those of 200,001 to 230,000 that have a window | fc828ce | 5,302 | 221209, as above |

Only the last is caused by a link or a window. But the draw doesn't bound a trial's bytes by what its windows carry in
the calm. Seed 55649 sends 478 kB one way through 15 s in every 900, and settles at 65,607 s of the 86,400. A rarer seed
will ask for more than its window can carry.

The reference `ferry` workload, seed 1, has no photo that is larger than a call. The later build also has other changes
to the radio and its routes.

| | before | after |
| --- | --- | --- |
| Refused | 1,164 | 1,169 |
| Bulk in the burst, p50 and worst | 3,972 s, 7,585 s | 4,056 s, 6,612 s |
| Texts in the burst, p50 and p99 | 1,272 s, 2,168 s | 1,282 s, 2,151 s |

`harbor bench relay` on a crowded machine gave 5.0 µs of CPU a bundle before, and 5.1 µs with resuming. Those are means
of five runs that ranged over 0.5 and 0.7 µs.

## Not done

- The planner doesn't know how much of a bundle has crossed, so it may start it afresh on another link.
- Bundles still cross another make of bundle node whole, and the planner doesn't know that.
- Marks wait behind the data that goes the other way, so a slow link that is busy both ways carries a fifth less.
