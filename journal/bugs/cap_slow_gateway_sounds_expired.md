# A slow gateway let an expired CAP file sound

Found by the tester `standby`, a model.

**How it showed.** With the gateway three days slow and the laptop right, a warning that had expired 30 hours before was issued, and sounded at that gateway. The command said that nobody would be warned.

**Cause.** Of two clocks that differ the earlier was always taken, though others showed it to be slow.

**Fix.** The clock of a neighbour of the gateway settles it, unless that is later than both. The plan's date can have a file with no references refused. It does no more, as the same fast laptop may have signed the plan, and an Update that is taken for expired ends a warning.
With neither witness, a slow gateway looks just like a fast laptop, so no rule is right for both. The file is issued, and the caution now says where it would sound.

**Tests.** `an_expired_file_is_refused_where_a_neighbour_or_the_plan_shows_the_gateway_to_be_slow` in the engine's `alerts.rs`, and the script.

**Cost.** Two clocks that are both fast outvote a right one. A fast laptop that has signed the plan refuses, with the cause, a file that ends before the plan's date.

**Still open.** `known_issue_an_expired_file_is_refused_at_a_slow_gateway_that_is_alone` shows the case with neither witness.
