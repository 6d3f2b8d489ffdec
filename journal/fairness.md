# Who gets the air

## The problem

Queues served each lane oldest first, and only emergencies had an allowance, for each key. In `pests`, one resident sends 8 MB as texts and
another flags junk under 200 keys. At 84784fc, on the `ideal` modem, that took the p99 of texts from 1,808 s to 11,858 s, and of later
emergencies from 3.7 s to 248 s.

Relays don't know who sent a bundle, and a sender's name on each would cost bytes on every hop. So the origin decides, with
[virtual clocks](../docs/internals/node.md#fair-shares), and relays only sort by due time. An ordinary burst carries no stamp: on the first seven minutes of
three coasts, at most 3 bundles in a run were deferred.

## Options

`harbor sim --modem sx1262` at b953071, seed 1, stopped at 7,200 s on `grid` and 14,400 s elsewhere. "Never" is past that. The losers are in
[experiments/mail](../experiments/mail/README.md).

| design | map | texts' p99 | emergencies' p99 | later emergencies' p99 | receipts' p99 | airtime |
| --- | --- | --- | --- | --- | --- | --- |
| No pests (`storm-third`) | `grid` | 2,109 s | 3.2 s | 7.7 s | 6,424 s | 25,275 s |
| | `shore` | 1,944 s | 5.3 s | 525 s | 7,466 s | 35,107 s |
| | `mesh` | 10,974 s | 250 s | 330 s | never | 49,652 s |
| Oldest first, with each key's allowance | `grid` | never | 77 s | 2,258 s | never | 40,803 s |
| | `shore` | never | 135 s | 5,349 s | never | 101,294 s |
| | `mesh` | never | 922 s | never | never | 55,827 s |
| Clocks and pools that only defer | `grid` | 2,772 s | 24 s | 5.3 s | never | 37,847 s |
| | `shore` | 4,037 s | 97 s | 8.1 s | never | 98,131 s |
| | `mesh` | 14,288 s | 2,544 s | 252 s | never | 56,468 s |
| Excess also travels as bulk | `grid` | 2,574 s | 24 s | 5.5 s | never | 30,649 s |
| | `shore` | 2,697 s | 77 s | 7.3 s | never | 80,868 s |
| | `mesh` | 12,127 s | 161 s | 170 s | never | 53,127 s |
| And waits at its origin while the air is busy (chosen) | `grid` | 2,574 s | 18 s | 6.5 s | never | 29,686 s |
| | `shore` | 2,631 s | 59 s | 6.5 s | 8,169 s | 56,952 s |
| | `mesh` | 13,161 s | 345 s | 195 s | never | 53,351 s |

Deferral alone orders a lane, and junk in the texts' lane still sits above everyone's receipts. As bulk it still spends duty on hops that are idle
for a moment. Holding it back matters on `shore`, and not on `mesh`, where the three do about as well. The chosen design's texts take 1.22, 1.35 and 1.20
times as long as with no pests. The 525 s on `shore` with no pests is not traced.

Emergencies in the burst are still slowed. A flood's first round is 200 first calls, which nothing can tell from a real disaster at that gateway.

## A second call

Every call within an hour of a key's last drew on one pool, which a flood of keys keeps empty. In `pests` on `grid`, seed 82, three residents at that gateway called in the burst
and again 40 minutes later, and travelled as texts.

| option | verdict |
| --- | --- |
| A pool for each count of calls | Each adds to what a flood may send |
| A key's first 320 B in an hour are a first call | Chosen. One long call took that much already |
| The pool stops a key sooner, the more it has called | Chosen too, for long second calls. The pool's rate is unchanged |

The slowest later emergency went from 528 s to 6.2 s. A second long call in the flood's first ten minutes still can't be told from the flood's own.

## Bulk

A photo is refused while texts on its way wait over a minute, or bulk over half an hour. We first went by the bulk's backlog alone. That refused 49
photos in `storm-third` where 84784fc refuses 395, bulk took 28% of the air, and the texts' p99 was 2,474 s. With both limits it refused 379, and the
p99 was 2,181 s.

## Wrong guesses

- We blamed the junk when `pests` first gave 5,788 s, and halved what it may send. That gave 5,707 s. The router was turning bundles back under the load, and the fix was there.
- A lane can't follow from the deferral, since a deferral also cancels an app's claimed age. A text written offline three hours ago would have become bulk. Hence `Standing::Excess`.
- Each emergency earned a reply, which earned a reply. Two keys could call each other for ever, so replies have a pool too.
- Reserving room at admission let 9,500 requests fill an empty node. Without it an admitted message may wait in its app, which loses nothing.
- Urgent receipts that a full neighbour refused tried again every 15 s, by radio too. In seed 8010918 the refusals used the duty that the neighbour needed to empty its
  32 KiB store, so receipts were still missing after a day. By radio they now back off as texts do. Emergencies still try every 15 s, and could do the same to a store that they find full.

## What it costs

A sender of more than about 31 KB at once waits for spare duty even when nobody else wants the air, and that can take hours. The table of clocks now has
every sender who needed the air lately, and not only callers. It stays under 1 MiB.
