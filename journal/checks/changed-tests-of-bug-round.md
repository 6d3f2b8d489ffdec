# The tests that changed in the bug round

The reader is a model that wrote none of these changes. It only read, and compiled and ran no test.
It covered each change to an existing test, script, rig, mock, saved trial, checker or oracle from e0589e97 to **f00efb6d**. Tests that were only added have no row.

## Eased, or in doubt

| change | commits | ruling |
| --- | --- | --- |
| In `borders.rs`, the county between has windows on its borders | 4d148c6e | **The workload changed after a failure.** That keeps the repairs tested, with the same limits. But these four tests no longer play the old layout, in which that county now sends mail round, and one stopped being an expected failure only on the new layout. They should play both |
| Ana and Ben are contacts in `emergency_copy_behind_video_pieces` and `second_folder_drops_all_for_videos` | 13e1b31d | As strict for the copy, and one wait is shorter. **In doubt:** the reason given is that a list by card can miss a stranger's lone emergency. That may be a bug of its own, and the commit adds no test of it |
| A phone's first load may take 1.58 MB, not 1.5 | 3de19bfa, f00efb6d | **Eased, with right,** as a recorded cost of the fixes: 1,565 kB. No saving was sought |
| `calls_may_wait` in `harbor check` and `harbor report` | 9de2ad0a, 9dcc32ff | **Eased, with right,** as a history can't show whether a call was saved. With no limit, a lost call now exits with 0. `--max unshown=0` catches it since the second commit. The fault simulator, the demo and the library's tests still require every call |
| The event `stopped` excuses a post's copy, and its gap | 0e282e59 | **A new excuse, with right.** The copy must be unsaved, and its reader removed by the timeline and absent from its sender's list. Tests show a saved copy and a missing removal being caught. As with `replaced`, the excuse outlasts a restore if the sender then leaves or forgets the copy |
| The stream tests' mock calls its news routine, not prompt | 68d6dfbe | With right, as prompt news may now pass a file. So these tests no longer bound what prompt news takes from one |
| Two patterns follow `CallEvent::Replied` | 4cd8ec57 | Slightly eased. The count is the same, but the field that said a reply was a colleague's is gone, and `by` is not checked here |
| `plan.test.js` expects exit code 1 of a failed design | 0db346a4 | With right, for the new rule. It checks that the code and the words agree, and not which designs fail |

## Eased, and put right after this reading

| change | eased in | put right in |
| --- | --- | --- |
| The test of old mail that a mirror sends or hands back was deleted, with no reason | fbf74256 | 9dcc32ff, unchanged |
| `people/random.rs` drew a quarter as many restores | affdfe05 | 9dcc32ff. Words now count as erased only once no line has them, which is right, as a repeated need has two |
| `travels/random.rs` allowed a waiting call's visit to be hidden | 4bb6d3ac | 8f09f576. The run of 2,000 seeds had the eased form |
| `visits.test.js` accepted "You are visiting" on a first visit | b0de7afd | 8f09f576 |

## As strict, or stricter

| change | commits | ruling |
| --- | --- | --- |
| The testers' scripts are formatted and linted, and two get a mount table of their own | c79774b8, d015aa76, 65b7bdef, 9c15accf, ed98d496, a22f129a | As strict. Five scripts that need an older release were not taken in |
| Scripts leave `open.txt` | 19e6ab4a | Stricter |
| Trials 103001097, 103100080, 103100184 and 104001930 must pass | c398ad02, 4d148c6e, e91e95c2 | Stricter, with their files unchanged. 103100184 passed before its cause was fixed, so it doesn't test that fix |
| A text round a county needs one repair, within 1 hour and not 3 | aa1a0083 | Stricter in time. The count only shows that a repair happened |
| The test of a full peer's lane is replaced | c398ad02 | As strict. It pinned the bug. `full_stores.rs` still allows under 10 tries a minute |
| Forged and outdated bundles are acknowledged to a relay | c398ad02 | As strict. Nothing may arrive |
| The mock relay offers refused bundles again, and drops sessions | c398ad02 | Stricter |
| When a run is unfinished, and which calls and alerts count | 9de2ad0a | Stricter. Only those that were never made are left out |
| Slow links, and the audit's check for a second disk | 500d78c3, d667f08b | Stricter where they are on. Both are off by default, and about one seed in a hundred fails the second. A copy for repair earns no excuse |
| A timeline's alerts are checked as it loads | 717afaee | As strict |
| `copied_draft_shown_twice` renames the mark back | 0e282e59 | As strict. It keeps the copy unnoticed |
| The client's screen hides upkeep, and `lives.rs` orders only texts | 0e282e59 | As strict. The engine hides it too |
| Four scripts leave a phone 20 kB, not 100 | 0db346a4 | As strict. The fault is harsher, and the verdicts are the same |
| The test of an older plan also removes the new copies of the plan | e8309ad0 | As strict |
| A sheet states the range of its hop of 11 km | 64c76c5f | As strict. It had relied on the bug |
| An earlier release's calls also bring their claim, and random shifts compare stories | 4cd8ec57 | Stricter |
| Browser and phone tests of desks, alerts, family and treaties | a6426669, 1a26cd69, 29e15c34, e8a22be8, 94e58358, 3448adce, 7baec59e | Stricter |
| Journeys draw restores, and a backup must have a visit's call | 4ff3471f | Stricter, though each seed now draws another journey |
| Mail with no treaty is an emergency, and must be listed | aa1a0083 | Stricter |
| Ana hears only the colleague's alerts | 89576d7e | Stricter |
| Two tests wait for an app's socket, and the capture skips a request for a plan | 89576d7e, 8f09f576, 9b0bb34e | As strict. The race at the socket was inferred, and not reproduced |
| Two expected failures of alerts are dropped | 586ac6e7 | As strict. Each has a twin, one with a lag of 5 hours in place of half an hour |
| Setup moves into helpers, and rigs gain counties and sticks | 5d202ad2, b6223949, 4d148c6e, 4cd8ec57 | As strict |
| Names, wording, unit tests' arguments, and samples of unreleased formats | 963c217e, 72f466df, 5f89546a, b0a45944 and others | As strict |

Of the testers' three late trials, 03e897ab keeps two as expected failures. 215001354 is not in the repository.

## From f00efb6d to f717628d

Another model read these, and the rulings are in its words.

| change | commits | ruling |
| --- | --- | --- |
| The four tests of a county between play both kinds of border | ccdea96a | Stricter, and it answers the earlier ruling. Both layouts have the same deadlines and checks of delivery. The old layout no longer has to show repairs, which is right, as that county can now send mail round. The new layout still has to |
| Tests of refused mail, second copies and mail within its reader's reach | d3715cbb, 8a5b4ff0, 2092a02c | These only add tests. No existing assertion, wait, workload or saved trial changed |
| A phone's first load may take 1.6 MB, not 1.58 | 8ab49e5d | **Eased, with right,** as a recorded cost of the fixes: 1,585 kB. It is a budget of size, and not a fault test. But this is the third raise with no saving sought, and the target of 1.5 MB is missed by 85 kB |
| A third import takes nothing, and the fourth begins again | d5f98c66 | As strict. The old test pinned `reused_stick_refills_store`, which a6426669 fixed: a stick is imported whole again only once it has nothing new. Every step still requires an exact list |
| The test of a full phone waits for all three films, not only the last | d5f98c66 | Stricter on receipts, with the same deadline and count. It no longer fails if an earlier film comes well after the last, which it had checked only by a race |
| A stranger's link must begin no call until the resident sends it, and `outdate` takes a version | f717628d | Stricter. The check of the withheld name stays, and the earlier users of `outdate` behave as before |
| Ten new scripts enter `open.txt`, and two older ones leave it | 336d78bf, 867559bb, f717628d | Stricter. No script that had to pass became an expected failure |
| `Program.run` is split in two | 53998e8a | As strict. It still fails on any exit code but 0 |
| Claim (a): the testers' `upgrade_check.py` was at fault | 53998e8a | **Confirmed.** Its `export --all` gives the isle copies of emergencies for other nodes. The isle has no link or radio, and no stick brings it their receipts. It warns once they are 30 s old, at a round every 5 s, so the check passed only if it looked before that. An operator who does the same still gets a warning about mail that has arrived. The product is unchanged, so `stick_copy_raises_stuck_warning` may not be called fixed |
| Claim (b): `checks/upgrade` is as strict | 53998e8a | **Confirmed for mail and interfaces from 0.4.0 on, but for the losses in the next row.** It keeps every message, kill, command and check of order. It excuses only the isle's problems of the kind `emergency`, then links the isle and allows no problem at any node. It adds calls, and from 0.5.0 a group, needs and a treaty. It no longer excuses breaks that a changelog lists |
| What `checks/upgrade` lost | 53998e8a | **Eased in ways that the fault didn't call for.** A new plan may take 60 s, where each node had 20. The isle is now linked and all nodes are signalled together, so no node with no link takes a plan. Dee's receipts may take any number of exports in 90 s, where one had to do. Those three should be put back. Releases before 0.4.0 are no longer covered. The smaller losses are that the radio has 90 s more to be used, that apps must be open before commands go to them, and that Ana takes the new plan in a command of its own, not with her emergency. Two waits in the old release's setup rose from 60 to 600 s, and judge nothing. The cut fiber now stalls where it used to close, which is a different fault |
| Claim (c): the verdict of `checks/upgrade` doesn't depend on timing | 53998e8a | **Confirmed for the false failure, and refuted as a whole.** The isle's warning is excused whenever it comes, until the isle has a link. But `expect_no_problems` passes at the first clean look, and nothing requires that the isle ever warned. So a quick run could miss a warning that never clears, or one that comes late at another node. It should wait for the isle's warning before linking it, and look again once all mail is confirmed. The releases also meet for a fixed 10 s with no check that anything crossed, and a slow machine can miss deadlines of 30 to 300 s. These rulings come from a model's reading, and no test was run |

The author then put those three back, and added the wait for the isle's warning and the last look.

## From f717628d to 64e6d6f5

A third model read these, and the rulings are in its words.

| change | commits | ruling |
| --- | --- | --- |
| `the_largest_file_can_go_to_a_group` must pass, and its group loses two members | 88c7691a | **The story changed as it stopped being an expected failure.** It is stricter in that a member must get the file. But the sender is now attached and sends one copy, where she had no gateway and wrote to three members. No reason is given. It should play both |
| `radio_text_from_block_not_folded` stays in `open.txt` | 8a4aa4b5 | **It should leave.** Its story is the one that this commit fixes, and the journal names it as the test. While it is listed, its failure can't fail a run. The case that is left has its own expected failure |
| A phone's first load may take 1.65 MB, not 1.6 | b23e6df1 | **Eased, with right only once the cost is recorded.** It is a budget of size, and not a fault test. The author reports 1,613 kB or more, but at 64e6d6f5 the docs say 1.59 MB and the journal 1,585 kB. This is the fourth raise, and the target of 1.5 MB is missed by at least 113 kB |
| The test that slow links drain calls `check_waits` | e2f341a6 | Stricter, as it also checks waits, with the same 20 seeds, window and limit of a quarter. **One guard was lost:** some link had to carry something in that window, so a meter that counts nothing now passes. It should be put back |
| The check of waits excuses a slow sync that has begun, and a bundle's own crossing of an idle link | 0fe16bdc, a6827753 | **Eased, with right.** The check was new, and asked for what no node could do. Each excuse lasts only for that sync or that crossing |
| Trial 214004122 must settle in 8 hours, not 24, and is still expected to fail | 0fe16bdc | **The limit changed, with right.** It is stricter, and the trial's files are the same. It keeps a lucky pass from hiding an open bug. The test says that repairs take 15 to 26 hours, so the README should not say "up to a day" |
| `room.rs` repeats its last flood | f43d2fbd | **The workload changed, and is as strict.** The check that the store is 80% full only shows that the flood has worked, and a file that used to be stuck now leaves. The flood is larger, and the seeds, that limit and the call's 2 s are the same |
| A radio node holds a cancelled warning beside its cancellation | 50946f40 | As strict. The old list pinned the bug. The new one is exact too, and the cancellation must be told first |
| The model in `people/random.rs` counts a repeated need once | 49389445 | As strict. It pinned `restore_doubles_standing_need`. The count is still exact, with the same seeds and steps |
| An old call from the road keeps its time, and no longer says its age in its words | 43f8cd2d | Stricter. Both sides must have the exact words, the position and the time to within a second, also for a long call |
| The checker's excuses for clocks, overdue messages and replaced check-ins | fd1a2292 | Stricter, and its three changed tests follow the narrower rules. The order of ancestors is now checked in each of a reader's lives. In the first it no longer runs through a message that only a later life shows, which is right |
| The kinds `waits`, `splits`, `travellers`, `accounts`, `full-stores`, `large-files` and `quotas` | e2f341a6, f43d2fbd | Stricter where they are on. All are off by default, and the older kinds keep their dice and their order. A split county has no alerts or plans, so those are not tested there |
| Fifteen tests lose the prefix `known_issue_` and must pass | f43d2fbd, f6443566, b69e6921, 3189fe3d, 50946f40, 01b105d6 | Stricter. Their stories, limits and assertions are unchanged |
| Trial 215000460 must pass | 0fe16bdc | Stricter, with its files unchanged |
| The test of a gap between two lifetimes must pass in all 24 orders | 3189fe3d | Stricter. The old order is among them |
| Seven scripts of CAP files share the rig `shores.py` | d0985636 | As strict. Their steps, order, waits and verdicts are the same |
| Five tests of incidents move to `harbor-alert` | 01b105d6 | As strict, with the same cases and results. They now start from a message, and not from the engine's record of one |
| The bulletin rig's air joins all members of a channel, and attaches the modems of a new plan | 96e91fe6 | As strict. On a chain it joins the same pairs, and a deaf node or another tuning still hears nothing |
| `maps.test.js` follows the name that its click met | ae585d7a, a9058c08 | As strict. It had raced the table's sorting. That name's ring must still be visible and within the window. With no script it reads the name from the address, which the same link sets |
| `visits.test.js` closes a page before its expected failure, and `outdate` also acts on a walk-up page if it is given a version | ae585d7a, 65ce2627 | As strict. The store is read before the page closes, and no assertion changed |
| `checks/upgrade` has one export, 20 s for each node's plan, and a plan for the isle before it has a link | c0fed52d | Stricter, and it answers the earlier ruling. It also waits for the isle's warning, and looks for problems at the end |
| The samples of version 8 of the app's database are written again | 70e72f20 | With right, as no release has had that version. The released samples are unchanged |
| Fourteen scripts leave `open.txt`, and eleven new ones enter it | ed3be727, 68d25501, 960c8074, 64e6d6f5 | Stricter. No script that had to pass became an expected failure. Four of the new ones show bugs that 43f8cd2d brought in |
| `emergency_waits_for_incoming_video` gives its text a fixed label | de1ee1b3 | As strict. The labels that it no longer draws showed another bug, which that commit fixes and gives a test and a script |
| `revived_check_in_ends_later_need` opens Ben's page later, and waits until he has no draft | de1ee1b3 | As strict. The verdict is the same, and the revived check-in has left before Ana comes. The commit gives no reason, nor says that the script still fails without its fix |
| The new tests of a long broadcast, a deferred backlog and an old ending of a treaty follow their second fixes | 960c8074, c45ced75 | With right. The first now has long frames for 300 s, and the second adds a restart. The third had pinned `upgrade_ends_offered_renewal`, and now requires that a backup's plan is refused |
| Rigs and shared functions take more arguments, or become public | d528a11d, 01b105d6, b50d34b2, 4269add6, 43f8cd2d, 8a4aa4b5, a6827753, f6443566, b69e6921 | As strict. Their earlier users behave as before |

The authors then put back the guard of `slow_links.rs` and the old story of the largest file, and recorded the first load's size.

## Later rulings

Three further readers, which are models, ruled on the tests that changed after cbae07ec. They only read.

| change | ruling | what followed |
| --- | --- | --- |
| The check of second disks counts a mirror's copies | Eased, as it excused a mirror too early | It has the product's limit, and a second reading found it as strict |
| Two tests of blocks after a restore | Eased, by a restart and a longer wait | Both were put back, and read again |
| The checker allows for a label that a clock took back | Eased | It was reverted |
| The seeded shifts excuse some callers' names | Eased | The excuse was narrowed, and read again. Its look at a desk leaves a stopped app running, which is still to mend |
| Trial 21051351 had one seed in place of six | Eased | It has six again. It still stops at the first that is late |
| The desk's browser test waits for a call's line before it counts | As strict, as the page draws the prompt first | |
