# A closed call was new at the next desk after a colleague's late word

Found by the tester `third`, a model. 85cb530, whose gateways keep no calls, passes.

**How it showed.** Maria closed a call while its copy waited for a colleague at a gateway that was down. He saw it while hers was down. Once both were back, the closed call came to the next desk as new.

**Cause.** His word told her app that the call had spread. It noted that for later marks, and didn't send other desks those that it already had.

**Fix.** It sends them. A colleague who knows that a call has spread also passes on a mark whose maker may not have known.
A new seeded test of one call among outages, moves, restores and new plans then failed in 8 of 400 seeds. In some, one dispatcher had read a close and another was away until its maker was revoked, and so kept the call as new for good. Now those who stay repeat a revoked dispatcher's closes, and a desk that has only the marks sends them to all whom the call has passed.
In the rest nobody had read the close before the revocation. That call is rightly new, as a revoked key's word is not believed.

**Tests.** The script, and in the engine's `calls/closes.rs`, `a_close_follows_the_copy_that_a_colleague_saw_while_the_closers_gateway_was_down` and `a_seeded_call_ends_closed_at_every_desk_that_has_it_or_else_with_a_person`.

**Cost.** A revocation sends a text between each two dispatchers of a desk for each call that she closed in 72 hours.
