# Only one app kept a call's minute, and only in memory

With `polled_desk_keeps_call`.

Found by the testers `desk` and `calls`, models.

**How it showed.** The app that got a call died, and its colleague never passed it on. A desk that ran `calls` every 20 s kept an untouched call for good. A colleague's touch did not count.

**Cause.** Only the first app had a copy to pass on, and its timer began again at each start.

**Fix.** Every dispatcher who gets an untaken call stores when it is due: 60 s for the first, and 75 s for colleagues. A touch tells the colleagues which calls it has seen. The desk that gets a passed call says by whose way it came, and only those stop, so two desks can't each leave it to the other.

**Test.** `a_colleague_passes_it_on_when_the_app_that_got_it_has_died` and `its_minute_goes_on_while_the_desks_app_runs_only_for_moments` and `a_touch_at_either_colleagues_page_keeps_it_at_their_desk` in `crates/resident/engine/tests/calls/shifts.rs`.

**Cost.** A short letter to each colleague for the first touch after a call.
