# A need from after an unblock was folded by a restored app

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0.

**How it showed.** His request was labelled as from a block, and Family lacked it.

**Cause.** The app repeated the roster's unblock, and dated it at that moment.

**Fix.** It takes the date from the roster.

**Tests.** `what_a_lifted_block_discards_before_the_roster_comes_is_shown_when_it_comes_again`, and the script of this name.
