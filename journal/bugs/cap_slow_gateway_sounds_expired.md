# A slow gateway let an expired CAP file sound

Found by the tester `standby`, a model.

**How it showed.** With the gateway three days slow and the laptop right, a warning that had expired 30 hours before was issued, and sounded at that gateway. The command said that nobody would be warned.

**Cause.** Of two clocks that differ the earlier was always taken, though others showed it to be slow.

**Fix.** The clock of a neighbour of the gateway settles it, unless that is later than both. So does the file's own date, if it was sent after the time that the earlier clock reads. That only has a file with no references refused, as the later clock may be wrong too, and an Update that is taken for expired ends a warning.
A first fix also needed the plan's date to be after the file's end. Plans are usually older than that, and the laptop in question may have signed it, so it was taken out.

**Tests.** `an_expired_file_is_refused_where_a_neighbour_shows_the_gateway_to_be_slow` and the one after it, in the engine's `cap_clocks.rs`, and the script.

**Cost.** Two clocks that are both fast outvote a right one. A laptop that is fast by more than a file has left, at a gateway that is slow, refuses it with the cause.

**What no program can know.** If the gateway reads a time at which the file was in force, the laptop a later one, and no other clock has been heard, then a slow gateway gives the app the same inputs as a fast laptop. Refusing would lose a true warning in the second case.
The alerter is asked for the time, unless the file was sent within the hour before the gateway's. It is then issued, a caution says where it would sound, and its card says that it may be out of date.
A plan that is dated after the file's end changes nothing, as [a fast laptop may have signed it](cap_fast_signer_refuses_warning.md).
