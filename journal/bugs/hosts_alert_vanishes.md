# A host's alert vanished with the link

A tester, which is a model, found it. An evacuation order left an evacuee's list when her gateway died.

**Cause.** The status had a host's alerts only while the app was attached there.

**Fix.** It has those of [one stored place](../one-place.md).

**Test.** `checks/bugs` has the script `hosts_alert_vanishes`, which fails on 0.5.0. In the engine's `tests/travels`, see `neither_a_lost_link_nor_a_restart_changes_her_desks_or_her_alerts`.
