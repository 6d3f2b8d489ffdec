# Hidden terminals: a schedule or contention

## The problem

Volunteers put a whole region on one frequency, where each modem hears those within 6 km. Slots and carrier sense then protect
nothing from a sender that is two hops off. In `storm-third --map mesh` the emergency p99 was 372 s, and 44% of the air was resent. A town
on the `shore` map has the same trouble in small: its hilltops can't hear each other, and all send to its gateways.

The plan knows every position, so it could give each modem a time in which nobody near its neighbours sends.

## A schedule

[experiments/schedule](../experiments/schedule) colours the plan so that no two modems within two hops share a slot, and plays the
burst's emergencies over it. It is kind to the schedule: clocks are perfect, no other traffic exists, answers ride free, one frame may
address several neighbours, and an island uses all of its gateways' slots.

| slots | frame, B | cycle, s | 240 modems: median, p99, s | 720 modems |
| --- | --- | --- | --- | --- |
| One each, about 60 in all | 64 | 13 | 30, 374 | 45, 574 |
| | 100 | 18 | 25, 313 | 35, 412 |
| | 200 | 34 | 32, 249 | 32, 340 |
| As many again for the gateways | 64 | 26 | 11, 576 | 6, 205 |
| | 100 | 37 | 8, 439 | 6, 145 |
| | 200 | 67 | 9, 371 | 7, 156 |

A modem has about 60 others within two hops, so it speaks once in 60 slots whether or not they have anything to say. The few relays next
to a desk carry most of the load, and get no more than a mast that nobody uses. The plan doesn't say who will be busy. Nodes also
share no clock once the fiber is cut.

## Contention

The real carrier, on an SX1262, with all of the emergencies and a twelfth of the other messages, one run each. The router had a trial
fix for the loops that are described below. The variables `T_*` of commit 6f2036e set most of these values.

| design | mesh p99, s | `shore` seeds 11, 12 and 14 |
| --- | --- | --- |
| Emergencies go without asking, and back off | 106 | 7.3, 5.2, not all by 200 s |
| They ask first after a miss | 72 | 7.7, 4.6, 15.9 |
| They ask first throughout a wave | 57 | 8.2, 5.4, 16.6 |
| That, but one who hears a poll doesn't leave room for an answer that it can't sense | not all by 260 s | 8.4, 6.5, 13.4 |
| They ask for 10 s after a miss, and texts back off for whole turns | 52 | 7.3, 5.3, 9.9 |
| That, with longer quiet, and emergencies back off up to 2 s in place of 4 | 27 | 6.5, 3.4, 14.8 |

We chose contention with RTS and CTS, asked for only while polls are being missed. A request costs 0.17 s a hop, which a
calm town should not pay. It needs no clock, and gives the air to whoever has traffic.

**What bounds it.** The router of 1371b57 counts on a neighbour's fiber until it hears otherwise. With it, four simulator seeds of the mesh gave
67, 79, 124 and 164 s. Counting on no neighbour's fiber gave 35, 40, 54 and 85 s. With all of its messages, `storm --map mesh` gave a median of 21 s
and a p99 of 281 s, so at 720 modems a schedule with more slots for the gateways may well win.

## What failed, and wrong guesses

- **Hidden senders all start when an answer ends, so their slots should be as long as a request.** With four such slots, `shore` seed 14
  went from 12 to 30 s, and the mesh from 31 to 33.
- **A short back-off would do for texts.** A node at the rim polled every 0.6 s through a turn that it could not hear, spoiled that turn,
  and then took its neighbour for dead. Nine contacts went down in 25 minutes of `storm-third --map shore` seed 4. With back-off of up
  to a minute, and a minute's patience, none did.
- **News gets through.** Four frames in five collide somewhere on the mesh. A node that misses a gateway's word that its fiber is cut
  sends it emergencies, and gets them back. Such loops, and not collisions, made the longest waits.
