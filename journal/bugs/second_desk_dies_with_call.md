# A call that was passed on depended on the one device that got it

Found by the tester `desks`, a model.

**How it showed.** A call went on from a desk where nobody looked. The next desk's device died, and the caller's app was closed. The first desk's app ran on, and the third desk never got the call.

**Cause.** The first desk was done with it once the next said that it kept it.

**Fix.** While some desk has not had the call, the one that passed it on sends it again after 75 s, and then at doubling ages. Nodes take it past a dark desk. A mark, a touch, or word that it has gone further ends that.

**Test.** `a_call_goes_on_again_when_the_desk_that_it_went_to_dies` in `crates/resident/engine/tests/calls/handovers.rs`.

**Cost.** With three desks or more, a call that stays untaken at the second is repeated up to about twelve times in its three days.
