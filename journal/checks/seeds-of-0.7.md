# The fresh seeds of 0.7.0

The aim was 10,000 fresh fault seeds on the release's build, with every kind of fault and check among them. **We played 6,524, on several builds, and 43 failed.** Three of those showed ways to lose a message. One is mended, one is mended but for a rare case, and one is open. A model played and traced the seeds, and wrote the fixes.

## The run

Each seed had a process of its own, `harbor faults --seed N --count 1 --with KINDS`, from a release build. A seed took 5.1 s of processor time on average, and the machine's 32 cores were shared with much other work. A few seeds were under way at each change of build or priority, and have no verdict, so the ranges have gaps.

| build | commit | seeds | what it lacks of the release |
| --- | --- | --- | --- |
| First | `2504d34f` | 410000000 to 410001140 | Both fixes below, the one for [mail that never waits](../bugs/lost-in-split-counties.md#mail-that-never-waits), and others |
| Second | `9fd697ff` | 420000000 to 420002329 | The fixes for 420000541, and two for floods of lists and for the register |
| Third | `7ec20197` | 420010000 to 420011655 | A spare's third way between the parts of a county |
| The release | The release's code | 420030000 to 420031509 | |

Every seed had all the default kinds. Its remainder of 20 chose the others.

| kinds besides the default | remainders | first | second | third | the release | failed |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0, 4, 8, 12, 16 | 282 | 565 | 414 | 371 | 2 |
| `borders,takers,travellers` | 2, 6, 10, 14, 18 | 279 | 568 | 414 | 373 | 0 |
| `splits,takers,travellers` | 1, 11 | 112 | 227 | 166 | 147 | 2 |
| `sides` | 3, 13 | 112 | 226 | 166 | 148 | 1 |
| `full-stores,large-files,quotas` | 5, 15 | 112 | 224 | 166 | 147 | 2 |
| `stalls,text-stalls,takers` | 7, 17 | 113 | 227 | 165 | 149 | 34 |
| `waits` | 9 | 56 | 112 | 83 | 75 | 2 |
| `slow-links` | 19 | 56 | 113 | 82 | 74 | 0 |
| All | | 1,122 | 2,262 | 1,656 | 1,484 | 43 |

The first two rows are the 3,266 seeds that were to be 5,000. All 17 saved trials of earlier testers pass on every build but the first, on which we did not play them.

## What failed

| seed | what failed | cause | now |
| --- | --- | --- | --- |
| 410000545 | No node had custody of a text | [A resumed radio batch took an old answer](../bugs/resumed_batch_takes_old_answer.md) | Mended, and the trial is saved |
| 420000541 | No desk showed a call | [Spares for a split county tried only one neighbour](../bugs/lost-in-split-counties.md#a-second-neighbour) | Mended for up to two broken ways, and the trial is saved |
| 420030321 | A text was never shown | [Its reader's home never heard of her move](#a-move-that-her-home-never-hears-of) | Open. It came too late for a fix, and its short form is saved |
| 420000924 | A text stayed on one disk for 20 minutes | Its mirror's disk hung for ten minutes. The mirror then took its copies into custody, handed them back and let go. The ward gave it none again until much later. By our reading, it still counted them as held | Open. `known_issue_a_mirror_that_has_hung_is_soon_given_its_copies_again` |
| 420001185, 420010377 | A node slept through its work, which costs a second at most | The part that serves apps had a record to remove in the first, and a bundle to store in the second. We did not find which input failed to wake it. Without that check both pass | Open. The first is saved, as `known_issue_no_node_of_trial_420001185_sleeps_through_its_work` |
| 420031213 | A text stayed on one disk for over 70 s | Not traced, as the run had to end | Open, and not saved |
| 420031312 | A node slept through its work | Not traced, and not played without that check, so the rest of it is not judged | Open, and not saved |
| 410000969, 420011529 | A message waited for 70 s while links led to its reader | Both regions have links of 9,600 bit/s, and pass with those at 256,000. So we take it for their backlog | Not traced further, and not saved |

## A move that her home never hears of

In 420030321 the reader moves to radio-7 of her own county. Radio-1, which joined that to the rest, is destroyed, so only the neighbour's gateway-5 does now. Her home stands, and a log of its routing shows that it takes her to be there for three days. The text and all its repairs wait at the home. They have no rounds, as those are only for a home with no route.

The same region loses a text with three steps: radio-1 is destroyed, she moves, and the text is sent. With radio-3 also destroyed, as in the seed, the nodes count no spare that goes round, so her notes never try the neighbour. 0.6.0 loses the text in that form too. We did not find why radio-7 sends no spare. Our guess is the search for doors, which [has ruled out living ones before](../bugs/lost-in-split-counties.md). Mail now tries every door in later rounds, but notes still do not, and giving them such rounds is the cure to try first. `known_issue_mail_follows_a_reader_to_a_part_that_only_a_neighbour_joins` plays the three steps.

## Stalls

The kinds `stalls` and `text-stalls` failed 33 of their 654 seeds. In each, an emergency or a call waited for over a minute with a way open, or a text for two hours. Stalls are judged after the promises, so those trials lost nothing and gave no wrong answer.

We did not trace these one by one, nor save them. We played all but the last four again with one cause taken out. Any change also gives a trial another history, so a pass is a hint and no proof.

| it passes if | seeds | longest wait | which |
| --- | --- | --- | --- |
| No node loses its record of duty | 11 | 3,556 s | 410000247, 420001407, 420001927, 420002147, 420002237, 420002247, 420010147, 420010357, 420010837, 420011017, 420030287 |
| That, and no limit on duty | 14 | 3,788 s | 410000057, 410000077, 410000177, 410000197, 410000617, 420000247, 420001837, 420001847, 420002007, 420002027, 420010677, 420010957, 420010967, 420030787 |
| Neither | 4 | 331 s | 410000307, 420002167, 420002297, 420030177 |
| Not tried | 4 | 3,507 s | 420030867, 420030957, 420031297, 420031447 |

The README lists these as one delay, and [stalls.md](../stalls.md) has the causes that are known.
