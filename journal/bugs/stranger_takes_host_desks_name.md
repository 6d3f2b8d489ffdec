# A stranger took the name of a host county's desk

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** An evacuee saw a stranger as "Hill dispatch (unconfirmed)".

**Cause.** Only her own plan's desks were compared.

**Fix.** So are those of each other network that the app has met in this run. See [desk_name_by_way_of_group](desk_name_by_way_of_group.md).

**Tests.** The script of this name.
