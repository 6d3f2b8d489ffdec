# A closed call went on from a gateway that never heard of the close

Also `script_close_misses_sent_copy`. Found by the tester `standby`, a model. The first came with [the gateway's copy](colleagues_stop_together.md).

**How it showed.** A dispatcher stopped, and her colleague closed the call at another gateway. Hers sent it to the next desk as new. So it was when she closed it with `mark` after her gateway had sent it on.

**Cause.** A close withdraws only the copy at the closer's gateway. And an app learnt that a copy had set out only by receiving its own, which `mark` leaves with the gateway.

**Fix.** A call's marks go to all desks if a dispatcher has it away from home, who also tells her colleagues to send theirs so. They do too if it was left untaken on an earlier attachment.

**Test.** Both scripts, and `a_close_at_another_gateway_than_the_one_that_keeps_it_leaves_it_new_nowhere` and the test after it, in `crates/resident/engine/tests/calls/standby.rs`.

**Cost.** A letter to every dispatcher for each mark on such a call, also after a mere restart of the app.
