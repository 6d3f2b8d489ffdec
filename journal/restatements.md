# A row in Family is in doubt until its owner has restated it

## The problem

Testers, which are models, found four ways to a green "I'm safe" over a need or an emergency, all on real processes:

- A restore marked only the contacts that its backup had.
- A request for water lifted the doubt, though an emergency was missing.
- A block discarded a need, and nothing marked the row.
- An app that was put back unnoticed ended a need that it had forgotten.

They had one cause. After a restore, the writer's app said "all my earlier needs are over" and repeated those that it remembered. The reader lifted her doubt on that word, or on a comparison of dates. So both ends rested a statement on what an app failed to remember.

## How a need is named

| option | air | why not, or why |
| --- | --- | --- |
| A random id in each check-in | 4 more bytes on 23 | Every check-in would need one, as all must have one length |
| A hash of the words | None | A husk would keep it, and so confirm a guess at erased words |
| Its number in the log | None | Two lives use one number, and a draft has none yet |
| Its mark | None | Built. Both ends have it. Two needs share one once in 32,768 times, and a mark that stands is never listed as ended |

Only a restatement costs air: about 10 bytes, and 3 for each mark. A repeat has about 11 more than its words. These figures are reckoned from the format.

A person's own "I no longer need supplies" still ends all, as that is her word and not her app's.

## How a doubt ends

| option | why not, or why |
| --- | --- |
| The first check-in that is dated after the restore | It was built in 0.6.0. A date says nothing of what its writer knew |
| Any restatement | One that was made for an earlier restore can arrive after a later one |
| A digest of all that stands in every check-in | Its length would tell a relay who has a need |
| A restatement that goes by itself | It would put lines in a conversation that nobody wrote, and answer a thief who has the backup |
| A restatement that gives the doubt's name | Built. The offer that tells of a restore has a name already. A block tells nobody, so there the name goes with her question |

## Wrong guesses

- Putting every new contact in doubt after a restore would have marked strangers for years. The client knows when it has forgotten a conversation, so it says so.
- Keeping a repeated need in its first place made erasing a line reorder the row, which the seeded stories found at seed 15.
- Marks of ended needs can't stay with their lines, which may be erased. The last line that ends them keeps the list.

## Earlier releases

Their lines have no marks. A writer makes one up, and ends all such lines together while it repeats those that stand. It does so only if it has all their words and has not gone back in time.

## Tests

`crates/resident/engine/tests/people/doubts.rs` and `family.rs`.
