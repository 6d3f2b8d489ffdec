# Group posts went to a replaced key

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** After Ana replaced a stolen phone's card, her posts still went to the old key, and showed as delivered to "ben".

**Cause.** A change of key did nothing to groups, and the member fell back on the list's name.

**Fix.** The old key gets no new copy, and its unconfirmed ones are cancelled. Each group that lists it gets a notice, the member is shown as an old key, and the page and `send` say what to do.

**Not chosen.** Swapping the keys in the list unasked. One false card would then put an impostor in every member's group.

**Tests.** `no_post_goes_to_a_key_that_she_has_replaced`, in `crates/resident/engine/tests/people`.
