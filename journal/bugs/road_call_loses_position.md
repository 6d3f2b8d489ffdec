# A call from the road lost its position

A tester, which is a model, found it. With [one stored place](../one-place.md), a call that had waited for 15 minutes reached the host's desk with no position.

**Cause.** The copy is dated anew, so it dropped a position that was over 10 minutes old.

**Fix.** It keeps the position, and its words end with its age, in English.

**Test.** The script of this name, and `an_old_call_from_the_road_keeps_its_position_and_says_its_age` in the engine's `tests/travels`.

**Later.** Long words left no room for the age, and the page's own copy, for a county with no treaty, still dropped an old position. Every copy now has the true time of writing in place of those words, and keeps its position. Only a link to a page of another release drops one that is over ten minutes old, as it can't say its age.
