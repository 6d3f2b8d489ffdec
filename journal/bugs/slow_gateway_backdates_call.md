# One slow gateway backdated a call at every desk

Found by a tester, which is a model.

**How it showed.** A new app called at a gateway that was a day slow. The next desk listed the call as a day old, above earlier ones.

**Cause.** Such a call has no date, so the first desk gives it one. A desk whose clock no gateway had confirmed went by its gateway's, even where that gateway's neighbour bore the desk out.

**Fix.** It goes by the middle one of its own clock, its gateway's and the latest among that gateway's neighbours. Replies are dated in the same way.

**Test.** The script.

**Later.** With no neighbour's time, nothing says which of the two clocks is wrong. The call then has both dates, and each desk takes the latest that is not in its own future. `a_lone_gateway_that_is_a_day_slow_backdates_no_call_for_a_later_shift` tests it. If the first desk's own clock was the wrong one, a desk that first reads the call after that wrong date has passed shows it as too young.
