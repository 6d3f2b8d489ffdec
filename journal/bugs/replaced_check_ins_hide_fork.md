# Replaced check-ins hid a fork

Seven of 9,000 fault seeds placed a message out of order: 99002077, 99002783, 99003084, 99100106, 101000152, 101002423 and 101002870. The four that we traced had one cause, and all pass now.

## The cause

A reader finds that two copies of an app have written by following each message's link to its parent. Where a link is missing, a gap on the screen says so. A check-in that replaced others named only the last one's mark, and its reader hid every gap with those numbers. So the links were missing, and nothing said so. After a restore that the sender's app was not told of:

- A new message took a hidden place, above a check-in that was hours older.
- An old check-in came late, and stood below the new life's messages as if it followed them.
- The gap of the new life's own missing text was hidden.

None had a divider.

## Options

| option | verdict |
| --- | --- |
| Only a check-in may take a hidden place | The new life may write a check-in too, and that is the worst case |
| Dates decide | Three of the four trials had a sender whose clock was in doubt |
| Show the gap again when something takes part of it | It would alarm the reader of every replaced check-in that comes late, and it misses the second case |
| A hash of the run's marks | It can be tested only once all of them have come, and they never do |
| **The run gives all its marks, and its parent's** | Built. Marks count up within a start, so it takes 3 bytes for each further start. The count's byte is won back, as a replaced run's mark took three bytes of LEB128 |

Cancelled messages are named in the same way, so they no longer turn another life's gap missing.

## What failed

The log's exhaustive test now also plays 5,740 stories with check-ins, in 1,845,264 cases. Each row is what it found before the next change.

| rule | cases that failed |
| --- | --- |
| A gap that ends in another life's mark is all of that life | 75. Its upper part may hold what both lives share |
| Only if it also begins below a line of another life. A message no longer counts as the ancestor of its own sibling because their marks are alike | 1. A line had parted a hidden gap from the shown one of its parent, which was then dropped |
| Gaps with known marks hold together across another life's lines | 0 |

That test has one run in a message, directly before it. We then played 20,000 random stories between two real clients, with texts between the check-ins, and the same seeds for each row. None had a disorder with no divider or notice.

| rule | a gap though nothing more will come | a text above its ancestor |
| --- | --- | --- |
| As above | 516 | 5 |
| A run is entered even if a gap lies between it and its teller. A hidden gap is kept. A message stands below all that its runs name | 12 | 0 |
| A message's runs are entered as one chain. A gap goes if its last message is known elsewhere | 1 | 0 |

In the last, seed 13,230, a gap that three lives shared was rightly left alone, and the word about it was not kept. It is later shown for a replaced check-in that did not come, which is true but needless.

## Runs that overlap

Entering a message's runs as one chain supposed that each lies above the one before. But a sender tells of each replacement until it is confirmed, so one message can name both numbers 2 to 3 and number 2. The second was sought above the first, was not found, and got a new gap and a divider. That took no restore at all: four quick check-ins behind a slow file were enough.
The exhaustive test missed it, as its messages have one run each. Six of about 2,000 fault seeds showed it. The search for a run now starts no higher than the line that is known to have its end, and `overlapping_runs_of_replaced_check_ins_are_no_sign_of_a_restore` plays two of the shrunk trials.
