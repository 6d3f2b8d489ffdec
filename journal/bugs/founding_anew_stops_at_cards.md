# Founding a region anew stopped at the desks' cards

A lead of the tester `steward`, a model. It repeated on real processes.

**How it showed.** `sign` refused each desk's card as another region's, and asked for a new one. That needs the new plan, which `sign` would not make.

**Cause.** The manual's steps passed over the check of cards. A new folder can't tell such a card from one that was made in a trial region, so the check stays.

**Fix.** The error and the manual say to delete the `card` lines. The keys stay good, so the first plan has its desks, and a call reached one on real processes.

**Test.** `the_refusal_of_a_desks_card_says_how_to_keep_the_desk_in_a_region_that_is_founded_anew` in `crates/harbor/tests/restored.rs`.
