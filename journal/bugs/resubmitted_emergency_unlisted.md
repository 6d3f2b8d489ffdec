# A call that was handed in again after its gateway died was never listed as stuck

**Found by** the tester `tally`, a model, from reading the code.

**How it showed.** Ana's gateway saved her call and died. Her app handed it to the next one, which had no way to a desk and listed no problem in 90 s.

**Cause.** `core/src/transit/stuck.rs` looked only at the emergencies' lane. What an app hands in again travels as a repair, in a lower lane, and a demoted emergency as a text.

**Fix.** A node also counts its own apps' emergencies of which it has sent no timed repair, in any lane (`Entry::is_first_emergency`). Those yield to other mail,
so a wait on an open way is no fault: they count only with no way, a refusal, spent duty or a closed window. Routing is unchanged.

**Tests.** The script, `an_emergency_that_was_handed_in_again_is_reported_but_not_a_timed_repair` and `demoted_emergencies_that_have_no_way_are_reported_too`.

**Limit.** Once such a copy has left for a relay or an heir, nobody lists it. There it looks like a timed repair, whose first copy has usually arrived, so listing it would raise false alarms.
