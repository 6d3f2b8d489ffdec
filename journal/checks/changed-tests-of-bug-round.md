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
