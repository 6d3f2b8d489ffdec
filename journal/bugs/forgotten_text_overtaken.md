# A text that an untold restore had forgotten was lost if the next one overtook it

**Found by** a model, in the fix of [copy_from_last_run](copy_from_last_run.md), and by `harbor faults --with restores`, where it was the commonest failure: seeds 96, 124, 164, 245, 279 and 282 among the first 300.

**How it showed.** Ana's text is saved, and is slow. Her disk goes back to a snapshot, and she writes again. If the new text comes first, the old one never opens, and nobody is left to seal it anew.

**Cause.** Ben deleted its key, in one of three ways.

1. Both lives used one number, and a number had one key.
2. The second life moved on to a new ratchet, which ended the old one.
3. The second life made an offer that did not name the first life's newest ratchet, which then looked as if it had never been taken up.

**Fix.** A number's leaf is now the root of a small tree. A message names a *branch* of it in its header, which follows from the draft's id, and Ben deletes only that branch's key. Ratchets that a sender has left are moved to a record of their own,
and are tried when nothing else fits. Each key that has opened a message is still deleted, so a stolen device opens no more of what it had read. The branch takes the place of the short salt.

The new random test then found a fourth loss. Two lives made offers with one stamp, and the second took up the answer to the first. Its ratchet had the right id and the wrong secret, so every later answer said that its texts would open.
An answer now names the offer's key.

Reading the fix found a fifth. Once 1,024 prints had come, a number that had arrived was taken for a duplicate unopened. The older prints are now asked, and only a conversation that has lost some, as a long one of 0.3.0 has, still
takes such a message for a duplicate if it is under the lasting key.

**Trials.** Of seeds 1 to 1,000, 30 failed before, 19 of them with a lost text. None of those loses one now. Seeds 312 and 378 had causes of their own, and are in `tests/stranded`. Of seeds 580 to 1,579, three fail now: on [order](forgotten_text_stands_below.md), on [a refusal](copied_draft_called_refused.md), and on a draft to which two lives gave two positions, which no resident sees. Of seeds 2,000 to 3,199, five fail and none loses a text: three on order, one on a refusal, and one on [stepping back](steps_back_for_forgotten_life.md). Only that last was traced.

**Not chosen.**

| option | why not |
| --- | --- |
| Keep a used key for a while | A thief could open a recording of what was read and erased |
| A branch only until a run has had a receipt, as the salt was | Two lives that both pass that point clash again, while the first one's texts lie on a node that is down |
| One fork of the ratchet for each run, named only at first | A recipient who is restored would lack the fork, and lose texts that open today |

**Cost.** 4 or 5 bytes on every message after an app's first run, where it was only on the first ones of a run. The lab's apps are in their first run, so its figures don't show that. A recipient keeps about 700 bytes for each of a contact's latest 1,024
messages, or 50 for one with no branch. A forgery costs one more decryption for each ratchet that was left. Two drafts share a branch's key once in 32,768 times, and the old loss is then possible.

**Tests.** The client's `untold.rs`.
