# Family showed as safe someone who had since sent an emergency

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** "I'm safe" stayed green beside "Blue house", and "Trapped on the roof" was not there.

**Cause.** A row had only the latest message, check-in and need.

**Fix.** A row has the latest emergency until a later "I'm safe", and is green only while that is the latest word.

**Not chosen.** Showing the conversation's open emergencies. Reading a contact's emergency closes it, so the row would have turned green again.

**Tests.** `an_emergency_outweighs_an_earlier_check_in_even_once_it_is_read_and_cleared`, in `crates/resident/engine/tests/people`, and `browser/relatives.test.js`.
