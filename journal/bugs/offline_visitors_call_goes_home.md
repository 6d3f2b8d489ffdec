# A lost link sent an evacuee's call home

A tester, which is a model, found it. With the shelter's Wi-Fi down for 4 s, her call went to the county that she had fled.

**Cause.** The page and the commands chose the desks by the status's `host`, which is unset with no link.

**Fix.** Both go by [one stored place](../one-place.md).

**Test.** `checks/bugs` has the script `offline_visitors_call_goes_home`, which fails on 0.5.0. In the engine's `tests/travels`, see `neither_a_lost_link_nor_a_restart_changes_her_desks_or_her_alerts`.
