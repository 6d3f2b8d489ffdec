# A restored dispatcher worked a stale queue

Found by the tester `desk`, a model.

**How it showed.** She saw closed calls as new, lacked later ones, and took a colleague's with no warning.

**Cause.** Letters that her lost device had acknowledged were never sent again.

**Fix.** A restored app asks the others to catch it up. Colleagues send the open calls and those of the last 72 h, with their marks. Any dispatcher who hears marks that are behind their own answers with theirs. A newly listed colleague gets the open calls in the same way.

**Test.** `a_restored_dispatcher_catches_up_with_her_colleagues` in `crates/resident/engine/tests/calls/restores.rs`. `a_new_colleague_gets_the_calls_that_are_open` in `crates/resident/engine/tests/calls/plans.rs`.

**Cost.** Earlier replies are not sent again, nor calls that an earlier release showed, of which no sealed copy was kept.
