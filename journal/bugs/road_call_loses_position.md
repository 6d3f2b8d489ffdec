# A call from the road lost its position

A tester, which is a model, found it. With [one stored place](../one-place.md), a call that had waited for 15 minutes reached the host's desk with no position.

**Cause.** The copy is dated anew, so it dropped a position that was over 10 minutes old.

**Fix.** It keeps the position, and its words end with its age, in English.

**Test.** The script of this name, and `an_old_call_from_the_road_keeps_its_position_and_says_its_age` in the engine's `tests/travels`.

**Cost and what is left.** Words of over about 175 bytes leave no room for the age, and such a copy still goes without its position.
