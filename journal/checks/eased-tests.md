# Tests that changed after 41d5d0da

I am a model, and wrote none of these changes. For each I asked whether the new test is as strict, and whether the old one was wrong.

## Blocks in groups: eased without right

cac685af stopped an app from answering someone whom it has blocked. Its random test had required the lists to agree during a block, with no further post. The new one required less, and [a proof](../groups.md#a-blocked-member) was given for that.

The proof is sound for what it states: a blocked member can't learn what only his blocker knows, unless he may also learn that her app runs. So the old test did ask too much of some seeds.
But the one seed of its 40 that failed was not among them. I traced seven of the 30 that failed in 3,000.

| seed | what happened | does the proof cover it? |
| --- | --- | --- |
| 18 | A blocked newcomer removed someone, and that overtook the word of his own addition. She dropped it. After 30 calm minutes, her post was shown to the removed member | No. She had the word, and needed only to keep it |
| 50, 2,545, 2,843 | A change overtook an invitation, and was dropped | No |
| 286 | A change overtook its author's addition, and a post was shown to a removed member | No |
| 282 | Only a blocked member had taken an addition, so her posts missed the newcomer for as long as the block lasted | No. It is her list that lacks something, and she can take that in silence |
| 597 | A removal overtook an invitation, and a post was shown to the removed member | No |

Those were wrong answers, and I fixed them, so that fix has had no second reader. The random test now also fails if anyone who is out of the group is shown the last posts.
The old assertion is back as `known_issue_lists_agree_during_a_block_with_no_further_post`. It passes its 40 seeds, and fails 20 of 3,000.

The test counts two members as agreeing when one has been told that the other doesn't list her. So its 0 for "once each has posted" does not mean that every post arrives. In 12 of those 20, a post still misses someone who lists its writer.

## The others

| test | ruling |
| --- | --- |
| `slow_together`, in `wrong_clocks.rs` | As strict, and the old one was wrong: it required a live text to be presumed expired. Every assertion stays, and the old story has a test of its own |
| The 496 scripts whose setup moved into the rig | As strict. A script compared the verdicts, assertions and numbers that each one reaches, before and after, and I read its summary. No verdict changed but for a name. Eight that I ran passed, with their controls |
| The checker's rule for replacing a check-in | Stricter: the end of a need may now be replaced only by another |
| The log's exhaustive stories | As strict. A hidden row is allowed only where a check-in replaced it, and the old stories have none |
| Eight saved trials, and the expected failures for borders, floods and noise | Stricter: each must now pass, on the same story or more |
| `passes_tell_of_a_crowd…` | As strict. Its yardstick is now a crowd whose home is gone and whose heir has restarted, as only that still forces proofs. The two earlier yardsticks must now take under half its air |
| `family.test.js` and `groups.test.js` | Stricter: the old steps stay, and there are more steps and languages |
| `one_command_each_gives_both_plans_the_same_border…` | As strict. The first repeat may now change only the vouchers, and the next still nothing |
| A desk's twin, in the node's `calls.rs` | Stricter. It no longer expects the twin to be offered the call, but requires that the dispatcher is, wherever the twin may be |
