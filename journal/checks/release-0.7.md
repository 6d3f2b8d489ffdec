# An outside check of 0.7.0

I am a model, and wrote none of the product but the two fixes below. I recorded what real apps sent and got back while real nodes failed under load, and judged that record against the brief, [promises.md](../../docs/reference/promises.md) and the guides.

**On the frozen build I found no wrong answer, and no loss but of mail that was "in one place" when that place was destroyed.** One promise of speed did not always hold: a gateway that is far too slow for its crowd does not let an emergency in first.

Most runs were on two builds. The *morning's* is 2504d34f. The *frozen* one is 61468716, a release build with both fixes. A short round was repeated on [the last build](#the-last-build). Every run had a network namespace of its own, on a machine with a load of 100 to 550 on 32 cores, so no time here is a figure.

## What I found

| finding | build | outcome |
| --- | --- | --- |
| **A wrong answer.** A gateway that had lost its disk answered a new look-up with "no record", and did not tell a poster of look-ups. The keeper believed that it still had the rows that it had once been given, until the renewal an hour later, or three days by radio | Morning's | Mended in 8ad4b67d: a placed row says what its node has. A second reader found a case that I had missed, and mended it in 63bd404e, after the freeze |
| A Pi's kit copied its unit from the node's folder. An upgrade installs kits before it signs, so those Pis would have run `harbor node`, and never taken a release | Morning's | Mended: the kit has the program's own unit |
| The changelog had a county sign and upload its site before it made the release key or looked over its region file | Morning's | The steps were reordered, and I followed them again |
| `checks.upgrade` failed because `sim --health` is gone, as the changelog says | Morning's | The check now passes over that one option |
| **A delay.** A starved gateway does not let emergencies in first. See below | Both | Open, and not traced |

## The runs under load

My script extends an earlier tester's, and is not in the repository. It runs one to three counties of 7 to 21 nodes, with 24 residents, three dispatchers and a crew in each county, post offices, and passers-by who leave for good at "Saved".
For 80 to 130 s it kills, pauses and cuts off nodes, apps and offices, deafens radios, and moves residents. A stand-in for Kannel on loopback takes and answers the postcards. To *burn* a gateway is to erase all of its folders at the moment that a sender leaves.

| seed, on the frozen build | besides | messages | faults | still owed at the end |
| --- | --- | --- | --- | --- |
| 7101 | A burnt gateway, flat batteries, a busy register | 704 | 94 | Nothing |
| 7102 | **An upgrade from 0.6.0 over 20 s,** in two counties | 1,279 | 146 | Nothing |
| 7103 | A truck, a deputy's new gateway, a release rolling out, side turns, an old disk | 686 | 104 | Nothing |
| 7104 | The fiber cut for minutes, and a burnt gateway | 627 | 100 | One record had not reached a look-up at a ferry's gateway after three minutes. By the code, such a node waits five before it places rows again at a keeper that lost its disk. I did not see it come |
| 7105 | Apps restored and copied, a burnt gateway, many calls | 796 | 119 | Nothing |
| 7106 | **An upgrade of three counties at once,** with side turns afterwards | 780 | 145 | Nothing. One call was at two counties' desks, which share no marks |
| 7107 | A burnt gateway, a busy register | 389 | 118 | Nothing |
| 7108 | A county destroyed | 905 | 132 | Nothing |
| 7109 | A gateway destroyed, which left only the radio between two halves | 983 | 89 | 78 messages were unshown after six minutes, while files had the air. All came within two minutes once I put an empty node in its place. One invitation to a group never came. Its author had left for good, at that gateway, while its links were failing |
| 7110 | A wiped node, a busy register | 587 | 75 | Nothing |

In three runs the gap of a cancelled message was still pending. `python3 -m checks` also held on the frozen build: seed 7151 in the short form (1,000 texts, 95 faults), and 7152 in the long (5,911 texts, 156 faults).

Before the freeze there were 16 such runs, with 12,521 messages. Three left messages unshown whose second copy was gone too, or out of reach: two disks lost within 14 s, a relay cut off for good, and a call whose gateway was burnt, whose desk was restored and whose caller had left. Others ended with mail or news behind a radio's backlog, or with a post office that the busy disk had slowed.

**The judge notices a spoiled record.** It named all 27 errors that were planted in the record of 7102, and all 26 about the new features in that of 7101. In four other records it missed one or two of them. Each plant needs a fitting message to spoil, and I did not check that this was the cause. `checks` named its 20 in both runs.

I changed the judge six times after it had complained, each time to what the manual or the code's interface states:

- A call at a host also joins the open call at home.
- A call that no node had saved is made again at a host, and the reply goes to her second identity.
- A post is "Delivered" although its copy for a removed member was cancelled.
- A message or a call "in one place" may go with that place, if its sender never returns. That excused 15 in seeds 7101 to 7108.
- A look-up may be held back by the limits, and a destroyed county has no post office.
- A plan whose publishing was refused does not spread.

## The promises

The counts are from seeds 7101 to 7108.

| promise | held | not covered |
| --- | --- | --- |
| Saved means durable | 3,270 saved messages were shown or replaced, 729 of them with their sender gone. "Delivered" was never early | Expiry, wrong clocks, full stores, torn writes and real power losses |
| In one place or two | 34 messages were "in two places" as their gateway burnt, and no reader lacked one. 18 others were said to be in one | The limit of 250 ms |
| Exactly once, and order | Every conversation, through restores and upgrades | Deliberate replays |
| Relays see nothing | No marker was on a node's disk, a wire or a ring | Well-formed forgeries, and the cryptography |
| Overload | Only files were refused | A flooder's share, and 2,000 messages a second |
| Groups, calls, alerts and plans | As in [the last check](release.md). 405 saved calls reached a person | The same as there |
| The register | Every record that was shown was true, and opened only by its word. 852 of 853 standing records reached their look-ups, and those taken back went. Posters were told of readers, and got their messages. 66 reports reached their dispatchers | The 30 days, a volunteer's spreadsheet, and look-ups from outside |
| Postcards | 159 went out, one of them by both offices. "Handed" was true, and 86 answers came once to the right resident | Email, the real Kannel, STOP, and a restored office |
| Triage and crews | Desks agreed on ranks, notes and crews' answers. No caller saw a note | The queue's order, and the exports |
| Notices | Only what was posted, and the latest at every app and gateway | Posters who are not alerters, and lifetimes |
| The bell | It rang for 33 of 33 emergencies with the page closed, and for the alerts in force | ntfy itself, streams and phones. I polled |
| Side turns | Mail kept its promises on emulated SX1262 radios that used them | Their speed and duty |
| Updates | Ten linked nodes took a release under faults, and the radio node did not | Going back, a switch of formats, and phones |
| Deputies and trucks | A gateway was added under load, and a truck served a valley | Two deputies, and a lapsed key |
| Batteries | Seven nodes ran low and went dark, and lost nothing | Meters, and the design's verdict |
| An emergency is let in first | **In two runs of four** | Data channels |

### The crowded door

`harbor bench shelter --apps 5000 --texts 4` restarted a gateway that was [slowed ten times](../../experiments/slow-processor/README.md). Sixteen real apps dialled beside its crowd, eight with an emergency. These are the seconds until "Saved".

| build | emergencies | texts |
| --- | --- | --- |
| Morning's | 19 to 21 | 36 to 49 |
| Frozen | None in 172 | None in 172 |
| Frozen, beside the next | 20 to 24 | From 45 |
| Morning's | 101 to 118 | From 98 |

In the second run only 1,621 apps were in after 390 s, while the threads that serve apps took all the processor that the gateway got. I first took that for a regression, but the door's code had not changed, and side by side it was the older build that stalled.

## The upgrade from cf959e0c

- Under load it held five times: 7102, 7106, and three runs on the morning's build. The releases met for up to 60 s, with mail, groups, calls and alerts waiting.
- `python3 -m checks.upgrade` held twice on the frozen build. It leaves no alert waiting.
- I followed the changelog's steps in a county of three nodes with SX1262 radios, with mail, a file, a group, two calls and two alerts waiting. All arrived. An old alert could be cancelled, and the old backup, stick and spare key worked. Side turns came on, and a later release reached all three nodes, one by stick.
- Every command of 0.6.0's operator's guide ran on the frozen build, with the drill simulated. Only the `watch --once` that is meant to show a lost border exited with 1. Ten more commands of its manual gave the same exit codes under both programs.
- I did not install a kit, run systemd, or upgrade a phone.

## The last build

7ec20197 has the fixes that came after the freeze. I repeated one short round on it, and all of that held.

| run | what it had |
| --- | --- |
| `python3 -m checks`, seed 7251 | 989 texts and 96 faults. All 20 planted faults were noticed |
| My script, seed 7201 | Two counties, a burnt gateway and a busy register, with 527 messages and 104 faults. Nothing was owed at the end |
| `python3 -m checks.upgrade` | Mail, calls, a group and a treaty from cf959e0c |
