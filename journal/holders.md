# A holder one step behind every text

## The problem

A text on a node that dies was left to its origin's repair. That waits until no backlog can explain the delay, and then yields to all other mail, so it took hours. The [mirror](mirror.md) cured that for gateways, and its third copies for homes.
In `nights` most stranded texts were on radio relays, which have no mirror. Earlier trials had kept *shadows* at the hop before, with a shared table in place of the relay's word. They also showed that guessing what a relay holds, or promoting on suspicion, makes things worse.

[node.md](../docs/internals/node.md#the-holder-behind-a-relay) has the rules. Figures are from `harbor sim --modem sx1262` on `grid` unless they say otherwise, one run each, so differences under 5% are noise. Only the first table has fresh seeds, and it has fewer than the three that the targets ask for.

## Where it stands

| story | figure | 0.4.0, on other seeds | seed 7001 | target |
| --- | --- | --- | --- | --- |
| `busy-gateway`, to 3,000 s | The burst's texts, p99 | 19,585 s | 2,239 s, or 1.01 times its control's | 1.2 times |
| `lost-gateways` and `lost-radios` | Saved and never shown | 6,200 in the first | 0 in both | 0 |
| `nights`, to 5,000 s | The burst's texts, p99 | 12,434 s | **Over 5,000 s.** The p90 is 3,397 s | Twice its control's |
| `real-storm` | `reach_normal_p99_s` | 10,784 to 15,097 s | **12,428 s, and 3,456 s on seed 7002** | 3,300 s |

`storm-crashes` was played only on seed 801, with third copies and no shadows. Its emergencies' p99 was 11.1 s, against a target of 15. **333 messages were unshown** when it ended at 1,200 s, against a target of 0.

## What bounds the misses

[storm-bounds](storm-bounds.md) has later traces of these.

**`real-storm`.** On seed 7001, two of the four districts have no gateway at all for three hours. The story still sends their people to those gateways, and the judge counts the wait from then. Three quarters of the 6,496 texts over 5,000 s were written there, and nearly all were shown in the two hours after dawn.
On other seeds the bound is a phone's next look, which comes up to an hour after one that a text has just missed.

**`nights`.** On seed 801, about 3,200 of the burst's 35,700 radio texts took over 3,700 s. Half of them were only slow, and came by 7,000 s. Four districts are left with one gateway each, whose queue reached 2,400 to 4,600 bundles, so we take duty to be the cause.
Most of the rest were written in two districts where a gateway died after both of its Wi-Fi neighbours, or within 30 s of one. Their apps could be their holders, if a node told each app which of its texts had left. That was not built.

**`storm-crashes`.** 291 of the 333 were written at a node with only a radio, and the ten nodes with most of those had all been wiped or rolled back. Such a modem has [18 s for its first hour](duty-record.md), and keeps them for emergencies. No holder helps with that.

## What each change gained

| change | story | figure | without | with |
| --- | --- | --- | --- | --- |
| The mirror | `busy-gateway` 801 | The burst's p99, where the control has 1,978 s | 19,585 s | 2,247 s |
| Third copies and all of this page, with other changes | `real-storm` 801 | `reach_normal_p99_s` | 6,646 s | 3,241 s |
| Shadows and manifests | `nights` 801 | The burst's p90 | 5,156 s | 2,828 s |
| | | Its texts over 3,700 s | 3,904 | 2,853 |
| | | Its p50 | 1,438 s | 1,596 s |
| | `real-storm` 801, to 16,000 s | The p99 reach of texts from its first 4,000 s | 3,342 s | 3,339 s |
| Texts with no holder go first | `nights` 801, at about 3,000 s | Bundles left on dead relays | 405 | 126 |
| | | Those left on dead gateways | 471 | 602 |

The last row is mostly the two gateways that die 28 s apart. We did not find out whether its rise is chance. The app's shadows, and a returned bundle's keeping its place, were not measured alone.

## The word on the wire

We weighed these on paper, and built the last.

| what a relay says | why not |
| --- | --- |
| A short hash of each text that has left | About 11 bits a text on each hop, or 4% of its bytes |
| "All that was due before this has left" | A burst falls due within minutes, and a relay has many queues. It would also tie the word to the queues' order |
| A bitmap over the texts that a neighbour has handed over | One lost frame puts the two ends out of step |
| A Bloom filter of what it still holds, with a new salt each time | |

With one hash, `m` bits for `n` texts, and `c` bits paid by each text that leaves, a death sends about `(m / c)(e^(n/m) - 1/2)` needless copies. That is least at 1.2 bits a text, where it is `2.2 n / c`. We chose 3 bits.

## What it costs, and what failed

| `storm-third` 501, to 5,000 s | probes | bytes of news | the burst's p99 |
| --- | --- | --- | --- |
| `grid`, off | 0 | 181,940 | 1,835 s |
| `grid`, the first design | 2,510 | 207,285 | 1,836 s |
| `mesh`, off | 0 | 73,623 | 4,196 s |
| `mesh`, the first design | 1,860 | 98,941 | 4,590 s |
| `mesh`, as it is, on a later build with other gains | 16 | 84,317 | 3,897 s |

Manifests were 0.3% of the bytes on the air on `grid`, and 0.5% on `mesh`. The final design was not compared with itself switched off.

- **Shadows behind every neighbour, and a probe after 4 minutes.** That was the first design, and cost `mesh` 9%. Gateways with a mirror now have no shadows behind them, and a probe waits 30 minutes until some neighbour is known to be dead.
- **Forgetting an unlisted shadow after 15 minutes.** In one trace a gateway sent none of 86 texts for a relay that had held them for 16 minutes, while its twins sent theirs. We took its manifests to have been lost, so a shadow now lasts an hour under a backlog.
- **Fixed times on scarce duty.** Trial 3033701, whose relays may send 100 frames an hour, went from 14 to 25 hours. With manifests and probes held to 1% of the duty it takes 13. Two other dice take 15 and 21 hours, where they took 13 and 15 before this and other changes.
- **Shadows on disk** were not built. The origin's copy is the durable one, and a write for every hop would wear a relay's card.

A relay that is wiped and back within a minute draws no shadows, so its texts are still left to repair.
