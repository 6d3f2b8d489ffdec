# A running app missed a new treaty

A tester, which is a model, found it. An app at a shelter still had no gateway four minutes after the treaty was published.

**Cause.** It found the gateway's key in the plan that it had cached, and so never asked for the plan again.

**Fix.** The handshake already gives the serial of the gateway's plan. A higher one is asked for, at most every 30 s, which also shows a treaty's end.

**Test.** `checks/bugs` has the script `running_app_misses_new_treaty`, which fails on 0.5.0. In the engine's `tests/travels`, see `a_running_app_follows_the_start_of_a_treaty`.
