# The register of who is safe

**The problem.** Played as a resident after a storm, "I'm safe" was a dead end: she could write only to people whose cards she had beforehand. After Hurricane Helene one county had 12,000 requests to find people. Japan's web171 answers such requests by phone number, from a central service. This network has no centre, little air, and nodes that can be captured.

The aims were 70 B a record and 25 B a look-up, no master, no flood by radio, and a record that outlives any one gateway. [register.md](../docs/internals/register.md) describes what was built.

## Where records live

The sizes are for 30,000 records, 12,000 look-ups and 120 gateways. Only the chosen row was built, and the others are arithmetic.

| option | air | why it lost |
| --- | --- | --- |
| Every gateway has every record, by `common/sync` over IP and a tree by radio | 2 MB on every channel, which is 93 minutes of one at 3 kbit/s, and 15 hours at 10% duty | It is a flood. One captured gateway would have every record, and no look-up could be limited or told |
| A record stays at its gateway, and look-ups are flooded | 300 kB on every channel, and again for each that stands | It is a flood, and a record dies with its gateway |
| A Bloom filter of each gateway's names is flooded | 38 kB on every channel, and again as it changes | The filter tells anyone where she is |
| The desks hold the register, and apps write to them by ordinary mail | About 52 B more each way for a first contact, all on the channels round a few desks | It is a master, needs a dispatcher's app to be running, and fails on an island with no desk |
| **A hash of the name picks a gateway, and its heirs stand in** | One way across the region for a record, and there and back for a look-up | Chosen |

The heirs were there already, and give every piece of a broken region one keeper for each name, with no election. The price is that a record's way is as long as a random text's, even if its reader is in the next room.

Ordinary sealed mail doesn't fit the register's own traffic, as nobody's key is known and no app need be running. So its letters are notes, which have custody, sticks and queues as they are, and bundles got no new life. Bundles' 72 hours don't bind a row, which is a record of the store with its own 30 days. Her answer to an asker is ordinary mail.

## One rule for four features

The first sketch had separate messages for a post, a question, an answer, a standing question, a notice to her and a left message. All of them turned out to be a row that is placed at the keeper and draws rows of another kind. Being told of a look-up is then just her record drawing it, and a message can wait for someone who has yet to post.

In `common/register/tests/region.rs`, with 120 nodes on a model network, a record of 35 sealed bytes costs **64 B** with its acknowledgement. A look-up's own letter is **23 B**. With its answer, the notice to her and the acknowledgements it comes to 112 B. Those leave out each bundle's header.

## On simulated radios

`harbor scenario storm-third OUT --register 1` has 250 nodes, and puts 10,000 records and 4,000 look-ups in the hour of the burst and the later emergencies. It was played for 75 minutes, on one seed. The p99 of 461 emergencies rests on five of them, so only large differences there mean anything.

| seconds, by radio | no register | as first built | letters yield for 1,500 s | only central shelves |
| --- | --- | --- | --- | --- |
| Later emergencies, median and p99 | 1.03, 7.3 | 1.31, **17.5** | 1.03, 4.5 | 1.02, 4.8 |
| The burst's emergencies, p99 | 2.9 | 2.9 | 2.9 | 3.4 |
| Each sender's first text, p99 | 922 | 1,016 | 889 | 983 |
| Later texts, median and p99 | 125, 1,425 | 664, 2,260 | 339, 1,632 | 577, 2,220 |
| A look-up, median | | 1,032 | 2,363 | 978 |

The register's letters had no deferral, so they passed every deferred text of the rush. With one, emergencies and first texts are as quick as with no register. The price is that a look-up in a rush takes 39 minutes in place of 17. Why emergencies were slowed, in a lane of their own, was not traced.

A look-up crosses to its shelf and back, so a shelf in a corner doubles the longest way. With only the central quarter of the gateways as shelves, a look-up on `grid`'s idle radios takes 40 s at p99 in place of 55 s (750 nodes, 301 look-ups). The price is that a captured shelf has four times as many rows.

### The whole storm

This is `storm-long` on `grid` with `--register 6`, against the same story without it, on one seed. It was played to its end before the next section's change. **All 12,001 look-ups got their true answers.**

| seconds, by radio | no register | with it |
| --- | --- | --- |
| The burst's emergencies, median and p99 | 0.81, 3.13 | 0.81, 3.08 |
| Later emergencies | 0.87, 3.01 | 0.88, 3.16 |
| Each sender's first text, p99 | 1,031 | 1,088 |
| The burst's texts, p99 | 2,263 | 2,495 |
| Later texts, median | 365 | 488 |
| The burst's files, p99 | 5,315 | 8,355 |
| Airtime | 106,363 | 192,932 |

A look-up took 2,790 s at the median in the first half hour, 1,349 s in the second, 311 s in the third, and about 125 s from the third hour on. So emergencies are no slower, and texts and files are. The register took as much as 17 MB of air against the texts' 14, as each letter is small, crosses several channels and is acknowledged.

### An idle look-up

With central shelves it still took 41 s at p99, and we guessed that only a copy of each record in each part of the region could reach 30. **That was wrong.** A hop needs about 0.3 s, so ten should take 3 s. The radio's rule made a lone bundle wait for company at every hop, for 100 s times the share of duty spent, which is 5 s at a twentieth. Texts on idle radios waited alike.

The story is `quiet` on `grid` with 3,000 residents. 2,250 post, the fiber is cut, and then there is a look-up every 9 s, 400 in all.

| the wait for company | median, s | p99, s | airtime, s |
| --- | --- | --- | --- |
| In proportion to what is spent | 19.6 | 71.5 | 3,077 |
| To its square | 3.5 | 9.1 | 3,083 |
| **None below an eighth, and as before from a half** | 2.9 | 7.2 | 3,088 |
| The same on two fresh seeds | 2.9, 2.9 | 7.0, 6.2 | |

The square would also have halved the wait where duty is scarce, so it lost. In `storm-third`, the burst's emergencies took 2.17 s at p99 before and 2.26 s after, as the mean of eight seeds. Four were worse, by up to 0.5 s, and four better, by up to 0.4 s. On three of them that ran for 75 minutes, airtime and texts were as before. With `--register 2` as well, those three gave 2.30 s against 2.33 s without it.

## Missing people

Reports are ordinary mail, and a dispatcher's list is worked out from her conversations, so they needed no new state on nodes. The asker's app could have told the desk of a record, but an asker is often gone by then. So the dispatcher's app looks each person up, under an allowance of its own: a resident's would take 16 days for 12,000 people.

## What a record proves

An Ed25519 signature takes 65 B with its hint, and so doubles a record. It carries no key, so it tells nothing to a reader who lacks her card. It is left out only for a walk-up identity with no contact, which is the usual case after a storm. A tag for each contact would be shorter for a small family, but fails for a reader whom she hasn't added. Fetching the signature on demand would meet the aim for everyone, at the cost of a sixth kind of row, and was not built.

The family word goes into the name as well as the key. Had it only sealed the record, someone who knew her number would still have learnt that she had posted.

## The slow hash

Argon2id was in the phones' engine already, for backups. Their 64 MiB and three passes would stay in a page's memory for good, and a list pays for each row. So the register uses 19 MiB and two passes, a fifth of the work. No setting that a phone can bear protects a ten-digit number from a determined listener, and the page and security.md say so.

## Numbers

Libraries for phone numbers need a default country, which a plan doesn't have, and tables for every country, which a first load of 1.63 MB can't bear. They also refuse numbers that their tables don't know yet. The register needs only that two spellings agree. So a number is its national part, by the lengths of the calling codes, cut to its last ten digits. The crate `phonenumber` judges those rules in a test, by every country's sample numbers. It showed that eleven digits with no plus can be read for certain unless they begin with 8 or look like a Brazilian mobile, and the app asks about those. Ten digits with no plus may be Danish or Cuban, and no table can tell, so the page says to give a foreign number its code. The last nine would need no table at all, but would give 828 555 0134 the record of 928 555 0134.

## Wrong guesses

- A gateway at first was to answer from the records that it had. An instant answer would have told an asker that she had posted at his own gateway, so nothing is shown until the keeper has answered.
- Look-ups were to be taken back like any row, and to carry an age from their app. Either would have let an asker erase his before she saw it. He could also have repeated another's, so a look-up now comes with the secret behind its bytes.
- Volunteers' records were to draw messages. That would have let one key collect the messages for 2,000 guessed numbers at once.
- Placing rows again whenever the keeper had been down looked cheap. But a cut fiber marks every node so, and all 2 MB would have taken the air in a storm's worst hour. By radio that now waits for idle air.
- The screen was to load on demand. Its script is 3 kB compressed, and a phone's bundle would have had to be split for it. The weight is in the engine, which grew by about 50 kB.

## An old disk with more rows than the keeper

A placed row sums up the rows that its node already has. The keeper at first took any count above its own for acknowledgements still on their way. A second reader, a model, doubted that, and a test showed the fault: one end takes back two records, the gateway goes back to a disk that has both, and it answers a new look-up with them. The keeper now accepts a different sum only if the rows that it has under way explain it exactly, and otherwise gives all again.
