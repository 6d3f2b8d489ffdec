# A wiped radio node sends no texts for an hour

**Found** earlier, by the models that wrote the product, and listed as a limit. **It stays,** as no fix is lawful.

**How it shows.** A node that has lost its record of duty spends 5% of its allowance for one window, all of it on emergencies and answers.

**Why there is no fix.** Take two nodes with empty disks. One was idle before the wipe, and the other spent its 90% just before. They can't be told apart, so both may spend only what is safe for the second: the tenth that is kept back, of which half is saved for one more wipe. That is 18 s at a duty of 10%, which is about 60 short emergencies.

**What was considered.**

| idea | why not |
| --- | --- |
| Ask the neighbours what they heard | They miss frames and restart too, so their sum is a lower bound, and the law needs an upper one |
| Go by the wall clock | A board without a battery has none, and the lost record held the time of the last frame |
| Keep a second record beside the key | The usual wipe takes the whole card, and that folder may be read-only |
| Give texts some of the 18 s | A few dozen texts would cross, and the next emergency would wait for the hour |

Texts are not lost meanwhile. They go another way if there is one.
