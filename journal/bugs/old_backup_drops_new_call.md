# A backup of a node that has run for 14 days drops a newer log's open calls

**Found by** the tester `attic`, a model, on real processes.

**How it showed.** A gateway of 15 days was backed up, and given an empty card. A desk showed a call, and its app and the caller's went. The backup was copied over the folder, and the call never reached the next desk.

**Cause.** `Standbys::take_in` left out [an orphan's call](further_backup_drops_standbys.md) that was 14 days old by the store's clock. Another log's clock is unrelated.

**Fix.** The test of age is gone. A call is left out only if it is here already, or if either log has later marks of it.

**Rejected.** Keeping the test for an orphan that has the store's log name. A card that was restored from an early backup has that name and an early clock, so a later backup would still drop its new calls.

**Tests.** The script of this name. `another_logs_open_call_is_taken_in_unless_it_is_here_or_has_later_marks` had asserted that a store of 15 days leaves the call out, and now asserts that it takes it in.

**Cost.** A gateway forgets a call's marks after 14 days. A backup that is older than that, copied over the folder, can bring back a call that was open in it and has since been closed, as [it can in an empty folder](node_backup_reopens_closed_call.md). No test shows that case on real processes.
