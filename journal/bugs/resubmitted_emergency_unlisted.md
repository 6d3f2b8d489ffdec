# A call that was handed in again after its gateway died was never listed as stuck

**Found by** the tester `tally`, a model, from reading the code.

**How it showed.** Ana's gateway saved her call and died. Her app handed it to the next one, which had no way to a desk and listed no problem in 90 s.

**Cause.** `core/src/transit/stuck.rs` looked only at the emergencies' lane. What an app hands in again travels as a repair, in a lower lane, and a demoted emergency as a text.

**Fix.** A node also counts its own apps' emergencies of which it has sent no timed repair, in any lane (`Entry::is_first_emergency`). Those yield to other mail,
so a wait on an open way is no fault: they count only with no way, a refusal, spent duty or a closed window. Routing is unchanged.

**Tests.** The script, `an_emergency_that_was_handed_in_again_is_reported_but_not_a_timed_repair` and `demoted_emergencies_that_have_no_way_are_reported_too`.

**Later.** Once such a copy had left for a relay or an heir, nobody listed it, as there it looks like the repair of one that has arrived. Its origin now lists it while it has no way, unless it has had one for 30 s by IP, or for five minutes and its journey by air. `an_emergency_that_was_handed_in_again_is_reported_once_it_has_left_for_a_relay` shows that, and the test after the next that a later cut lists nothing.
Our first version took a link that was down within its grace for a way, and so listed nothing.

**Beyond a relay.** Its origin can't see that a relay's neighbour refuses it, or that a relay has no duty left. The relay could not list it, as it would have listed the timed repairs of delivered emergencies too.
Such a copy now has a deferral of a second and a half, `Deferral::HANDED_IN`, which its timed repairs lack, and a relay lists that one. All four standings were taken, and a new field would have changed both wire formats. The cost is that second and a half of its place among urgent receipts.
`an_emergency_that_was_handed_in_again_is_reported_while_it_is_refused_beyond_a_relay` shows both sides. One that is past its sender's allowance has a real deferral, and only its origin lists it.
