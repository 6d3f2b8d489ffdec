# A shelter's flood thinned "Saved"

## The problem

A model flooded one gateway of 0.6.0 from 4,000 phones. 92% of the texts were called saved before the mirror had them. An app's list of unconfirmed messages took seven times the bytes of its texts. After a restart every phone submitted all that it had waiting, and an emergency waited up to 31 s at the door behind them.

## The options

| problem | option | why not, or why |
| --- | --- | --- |
| Thin "Saved" | Wait longer for the mirror | A dead mirror would then hold every text up |
| | A fixed window of admitted texts | The right size is the rate times the mirror's delay, and a Pi's rate is about a tenth of a server's |
| | A window that grows with timely copies and halves at a late one | Built, in `apps/pacing.rs`. It is off while the mirror is silent or far |
| Large lists | The app deposits its list every 30 s | That model's trial saved nodes 14%, but an app that is lost meanwhile forgets what it sent |
| | A trace inside its text's record | A text that leaves by IP has no copy at the mirror, so its trace would have none. Not built |
| | Pages of 16, each card and digest once, and the node does the waiting | Built. By its fields a trace takes about 27 B, where it took 90. A page that grows is written at once. One that shrinks shares the next sync, and both share the next letter to the mirror |
| Attaching | One hash of all the app's ids | A node keeps only 32 bits of each id in memory, and owes each text its own count of machines |
| | The ids, 16 B each | Built. The node invites it only if it holds some of that app's mail, so a new or wiped gateway costs no round trip |
| The door | Shake hands with all, and hear of emergencies in secret | We estimate 17 s for 5,000 handshakes on a Pi |
| | The app says so in clear as it dials | Built in 2f2a917d, and taken out. It told any listener on the Wi-Fi which phone had an emergency, and we buy no speed with secrecy |
| | A tag that only the gateway can read | Not built. It needs a secret from an earlier attachment or a key exchange for each dial, and a listener may still see whose handshake is answered out of turn |
| Admission's round trip | A standing leave to send | Not built. How a text is sealed depends on the node's outlook at that moment, and the engine holds a leave back after a restore. So a text is still two exchanges |

## What it gave

These are single runs of `harbor bench shelter --apps 2000`, with 20 texts each, on a machine whose load was up to five times its 32 cores. So the counts are firmer than the times. Both columns have the new apps. The earlier nodes are a release build and the later ones a development build, which flatters the earlier.

| | nodes before | nodes after |
| --- | --- | --- |
| Of 40,040 messages, first saved on one machine | 14,836 | 2 |
| Links lost in the flood | 4,392 | 0 |
| Emergencies in the flood, p99 | 1.7 s | 0.5 s |
| The gateway's processor time for the flood | 13.7 s | 9.4 s |
| Emergencies after the restart, p99, from the gateway's start | 12.5 s | 3.9 s, with the mark that was taken out |
| All served after the restart | 13.6 s | 15.4 s |
| The gateway's processor time for the restart | 4.1 s | 4.5 s |

The window, the lists and the digest were not measured apart. One change was. A foresight for a new contact sealed up to 256 receipts again with each text, which made the apps the benchmark's bottleneck. Sending only the new ones took a whole run with 500 apps from 13.7 to 9.0 s of processor time, and the gateway's flood from 3.0 to 2.4 s.

## What bounds the rest

We expected the digest to make a restart much cheaper, and these builds don't show that. A restart costs 2.2 ms a phone, and 5,000 phones in 45 s at a tenth of this speed allow 0.9 ms. The profile is flat. Its largest parts are the handshakes, the count of each text, and the mirror, which is sent every copy again in each new run of its ward.

At [a Pi's speed](../experiments/slow-processor/README.md), 5,000 phones that dialled at once never all got in, so no figure was measured there. These were release builds on that loaded machine. With the earlier nodes the gateway stayed busy at about 540 connections, and no phone attached for 60 s. Nodes that accepted every connection at once, and kept it waiting for up to 4 s, stopped in the same way, and that went out with the mark. We infer that connections which their phones have already given up take all the processor. [A later design](door-of-a-shelter.md) cured that.
