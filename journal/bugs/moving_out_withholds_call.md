# Moving to a safer app held back a waiting call

Found by a tester, which is a model.

**How it showed.** The new app said that the call might have gone, and did not send it.

**Cause.** It treated the move as any backup, although the old app stops as it makes one.

**Fix.** A waiting call goes on after a move. It keeps its id, so desks show it once if the move is opened twice.

**Tests.** `a_waiting_call_goes_on_once_from_the_app_that_its_caller_moves_to` and `a_move_that_is_opened_again_hears_of_its_close_from_a_desk_that_learns_it_late` in the engine's `calls`, and `moved_caller_misses_close`.

**What failed.** A move that was opened twice sent a call that had been closed since, and a second desk answered that it showed it. Its closer had told only the app that was lost. A tester, which is a model, found that.
Telling the caller of the marks that a desk has when the word comes was not enough, as the close may come later. So a desk also passes on later marks of a word that is older than its caller's restore, and holds a restored caller's word for half a second, in which IP brings them.

Replies still don't go on, since one may have been cancelled between two openings of the move.

**Cost.** One letter from each desk for each such mark.
