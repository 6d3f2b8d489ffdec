# The fresh seeds of 0.7.0

The aim was 10,000 fresh fault seeds on the release's build, with every kind of fault and check among them. **We played 3,514, on several builds, and 24 failed.** Two of those showed ways to lose a message, which are mended. A model played and traced the seeds, and wrote the fixes.

## The run

Each seed had a process of its own, `harbor faults --seed N --count 1 --with KINDS`, from a release build. A seed took 4.9 s of processor time on average, and the machine's 32 cores were shared with much other work. A few seeds were under way at each change of build or priority, and have no verdict, so the ranges have gaps.

| build | commit | seeds | what it lacks of the release |
| --- | --- | --- | --- |
| The start | `2504d34f` | 410000000 to 410001140 | Both fixes below, the one for [mail that never waits](../bugs/lost-in-split-counties.md#mail-that-never-waits), and others |
| The freeze | `9fd697ff` | 420000000 to 420002329 | The fixes for 420000541, and two for floods of lists and for the register |
| Last but one | `7ec20197` | 420010000 to 420010152 | A spare's third way between the parts of a county |

Every seed had all the default kinds. Its remainder of 20 chose the others.

| kinds besides the default | remainders | the start | the freeze | last but one | failed |
| --- | --- | --- | --- | --- | --- |
| None | 0, 4, 8, 12, 16 | 282 | 565 | 33 | 1 |
| `borders,takers,travellers` | 2, 6, 10, 14, 18 | 279 | 568 | 36 | 0 |
| `splits,takers,travellers` | 1, 11 | 112 | 227 | 15 | 1 |
| `sides` | 3, 13 | 112 | 226 | 12 | 0 |
| `full-stores,large-files,quotas` | 5, 15 | 112 | 224 | 9 | 2 |
| `stalls,text-stalls,takers` | 7, 17 | 113 | 227 | 13 | 19 |
| `waits` | 9 | 56 | 112 | 6 | 1 |
| `slow-links` | 19 | 56 | 113 | 6 | 0 |
| All | | 1,122 | 2,262 | 130 | 24 |

The first two rows are the 1,763 seeds that were to be 5,000. All 17 saved trials of earlier testers pass on the builds of the freeze and after.

## What failed

| seed | what failed | cause | now |
| --- | --- | --- | --- |
| 410000545 | No node had custody of a text | [A resumed radio batch took an old answer](../bugs/resumed_batch_takes_old_answer.md) | Mended, and the trial is saved |
| 420000541 | No desk showed a call | [Spares for a split county tried only one neighbour](../bugs/lost-in-split-counties.md#a-second-neighbour) | Mended for up to two broken ways, and the trial is saved |
| 420000924 | A text stayed on one disk for 20 minutes | Its mirror's disk hung for ten minutes. The mirror then took its copies into custody, handed them back and let go. The ward gave it none again until much later. By our reading, it still counted them as held | Open. `known_issue_a_mirror_that_has_hung_is_soon_given_its_copies_again` |
| 420001185 | A node slept through its work, which costs a second at most | It came 1.4 s after a new plan. We did not find which part slept. Without that check the trial passes | Open. `known_issue_no_node_of_trial_420001185_sleeps_through_its_work` |
| 410000969 | A text waited for 70 s while links led to its reader | All nodes had restarted behind links of 9,600 bit/s. It passes with those at 256,000, so we take it for their backlog | Not traced further, and not saved |

## Stalls

The kinds `stalls` and `text-stalls` failed 19 of their 353 seeds. In each, an emergency or a call waited for over a minute with a way open, or a text for two hours. Stalls are judged after the promises, so those trials lost nothing and gave no wrong answer.

We did not trace these one by one, nor save them. We played each again with one cause taken out. Any change also gives a trial another history, so a pass is a hint and no proof.

| it passes if | seeds | longest wait | which |
| --- | --- | --- | --- |
| No node loses its record of duty | 6 | 3,556 s | 410000247, 420001407, 420001927, 420002147, 420002237, 420002247 |
| That, and no limit on duty | 10 | 3,788 s | 410000057, 410000077, 410000177, 410000197, 410000617, 420000247, 420001837, 420001847, 420002007, 420002027 |
| Neither | 3 | 331 s | 410000307, 420002167, 420002297 |

The README lists these as one delay, and [stalls.md](../stalls.md) has the causes that are known.
