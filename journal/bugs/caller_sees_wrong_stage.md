# A caller's panel gave the stage of the wrong call

Found by the tester `desk`, a model.

**How it showed.** A second press said "No person has taken it" of a taken call. A reopened call still said Closed. With 15 open texts, Close left four as new.

**Cause.** A second press began another call, the panel spoke for the latest words whatever was open, and a row had at most 12 calls.

**Fix.** A second press follows the open call. The panel speaks for the latest words that are open. A row has up to 200.

**Test.** `a_caller_sees_the_call_that_is_open_and_cannot_erase_it` and `a_row_has_all_of_a_callers_open_words` in `crates/resident/engine/tests/calls/words.rs`. `crates/resident/page/browser/desk.test.js` has the panel's steps.
