# One tag for several texts

## The problem

In a storm the radios are bound by bytes, and routing had stopped paying: [an oracle's routes](texts-in-a-storm.md) gained on some coasts and lost on others. A text of the burst packs to 19 B, and
takes 23 B more for its tag, header, time and address. We had counted that as fixed, since the tag stays whole, and so did every estimate of the floor.

But people write several texts to one person. On `shore` seed 101, the burst's 128,107 texts between islands are from 64,513 pairs. If a text waits for others of its pair, this share of the envelopes is left:

| it waits | 30 s | 60 s | 90 s | 120 s |
| --- | --- | --- | --- | --- |
| envelopes for each text | 0.67 | 0.59 | 0.54 | 0.50 |

Those texts would wait in a queue for most of an hour anyway.

## Options

| design | why not |
| --- | --- |
| Any relay joins the bundles of one pair, and XORs their tags | AES-SIV's tag is its IV, so none can be left out. Another cipher would lose its safety after a restore |
| The app holds texts back, and seals them once | They would not be saved at a node, and a phone is soon closed |
| A longer envelope replaces the earlier one wherever that waits | It has usually gone to a sibling gateway, and if it has left, its bytes go twice |
| An envelope of several messages, with its own receipts | Prints, digests, repair and restores would all need to know |
| **The app offers a train with each text, and the origin holds them** | Chosen. Only this one was built |

Sealing is deterministic, so the recipient can make each text's own envelope again. A train is therefore only a shorter way to say the same bytes, and nothing after the first step of receiving knows of it.
At the node it is like a carrier that holds the texts' tickets, so it needed no new record on disk.

A train is sealed with the ratchet key of its last text. The lasting key would always open, but it has no forward secrecy. The price is that a train which comes after a repair of its last text is useless.

## How long to wait

The p99 of the burst's texts in seconds, one run each, by how many times the known backlog a text may wait. No wait is over 150 s.

| | no trains | a half | once | **four times** | twelve times |
| --- | --- | --- | --- | --- | --- |
| `storm-third`, `grid` 82 | 1,969 | | 1,786 | 1,727 | 1,719 |
| `storm-third`, `mesh` 81 | 6,267 | | 5,927 | 5,706 | |
| `siege`, its first two minutes' texts | 169 | | 177 | 135 | |
| `storm-long`, `grid` 102 | 3,262 | under 3,000 | | 2,515 | |
| `storm-long`, `shore` 101 | 7,024 | | | 4,440 | |
| `shore` 102 | 4,563 | | | 4,197 | |
| `shore` 104 | 6,485 | | | 5,368 | |

We had reasoned that a wait of under the backlog was right, as the air then never runs out of texts. But the known backlog counts only what has been let go, and in a wave of emergencies its news is held back.
With a half, `shore` 101 made 16,052 trains, and with four times 19,678.

## What it showed

A test of trains found receipts held for six minutes on an idle channel. A backlog of under 80 s was news when it began, and its end was not. Now a falling backlog is told down to about 15 s.
