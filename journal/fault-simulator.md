# The fault simulator

## The problem

Each crate had tests of its own and the village passed, but every scenario had the same shape: whole islands, all
fiber cut at once, one kind of channel. Nothing tried the parts together in regions that their authors had not pictured.

## Choices

**Liveness is the oracle that pays.** The checker knows only what must never happen, and with a lifetime of 72 hours a
network that delivers nothing satisfies it. Of the first 10 failures, 3 broke a promise and 7 were messages that never
arrived or never settled. So lasting damage is drawn only while the survivors stay connected, and then everything must
arrive. The other option was to allow partitions and work out what could arrive. It was not built, as that oracle
would be a second router.

**Each seed has only some kinds of fault.** An app that reattaches resubmits all that it has, so frequent restarts
would hide any bug in custody or repair. For the same reason some senders leave for good. Six in ten faults come
within 8 s of a send, while a message is between disks.

**Shrinking.** A trial is a list of episodes, and the calm is worked out from those that are left, so any of them can
be dropped. Most failures shrank from about 100 steps to under 10, several to one message and no fault at all. A failing
seed plays all 24 hours, so shrinking one with a routing loop takes minutes. Many of those were never shrunk.

## What it found

| seeds | cause | fix |
| --- | --- | --- |
| 29 | Each handshake during one stuck message added a ratchet, and the fourth pushed out its key. The message was shown at a second position | The sender takes up no third ratchet |
| 12, 60 | A corrupt record at the origin was the only copy that anyone would resend | The apps are made to resubmit |
| 192 | Two senders over their share of a store could not submit each other's receipts | Receipts have a larger share |
| 7 | Above about 20 kbit/s a slot outlasts 24 bytes, so every frame looked cut in on | A floor of three slots |
| 157 | Two gateways each named the other as the exit toward a dead neighbour | A blocked exit is no exit |
| 1, 370 | Only a dead bridge's cheaper port was probed. The other lapsed each minute, so the 120 s before an heir never passed | One failed probe renews both |
| 86, 492 | A gateway whose Wi-Fi had failed saw no way to its siblings' links | They are a last hope |
| 1261 | Radio nodes kept handing bundles to such a gateway | It says that its links are broken |
| 576 | A dead bridge was preferred to a neighbour's working fiber | Reported fiber is cheaper than silence |
| 114, 380 | A bundle that came back to its origin lost its count of detours, and circled 7,600 times | The held copy takes the arrival's marks |
| 821 | Nodes on different channels passed a bundle over IP tens of thousands of times | The one that notices stops believing in exits. The seed still fails, with two channels at 1% duty |
| 1002, 1421 | No way that needs both a window and the radios was ever found, with no fault at all | `transit/crossing.rs` |
| 3292 | Lost bulk of 30 KB waited 60 times its airtime, which was over a day | The wait stops at 3 h |
| 4217, 4864 | Every window undid all back-off, so repairs filled it and a photo never crossed | Only four doublings are undone |
| 2916 | At 1% duty, repairs of emergencies and their receipts used all the air | Their waits grow on a slow modem. That alone did not cure the seed |
| 2916, 4434 | Answers had the same duty floor as a modem's own upkeep, so one with a small allowance soon could not answer. Its neighbours took it for dead, and spent their duty on polls and resends | Under 128 s of allowance, answers may spend it all |
| 1629, 2214, 4144 | Loops that were half radio and half IP. In 1629 no detour was counted, and emergencies made 340,000 hops | Such a hop is a detour. A gateway that hears a circling bundle says that its links are broken, and is then handed no more |
| 1365 | The nodes around a dead bridge each thought that another had a way, so its mail circled and never went to an heir | After 15 detours it goes to one |
| 353 | With one island, a home had one heir | The order is filled to 16 |
| 51, 2614 | Mail and a note waited at different heirs for good | The order starts again every 4 h |
| 468 | Receipts followed a stale hint for ever | After an hour, the home is asked |
| 342 | A message declined at its own origin was not offered again | It goes to repair |
| 201, 348 | An app made no offer toward a dead home, so a restore broke the conversation for good | It offers after 6 h |
| 726, 569 | An accepted message that a new node had no room for was never submitted again | The app tracks what this node has saved |
| 6848 | A restored app answered one offer twice, and the two ratchets had one id | The id includes some of the answer's key |

| after | failing seeds |
| --- | --- |
| The first run | 10 of 200 |
| The first round of fixes (5268cf4) | 23, of about 1,750 |
| All but the last row (commit "Send an heir's mail down the order again every four hours") | 60 of 10,000 |
| That row, and later work on the radio and on repair (4dadb0e) | 76 of 10,000 |
| Repair's waits kept in proportion (7254df3) | 49 of 10,000 |
| Answers on a small allowance, and the loops (8e26ba8) | 26 of 10,000 |

The rise from 60 to 76 was all in regions with a channel at 1% duty. Which change caused it was not found.

Several cures were tried on 34 failing seeds in which a channel with a small allowance was busy. Only the first was
kept, as the rest add mechanism for a gain within the noise.

| change | still failing |
| --- | --- |
| Answers may spend the reserve | 14 |
| Polls slow down after three misses | 26 |
| Probes and notices of room are paced by the allowance | 26 |
| All of these, and claiming no turn by age | 13 |

With and without the two commits on loops, `storm` 1 and 2, `storm-crashes` 1 and `evacuation` 1 gave the same
histories, byte for byte. The change to answers does nothing at their allowance of 360 s.

### The 26 that fail at 8e26ba8

We had grouped them by each run's totals, and taken 17 for a backlog that repair kept alive. Traced frame by frame and decision
by decision, they were faults of design. With the half-window cap below taken off, 43 failed and one never ended.

| seeds | cause | where it is told |
| --- | --- | --- |
| 8075, 6061, 8175, 7838, 4986, 84305 and 12 more | Polls, answers and notices used up a small allowance, or two modems kept spoiling each other's turns | [scarce-duty.md](scarce-duty.md) |
| 9412, 3494, 2825, 7189, 5460, 18895 | Nodes disagreed about what was dead, or one mailbox filled a bridge | [searching.md](searching.md) |
| 2610, 9444 | Stale notes | [whereabouts.md](whereabouts.md) |
| 764, 7291, 8649, 221209 | Bundles that need most of a window or more, and repairs ahead of receipts | [large-bundles.md](large-bundles.md) |
| 18363, 54259, 101010 | Restores, and handshakes that swamped a slow channel | [restores.md](restores.md) |

Fresh seeds then found these:

| seeds | cause | fix |
| --- | --- | --- |
| 3292, 4947, 22079 | One photo's repair, or those of mail that nobody would answer, held up all others. A photo waited for a calm that never came | [repair.md](repair.md) |
| 52249 | Our own fix for 4947 moved a copy onto a blocked way, and its node routed it again at once, for ever | Only onto an open one |
| 59926 | Mail for someone who had left kept a sealed message out of a 32 KiB store, with its recipient attached | It may use the texts' room, and a larger share |
| 1038300, 2062220 | Our first fix for that let it use the receipts' reserve, and its own receipt then found no room | The row above |
| 1019921 | The last node standing was a relay, which is nobody's heir. Mail searched for the dead home while its recipient sat there | A failed search goes where the note says |
| 1102190 | A window made a gateway's fiber come and go, and the notices took all its duty | They are paced |
| 1113079 | A loop through the origin began its count of hops again each time, so it never searched | The kept copy takes the count |

| at | seeds 1 to 10,000 failing | fresh seeds failing |
| --- | --- | --- |
| c5f8470 | not run | 1 of 40,000 |
| fe53ca1 | 0 | 11 of 110,000, six of which pass at 469e908 |
| 469e908 | 0 | 8 of 100,000 |
| 2473fd1 | 0 | In [testing.md](../docs/internals/testing.md) |

Seeds 304530, 1036346, 1057025, 1062880 and 1085811, and seven from 2015412 to 2083462, still failed at 469e908 and were not traced. Most have tiny stores.
Two (2047030 and 2049995) have about a megabyte for windows that may be unable to carry it.

## Narrower excuses, and harsher faults

One damaged disk used to excuse every message whose sender had left. The audit now follows each bundle, and excuses only those that a fault touched. At first messages and bundles were matched by the moment of acceptance,
and a release or a withheld call was an excuse by itself. That was an eased test: it would have passed an app that released its only copy. Now each app says which message a saved bundle carries, and a release only leaves that bundle out of the count. Short-lived bundles are now held to custody until they expire.

`--with` adds what trials had never drawn. They are not in the default draw, as two of them meet known issues, and a test of fixed seeds would then pass only by luck.

| at 82c17c2e, from seed 43000000 | played | failed |
| --- | --- | --- |
| `disks` | 300 | None |
| `callers` | 300, of which about three in ten have a desk | None |
| `clocks` | 300 | 11 gave no event for an alert. The two that we shrank had [a fast clock](bugs/unsure_alert_has_no_room.md), which is mended, and 10 now pass. Seed 43000253 was [the lab's own fault](bugs/slow_alerter_unheard.md). 2 reported an expiry [late](bugs/fast_clock_corrected.md), and 1 [early](bugs/fast_device_meets_fast_gateway.md) |
| `restores` | 178 | 6 lost a text and 2 placed one out of order. In the four losses that we read, its sender had forgotten it and written more, which is a known issue. The others were not traced |

After those were mended, 1,500 seeds with `clocks`, 600 with `callers` and 300 with `disks` gave one new failure. In seed 43000336 a device and its gateway both leap days ahead while that gateway is off, which [no app can tell from time passing](bugs/fast_device_meets_fast_gateway.md).

All three together, in 1,500 more from 44000000, gave six. Three are that again, with the gateway's restart or a move within 5 s of the device's leap. In 44001148 and 44001197 an alert that had spread unsaved was signed again for a later clock, and so [came twice](bugs/redated_alert_sounds_twice.md).
In 44001065 the alerter and their gateway are both slow, and a resident never saw the alert, which was [the simulator's fault](bugs/simulated_nodes_tell_no_clocks.md). These three now pass.

`full-stores` still can't end at 900 s: that test was wrong, as [custody-audit.md](custody-audit.md) shows. One modem is given 600 s of air, and the law allows it 360 in the hour.

## Where the test was changed, and not the system

Each was later reviewed by a model that had not made the change.

- **Seeds 225 and 786, with `restores`.** Two drafts waited in a copy, and the first expired before that was put back. So the second was accepted at position 2 in one life and 1 in the next, which no app can know, and was shown once.
  After an untold restore, and only then, the checker holds an app to the position that it remembers. Showings are judged by their bodies, as before.
- **Seed 543.** A backup held a message that had yet to be handed over. It left, the app was restored, and it was shown
  again. The app can't know that it left. Matching by body would swallow a true second "ok", which is worse than a repeat
  that comes with a notice of the restore. The checker was made to allow that one repeat.

  *Review: weaker, narrowly, for a real exception to exactly-once that docs/internals/client.md states.* It allows one repeat for
  each restore, only after that restore. But it covers any message that was not yet accepted at the backup, and the
  client claims the exception only for drafts. A repeat of one that was sealed and awaited its sync would pass. Nor does
  it require the notice.

  *Undone.* The app now withholds a backup's drafts, and the excuse is gone ([restores.md](restores.md)). A second review found the rules
  around restores stricter, but for one thing: such a draft had to arrive, and now need only be reported as withheld.
- **Seed 764.** A 43 kB photo can't cross a window of 36 kB, as bundles are never split. Trials then kept bodies to half
  a window, and docs/internals/node.md stated the limit.

  *Review: weaker, and it hides faults.* The stated limit is a whole window, and the trials stop at half. With the cap in
  `traffic.rs` at 90%, 169 of 10,000 trials draw a body over half a window, and 10 of those fail: 929, 1774, 2513, 3387,
  4217, 4960, 5243, 7291, 8022 and 8649. All but the last pass with the cap at half. With no cap, seed 764's photo is
  accepted and never shown, where a refusal would serve its sender better. That uncapped run was stopped after 10 min,
  near seed 7,300, and why it was so slow is not known.

  *Undone.* Transfers resume, and the cap is gone ([large-bundles.md](large-bundles.md)). A second review found that 194 of 10,000 trials
  hold a body over half a window, and that four of those seeds fail with resuming switched off.
- **Seed 1215.** The only sender left before writing, which the checker takes for a run that did nothing. Trials ignored
  that one rule, as liveness covers it.

  *Review: slightly weaker, and now repaired.* Liveness exempts mail to someone who left, so a silent run of only such
  mail passed. The rule is now waived only if every sender left or forgot the message. None of the 10,000 seeds breaks it.
- **`full-stores`** ended at 900 s with four photos waiting for their modems' next duty window. They settled at 3,679 s,
  so the story was given two hours.

  *Review: weaker, and now undone.* It gave every message eight times as long, and not just the photos. Its three seeds
  now settle at 528, 660 and 590 s, so the story ends at 900 s again. Five of its seeds 1 to 24 still miss that. They draw more
  for one modem than is left of its allowance, and settle within 4,300 s.

## Wrong guesses

- The trials were expected to catch any stall. A review built four by hand that they passed, each of which needs thousands of messages or
  a body of most of a store ([searching.md](searching.md)).
- Seed 1 looked like seed 7's livelock, as both had a fast channel and thousands of returned bundles. It was not.
- The first fix for broken islands made a sibling's Wi-Fi cheaper than a silent modem. That would have sent a dead
  gateway's mail round its siblings for ever. It must be dearer.
- The seeds were expected to catch an acknowledgement before the sync. Seeds 1 to 60 don't, as repair hides it unless
  the sender leaves within milliseconds of a power loss. The `blackouts` story and three of the node's tests do.

## Fuzzing

Each of the ten targets ran for 41 s, from 5,931 inputs (`scenario`, which writes files) to 783,719 (`kiss`), and none
failed. The parsers already had seeded property tests. So short a run shows little more than that the targets work.
