# A check of the conversation's log

A model that wrote none of the log read it, and tried to lose, double or misorder a message, or to get a false receipt, gap or divider. It played no fault seeds.

## What was tried

- About 20,000 random stories between two clients, with restarts, drafts, emergencies under aliases, trains, and restores of either end or both, told or not. None lost or doubled a text, confirmed one falsely, or left a false gap or divider. `lives.rs` keeps 181 of them.
- Twelve stories on real processes. Ten upgraded from 0.4.0 with a gap, drafts, a restore or an old backup in play. Two put one copy back twice, and wrote the same words in each life. None lost or doubled a text. The app notices a folder that is put back, so none of these was an untold restore.
- A black-box upgrade of five nodes from 0.4.0, with mail waiting everywhere. It fails on one point: `send --emergency` with no `--to` is now a call, so the desk has it in `calls`, and not in the sender's conversation. The changelog now gives that step.

Cancellations, blocks and erasing were only read.

## What was found

| finding | cause | outcome |
| --- | --- | --- |
| After an upgrade, new texts stood above old ones, and above their own parents | The numbers of a series were compared with those of another | Whatever had its number before the upgrade stands above what did not |
| A divider said "two copies" where only the reader had been restored, under 0.4.0 | That began a series, so the numbers went back | A series' end has no divider. A gap there may still stand for more messages than it says |
| After 400 starts, a sender who was restored from an early backup had no gap for a lost text | Folded lines have no marks, so they passed for any parent | A life that has forked from them looks for its parents after the fork. Within 32 numbers of the fold's end, that works only for a told restore, until its first receipt: without this margin, dozens of the 300 long stories kept a false gap |
| A text stood above four of its ancestors that had come | Another life had parted a gap from its text, and the gap counted first | Messages count before gaps |
| A text can still stand above an ancestor, in about one random story of 2,000 with a restored sender, and in 115 of the 300 long ones | A guess is made before the links come, and lines never move | The long test had set this fault aside. [Lines now move](../conversation-log.md#lines-do-move) on proof, and the checker sees it |
| A stolen device confirms a guess at an erased text. 0.4.0 kept only a tag under a deleted key | The fingerprint hashes the body | The body is now [hashed under the deleted key](../conversation-log.md#keeping-no-trace-of-the-words) |

Two lives share a number's key once in 65,536, where 0.4.0 had once in 32,768 at best. AES-SIV has no nonce, so a shared key shows only whether two plaintexts are equal.

## Rulings

None of the seven proofs under "Backups and devices" in `docs/limits.md` was refuted. "A fork can hide in a gap" doesn't cover a text above its own ancestor, which is why that is a known issue.

The changed tests follow from the design. Five trials that were expected to fail are now among those that must pass. These rules of the checkers were read:

| rule | ruling |
| --- | --- |
| Order goes by `place`, and by the lines as shown | As strict |
| A vacant line or a divider needs the sender's restore | It needs no notice now, and no longer follows from the reader's restore. Sound |
| A refused draft may have been carried | Only a draft in the backup of an untold restore. Sound |
| A divider excuses order, and so does an unfilled gap between two lives | The second follows its proof. The first excuses all that was sent before it, as a notice did, so the checker can't see a text above its ancestor |
| "Overdue" counts as a report in time | Sound, but nothing checks that the label is not early |
| A slow sender and gateway make a gap overdue early | Weaker, and proved in `docs/limits.md` |
| A restored app whose clock is put back has a lifetime from the restore | Wider than its proof: any step back, at any time, excuses the backup's whole age. Left as it is |
