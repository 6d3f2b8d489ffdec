# A late ferry carried nothing

**Found by** the tester `core`, a model.

**How it showed.** A ferry that was much slower than its timetable made eight calls, and nothing boarded.

**Cause.** A link that has missed its calls for a period counts as gone. Whenever the ferry was at one port, its link to the other was gone, so there was never a route.

**Fix.** `node/routing/src/calls.rs` remembers how long each link with a window was down before its last call. The other links of a node that has several get twice that before they count as gone. A call on time ends the allowance.

**Tests.** `a_ferry_that_runs_late_is_boarded_until_it_is_overdue_by_its_own_pace` in `node/routing/tests/routing/windows.rs`, and the script of this name.

**Tried.** Counting a link's own last absence too kept a dead link alive, which `a_missed_call_is_routed_around_until_the_link_is_seen_again` caught.

**Cost.** Mail goes to an heir that much later. The pace is in memory, so a node that restarts may let one call pass.
