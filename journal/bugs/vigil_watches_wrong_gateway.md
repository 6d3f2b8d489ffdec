# A caller's gateway watched a gateway that didn't have the call

Found by the tester `recheck`, a model. It is a gap in [an earlier fix](colleagues_stop_together.md).

**How it showed.** A caller closed her app at "Shown". The call was with a dispatcher who was away from home, or had gone on to a second desk. That gateway lost power with its laptop, and no other desk got the call.

**Cause.** Her gateway watched only the home of the dispatcher whose answer she had read.

**Fix.** It also watches the place that the dispatcher is known to have moved to. A further answer that waits for the caller shows that another desk may have the call, so from then on it watches every dispatcher's.

**Tests.** The script, `vigil_misses_second_desk`, and `its_callers_gateway_sends_it_on_when_the_gateway_that_has_it_is_not_its_first_dispatchers_home` in the engine's `calls/standby.rs`.

**Cost.** An untaken call may go once more because an unrelated desk is dark. Her gateway sends it only once, and hears of a dispatcher's move only over IP, so a second outage or a move beyond a radio is not covered.
