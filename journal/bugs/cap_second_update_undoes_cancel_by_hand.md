# A second older update undid a cancellation by hand

**Found by** a later tester, which is a model, on real processes.

**How it showed.** Two updates were both sent before an alerter's cancellation, and the second warned that area again.

**Cause.** [The fix for older updates](cap_update_undoes_later_cancel_by_hand.md) looked only at a file's direct references.

**Fix.** It looks at the whole incident.

**Tests.** The script of this name.

**Cost.** None.
