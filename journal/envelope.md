# The envelope: first contact, receipts, and every byte

## The problem

Radio airtime bounds the product. The text model packs the workload's mean text to about 20 B, so the 16-byte
tag is nearly as large as the text, and each further byte is about 2.5% of a sealed text. A receipt is nearly half
of one. The starting budget was 2 B for session and counter, 2 B for gap expiry and 18 B for a receipt. Messages
also had to open thousands out of order, and survive either app's restore from a backup.

## What we chose

[docs/internals/client.md](../docs/internals/client.md) has the format. Before its [time of writing](time-of-writing.md), an established text costs the tag and one byte, and so does a
receipt. Three ideas do most of that:

- **The recipient names the conversation.** Its handle is a small integer, so it fits a nibble, and the first key
  tried is the right one. A desk with 2,000 callers makes 2,000 decryptions for 2,000 texts (a test asserts it).
- **What both ends know is authenticated and not sent:** the series, and a receipt's digest.
- **Rare things take the long forms:** restores, fresh keys and odd lifetimes cost the common text nothing.

## Measured

`storm-long`, seed 1, first 1,500 s, in `harbor sim` at commit `f4c3ebd`, one run each. The variants are in
[experiments/envelope](../experiments/envelope). The apps sealed 271,662 messages. These are their sealed bytes
over all carriers, each envelope counted once. Over half of the messages never needed a radio.

| purpose | bytes | a message |
| --- | --- | --- |
| packed bodies, with 4 KB bulk | 13,721,953 | 50.5 |
| tags | 4,346,592 | 16 |
| receipts, alone | 2,494,133 | 9.2, with more still to come |
| handshakes, made only while an IP path is up | 872,948 | 3.2 |
| first contacts | 299,497 | 1.10 |
| headers | 293,380 | 1.08 |
| receipts, riding | 6,822 | 0.03 |
| gap expiry | 0 | 0 |

| variant | difference from the chosen design |
| --- | --- |
| a header of at least 2 B | +244,404 B on messages and +159,975 B on receipts |
| a stated gap expiry whenever an earlier message has no receipt | +66,037 B, and +65,129 B for the flags |
| the first handshake over radio too | +42,908 B. Few first contacts had been receipted over radio by then, so this understates it |
| no holding of receipts | +969,603 B of receipts by then, though some of that is only sooner |

Holding receipts has a cost. In `storm` seed 1, where the fiber returns at 330 s, few texts cross the radios first,
so holding saved nothing (4,195,431 B of receipts, against 4,193,113 B without). It raised the messages still
unsettled at 900 s from 196 to 410. In an earlier run, all such messages came from residents with only a radio node,
whose channels stayed busy long after the fiber returned. A held receipt was then reviewed every 300 s at most. We
lowered that to 120 s. Gateways then still held receipts for 170 s after the fiber's return, so a node whose links reach
beyond its island now tells apps that only the last mile is slow, and they hold nothing.
The effect of holding on `storm-long`'s waits, and the `long-hold`
variant, are not measured either: those runs timed out on a busy machine.

## Reasoned, and not built

| option | why not |
| --- | --- |
| HPKE or one-way Noise for a first contact | An ephemeral key adds 32 B to 51. It hides the sender and protects against theft of the sender's key, but not of the recipient's. With 51 B, a packed text of about 130 B fits one frame |
| A short follow-up to an unanswered first contact | It can't open before the first one does, and carriers reorder by class and path. So it is safe only once the recipient has answered, and from then on texts are short anyway. Of 324,180 sends in `storm-long` seed 1, 10,412 begin a conversation, and only 9 more go to a non-contact again, apart from the abuser's |
| A hashed session tag, as first planned | One byte means about 80 trials at a desk with 20,000 conversations, and an envelope that doesn't open names nobody |
| A truncated counter | Its meaning is ambiguous for a message that is days late. It would save a byte only past message 128 |
| A chain ratchet with skipped keys | A gap of n costs n hashes and n stored keys, so it needs a cap that honest traffic can hit. Keeping the chain key of a gap instead gives up forward secrecy for all that follows. The tree needs neither |
| A receipt bound only to its last message | After a silent restore, it would confirm a different message at an earlier position |
| Fresh keys riding on texts | It needs flags and state in the common path. A separate handshake is free over IP, and doubles as the probe that finds a restore |

## CPU and memory

`cargo run --release -p harbor-client --example cost`, on a 32-core x86-64 VM with a load average near 100, so
the times are high:

| | |
| --- | --- |
| a text and its receipt, both apps, with every commit and without packing | 24 µs |
| two apps meeting, with a handshake each way | 315 µs |
| an idle app, before its heap | 864 B |
| a stored conversation, new and after 20 texts | 186 and 390 B |

The aim was a few microseconds a text, and it is missed. The profile is flat: AES key setup, encoding records, and
allocation. Memory holds no conversations, so each step decodes and encodes one. That costs time, and makes a
restart at any instant right by construction. Key agreement moved from the Montgomery ladder (69 µs) to the
Edwards form (42 µs), which gives the same bytes, when meeting proved to be the largest cost of a simulation.

## What failed, and wrong guesses

- **Two restored apps restarted each other for ever.** Each one's offer said "I was restored", which made the other
  begin a new series and void its own offer. The seeded two-party test found it. An offer now names its restore.
- **The first slots for gap expiry wrapped.** 128 slots of 1/64 of a lifetime are just too few for a message that
  arrives at its own expiry, and its gap stayed pending for another lifetime. A property test found it. It is now 1/60.
- **We expected a restore never to repeat a message.** The same test showed that a backup can hold a draft that
  the lost life went on to seal. Telling would need an id in every message. A hash of the text would swallow a second
  "ok". For a while that case could repeat, with a warning. [restores.md](restores.md) tells what replaced that.
- **Handshakes evicted the key of a stuck message.** Each probe brought a new ratchet, the recipient keeps four, and
  the fifth looked like a restore and moved the message. The fault simulator found it. The two-party test had not
  asserted that no restore is reported when none happens. A sender now keeps its ratchet while an older one is in use.
- **We expected receipts to ride often.** They are 0.3% of receipt bytes: in a storm few people reply in time.

Before the fix for evicted keys, with the seeds of `tests/client/random.rs` widened once, 1,000 runs without restores and 3,000 with them passed.

## A gap's expiry after an outage

In fault seed 54259 a message with a lifetime of 30 min lay on a dead node, and arrived 8 min after its own expiry. Its slot
code had wrapped, so the gap before it stayed pending for another 32 min. The implied expiry is as weak, since it trusts
the age. Both allow for an outage in proportion to the lifetime, so a message with a short one now states the exact
second. That is 5 B, and only while an earlier message has no receipt. At the default lifetime nothing changes, and an
outage of over about 45 min can still make a gap turn missing late. It is never early.

## What each envelope costs

| envelope, by radio | sealed bytes beyond the packed text |
| --- | --- |
| An established text, or emergency | 21 or 23, and 1 more after message 16 or handle 11 |
| A name, until a [start](../docs/internals/log.md#what-names-a-message) is confirmed, and on a draft that waits behind another | 3, once in a train |
| The check of a draft that waits behind another | 6 or 7 |
| The first message of a start | 2 more if the one before is unconfirmed, and 2 for its time to the second while the radios are idle |
| A check-in with no words, in all | 23 |
| A further text in a train | 1, and 2 for the train |
| A first contact, or one as an emergency | 88 or 58 |
| A receipt, or one that rides on a text | 17 or 7 |
| A call with a ticket, or without | 34 or 64, and 5 more with a position |
| An answer to a call, or one with a ticket | 21 or 43 |
