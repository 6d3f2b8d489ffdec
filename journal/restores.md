# What a restore may excuse

## The problem

An app that is restored from a backup must neither lose nor repeat a message silently. Fault seed 543 showed a repeat: the
backup held a draft, the draft left, and the restored app sent it again. The checker was then made to allow one repeat of
anything not yet accepted at the backup. A review found that wider than the client's own claim, and with no need of a
notice. Reading on, nearly every rule was waived for a restored app.

## Drafts

A sealed message is safe, as its second envelope names the print of the first. A draft has no print yet.

| option | verdict |
| --- | --- |
| An id in every message | 4 B on a sealed text of about 37 B, for ever, for a rare event |
| The second envelope names a hash of the body | It swallows a true second "ok" |
| The hash and the numbers that the draft could have taken | A refusal or an expiry shifts the numbers, so two equal drafts are still ambiguous. Every recipient must also keep a second print of each arrival |
| Withhold the draft, and tell the resident | Chosen. It costs no byte and has no ambiguous case. The resident has just restored the app, so is there to decide |

Only the last was built. Its cost is a tap on "Send again" for a draft that had not gone.

## The excuses, before and after

The history now marks where each backup and restore fell among the app's events, so the checker can take its picture of
the app back exactly. Comparing times instead would have left 0.25 s unjudged, just when redeliveries come.

| before | after |
| --- | --- |
| One repeat of anything unaccepted at the backup | None |
| Anything sent before the last restore could be dropped in silence | Only what was sent after the backup, and only if it was not yet due. The rest must be settled again |
| It could have two positions | Never |
| It could be refused and yet carried, or expire after delivery | It may expire, if the restore undid the refusal or the receipt |
| A restored recipient could be shown anything again | Only what the restore took off the screen |
| Order and gaps were not judged | They are. A message may be out of order only with a notice since it was sent |
| A forgotten message did not have to arrive | If accepted, it must, like one whose sender has left |
| Any restore by anyone excused the loss of every message whose sender had left | Only a restore of its recipient, who may lack the key |
| A receipt counted though a restore undid it, and the run stopped there | The app must have it at the end, and the run waits |

## What that found

| how | cause | fix |
| --- | --- | --- |
| Seed 990 | Three restores, while an accepted photo waited, pushed its series out of the three that a recipient kept. It never opened | It keeps 16 |
| Seed 3725 | The same limit marked a gap missing at once | The same |
| Reading | A restored app that had forgotten a contact began again at message 1. The same first words, such as "help" to a desk, made the same envelope: not shown, and reported delivered. Trials can't see it, as their bodies are unique | Conversations after a restore begin in a fresh series |

The last fix at first told every new contact of a restore that had nothing to do with them. Giving the notice only to
someone who had messages already went too far: a recipient who was restored unawares to an empty backup was no longer
warned. A message that replaces another now always brings the notice.

## What remains

- A replacement was known only by the last 1,024 prints, until [that was mended](bugs/restore_repeats_from_513.md).
- Nobody repairs a forgotten message, as its node drops a copy that the app doesn't claim. Keeping it would cost airtime
  for the whole lifetime, as the app could not check the receipt.
- A history doesn't say when a message was sealed, so the checker lets any unaccepted one be withheld. A client test holds
  the client to drafts.
- Trials always tell the app of its restore. Only the client's own tests play an app that is not told.
- Series and offers are named by the millisecond. With the client's random test widened to 4,500 seeds, one failed (589):
  it restored an app twice in one millisecond, and a message then never opened. A real restore takes longer than that, but [a slow clock did the same](bugs/same_backup_slow_clock.md).

## Slow recoveries

Seeds 1 to 30,000 hold 4,527 trials with a restore. With the stricter rules they broke no promise, and two causes of
delay were the client's.

| seed | cause | fix |
| --- | --- | --- |
| 18363 | A 99 kB photo was sealed anew while its node was down. It was then submitted as a further copy, so the node only kept it for repair, and no receipt came in a day | A replacement is submitted as a first copy |
| Reading | A restored app told a stranger nothing until the stranger's own timeout, which is 6 h over radio | It makes its offer when they write |

The 6 h remain where the backup lacks the whole conversation, as in seed 3380. A short header names only a handle, so the
restored app can't tell whom to ask. In seed 145805 they come twice: old messages opened after all, but their run began with
one that the sender had already settled and could no longer check.

## Offers that swamped the radios

Offers look for a restore when receipts stop. On a channel at 1% duty receipts are merely slow, and the offers made them
slower. A conversation kept an emergency's patience of 5 min after that emergency had arrived, each partial receipt began
the doubling again, and each offer voided the answer that was on its way.

| seed | sealed bytes of handshakes, before | after |
| --- | --- | --- |
| 101010 | 35,544, and it failed | 4,339 |
| 117306 | 21,910 | 10,103 |
| 126903 | 8,498, and it failed | 3,060 |
| 129153 | 17,370 | 10,618 |

The first offer comes as early as before. The price is paid if it is lost: the second then comes after about 2 h, and
not 16 min. No other spacing was tried.

## Those whom the backup lacks

A restored app could not read someone who first wrote after its backup, for 8 to 12 minutes if it was an emergency and for hours if it was a text. It could not say so either, as an envelope names its sender only by a handle.

| option | verdict |
| --- | --- |
| A return address on every envelope | 4 B on each, for a rare event |
| A shorter timer at the sender | It fires for every phone that is switched off, and must stay long in a storm |
| Flood word of the restore to all nodes | Any resident could fill the air, and someone who writes a day later has missed it |
| Notes that the app mails to itself, and leaves in its mailbox | They would follow a moved resident over the radios |
| A sealed roster that the app leaves in its node's memory | Chosen. It costs no air, and no new record on a node's disk |

The first version could revive a forgotten stand-in beside a newer conversation with the same person, and show a message in both. Fault seed 9102909 found it.

On real processes with only a radio between them, the emergency is now delivered in 9 s, on a busy machine. The roster at first didn't help an app that was restored at another node, or after its node had restarted. [That was mended later](bugs/restored_elsewhere_cannot_read.md).
