# A hand-over at the end of a shift brought a closed call to the next desk as new

Also `closed_call_follows_shift_end`. Found by the tester `shifts`, a model. It came with [the hand-over](shift_ends_with_untaken_call.md).

**How it showed.** A hand-over that Ctrl-C could not send went at the next start, though the call had been closed since. And where a colleague answered 3 s late and closed the call, the next desk still had it as new a minute later.

**Cause.** The hand-over was a letter, which only its stopped sender could withdraw. And marks went to other desks only once one of them had said that it had the call, which may be after all who know the marks have gone.

**Fix.** [The gateway's copy](colleagues_stop_together.md) replaces the hand-over, and any dispatcher's mark there withdraws it. A call that is being passed on is submitted again only after the marks that waited have been read. Marks go to all desks as soon as a copy may have set out for one: the call was passed on or put back, came by way of another dispatcher, waited for this one, or was left at a gateway that its dispatcher has moved from.

**Test.** Both scripts, and `a_close_follows_every_copy_that_has_set_out` and the two before it in `crates/resident/engine/tests/calls/standby.rs`.

**What was ruled out.** Sending every mark to every desk costs two bundles for each dispatcher and mark, on the air that a storm has least of.

**Cost.** That price is now paid for those calls. If a desk's gateway sends a call on just as a dispatcher elsewhere closes it, the next desk has it as new until it hears from one who knows. No node can wait for a mark that it hasn't had, and a call too many is the safe error.
