# A file that had been refused cancelled a warning after a cut

**Found by** a later tester, which is a model, on real processes.

**How it showed.** A colleague opened an epicentre's update, or a cancellation for one zone, before the warning had reached her. When it came, her app cancelled it for everyone.

**Cause.** Files are applied to alerts that come later, and that path lacked the exceptions for [epicentres](cap_update_at_epicentre_cancels.md) and [zones](cap_cancel_for_named_zone_ends_all.md).

**Fix.** Both paths ask the same two questions. Such a file is not applied unasked.

**Tests.** The script of this name.

**Cost.** She must open the file again to issue it.
