# A dispatcher's app as a table of calls

## The problem

In 0.4.0 each message of a call was a call of its own. Dispatchers' apps kept each other up to date with twelve kinds of letter, and each app passed calls on by its own timers. Two scripts, written by a model that had written none of the
product, tore a call in two: `address_stays_at_first_desk` and `restart_splits_call`. A third, `keystroke_takes_new_words`, showed a caller's new words being cleared by a key pressed in another conversation.

## What was built

The app keeps a table of calls that only grow, and has one way to change it, `join`. After each join it works out what the call shows, compares that with what it last told the engine, and gives events for the difference.
A delivery, a mark, a new plan, a restore and the upgrade all go through that one function.

The client's code for calls, with the engine's emergency texts to desks, lost about 2,300 lines and gained about 1,600. The sketch had hoped for more. About 180 of the new lines only read what 0.4.0 left.

Three open bugs needed no code of their own: `polled_colleague_repeats_catch_up`, `backup_keeps_close_that_colleague_undid`, and a restored dispatcher's missing replies.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Marks for a call or for each word | Each word | With one mark, a close that crosses new words would close them unseen |
| When a reply joins its call | Once a node has saved it | At once. A value that only grows can't give back a reply that is cancelled offline, and colleagues would read it |
| The caller's app after the first answer | It repeats an untaken call after 30 minutes, where it did after 2, or at once if her desk is revoked | Never, as sketched. A desk behind a radio may have no mirror, and then a wiped gateway and a lost laptop leave the call with nobody. This costs at most 8 repeats in 72 hours, where there were 12 |
| A word that comes by way of another desk | Shown up to 0.5 s late, so that its marks can come first | At once, which sounds the alarm for a closed call. Or after an echo from the gateway, which says nothing of the other gateway |
| Finding the rest of a call | Later words set out for the same desk as the first, and each tried desk is noted. All desks are asked only if the first word is lacking for 30 s | Always asking all, which is what filled the air in 0.4.0 |
| A position | Latitude and longitude, 5 B | The plan's grid near the gateway, 3 B, which a plan that moves the gateway by 20 km, or the grid at all, makes wrong. A fourth byte would have mended only the first |
| Order within a second | The nonce's top 7 bits are the fraction of the second, for no bytes | A nonce that counts up, which a restored app would repeat, so that a new call with the same words would be taken for the old one |
| Taking later words | Opening them, with a touch since they came | Any touch, which was the bug. Or reading alone: a page with the focus reads while its chair is empty |

None of the options that lost was measured, as each fails on a case and not on a figure.

## What failed

- The first version answered the caller while it still held a word back for its half second. The seeded test of what callers are told caught "shown by Dev" before Dev had it. The answer now goes as the word is shown.
- A colleague who got several words together saw those of one second in the order of their hashes. The script that upgrades a sample of 0.4.0 first showed that dates were too coarse.
- The seeded test of whole calls, once it also checked order, failed on its first seed, where a new dispatcher got twelve words in the order of their delivery. Each word now goes in by its date.
- A desk that showed a call under 0.3.0 knows it by another id. 0.4.0 had dispatchers speak of it under both. Gateways can't tell that the two are one call, so that is lost, and is a known issue.
