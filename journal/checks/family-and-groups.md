# Check-ins, groups and the lifetime

A model that wrote none of this tried it on real processes, by script and in browsers. It found no loss, and four wrong answers.

| what was wrong | cause | outcome |
| --- | --- | --- |
| A script's text to a group went to a member who had been removed | `send` did not collect mail, so the word stayed at the gateway | It collects first. `removed_member_gets_scripts_text` |
| The first private message to a fellow member came from "Unknown" | A receipt for the group's mail counted as an answer | Only private mail counts. A test in the desktop's `groups.rs` |
| After clearing a conversation or restoring a backup, she could not end a call for supplies on the page | The box was offered only while her own history had the call | She can always ask for the box. A step in `family.test.js` |
| Someone who has blocked a member doesn't hear that he has removed another | A change goes only from its author, and a block discards it. The lists agree after the group's next message | The list takes his word, and his names are hidden. `removal_by_blocked_member_unheard` |

For the last, taking a blocked member's changes would let him put names on her screen, and having every member pass each change on costs the square of the group's size. [The design](../groups.md#a-blocked-member) has what was done.

## What held

- Check-ins to strangers, across a block, and after a restore of either end. A reader who restores an old backup sees again a need that has ended since, with its age.
- If she cancels a check-in that has replaced another, neither goes. Both are marked, and the guide now says so.
- A group of 32, and the refusal of a 33rd. Four changes made with no gateway by members who run only scripts, and changes on two gateways that were up in turn, each ended in one list.
- A 7 MB file to a group with one member beyond a radio. His copy was refused and left no gap, and **Send again** tried only him.
- Groups on prepared and walk-up phones, in Chromium and Firefox. That is now `phones/groups.test.js`.
- An upgrade from 0.4.0 with a saved text, a waiting one and a walk-up agreement on their way. The lines of `send` and `list` keep all their fields.
- A walk-up phone's first text in Spanish, Haitian Creole and Chinese. That is now `phones/walk-up.test.js`.
- With 14 days, a text, a check-in and a post had no label at 71 hours and "Not confirmed yet" at 73. The text and the post arrived on day 13, and what was not collected had expired by 338 hours. `long_lifetime_unconfirmed` keeps part of that.
  The app was closed at each step. One that stayed open showed neither the label nor the expiry, probably because libfaketime does not reach the clock that it counts by, so that case is untried on real processes.
- 150 fault seeds from 98480001.

In `check-ins`, played to 1,600 s, the p99 across the radios was 1,036 s with seed 7411 and 933 s with seed 7412. In both, over half of those senders had no "Delivered" by then. A later build gave 1,028 s with seed 7421.

## In four languages

A second model went through the features clause by clause. Each now has a test on real nodes, in a phone-sized Chromium, in each language.

| feature | test |
| --- | --- |
| Check-ins, choosing the family, asking, replacing with no gap, a name given or withheld, cards, and a position for a contact | `browser/family.test.js` |
| Making, naming, adding, removing and leaving, who has each post, the limit of 32, changes that cross, and a position for a group | `browser/groups.test.js` |
| A walk-up text at both ends, and a check-in and a position from such a phone | `phones/walk-up.test.js` |
| No label at 71 hours, one at 73, and delivery on day 13 | `browser/lifetime.test.js` |

The three in `browser` use a laptop's engine. Groups on the phones' own engine are tested only in English.

The screenshots showed no untranslated or clipped text, and three faults, which are mended. The Spanish for "You were removed" could be read as being about someone else. The Chinese mixed the polite and the plain "you" on one screen, and its short **Block** stood in another row than **Agree**.

## Proofs and changed tests

Both rows on groups in docs/limits.md stand. The second does not cover the open bug, as there the word does reach the app.

The tests that changed with walk-up texts and names are as strict as before: each side is still refused until it has agreed. The test of agreements that cross has no successor, as none is sent now.
