# Moving to a safer app held back a waiting call

Found by a tester, which is a model.

**How it showed.** The new app said that the call might have gone, and did not send it.

**Cause.** It treated the move as any backup, although the old app stops as it makes one.

**Fix.** Calls and replies go on after a move. A call keeps its id, so desks show it once if the move is opened twice.

**Tests.** `a_waiting_call_goes_on_once_from_the_app_that_its_caller_moves_to` in the engine's `calls`.

A desk that gets a word which it knows to be taken or closed now tells its caller so. That is not enough: if the close comes to that desk after the word, a move that is opened twice still leaves a closed call as shown. A tester, which is a model, found it, and `moved_caller_misses_close` shows it.
