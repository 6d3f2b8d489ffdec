# A desk whose home was changed in the region file got no calls

Found by the tester `steward`, a model.

**How it showed.** The operator corrected `home` for a desk whose gateway was lost. Nothing complained, the desk said "Connected", and no call reached it.

**Cause.** Calls go to the mailbox that the plan gives, and an app claims only that of its identity. The node went by the key alone, and took the desk for staffed.

**Fix.** `sign` refuses a desk whose home is not its card's, and says what to do. For an entry with no card, or a plan that is signed already, the node counts that dispatcher as absent, so calls go elsewhere at once, and their page sounds "No calls can reach this desk".

**Test.** The script, `a_desk_whose_home_is_not_its_cards_is_refused` in `crates/operator/setup/tests/impossible.rs`, and `a_dispatcher_who_is_listed_with_another_home_is_told_and_calls_go_elsewhere_at_once` in `crates/resident/engine/tests/calls/plans.rs`.

**Cost.** A desk still can't be moved by editing the file. It need not be, as its dispatcher gets calls at any gateway.
