# A second call at a host missed the desk at home that had the first

**Found by** a tester, which is a model, on real processes.

**How it showed.** Bea had Ana's open call at home. Ana called again at a host, to say that she had left, and only the host's desk got that.

**Cause.** Only words that were written in a call's thread went to both counties. A new press went to the desks where she was.

**Fix.** A call to a host under a treaty is also added to the resident's open call at home. One that has no name joins a call that has hers only if the host has had that call too, so no report that she meant to be nameless gets her name.

**Tests.** The script of this name, and `a_further_call_at_a_host_reaches_her_own_desk_while_that_has_her_open_call` in the engine's `travels`. Both failed without the fix. `a_call_to_a_host_that_has_no_name_joins_no_other_call_that_has_hers` guards the name.
