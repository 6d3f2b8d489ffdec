# A label that a clock has taken back, and two excuses that were undone

## A label that a clock has taken back

Seed 710502, with borders, failed as "neither delivered nor reported expired in time". Its sender's app says "overdue" on time. Its clock is then put back an hour, so it withdraws the label, as the manual says. The text is delivered later. The checker dropped the allowance for the app's own count once a label was withdrawn.

We first kept that allowance wherever the sender's clock was put back after the label. A second model found that too lenient, as a step of 1 s hours later excused any withdrawal, and it was undone.

The rule now excuses a withdrawal only if the label came in time, a backward step lies between the two, and the steps since the send leave the clock short of the expiry. The label is due again when that clock comes to the expiry, and the end is still due by the app's own count.

## Time that a restore has hidden

In seeds 700675 and 800728 a restored app had no gateway, so only its device's clock could tell of the time since the backup. In the first that clock was 90 s slow at the send, and the app waits for such a lag, as putting it right is no sign that time has passed. In the second it was put back an hour after the restore. The checker allowed only for steps between the send and the restore.

We made it allow for those too. A second model ruled that eased: a wrong clock may give an early label, so one on time is possible, at least for a lag of 90 s. It was undone, and both seeds are [an open bug](../bugs/restore_and_two_clocks_delay_expiry.md), as is 801141.

## A link that a lossy spell has stalled

In seed 701013 a link lost 80% of its packets until the calm, and came up 88 s after that. The simulated link holds all its connections behind a packet whose timer has doubled to 107 s. We made the check of waits count a link as sound only from 120 s after such a spell. The second model ruled that eased too, as it excused every spell however mild. It was undone, and the seed is expected to fail.

## A post that one life stopped

Seed 811435 failed as "placed out of send order". One life of a restored app stopped a waiting post, as its reader had left the group, and wrote two texts. A later life sent the post, which was shown below those, with a divider. The checker took the post for their ancestor. It already left out a draft that one life had withheld or let expire, and now does the same for one that was stopped.
