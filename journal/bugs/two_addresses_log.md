# A link with two addresses logged its fault every second

Found by the tester `operator`, a model.

**How it showed.** After a plan gave a neighbour a new address, a minute of that neighbour being down left 60 lines in the log.

**Cause.** A cause was logged whenever it differed from the last, and the old and new addresses are dialled in turn.

**Fix.** A problem remembers the last 16 causes that it has logged, until it is over. That serves every part whose fault has causes that take turns.

**Test.** `causes_that_take_turns_are_each_logged_once` in `harbor-daemon`, and the script.

**Cost.** None.
