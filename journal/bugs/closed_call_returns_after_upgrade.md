# A call that was closed before the upgrade was new at the next desk

Found by the tester `steward`, a model. **It is partly open.**

**How it showed.** Under 0.3.0 a caller closed her app at "Saved", and Maria closed the call. After the upgrade it came as new to Pat, even if Maria's app had run for a while.

**Cause.** The caller's node repeats a call until she has an answer. This release tells other desks of a mark that she has not acknowledged in 15 s, but 0.3.0 left no note to do so.

**Fix.** At its first start a desk tells the others of its marks for each caller who has a letter unacknowledged.

**Test.** `one_that_was_closed_unheard_is_new_nowhere_once_its_desk_has_run` in the engine's `calls/upgrades.rs`.

**Still open, with no fix.** While her app stays off, as in the tester's script, the close is only on her device and in a letter that is sealed for the caller. A node can't tell that letter from a put-back, or from a word about another call, so it could only hold the call back on a guess, and leave a live one with nobody.
The next desk has it as new until her app runs. `known_issue_a_call_that_was_closed_before_the_upgrade_is_new_nowhere_while_its_desk_stays_off` shows it.
