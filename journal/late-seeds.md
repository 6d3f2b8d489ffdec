# The seeds that took a day

## The problem

Of 100,000 fault seeds, two settled after the 24 hours of calm, and three saved trials were near or past that. All had a channel at 1% duty, and we had put it down to that.
Listing every submission, repair and frame showed that much of the air was wasted, for reasons that had nothing to do with each other.

One history says little, as any change redraws it. So each design was played on the slow trials with several seeds for keys and losses.

## Causes

| trial | what the trace showed | now |
| --- | --- | --- |
| 9065868 | Health reckoned a frame's preamble as 24 bytes. At 50 kbit/s with a preamble of 300 ms, reports took most of the duty | A segment states its framing, and health and the router's news are charged it |
| 3033701, 6051804 | Handshakes had 2.7 times the bytes of all messages. The outlook was to the home, which was near, so offers came as over IP, and a renewal every hour. Each receipt began their doubling again | The app asks about the way to the resident, and spaces offers by its oldest unsettled message |
| The same | With frames of 32 B, each urgent receipt had a turn, a poll and an answer of its own | An urgent turn holds 320 B |
| The same | Probing copies of emergencies began at 100 s, where a hop takes an hour | They wait for at least 32 copies' worth of duty |
| The same | A request and its answer cost two data frames, and a quarter of the allowance stood idle after the wave. With all else mended, the mean was 18.9 h and the worst 26 | There a turn asks first only after three misses, and no forecast adds to the reserve. The mean is 14.0 h, and either alone gave 17 |
| 12023101 | A long text was resent under a backlog, and its debt at 5% held up the next for 7 idle hours | A debt is paid at the share that holds now |
| 9082119, 12004737 | The sender's home was destroyed with 20 or 30 texts on it. The shelter saw no loss on its own way, waited out the backlog, and then sent one an hour | A dead node that a sender came from is evidence. Repair has 25% then, and on idle air |
| 12000382 | A burst's frames were charged only as they left, so repeats overran the duty. The gate held one, the modem counted as failed, and a text of 7 kB began again, eight times | What the modem holds is counted |
| 12001966 | Everyone was at one node, but the home was dead, so the offer after a restore waited 6 h. Reviews at doubling times made that 10.6 | The way is known to be fast, and reviews are at most an hour apart |

9038575 was the simulator's fault. It kept the earliest time to stop that it had ever been given, so a restore could not put that off.

Fresh seed 12010674 was worse than late. A sender's excess was held again whenever it was routed again. A closing window gave it back, the hold lasted as long as the window's period,
and it was let out in the last two seconds of every call until it expired. It is now held once.

12045540 never arrived either, in 221bba6 too. A keeper's small store was 71% full with the mail of someone who had left, and refused a photo that it had only to pass on to the next gateway.
A bundle that can leave at once may use the reserve, and that now includes one that a keeper forwards.

Hours until all had settled, with `harbor faults --replay`, and with 11 more seeds in `trial.toml`:

| trial | 221bba6 | now | 11 more seeds |
| --- | --- | --- | --- |
| 9065868 | 27.3 | 3.5 | 3.1 to 4.6 |
| 9082119 | 30.7 | 10.2 | 8.2 to 11.3 |
| 6095419 | 20.1 | 12.0 | 9.1 to 12.2 |
| 6051804 | 24.0 | 13.7 | 8.8 to 19.8 |
| 3033701 | 31 | 19.1 | 11.1 to 17.2 |

## What was tried and dropped

Each is the mean hours to settle, over three to six trials with four to ten seeds each, against the design of that moment. A difference under one hour is noise.

| change | before | after | why not |
| --- | --- | --- | --- |
| No offers when receipts stop | 15.7 | 13.2 | A restored app would never recover. It shows that they still cost 6 h in 6051804 |
| One early offer for each message, and then one every 6 h | 16.0 | 15.5 | A lost offer would cost an emergency 6 h |
| Silence counts only after the last receipt's round trip | 13.4 | 13.0 | Noise |
| A backlog explains an emergency's wait too | 15.7 | 13.7 | In a storm, a lost emergency would wait for the texts |
| A backlog explains at most 6 h, not 12 | 13.0 | 13.1 at 4 h | Receipts may yield for 6 h, so such copies are needless |
| Repair has 50% or 100% of idle air | 11.0 | 10.7, 10.5 | The air was seldom idle |
| Receipts and bulk leave nothing for unforeseen texts | 14.3 | 14.2 | 3033701 rose to 36 h on one seed |
| A third as many probes of dead neighbours | 14.3 | 14.1 | Noise |

What is left in 3033701 is its traffic. Its relays send 100 frames an hour, and its mail goes to a keeper three hops off and back.

## Five more, in 103,000 seeds at 2ffa290

| seed | what happened | cause | now |
| --- | --- | --- | --- |
| 20096996 | A radio node could send, and got no mail for days | Two neighbours called it dead, and were then destroyed. It would have spoken up, but it got no answer from two other dead nodes, and so took itself for mute | It keeps quiet only if a twin stands in for it |
| 20097579 | An RNode sent 6.4 s in a window that allows 6 | Its host can only estimate when a frame has left, and on a crowded channel that is early. We inferred this, and did not trace the frames | Such frames count for longer |
| 20029807, 20302978 | A message was never accepted | Its node's store of 64 or 32 KiB was full of mail for residents who never came back | Open |
| 20089600 | No desk showed a call | Not traced. Its caller's node has a store of 32 KiB, which was 71% full | Open |

After the two fixes, 100,000 further seeds gave one more that was never accepted (21081573), and two that were only late and that we did not trace (21051351 and 21096015).

The open ones fail at 221bba6 too. A higher threshold would only move the first kind, since an origin must keep its own copy of what it accepts. The cure would be to leave that copy with the app when the store is full.

## A link that is open for 15 seconds

Seed 99001985 settles after 30 hours, and loses nothing. Its region's halves are joined only by a satellite link of 9,600 bit/s, with a delay of 300 ms, which is open for 15 s in each 900. That is at most 18 kB a call each way.

| in 117 calls | one way | the other |
| --- | --- | --- |
| All bundles, kB | 711 | 691 |
| Of that, repairs | 101 | 125 |
| For each call, kB | 6.1 | 5.9 |

No message is shown in a call's first 4 s, which go to the dial and the handshake.
Two files of 124 kB in all also crossed to their recipient's home and back. At least one had been delivered by a shortcut, and no release follows a copy in transit.

A fifth more in each call would bring it within the day. We guessed that the window of 2 KiB stalls behind the other direction's pieces. But on a later build, which takes 28.3 hours, 3 and 4 KiB took 29.0 and 31.0, and with 6 KiB a receipt never came. The trial stays open.

## The cost of a seed

A quarter of the seeds played the whole day, nearly all of it heartbeats, and took nine tenths of the time. The profile of such a day is flat.

| option | verdict |
| --- | --- |
| Stop once all that must arrive has | Weaker. Mail for someone who has left is what exercises terms, repairs and heirs for a day |
| Stop when no node holds a bundle | Saves the trials with a plan. A receipt that no app can open stays for its lifetime, so restores still ran on |
| Stop when no node has a bundle to send or repair, and an app has answered for all that waits (06a2d37) | Trials with a restore take a fifth of the time. We took it back, as it would miss a fault that comes after the idle half hour. Both runs of 100,000 seeds had used it |

## Wrong guesses

- We expected `mute-gateways` to have slower receipts than 0.2.0. On four seeds of `grid` the p99 is 1,420 s against 1,772, and the median is the same.
- In `siege` we suspected health reports, which are about 1% of the air. The slower texts come from the early price of duty (83d7ce4). With the old price, the texts that wait in the second and third hours of seed 1 fall from 1,370 to 1,036.
- The 3 MiB that a node gained are pages of the program's file, which is 6 MB larger. A radio node's own memory in the village is 1.3 MiB in both releases.
