# A call that was put back reached no other desk

Found by the testers `desk` and `calls`, models.

**How it showed.** The only dispatcher put a call back and stopped her app, as the guide says. The staffed desk next door never got it.

**Cause.** The one copy for passing on was dropped at the first sign of a person.

**Fix.** A desk keeps each call as it was sealed. Putting it back sends it at once to a colleague, and nodes take it on to the next desk if none is attached. It sounds the alarm of each dispatcher who has it, and its minute begins again.

**Test.** `one_that_is_put_back_reaches_a_colleague_or_else_the_next_desk_though_all_who_knew_of_it_stop` in `crates/resident/engine/tests/calls/shifts.rs`.

**Cost.** Undo and **Open again** put a call back too, so at a desk with one dispatcher they send it to the next desk. Its marks then go to all desks.
