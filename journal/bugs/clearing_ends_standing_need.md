# Clearing a conversation ended a standing need

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** After **Clear messages**, `family` had no need for Ben, and called him silent.

**Cause.** Family was a query over lines that can be erased.

**Fix.** A line that Family rests on leaves a *husk* when it is erased: its kind, time and place, and no words (`store/tidings.rs`).

**Not chosen.** One row of state for each relative, written at each arrival. Messages come out of order, and a restore can move lines, so that row would have needed its own copy of the order.

**Cost.** The device keeps when a relative last wrote, checked in or asked, even once their conversation is cleared.

**Tests.** `needs_stand_together_and_no_erasure_ends_or_revives_one`, in `crates/resident/engine/tests/people`.
