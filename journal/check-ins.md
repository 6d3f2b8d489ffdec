# Telling the whole family with one press

## The problem

The first thing that people do in a disaster is to say that they are alive. Tried as a resident would, that took one conversation at a time, and arrived from "Unknown 8DAC16".
From a walk-up phone it did not go at all until its reader had agreed, which by radio is a round trip of first contacts before the first word.

## Where the type goes

| option | a check-in's body | cost to a plain text | why not |
| --- | --- | --- | --- |
| A new kind of envelope | 1 B | None | Nodes would read the kind, and it would need its own numbers, receipts, repairs and restores |
| A body that is no UTF-8, as the old agreement was | 3 B | None | Words beside it would be stored and not packed, at over three times the air |
| A field in the aside | 3 B with its header | None | It is outside the message's fingerprint, and the aside's flags are all taken |
| **Parts before the packed words, each marked `FD`** | **2 B** | None | It uses one of the two first bytes that were kept for later text models |

These were reckoned, and only the last was built. A check-in is then 23 sealed bytes, of which 16 are the tag. The log, receipts, trains and restores needed no change, so it keeps every promise of a text.

One byte was within reach, as five single bytes are the code of no text. They can't hold a count too, and then the length would tell a relay who needs supplies or is alone. That would have saved 4%.

Totals for desks were not built. A gateway can't count what it can't read, and a separate count would cost air and say a good deal about a hamlet of three.

## Replacing one that is queued

It reuses the way that a message names cancelled ones, with the spare bit above their mark. The reader then hides the gap, where it would have called it missing.

- Giving the old one up at the press was the first idea. If the phone then died or the new one was refused, neither would go. So a numbered one is released only when a node has saved the next.
- A message names only three runs of cancelled ones, so a fourth press would have left a gap. Replaced runs now join, and go first.
- A bare press must not wipe out "meet me at the school", so words are replaced only by words.
- The first rule let a bare "I'm safe" replace "I no longer need supplies". Its reader would then have seen the need for good.
- **Send again** on an old check-in would date it anew, and it would outrank a later one. It opens the dialog instead.

## Bringing a replaced one back

A cancelled check-in brings back those that it replaced. As first built, one that had been replaced as a draft took the next number, and the engine guessed whether that would do harm. Testers found five ways in which it did: it stood below later words, ended a later need, and looked like a fork.

| option | why not, or why |
| --- | --- |
| Bring a draft back only if nothing later has a number | In plain use, neither check-in would go |
| Seal and submit every draft, and release it when the next is saved | Each press could reach the air |
| **The draft takes a number, with no envelope, when a later message does** | Built. It is then like any replaced check-in, and the engine only supplies the words |

The first two were only reckoned. The cost is that of naming a replaced run, about 6 bytes on each message until one is confirmed, which a replaced draft did not have before.

## A restored reader

Her backup may lack a need, or the end of one. Repeating the needs alone doubled some and ended none. Release 0.6.0 ended all and said those that stood again, and marked that by sending the check-in's part two or three times. [Restatements](restatements.md) have replaced that.

## Names

The engine adds the name to each message until something has come back, as any of them may be the first to arrive, or be replaced. That costs its length and 3 bytes, on an introduction of 88, and nothing afterwards.
No command takes such a name for a contact. One that looks like a desk's is dropped. One that looks like a contact's is shown, as a mother on a borrowed phone is the very case, and accepting it brings the usual warning.

## Walk-up texts

Each person risks only her own words, so each agrees for herself, and nothing is sent. The old agreement was a message of its own, which also took her turn for a first text.

## The page

A literal single press was ruled out. The button is beside **Emergency**, and a false "I'm safe" could stop a search. It takes two, and someone with up to four contacts finds them ticked.
In screenshots at 375 px, a relative's word took four lines in Creole beside the picture, and the field for words showed half of its hint. Both now have the full width.
