# A slow gateway let an expired CAP file sound

Found by the tester `standby`, a model.

**How it showed.** With the gateway three days slow and the laptop right, a warning that had expired 30 hours before was issued, and sounded at that gateway. The command said that nobody would be warned.

**Cause.** Of two clocks that differ the earlier was always taken, though others showed it to be slow.

**Fix.** The clock of a neighbour of the gateway settles it, unless that is later than both. So does the file's own date, if it was sent after the time that the earlier clock reads. That only has a file with no references refused, as the later clock may be wrong too, and an Update that is taken for expired ends a warning.
A first fix also needed the plan's date to be after the file's end. Plans are usually older than that, and the laptop in question may have signed it, so it was taken out.

**Tests.** `an_expired_file_is_refused_where_a_neighbour_shows_the_gateway_to_be_slow` and the one after it, in the engine's `cap_clocks.rs`, and the script.

**Cost.** Two clocks that are both fast outvote a right one. A laptop that is fast by more than a file has left, at a gateway that is slow, refuses it with the cause.

**Still open, with no fix.** If the gateway reads a time at which the file was in force, the laptop a later one, and no other clock has been heard, then a slow gateway gives the app the same inputs as a fast laptop. Refusing would lose a true warning in the second case.
The file is issued, and a caution says where it would sound. `known_issue_an_expired_file_is_refused_at_a_slow_gateway_that_is_alone` shows it.
A plan that is dated after the file's end changes nothing, as [a fast laptop may have signed it](cap_fast_signer_refuses_warning.md). `known_issue_an_expired_file_is_refused_at_a_slow_gateway_whose_plan_is_newer_than_its_end` shows that.
