# An app's time

## The problem

The client ran on the wall clock. A laptop that started five days behind took an emergency, had its clock put right, and expired the emergency unsent. It would
have told its node to release saved messages too. A step back had the opposite effect: expiries, gaps and held receipts all waited until the clock caught up.

While the app runs, a monotonic clock settles this. The hard case is a step while it is closed. Five days' leap at the next start is either five days or a correction, and
nothing on the device can tell which.

## Options

None of these was measured. Each was judged by the cases in `crates/resident/client/tests/client/clocks.rs`: six sizes of step, to and from the right time, with the app running or
closed and the gateway restarted or not.

| closed time counts | what goes wrong |
| --- | --- |
| By the wall clock | A correction destroys mail |
| Never | A phone that is open ten minutes a day keeps a dead message alive for 432 days |
| By the system's boot clock | It stops at a reboot, which is when clocks are wrong, and a browser has none |
| By the gateway's wall clock | A Raspberry Pi has no clock battery, and is wrong after each power cut |
| By the gateway's uptime, or else the lesser advance of both wall clocks (chosen) | Nothing settles until the app attaches. Two clocks that leap forward together still report a saved message expired early |

In that last case nothing is released, as the expiry falls before the attachment. The node's copy travels on, and "delivered" follows.

## Drafts

The first design aged every message by the time that the gateway bore out. But a laptop can start on Saturday believing that it is Monday, take an emergency, and be corrected
while closed. Then both clocks agree that five days have passed, and the emergency is seconds old. So such time never counts against a message that no node has saved.
The price is that a draft which really is weeks old is sent. It carries its true date.

## Stamps

Notes and offers are ranked by stamps, which a restore onto a device with a slower clock would lower. An offer's stamp now has to rise only within its series, and a restore begins a new one.
A node that holds a later note shows it to the app, which signs a higher one.

## A wrong guess

The clock's record was at first written only beside other records, so that an idle app writes nothing. An app that had only ever read then forgot that its clock was confirmed,
and misdated what a gateway with a stopped clock gave it. A change of faith is now a write of its own. So is [each hundredth of a lifetime](bugs/fast_clock_corrected.md) while a message is unsettled.

## What each discard rests on

Several bugs came from a guess at time that decided something for good, so every place where the client drops, expires or merges a message was read again.

| it | on this proof | found |
| --- | --- | --- |
| Expires a message | Its own running time, a gateway's uptime, or two wall clocks and the plan's date | [Two corrected clocks](bugs/corrected_clocks_expire_text.md), [a fast one](bugs/fast_clock_corrected.md) |
| Discards one after a block | The nodes' count of its age, against the most that any clock allows | [It was a date and a low estimate](bugs/slow_sender_after_unblock.md) |
| Deletes a ratchet | A later offer of the same series, by stamps that are only compared with each other | [A clock judged them](bugs/old_offer_deletes_key.md) |
| Forgets a series | The longest lifetime on its own steady time | [It was a count](bugs/forgotten_series.md) |
| Takes one for a duplicate | Its number and a keyed hash of its bytes. Without the hash it claims nothing, and sends no receipt | [Two lives had one series](bugs/same_backup_slow_clock.md) |
| Takes one for a copy | The print that it names | [Prints were forgotten](bugs/restore_repeats_from_513.md) |
| Calls a gap missing | The sender's word and the message's age. That is a label, and the message is still shown if it comes | [Dates](bugs/fast_clock_ten_days_old.md), [closed time](bugs/spared_photo_called_missing.md) |
| Drops an unsaved receipt or handshake | None is needed, as a duplicate makes it again | Nothing |
| Declines one that is past a limit | None is needed, as its sender keeps it and reports its expiry | Nothing |
